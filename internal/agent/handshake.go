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
	"sync"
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
	redialAfter = 50 * time.Millisecond
	// A caller that waits for the callee's part of a handshake has nothing to repeat, so it would never notice that the
	// callee gave up during a cut. While flows wait, further handshakes join the first at this gap.
	rehandshakeAfter = 400 * time.Millisecond
	connectTimeout   = 1200 * time.Millisecond
	handshakeTimeout = 10 * time.Second

	// The kernels watch a link. Probes of idle ones are rare, because a host has thousands of those. The caller's come
	// first, being the one to redial. It probes often while its flows wait in silence, since the callee may have given up.
	linkPatience = 1500 * time.Millisecond
	waitingProbe = time.Second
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
	secure      *tls.Conn
	socket      sock.Socket // under secure
	peer        trust.Identity
	incarnation uint64 // the peer's
	encrypt     bool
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
		a.tellUnreachable(peer, err)
		return nil, err
	}
	return a.meet(ctx, tls.Client(conn, a.node.Trust.AgentTLS(peer.Host)), coflow.Egress)
}

// connect dials an address.
func (a *Agent) connect(ctx context.Context, address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	gap := redialAfter
	conn, err := hedge(ctx, &a.running, func(ctx context.Context) (net.Conn, error) {
		return a.options.Dial(ctx, "tcp", address)
	}, func() (wait time.Duration, another bool) {
		gap *= 2
		return gap / 2, true
	})
	if err != nil {
		return nil, fmt.Errorf("dialling %s: %w", address, err)
	}
	return conn, nil
}

// hedge returns the outcome of whichever attempt ends first, and cancels the others. It asks plan at the start and after
// each wait how long to wait next, and from the second time on whether to add an attempt.
func hedge[C io.Closer](ctx context.Context, running *sync.WaitGroup, attempt func(context.Context) (C, error), plan func() (wait time.Duration, another bool)) (C, error) {
	type outcome struct {
		conn C
		err  error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	first := make(chan outcome)
	try := func() {
		conn, err := attempt(ctx)
		select {
		case first <- outcome{conn, err}:
		case <-ctx.Done():
			if err == nil {
				conn.Close()
			}
		}
	}
	for round := 0; ; round++ {
		wait, another := plan()
		if another || round == 0 {
			running.Go(try)
		}
		select {
		case o := <-first:
			return o.conn, o.err
		case <-ctx.Done():
			return *new(C), ctx.Err()
		case <-time.After(wait):
		}
	}
}

// answer takes a connection that a peer has dialled.
func (a *Agent) answer(socket net.Conn) {
	// A pause leaves thousands of handshakes in the backlog that their callers have given up. To answer those would keep
	// the live ones waiting for seconds.
	if sock.HungUp(socket) {
		socket.Close()
		return
	}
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
		a.establish(l, m, conn)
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
	return errors.Join(probeAfter(socket, idleProbe(side)), sock.TuneLink(raw, linkPatience))
}

// idleProbe is uneven, because links that were opened together must not be probed together.
func idleProbe(side coflow.Side) time.Duration {
	probe := [...]time.Duration{coflow.Egress: callerProbe, coflow.Ingress: calleeProbe}[side]
	return probe + rand.N(probe/3)
}

// probeAfter has the kernel probe a connection once it has been silent for so long.
func probeAfter(socket sock.Socket, silence time.Duration) error {
	tcp, ok := socket.(*net.TCPConn)
	if !ok {
		return nil
	}
	return tcp.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: silence, Interval: time.Second, Count: 3})
}
