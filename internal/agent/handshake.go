package agent

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"syscall"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sock"
	"github.com/shufflefair/shufflefair/internal/trust"
)

// A link opens with mutual TLS and the greetings of greeting.go. If neither end wants payload encrypted, both then step
// out of TLS. The caller states its purpose, before which the other says nothing, so that no frame can end up in the
// buffer of a TLS session that is being left.

const (
	// The kernel would repeat a lost SYN only after a second, which is all that a coflow may stall. So further dials join
	// the first, at gaps that double from redialAfter.
	redialAfter      = 50 * time.Millisecond
	connectTimeout   = 1200 * time.Millisecond
	handshakeTimeout = 10 * time.Second

	// The kernels watch a link. One with flows on it is never silent for long, so probes are for idle ones, and are rare
	// because a host has thousands of those. The caller's come first, being the one to redial.
	linkPatience = 1500 * time.Millisecond
	callerProbe  = 15 * time.Second
	calleeProbe  = 25 * time.Second
)

// A purpose says which link a connection belongs to.
type purpose struct {
	Link uint64
	Lane uint8 // counted from 1, or 0 for the link itself
}

// A meeting is a connection on which both ends have greeted, and the caller has yet to state its purpose.
type meeting struct {
	secure  *tls.Conn
	socket  sock.Socket // under secure
	peer    trust.Identity
	encrypt bool
}

func (m *meeting) Close() error { return m.socket.Close() }

// call opens a connection to a peer.
func (a *Agent) call(host coflow.Host, p purpose) (*sock.Conn, error) {
	m, err := a.reach(a.ctx, host)
	if err != nil {
		return nil, err
	}
	return a.statePurpose(m, coflow.Egress, &p)
}

// visit exchanges greetings with a peer, and so directories, without opening a link.
func (a *Agent) visit(host coflow.Host) {
	m, err := a.reach(a.ctx, host)
	if err == nil {
		m.Close()
	}
}

// reach dials a peer and exchanges greetings with it.
func (a *Agent) reach(ctx context.Context, host coflow.Host) (*meeting, error) {
	a.mu.Lock()
	peer := a.directory.byNumber[host]
	a.mu.Unlock()
	if peer.Address == "" || peer.Revoked {
		return nil, errors.New("the host has left the cluster")
	}
	conn, err := a.connect(ctx, peer.Address)
	if err != nil {
		return nil, err
	}
	return a.meet(ctx, tls.Client(conn, a.node.Trust.AgentTLS(peer.Host)), coflow.Egress)
}

// connect returns what the first of its dials to finish has got.
func (a *Agent) connect(ctx context.Context, address string) (net.Conn, error) {
	type outcome struct {
		conn net.Conn
		err  error
	}
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	first := make(chan outcome)
	for gap := redialAfter; ; gap *= 2 {
		a.running.Go(func() {
			conn, err := a.options.Dial(ctx, "tcp", address)
			select {
			case first <- outcome{conn, err}:
			case <-ctx.Done():
				if err == nil {
					conn.Close()
				}
			}
		})
		select {
		case o := <-first:
			return o.conn, o.err
		case <-ctx.Done():
			return nil, fmt.Errorf("dialling %s: %w", address, ctx.Err())
		case <-time.After(gap):
		}
	}
}

// answer takes a connection that a peer has dialled.
func (a *Agent) answer(socket net.Conn) {
	pass := a.door.Enter(socket)
	var p purpose
	var conn *sock.Conn
	m, err := a.meet(a.ctx, tls.Server(socket, a.node.Trust.ServerTLS(trust.Agent)), coflow.Ingress)
	if err == nil {
		conn, err = a.statePurpose(m, coflow.Ingress, &p)
	}
	pass.Leave()
	a.enter()
	defer a.settle()
	if err == nil {
		err = a.directory.checkRevoked(m.peer) // again, since the directory may have changed
	}
	if err != nil {
		socket.Close()
		if a.ctx.Err() == nil && !hungUp(err) {
			a.counts.PeersRefused++
			a.door.Refuse("refused a connection on the peers' port", socket.RemoteAddr().String(), err)
		}
		return
	}
	peer := m.peer
	old := a.links[coflow.Ingress][peer.Host]
	switch {
	case p.Lane == 0:
		if old != nil {
			a.drop(old, errLinkReplaced)
		}
		l := a.newLink(peer.Host, coflow.Ingress, p.Link)
		for lane := range l.arrived {
			l.arrived[lane] = make(chan carried, 1)
		}
		a.establish(l, conn)
	case old != nil && old.id == p.Link && p.Lane <= laneCount && len(old.outlets) < laneCount:
		a.addLane(old, conn, old.arrived[p.Lane-1])
	default:
		conn.Close()
	}
}

// hungUp reports whether a caller simply left, as a visitor does, or an attempt that another has overtaken.
func hungUp(err error) bool {
	return errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE)
}

// meet takes a new connection through TLS and the greetings, or closes it.
func (a *Agent) meet(ctx context.Context, secure *tls.Conn, side coflow.Side) (_ *meeting, err error) {
	plain := secure.NetConn()
	defer context.AfterFunc(ctx, func() { plain.Close() })()
	defer func() {
		if err != nil {
			plain.Close()
		}
	}()
	socket, ok := plain.(sock.Socket)
	if !ok {
		return nil, fmt.Errorf("a link cannot run over a %T", plain)
	}
	if err := errors.Join(watch(socket, side), socket.SetDeadline(time.Now().Add(handshakeTimeout))); err != nil {
		return nil, err
	}
	if err := secure.Handshake(); err != nil {
		return nil, err
	}
	m := &meeting{secure: secure, socket: socket}
	m.peer, err = trust.Peer(secure.ConnectionState())
	if err != nil {
		return nil, err
	}
	return m, a.greet(m, side)
}

// statePurpose writes p if this end is the caller, and otherwise reads it. That ends the handshake.
func (a *Agent) statePurpose(m *meeting, side coflow.Side, p *purpose) (conn *sock.Conn, err error) {
	defer context.AfterFunc(a.ctx, func() { m.Close() })()
	var carrier, through io.ReadWriter = m.socket, nil
	if m.encrypt {
		carrier, through = m.secure, m.secure
	}
	if side == coflow.Egress {
		err = binary.Write(carrier, binary.LittleEndian, p)
	} else {
		err = binary.Read(carrier, binary.LittleEndian, p)
	}
	err = errors.Join(err, m.socket.SetDeadline(time.Time{}))
	if err == nil {
		conn, err = sock.New(m.socket, through)
	}
	if err != nil {
		m.Close()
	}
	return conn, err
}

func watch(socket sock.Socket, side coflow.Side) error {
	tcp, ok := socket.(*net.TCPConn)
	if !ok {
		return nil
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return err
	}
	probe := [...]time.Duration{coflow.Egress: callerProbe, coflow.Ingress: calleeProbe}[side]
	probe += rand.N(probe / 3) // links that were opened together must not be probed together
	return errors.Join(
		tcp.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: probe, Interval: time.Second, Count: 3}),
		sock.TuneLink(raw, linkPatience))
}
