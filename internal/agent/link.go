package agent

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/shufflefair/shufflefair/internal/agent/handshake"
	"github.com/shufflefair/shufflefair/internal/agent/outbox"
	"github.com/shufflefair/shufflefair/internal/agent/turns"
	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/bufchain"
	"github.com/shufflefair/shufflefair/internal/net/compat"
	"github.com/shufflefair/shufflefair/internal/net/sock"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/host"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// maxLinkQueue bounds the bytes that wait for a link. Credit keeps them to a few milliseconds of the port, so this much
// means that the peer has stopped reading.
const maxLinkQueue = 64 << 20

var (
	errLinkFull     = errors.New("the peer has stopped reading")
	errLinkReplaced = errors.New("a newer link replaced it")
	errRestarted    = errors.New("the peer has restarted")
	errOutOfRange   = fmt.Errorf("%w: one of its offsets or counts is out of range", host.ErrAborted)
	errWrongWay     = errors.New("the peer sent a message of the other direction")
)

// A link carries the flows from one host to another. The sender dials it.
type link struct {
	conn       *sock.Conn      // nil until the handshake is done
	early      []peerFrame     // messages from before that, which cannot be encoded until there is a protocol
	earlyBytes int             // roughly what the frames of those messages will take
	protocol   compat.Protocol // agreed on in the handshake
	queued     *turns.Turn     // while an attempt waits for a turn
	begunAt    coflow.Time     // when the last such wait ended
	upAt       coflow.Time     // when the handshake was done
	outlet     outbox.Outlet   // of conn
	stripes
	id     uint64 // drawn by the sender
	peer   coflow.Host
	side   coflow.Side
	usedAt coflow.Time
	ctx    context.Context // its end closes the connections
	cancel context.CancelFunc

	socket      sock.Socket    // under conn
	incarnation uint64         // the peer's
	certified   trust.Identity // as the peer's certificate has it
	probing     bool           // its keep-alives are frequent, because flows wait on it in silence
}

// isUp reports whether there is a link, and its handshake is done.
func (l *link) isUp() bool { return l != nil && l.conn != nil }

// sendToPeer queues m and a.payload. A sender's message dials a link if there is none. A receiver's is dropped then,
// since the sender will open its flows again.
func (a *Agent) sendToPeer(peer coflow.Host, m *wire.Message) {
	if !m.InRange() { // Whatever a client has done to bring that about, it must not cost the link that others share.
		kind, key := m.Kind, m.Key
		a.later(func() { a.core.Withdraw(a.now, kind, key, errOutOfRange) })
		return
	}
	if m.Kind.ConcernsHome() && peer == a.Host() {
		own := *m
		a.running.Go(func() { a.hearHomeMessage(peer, &own) })
		return
	}
	side := coflow.Ingress
	if m.Kind.FromSender() {
		side = coflow.Egress
	}
	l := a.links.get(side, peer)
	if l == nil && side == coflow.Ingress {
		return
	}
	if l == nil {
		l = a.newLink(peer, side, rand.Uint64())
		a.running.Go(func() { a.dial(l) })
	}
	l.usedAt = a.now
	a.counts.FramesSent++
	var waiting int
	if l.conn != nil {
		waiting = a.transmit(l, m)
	} else {
		waiting = l.hold(m, &a.payload)
		if l.queued != nil {
			l.queued.List(m.Tenant, m.Key.Coflow)
		}
	}
	if waiting > maxLinkQueue {
		a.later(func() { a.dropLink(l, errLinkFull) })
	}
}

// transmit queues m with a.payload on a link that is up, and returns how many bytes wait on its connection.
func (a *Agent) transmit(l *link, m *wire.Message) (waiting int) {
	if m.Kind == wire.Open {
		a.preventSecondDial(l, m)
	}
	way := a.route(l)
	m.Protocol = l.protocol
	a.frame = m.AppendFrame(a.frame[:0], &a.payload)
	return a.queue(way, &a.payload)
}

// hold keeps m and takes its payload until the link is up, and returns how many bytes wait for that.
func (l *link) hold(m *wire.Message, payload *bufchain.Chain) (waiting int) {
	l.earlyBytes += m.Size() + payload.Len()
	l.early = append(l.early, peerFrame{Message: *m})
	payload.MoveTo(&l.early[len(l.early)-1].payload)
	return l.earlyBytes
}

func (a *Agent) newLink(peer coflow.Host, side coflow.Side, id uint64) *link {
	l := &link{id: id, peer: peer, side: side, usedAt: a.now}
	l.ctx, l.cancel = context.WithCancel(a.ctx)
	a.links.add(l)
	return l
}

// dial brings up a link that has been entered in a.links.
func (a *Agent) dial(l *link) {
	m, err := handshake.Hedge(l.ctx, &a.running, func(ctx context.Context) (*handshake.Conn, error) {
		return a.dialAndGreet(ctx, l.peer, l)
	}, func() (wait time.Duration, another bool) {
		a.mu.Lock()
		defer a.mu.Unlock()
		if wait := l.begunAt + rehandshakeAfter - clock.Now(); l.begunAt != 0 && wait > 0 {
			return wait, false
		}
		return rehandshakeAfter, l.begunAt != 0 && len(l.early) > 0 && l.queued == nil && a.links.hedges.allow(clock.Now())
	})
	var conn *sock.Conn
	if err == nil { // Only the winning attempt sends a header, since the acceptor keeps the last link that sends one.
		conn, err = m.ExchangeHeader(a.ctx, coflow.Egress, &handshake.Header{Link: l.id})
	}
	a.lock()
	defer a.stepAndUnlock()
	if err == nil {
		err = a.checkPeer(m)
		if err != nil {
			conn.Close()
		}
	}
	switch {
	case err != nil:
		a.counts.DialsFailed++
		if errors.Is(err, compat.ErrIncompatible) && l.ctx.Err() == nil {
			a.core.Sender.GiveUpOn(l.peer, err)
		}
		a.dropLink(l, err)
	case l.ctx.Err() != nil:
		conn.Close()
	default:
		a.establish(l, m, conn)
	}
}

// establish starts a fresh goroutine to read the link, which leaves the handshake's deep stack behind.
func (a *Agent) establish(l *link, m *handshake.Conn, conn *sock.Conn) {
	l.socket = m.Socket
	l.incarnation = m.Incarnation
	l.certified = m.Peer
	l.conn = conn
	l.outlet = outbox.Outlet{Conn: conn}
	l.upAt = a.now
	a.counts.LinksOpened++
	if m.Resumed {
		a.counts.LinksResumed++
	}
	l.protocol = m.Protocol
	for i := range l.early {
		l.early[i].payload.MoveTo(&a.payload)
		a.transmit(l, &l.early[i].Message)
	}
	l.early = nil
	a.tellLinked(l)
	a.running.Go(func() { a.serveLinkConn(l, conn, func() error { return a.readLink(l) }) })
}

// serveLinkConn reads one of a link's connections. If either the link or the connection ends, so does the other.
func (a *Agent) serveLinkConn(l *link, conn *sock.Conn, read func() error) {
	defer context.AfterFunc(l.ctx, conn.Close)()
	err := read()
	conn.Close()
	a.lock()
	a.dropLink(l, err)
	a.stepAndUnlock()
	conn.Wait()
}

// readLink feeds the core with a link's frames, until the link fails.
func (a *Agent) readLink(l *link) error {
	f := &frameReader{Conn: l.conn, agent: a, peer: l.peer}
	defer f.payload.Reset()
	return a.readLoop(l.conn, func() error {
		err := f.read()
		switch {
		case err != nil:
		case f.Kind.FromSender() != (l.side == coflow.Ingress):
			err = errors.Join(wire.ErrMalformed, errWrongWay)
		case f.Kind == wire.Detour:
			err = l.followDetour(&f.peerFrame)
		}
		if err != nil {
			return err
		}
		if f.Kind.ConcernsHome() {
			a.hearHomeMessage(l.peer, &f.Message)
			return nil
		}
		a.lock()
		defer a.unlock()
		if err := l.ctx.Err(); err != nil {
			return err
		}
		a.counts.FramesReceived++
		if f.damaged {
			a.counts.BadFrames++
			a.peerLimiter.Refuse("asked again for payload that failed its checksum", a.directory.Host(l.peer).Name, fmt.Errorf("%v", f.Key))
			a.core.Receiver.Damaged(a.now, l.peer, f.Key)
			return nil
		}
		if f.Kind == wire.Hangup {
			a.hearHangup(l.peer, f.Key)
			return nil
		}
		return a.receive(l.peer, &f.peerFrame)
	})
}

// dropLink ends a link, unless that has been done. Its flows resume on the next.
func (a *Agent) dropLink(l *link, why error) {
	if l.ctx.Err() != nil {
		return
	}
	l.cancel()
	a.links.remove(l)
	for i := range l.early {
		l.early[i].payload.Reset()
	}
	l.early = nil
	if l.conn != nil {
		a.counts.LinksClosed++
	}
	a.core.LinkDown(a.now, l.peer, l.side)
	a.logLinkFailure(l, why)
}

// dropStaleLinks ends the links to a peer's earlier incarnations. A host that lost power has reset none of them.
func (a *Agent) dropStaleLinks(peer coflow.Host, incarnation uint64) {
	a.lock()
	defer a.stepAndUnlock()
	for _, side := range [...]coflow.Side{coflow.Egress, coflow.Ingress} {
		if l := a.links.get(side, peer); l.isUp() && l.incarnation != incarnation {
			a.dropLink(l, errRestarted)
		}
	}
}

// logLinkFailure warns of what an operator must mend, and not of hosts that come and go.
func (a *Agent) logLinkFailure(l *link, why error) {
	switch {
	case errors.Is(why, wire.ErrMalformed):
		a.counts.BadFrames++
		a.peerLimiter.Refuse("broke a link that carried a bad frame", a.directory.Host(l.peer).Name, why)
	case errors.Is(why, compat.ErrIncompatible):
		a.counts.PeersRefused++
		a.peerLimiter.Refuse("cannot talk to a peer of another release", a.directory.Host(l.peer).Name, why)
	case errors.Is(why, trust.ErrImpostor):
		a.counts.PeersRefused++
		a.peerLimiter.Refuse("refused a peer that is not the agent it should be", a.directory.Host(l.peer).Address, why)
	default:
		a.log.Debug("a link between agents failed", "peer", l.peer, "side", l.side, "error", why)
	}
}
