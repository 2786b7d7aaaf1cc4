package agent

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/rope"
	"github.com/shufflefair/shufflefair/internal/sock"
	"github.com/shufflefair/shufflefair/internal/trust"
	"github.com/shufflefair/shufflefair/internal/wire"
)

// Credit keeps a link's queue to a few milliseconds of the port, so this much means that the peer has stopped reading.
const maxLinkQueue = 64 << 20

var (
	errLinkFull     = errors.New("the peer has stopped reading")
	errLinkReplaced = errors.New("a newer link replaced it")
	errRestarted    = errors.New("the peer has restarted")
	errWrongWay     = errors.New("the peer sent a message of the other direction")
)

// A link carries the flows from one host to another. The sender dials it.
type link struct {
	outlet           // has no conn until the handshake is done
	early  rope.Rope // frames from before that
	lanes
	id     uint64 // drawn by the sender
	peer   coflow.Host
	side   coflow.Side
	used   coflow.Time
	ctx    context.Context // its end closes the connections
	cancel context.CancelFunc

	socket      sock.Socket // under conn
	incarnation uint64      // the peer's
	probing     bool        // the kernel probes it often, because flows wait on it in silence
}

func (a *Agent) sendToPeer(peer coflow.Host, m *wire.Message) {
	side := coflow.Ingress
	if m.Kind.FromSender() {
		side = coflow.Egress
	}
	l := a.links[side][peer]
	if l == nil && side == coflow.Ingress {
		return
	} else if l == nil {
		l = a.newLink(peer, side, rand.Uint64())
		a.running.Go(func() { a.dial(l) })
	}
	l.used = a.now
	a.counts.FramesSent++
	way := a.route(l)
	a.frame = m.AppendFrame(a.frame[:0], &a.payload)
	var waiting int
	if l.conn != nil {
		waiting = a.queue(way, &a.payload)
	} else {
		l.early.Append(a.frame)
		a.payload.MoveTo(&l.early)
		waiting = l.early.Len()
	}
	if waiting > maxLinkQueue {
		a.later(func() { a.drop(l, errLinkFull) })
	}
}

func (a *Agent) newLink(peer coflow.Host, side coflow.Side, id uint64) *link {
	l := &link{id: id, peer: peer, side: side, used: a.now}
	l.ctx, l.cancel = context.WithCancel(a.ctx)
	a.links[side][peer] = l
	return l
}

// dial brings up a link that has been entered in a.links.
func (a *Agent) dial(l *link) {
	m, err := hedge(l.ctx, &a.running, func(ctx context.Context) (*meeting, error) {
		return a.reach(ctx, l.peer)
	}, func() (wait time.Duration, another bool) {
		a.mu.Lock()
		defer a.mu.Unlock()
		return rehandshakeAfter, l.early.Len() > 0
	})
	var conn *sock.Conn
	if err == nil { // only one attempt states the purpose, since the callee takes the last link that does
		conn, err = a.statePurpose(m, coflow.Egress, &purpose{Link: l.id})
	}
	a.enter()
	defer a.settle()
	switch {
	case err != nil:
		a.counts.DialsFailed++
		if errors.Is(err, errIncompatible) && l.ctx.Err() == nil {
			a.core.GiveUpOn(l.peer, err)
		}
		a.drop(l, err)
	case l.ctx.Err() != nil:
		conn.Close()
	default:
		a.establish(l, m, conn)
	}
}

// establish starts a fresh goroutine to read the link, which leaves the handshake's deep stack behind.
func (a *Agent) establish(l *link, m *meeting, conn *sock.Conn) {
	l.socket, l.incarnation = m.socket, m.incarnation
	l.conn = conn
	a.counts.LinksOpened++
	a.frame = a.frame[:0]
	a.queue(&l.outlet, &l.early)
	a.running.Go(func() { a.serve(l, conn, func() error { return a.hearPeer(l) }) })
}

// serve reads one of a link's connections. The link ends with it, and it with the link.
func (a *Agent) serve(l *link, conn *sock.Conn, read func() error) {
	defer context.AfterFunc(l.ctx, conn.Close)()
	err := read()
	conn.Close()
	a.enter()
	a.drop(l, err)
	a.settle()
	conn.Wait()
}

func (a *Agent) hearPeer(l *link) error {
	f := &frameReader{Conn: l.conn, agent: a, peer: l.peer}
	defer f.payload.Reset()
	return a.pump(l.conn, func() error {
		err := f.read()
		switch {
		case err != nil:
		case f.Kind.FromSender() != (l.side == coflow.Ingress):
			err = errors.Join(wire.ErrMalformed, errWrongWay)
		case f.Kind == wire.Detour:
			err = l.follow(&f.carried)
		}
		if err != nil {
			return err
		}
		a.enter()
		defer a.leave()
		if err := l.ctx.Err(); err != nil {
			return err
		}
		a.counts.FramesReceived++
		if f.damaged {
			a.counts.BadFrames++
			a.door.Refuse("asked again for payload that failed its checksum", a.directory.byNumber[l.peer].Name, fmt.Errorf("%v", f.Key))
			a.core.Damaged(a.now, l.peer, f.Key)
			return nil
		}
		return a.receive(l.peer, &f.carried)
	})
}

// drop ends a link, unless that has been done. Its flows resume on the next.
func (a *Agent) drop(l *link, why error) {
	if l.ctx.Err() != nil {
		return
	}
	l.cancel()
	delete(a.links[l.side], l.peer)
	l.early.Reset()
	if l.conn != nil {
		a.counts.LinksClosed++
	}
	if l.wide {
		a.wideLinks--
	}
	a.core.LinkDown(a.now, l.peer, l.side)
	a.logLinkFailure(l, why)
}

// dropOutlived ends the links to a peer's other incarnations. A host that lost power has reset none of them.
func (a *Agent) dropOutlived(peer coflow.Host, incarnation uint64) {
	a.enter()
	defer a.settle()
	for _, links := range a.links {
		if l := links[peer]; l != nil && l.conn != nil && l.incarnation != incarnation {
			a.drop(l, errRestarted)
		}
	}
}

// logLinkFailure warns of what an operator must mend, and not of hosts that come and go.
func (a *Agent) logLinkFailure(l *link, why error) {
	switch {
	case errors.Is(why, wire.ErrMalformed):
		a.counts.BadFrames++
		a.door.Refuse("broke a link that carried a bad frame", a.directory.byNumber[l.peer].Name, why)
	case errors.Is(why, errIncompatible):
		a.counts.PeersRefused++
		a.door.Refuse("cannot talk to a peer of another release", a.directory.byNumber[l.peer].Name, why)
	case errors.Is(why, trust.ErrImpostor):
		a.counts.PeersRefused++
		a.door.Refuse("refused a peer that is not the agent it should be", a.directory.byNumber[l.peer].Address, why)
	default:
		a.log.Debug("a link between agents failed", "peer", l.peer, "side", l.side, "error", why)
	}
}
