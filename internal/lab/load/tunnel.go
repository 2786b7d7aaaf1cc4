package load

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"

	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/workload"
)

// maxTunnels keeps wider coflows on plain flows, since each tunnel takes eight sockets of this one machine.
const maxTunnels = 64

// runTunnel carries a flow over a TCP connection through a tunnel. The agents choose their own IDs for it, so on the
// record it has one that no seal can name. A tunnel that a fault has broken is the program's business, and is not retried.
// The seal must wait until ended has been called, since it passes on the reader's word.
func (r *run) runTunnel(ctx context.Context, id int, f workload.Flow, ended func()) error {
	defer ended()
	target, err := net.Listen("tcp", net.JoinHostPort(r.site.TunnelTarget(int(f.Dst)), "0"))
	if err != nil {
		return err
	}
	defer target.Close()
	f.RetryAt = 0
	t := transfers(r.admission, id, f)[0]
	t.Key.Flow += coflow.FirstTunnelFlow
	t.route = tunnelRoute{r.Driver, target}
	err = r.attempt(ctx, t, func() {})
	r.whole[id] = err == nil
	switch {
	case err == nil || errors.Is(err, ErrWrongBytes):
		return err
	case r.over.Err() != nil || r.explained(ctx, t, func(h hostState) bool { return h.interrupted }):
		return nil
	}
	return err
}

// A tunnelRoute is one connection to a target.
type tunnelRoute struct {
	*Driver
	target net.Listener
}

// Send returns once the entrance has accepted the connection.
func (t tunnelRoute) Send(ctx context.Context, s Stream) (Sender, error) {
	api, err := t.site.TunnelAPI(int(s.Src))
	if err != nil {
		return nil, err
	}
	port := uint16(t.target.Addr().(*net.TCPAddr).Port)
	return dialTunnel(ctx, api, s.Ticket, t.scheduled.Names[s.Dst], port)
}

func dialTunnel(ctx context.Context, api, ticket, host string, port uint16) (connSender, error) {
	entrance, err := tunnel.Open(ctx, api, tunnel.Request{Ticket: ticket, Host: host, Port: port, Once: true, AnyUser: true})
	if err != nil {
		return connSender{}, err
	}
	defer entrance.Close()
	conn, err := net.Dial("tcp", entrance.Address)
	if err != nil {
		return connSender{}, err
	}
	w := connSender{conn.(*net.TCPConn)}
	context.AfterFunc(ctx, w.reset)
	if event, err := entrance.Next(); err != nil || event.Kind != tunnel.Accepted {
		return connSender{}, errors.Join(fmt.Errorf("the entrance did not accept the connection: %s", event.Message), err)
	}
	return w, nil
}

func (t tunnelRoute) Receive(ctx context.Context, _ Stream, to io.Writer) error {
	defer context.AfterFunc(ctx, func() { t.target.Close() })()
	accepted, err := t.target.Accept()
	if err != nil {
		return err
	}
	return receiveAll(ctx, accepted.(*net.TCPConn), to)
}

// receiveAll closes the connection cleanly only after it has read all, which tells the sender so.
func receiveAll(ctx context.Context, accepted *net.TCPConn, to io.Writer) error {
	conn := connSender{accepted}
	defer context.AfterFunc(ctx, conn.reset)()
	if _, err := io.Copy(to, newPeekingConn(accepted)); err != nil {
		conn.reset()
		return err
	}
	return conn.TCPConn.Close()
}

type connSender struct{ *net.TCPConn }

func (w connSender) Flush() error { return nil }

func (w connSender) Abort(string) { w.reset() }

func (w connSender) reset() {
	_ = w.SetLinger(0) // it fails only if the connection is closed already
	w.TCPConn.Close()
}

func (w connSender) Close() error {
	if err := w.CloseWrite(); err != nil {
		return err
	}
	if _, err := io.Copy(io.Discard, w.TCPConn); err != nil {
		return err
	}
	return w.TCPConn.Close()
}
