package agent

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/compat"
	"github.com/shufflefair/shufflefair/internal/net/sock"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// A link opens with mutual TLS and the greetings of greeting.go. If neither end wants payload encrypted, both then leave
// TLS and use the bare socket. The dialer ends the handshake with a linkHeader. The acceptor sends no frame before it has
// that header, so no frame can end up in the buffer of a TLS session that is being left.

const (
	// redialAfter is the first gap between hedged dials, and the gap then doubles. The kernel would repeat a lost SYN only
	// after a second, which is all that a coflow may stall.
	redialAfter = 50 * time.Millisecond
	// rehandshakeAfter is how long flows wait for a handshake before it may be hedged; see hedgeBackoff.
	// A dialer that waits for the acceptor's part has nothing to retransmit, so without a hedge only a keep-alive shows
	// that the acceptor gave up during a partition.
	rehandshakeAfter = 400 * time.Millisecond
	connectTimeout   = 1200 * time.Millisecond
	handshakeTimeout = 10 * time.Second
	// strangersHandshakes, in a second for each thread, take under half of its time. Those of peers do not count once they end.
	strangersHandshakes = 1000

	// linkUserTimeout is how long a link's bytes may go unacknowledged before the kernel gives the link up.
	linkUserTimeout = 1500 * time.Millisecond
	// TCP keep-alives are rare on idle links, because a host has thousands of those. The dialer's come first, since it is
	// the end that can dial again.
	dialerKeepAlive   = 15 * time.Second
	acceptorKeepAlive = 25 * time.Second
	// waitingKeepAlive applies while a dialer shakes hands or its flows wait in silence, since the acceptor may have given the link up.
	waitingKeepAlive = time.Second
)

// A linkHeader says which link a connection belongs to.
type linkHeader struct {
	Link   uint64
	Stripe uint8 // counted from 1, or 0 for the link itself
}

// A greetedConn is a connection on which both ends have greeted, and the dialer has yet to send its linkHeader.
type greetedConn struct {
	secure      *tls.Conn
	socket      sock.Socket // under secure
	peer        trust.Identity
	incarnation uint64      // the peer's
	life        coflow.Life // the peer's
	resumed     bool
	encrypt     bool
	protocol    compat.Protocol
}

func (m *greetedConn) Close() error { return m.socket.Close() }

// dialStripe opens a further connection for a link.
func (a *Agent) dialStripe(host coflow.Host, header linkHeader) (*sock.Conn, error) {
	m, err := a.dialAndGreet(a.ctx, host, nil)
	if err != nil {
		return nil, err
	}
	return a.exchangeHeader(m, coflow.Egress, &header)
}

// exchangeDirectories exchanges greetings with a peer, and so directories, without opening a link.
func (a *Agent) exchangeDirectories(host coflow.Host) {
	m, err := a.dialAndGreet(a.ctx, host, nil)
	if err == nil {
		m.Close()
	}
}

// dialAndGreet dials a peer and exchanges greetings with it. If that is to open a link, it waits for its turns.
func (a *Agent) dialAndGreet(ctx context.Context, host coflow.Host, opening *link) (*greetedConn, error) {
	a.mu.Lock()
	peer := a.directory.Host(host)
	a.mu.Unlock()
	if peer.Address == "" {
		return nil, errors.New("the host has left the cluster")
	}
	dialled := a.awaitTurn(ctx, opening, dialTurn)
	conn, err := a.connect(ctx, peer.Address)
	dialled()
	if err != nil {
		a.tellUnreachable(peer, err)
		return nil, err
	}
	defer a.awaitTurn(ctx, opening, handshakeTurn)()
	security := a.node.Trust.AgentTLS(peer.Host, peer.Name)
	if !a.node.EncryptPayload { // The keys then guard no secret, so the post-quantum exchange would only add to the cost.
		security.CurvePreferences = []tls.CurveID{tls.CurveP256}
	}
	return a.handshake(ctx, tls.Client(conn, security), coflow.Egress)
}

// connect opens a TCP connection, with hedged dials.
func (a *Agent) connect(ctx context.Context, address string) (net.Conn, error) {
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	var waited time.Duration // not counting the waits for a processor
	conn, err := hedge(ctx, &a.running, func(ctx context.Context) (net.Conn, error) {
		return a.options.Dial(ctx, "tcp", address)
	}, func() (wait time.Duration, another bool) {
		wait = min(waited+redialAfter, connectTimeout-waited)
		waited += wait
		if wait == 0 {
			giveUp(context.DeadlineExceeded)
		}
		return wait, wait > 0
	})
	if err != nil {
		return nil, fmt.Errorf("dialling %s: %w", address, cmp.Or(context.Cause(ctx), err))
	}
	return conn, nil
}

// hedge makes hedged attempts: it returns the outcome of whichever ends first, and cancels the others. It calls plan at
// the start and after each wait, to learn how long to wait next and whether to add an attempt. The first attempt is
// always made. A wait ends only once the attempts have had a processor, since more work is no help where those are short.
func hedge[C io.Closer](
	ctx context.Context,
	running *sync.WaitGroup,
	attempt func(context.Context) (C, error),
	plan func() (wait time.Duration, another bool),
) (C, error) {
	type outcome struct {
		conn C
		err  error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	first := make(chan outcome)
	var ended atomic.Bool
	try := func() {
		conn, err := attempt(ctx)
		ended.Store(true)
		select {
		case first <- outcome{conn, err}:
		case <-ctx.Done():
			if err == nil {
				conn.Close()
			}
		}
	}
	for round := 0; ; round++ {
		var overdue <-chan time.Time
		if !ended.Load() {
			wait, another := plan()
			if another || round == 0 {
				running.Go(try)
			}
			overdue = time.After(wait)
		}
		select {
		case o := <-first:
			return o.conn, o.err
		case <-ctx.Done():
			return *new(C), ctx.Err()
		case <-overdue:
			clock.LetOthersRun(ended.Load)
		}
	}
}

// acceptPeer takes a connection that a peer has dialled.
func (a *Agent) acceptPeer(socket net.Conn) {
	// A pause leaves thousands of handshakes in the backlog that their dialers have given up. Answering those would keep
	// the live ones waiting for seconds.
	if sock.HungUp(socket) {
		socket.Close()
		return
	}
	slot := a.peerLimiter.Admit(socket)
	var header linkHeader
	var conn *sock.Conn
	endTurn := func() {}
	security := a.handshakes.Pace(a.node.Trust.PeersTLS(), func(end func()) { endTurn = end })
	m, err := a.handshake(a.ctx, tls.Server(socket, security), coflow.Ingress)
	if err == nil {
		endTurn()
		conn, err = a.exchangeHeader(m, coflow.Ingress, &header)
	}
	slot.Release()
	a.lock()
	defer a.stepAndUnlock()
	if err == nil {
		err = a.checkPeer(m)
	}
	if err != nil {
		socket.Close()
		if a.ctx.Err() == nil && !hungUp(err) {
			a.counts.PeersRefused++
			a.peerLimiter.Refuse("refused a connection on the peers' port", socket.RemoteAddr().String(), err)
		}
		return
	}
	peer := m.peer
	old := a.links.get(coflow.Ingress, peer.Host)
	switch {
	case header.Stripe == 0:
		if old != nil {
			a.dropLink(old, errLinkReplaced)
		}
		l := a.newLink(peer.Host, coflow.Ingress, header.Link)
		for stripe := range l.arrived {
			l.arrived[stripe] = make(chan peerFrame, 1)
		}
		a.establish(l, m, conn)
	case old != nil && old.id == header.Link && header.Stripe <= stripeCount && len(old.outlets) < stripeCount:
		a.addStripe(old, conn, old.arrived[header.Stripe-1])
	default:
		conn.Close()
	}
}

// checkPeer is the last check before a connection becomes a link. The directory may have changed since the greeting.
func (a *Agent) checkPeer(m *greetedConn) error {
	if err := a.directory.CheckRevoked(m.peer); err != nil {
		return err
	}
	return a.checkPeersLife(m.life)
}

// hungUp reports whether a dialer simply left, as it does after exchangeDirectories or when another attempt has won.
func hungUp(err error) bool {
	return errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE)
}

// handshake takes a new connection through TLS and the greetings, or closes it.
func (a *Agent) handshake(ctx context.Context, secure *tls.Conn, side coflow.Side) (_ *greetedConn, err error) {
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
	if err := errors.Join(tuneSocket(socket, side), socket.SetDeadline(time.Now().Add(handshakeTimeout))); err != nil {
		return nil, err
	}
	if err := secure.Handshake(); err != nil {
		return nil, err
	}
	state := secure.ConnectionState()
	m := &greetedConn{secure: secure, socket: socket, resumed: state.DidResume}
	m.peer, err = trust.Peer(state)
	if err != nil {
		return nil, err
	}
	return m, a.greet(m, side)
}

// exchangeHeader writes the header if this end is the dialer, and otherwise reads it. That ends the handshake.
func (a *Agent) exchangeHeader(m *greetedConn, side coflow.Side, header *linkHeader) (conn *sock.Conn, err error) {
	defer context.AfterFunc(a.ctx, func() { m.Close() })()
	var carrier io.ReadWriter = m.socket
	var through io.ReadWriter
	if m.encrypt {
		carrier = m.secure
		through = m.secure
	}
	if side == coflow.Egress {
		err = errors.Join(binary.Write(carrier, binary.LittleEndian, header), setKeepAlive(m.socket, idleKeepAlive(side)))
	} else {
		err = binary.Read(carrier, binary.LittleEndian, header)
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

// tuneSocket has the kernel detect a dead link.
func tuneSocket(socket sock.Socket, side coflow.Side) error {
	tcp, ok := socket.(*net.TCPConn)
	if !ok {
		return nil
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return err
	}
	silence := waitingKeepAlive // exchangeHeader ends that.
	if side == coflow.Ingress {
		silence = idleKeepAlive(side)
	}
	return errors.Join(setKeepAlive(socket, silence), sock.TuneLink(raw, linkUserTimeout))
}

// idleKeepAlive has jitter, because links that were opened together must not send their keep-alives together.
func idleKeepAlive(side coflow.Side) time.Duration {
	idle := [...]time.Duration{coflow.Egress: dialerKeepAlive, coflow.Ingress: acceptorKeepAlive}[side]
	return idle + rand.N(idle/3)
}

// setKeepAlive has the kernel send keep-alives once a connection has been silent for so long.
func setKeepAlive(socket sock.Socket, silence time.Duration) error {
	tcp, ok := socket.(*net.TCPConn)
	if !ok {
		return nil
	}
	return tcp.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: silence, Interval: time.Second, Count: 3})
}
