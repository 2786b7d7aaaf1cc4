package coordinatortest

import (
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
)

// network makes connections that can be made to swallow everything, in both directions and with no error.
type network struct {
	mu   sync.Mutex
	dead []string // addresses
	made []*cuttableConn
}

type cuttableConn struct {
	net.Conn
	from, to string
	dead     atomic.Bool
}

func (w *network) dialler(from string) func(context.Context, string, string) (net.Conn, error) {
	return func(ctx context.Context, kind, to string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, kind, to)
		if err != nil {
			return nil, err
		}
		made := &cuttableConn{Conn: conn, from: from, to: to}
		w.mu.Lock()
		defer w.mu.Unlock()
		made.dead.Store(made.touches(w.dead))
		w.made = append(w.made, made)
		return made, nil
	}
}

func (w *network) sever(addresses ...string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.dead = append(w.dead, addresses...)
	for _, made := range w.made {
		if made.touches(addresses) {
			made.dead.Store(true)
		}
	}
}

func (w *network) severed(address string) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.Contains(w.dead, address)
}

// heal closes the connections that have lost bytes.
func (w *network) heal() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.dead = nil
	for _, made := range w.made {
		if made.dead.Load() {
			_ = made.Close()
		}
	}
}

func (w *cuttableConn) touches(addresses []string) bool {
	return slices.Contains(addresses, w.from) || slices.Contains(addresses, w.to)
}

func (w *cuttableConn) Read(p []byte) (int, error) {
	for {
		if n, err := w.Conn.Read(p); !w.dead.Load() {
			return n, err
		} else if err != nil {
			return 0, err
		}
	}
}

func (w *cuttableConn) Write(p []byte) (int, error) {
	if w.dead.Load() {
		return len(p), nil
	}
	return w.Conn.Write(p)
}
