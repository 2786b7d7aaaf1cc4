package agent

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"time"

	"github.com/shufflefair/shufflefair/internal/agent/handshake"
	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/sock"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// This file has the steps of a handshake that need the agent. Package handshake has the others.

const (
	// rehandshakeAfter is how long flows wait for a handshake before it may be hedged; see hedgeBackoff.
	// A dialer that waits for the acceptor's part has nothing to retransmit, so without a hedge only a keep-alive shows
	// that the acceptor gave up during a partition.
	rehandshakeAfter = 400 * time.Millisecond
	// strangersHandshakes, in a second for each thread, take under half of its time. Those of peers do not count once they end.
	strangersHandshakes = 1000
)

// dialStripe opens a further connection for a link.
func (a *Agent) dialStripe(host coflow.Host, header handshake.Header) (*sock.Conn, error) {
	m, err := a.dialAndGreet(a.ctx, host, nil)
	if err != nil {
		return nil, err
	}
	return m.ExchangeHeader(a.ctx, coflow.Egress, &header)
}

// exchangeDirectories exchanges greetings with a peer, and so directories, without opening a link.
func (a *Agent) exchangeDirectories(host coflow.Host) {
	m, err := a.dialAndGreet(a.ctx, host, nil)
	if err == nil {
		m.Close()
	}
}

// dialAndGreet dials a peer and exchanges greetings with it. If that is to open a link, it waits for its turns.
func (a *Agent) dialAndGreet(ctx context.Context, host coflow.Host, opening *link) (*handshake.Conn, error) {
	a.mu.Lock()
	peer := a.directory.Host(host)
	a.mu.Unlock()
	if peer.Address == "" {
		return nil, errors.New("the host has left the cluster")
	}
	dialled := a.awaitTurn(ctx, opening, dialTurn)
	conn, err := handshake.Dial(ctx, &a.running, a.options.Dial, peer.Address)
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
	return a.shakeHands(ctx, tls.Client(conn, security), coflow.Egress)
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
	var header handshake.Header
	var conn *sock.Conn
	endTurn := func() {}
	security := a.handshakes.Pace(a.node.Trust.PeersTLS(), func(end func()) { endTurn = end })
	m, err := a.shakeHands(a.ctx, tls.Server(socket, security), coflow.Ingress)
	if err == nil {
		endTurn()
		conn, err = m.ExchangeHeader(a.ctx, coflow.Ingress, &header)
	}
	slot.Release()
	a.lock()
	defer a.stepAndUnlock()
	if err == nil {
		err = a.checkPeer(m)
	}
	if err != nil {
		socket.Close()
		if a.ctx.Err() == nil && !handshake.HungUp(err) {
			a.counts.PeersRefused++
			a.peerLimiter.Refuse("refused a connection on the peers' port", socket.RemoteAddr().String(), err)
		}
		return
	}
	peer := m.Peer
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
func (a *Agent) checkPeer(m *handshake.Conn) error {
	if err := a.directory.CheckRevoked(m.Peer); err != nil {
		return err
	}
	return a.checkPeersLife(m.Life)
}

// shakeHands takes a new connection through TLS and the greetings, or closes it.
func (a *Agent) shakeHands(ctx context.Context, secure *tls.Conn, side coflow.Side) (*handshake.Conn, error) {
	return handshake.Greet(ctx, secure, side, handshake.Local{Greeting: a.greeting, Met: a.dropStaleLinks, TakeDirectory: a.takePeersDirectory})
}

func (a *Agent) greeting(peer trust.Identity) (wire.Greeting, wire.Directory, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	d := a.directory.Directory
	g := wire.Greeting{Encrypt: a.node.EncryptPayload, Leased: a.core.Leased(), Directory: d.Version, Incarnation: a.incarnation, Life: a.core.Life()}
	return g, d, a.directory.CheckRevoked(peer)
}
