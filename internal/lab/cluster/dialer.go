package cluster

import (
	"context"
	"net"
	"os"
	"sync"
	"time"
	"weak"

	"github.com/shufflefair/shufflefair/internal/net/sock"
)

// A cut is the directions in which a path carries nothing, as the end that dials sees them.
type cut uint8

const (
	cutOut cut = 1 << iota
	cutIn
	cutBoth = cutOut | cutIn
)

// mirrored is the same cut as the other end sees it.
func (c cut) mirrored() cut { return c&cutOut<<1 | c&cutIn>>1 }

// A faultyDialer stands between a node and the connections that the node dials. Some node dials every connection, so
// this can cut any path, with no proxy and no root. As over TCP, what is sent into a cut is delayed and never lost.
type faultyDialer struct {
	toCoordinator map[string]bool // the addresses whose connections can be cut; the others can be broken

	mu      sync.Mutex
	cuts    map[string]cut // by address
	changed chan struct{}
	links   []weak.Pointer[net.TCPConn]
}

func (w *faultyDialer) setCuts(cuts map[string]cut) {
	w.mu.Lock()
	defer w.mu.Unlock()
	close(w.changed)
	w.cuts = cuts
	w.changed = make(chan struct{})
}

// breakLinks resets the connections to other agents, so that both ends find out as they would from a middlebox.
func (w *faultyDialer) breakLinks() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, link := range w.links {
		if conn := link.Value(); conn != nil {
			_ = conn.SetLinger(0)
			conn.Close()
		}
	}
	w.links = nil
}

// await returns once the path to address is not cut in the given directions.
func (w *faultyDialer) await(ctx context.Context, address string, directions cut) error {
	for {
		w.mu.Lock()
		whole := w.cuts[address]&directions == 0
		changed := w.changed
		w.mu.Unlock()
		if whole {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

func (w *faultyDialer) dial(ctx context.Context, network, address string) (net.Conn, error) {
	if err := w.await(ctx, address, cutBoth); err != nil {
		return nil, err
	}
	conn, err := sock.Dial(ctx, network, address)
	if err != nil {
		return nil, err
	}
	if w.toCoordinator[address] {
		return w.cuttable(conn, address), nil
	}
	if tcp, ok := conn.(*net.TCPConn); ok && !w.addLink(tcp, address) {
		conn.Close()
		return w.dial(ctx, network, address)
	}
	return conn, nil
}

// addLink refuses a link whose path was cut during the dial, since breakLinks has missed it.
func (w *faultyDialer) addLink(conn *net.TCPConn, address string) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.cuts[address] != 0 {
		return false
	}
	w.links = append(w.links, weak.Make(conn))
	return true
}

// A cuttable connection holds reads and writes back while its path is cut.
type cuttable struct {
	net.Conn
	faultyDialer *faultyDialer
	address      string
	open         context.Context
	shut         context.CancelCauseFunc

	mu        sync.Mutex
	deadlines [cutBoth]time.Time // by direction
}

func (w *faultyDialer) cuttable(conn net.Conn, address string) net.Conn {
	c := &cuttable{Conn: conn, faultyDialer: w, address: address}
	c.open, c.shut = context.WithCancelCause(context.Background())
	return c
}

// pass waits until the path is not cut in a direction. If the deadline comes first, pass closes the connection, since
// the bytes that a read has taken cannot be put back.
func (c *cuttable) pass(direction cut) error {
	c.mu.Lock()
	ctx := c.open
	deadline := c.deadlines[direction]
	c.mu.Unlock()
	if !deadline.IsZero() {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadlineCause(ctx, deadline, os.ErrDeadlineExceeded)
		defer cancel()
	}
	err := c.faultyDialer.await(ctx, c.address, direction)
	if err != nil {
		c.Close()
	}
	return err
}

func (c *cuttable) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if err := c.pass(cutIn); err != nil {
		return 0, err
	}
	return n, err
}

func (c *cuttable) Write(p []byte) (int, error) {
	if err := c.pass(cutOut); err != nil {
		return 0, err
	}
	return c.Conn.Write(p)
}

func (c *cuttable) Close() error {
	c.shut(net.ErrClosed)
	return c.Conn.Close()
}

func (c *cuttable) noteDeadline(direction cut, t time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.deadlines[direction] = t
}

func (c *cuttable) SetReadDeadline(t time.Time) error {
	c.noteDeadline(cutIn, t)
	return c.Conn.SetReadDeadline(t)
}

func (c *cuttable) SetWriteDeadline(t time.Time) error {
	c.noteDeadline(cutOut, t)
	return c.Conn.SetWriteDeadline(t)
}

func (c *cuttable) SetDeadline(t time.Time) error {
	c.noteDeadline(cutIn, t)
	c.noteDeadline(cutOut, t)
	return c.Conn.SetDeadline(t)
}
