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
func (p *peerLinks) dialStripe(host coflow.Host, header handshake.Header) (*sock.Conn, error) {
	m, err := p.dialAndGreet(p.ctx, host, nil, p.local())
	if err != nil {
		return nil, err
	}
	return m.ExchangeHeader(p.ctx, coflow.Egress, &header)
}

// exchangeDirectories exchanges greetings with a peer, and so directories, without opening a link. It calls connected
// once the peer has proved who it is.
func (p *peerLinks) exchangeDirectories(host coflow.Host, connected func()) error {
	local := p.local()
	local.Greeting = func(peer trust.Identity) (wire.Greeting, wire.Directory, error) {
		connected()
		return p.greeting(peer)
	}
	m, err := p.dialAndGreet(p.ctx, host, nil, local)
	if err == nil {
		m.Close()
	}
	return err
}

// dialAndGreet dials a peer and exchanges greetings with it. If that is to open a link, it waits for its turn.
func (p *peerLinks) dialAndGreet(ctx context.Context, host coflow.Host, opening *link, local handshake.Local) (*handshake.Conn, error) {
	p.mu.Lock()
	peer := p.directory.Host(host)
	p.mu.Unlock()
	if peer.Address == "" {
		return nil, errors.New("the host has left the cluster")
	}
	isSilent, dialled := p.awaitRedial(ctx, host)
	beginHandshake, done := p.awaitTurn(ctx, opening)
	defer done()
	conn, err := handshake.Dial(ctx, &p.running, p.dialer, peer.Address, !isSilent)
	dialled()
	if err != nil {
		p.owner.tellUnreachable(peer, err)
		return nil, err
	}
	beginHandshake()
	security := p.node.Trust.AgentTLS(peer.Host, peer.Name)
	if !p.node.EncryptPayload { // The keys then guard no secret, so the post-quantum exchange would only add to the cost.
		security.CurvePreferences = []tls.CurveID{tls.CurveP256}
	}
	return handshake.Greet(ctx, tls.Client(conn, security), coflow.Egress, local)
}

// accept takes a connection that a peer has dialled.
func (p *peerLinks) accept(socket net.Conn) {
	// A pause leaves thousands of handshakes in the backlog that their dialers have given up. Answering those would keep
	// the live ones waiting for seconds.
	if sock.HungUp(socket) {
		socket.Close()
		return
	}
	slot := p.peerLimiter.Admit(socket)
	var header handshake.Header
	var conn *sock.Conn
	endTurn := func() {}
	security := p.handshakes.Pace(p.node.Trust.PeersTLS(), func(end func()) { endTurn = end })
	m, err := handshake.Greet(p.ctx, tls.Server(socket, security), coflow.Ingress, p.local())
	if err == nil {
		endTurn()
		conn, err = m.ExchangeHeader(p.ctx, coflow.Ingress, &header)
	}
	slot.Release()
	p.lock()
	defer p.stepAndUnlock()
	if err == nil {
		err = p.checkPeer(m)
	}
	if err != nil {
		socket.Close()
		if p.ctx.Err() == nil && !handshake.HungUp(err) {
			p.counts.PeersRefused++
			p.peerLimiter.Refuse("refused a connection on the peers' port", socket.RemoteAddr().String(), err)
		}
		return
	}
	peer := m.Peer
	old := p.get(coflow.Ingress, peer.Host)
	switch {
	case header.Stripe == 0:
		if old != nil {
			p.drop(old, errLinkReplaced)
		}
		l := p.newLink(peer.Host, coflow.Ingress, header.Link)
		for stripe := range l.arrived {
			l.arrived[stripe] = make(chan peerFrame, 1)
		}
		p.establish(l, m, conn)
	case old != nil && old.id == header.Link && header.Stripe <= stripeCount && len(old.outlets) < stripeCount:
		p.addStripe(old, conn, old.arrived[header.Stripe-1])
	default:
		conn.Close()
	}
}

// checkPeer is the last check before a connection becomes a link. The directory may have changed since the greeting.
func (p *peerLinks) checkPeer(m *handshake.Conn) error {
	if err := p.directory.CheckRevoked(m.Peer); err != nil {
		return err
	}
	return p.owner.checkPeersLife(m.Life)
}

func (p *peerLinks) local() handshake.Local {
	return handshake.Local{Greeting: p.greeting, Met: p.dropStale, TakeDirectory: p.owner.takePeersDirectory}
}

func (p *peerLinks) greeting(peer trust.Identity) (wire.Greeting, wire.Directory, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	d := p.directory.Directory
	g := wire.Greeting{Encrypt: p.node.EncryptPayload, Leased: p.core.Leased(), Directory: d.Version, Incarnation: p.incarnation, Life: p.core.Life()}
	return g, d, p.directory.CheckRevoked(peer)
}
