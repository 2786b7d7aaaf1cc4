package agent

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/rope"
	"github.com/shufflefair/shufflefair/internal/sock"
	"github.com/shufflefair/shufflefair/internal/trust"
	"github.com/shufflefair/shufflefair/internal/wire"
)

// DefaultWarmLinks is the default of Options.WarmLinks.
const DefaultWarmLinks = 256

const (
	// A handshake takes a third of a small shuffle's ideal time and an idle link a few kilobytes, so links stay long.
	idleLinkLife   = 10 * time.Minute
	maxIdleLinks   = 4096
	leastIdleLife  = 5 * time.Second // for those over the cap
	tendPeriod     = 500 * time.Millisecond
	maxWarmBackoff = 30 * time.Second

	// Credit keeps a link's queue to a few milliseconds of the port, so this much means that the peer has stopped reading.
	maxLinkQueue = 64 << 20
)

var (
	errLinkFull     = errors.New("the peer has stopped reading")
	errLinkReplaced = errors.New("a newer link replaced it")
	errLinkIdle     = errors.New("it was idle")
	errWrongWay     = errors.New("the peer sent a message of the other direction")
)

// A link carries the flows from one host to another. The sender dials it.
type link struct {
	outlet // has no conn until the handshake is done
	peer   coflow.Host
	side   coflow.Side
	early  rope.Rope // frames from before that
	used   coflow.Time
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
		l = a.newLink(peer)
		a.running.Go(func() { a.dial(l) })
	}
	l.used = a.now
	a.counts.FramesSent++
	a.frame = m.AppendFrame(a.frame[:0], &a.payload)
	var waiting int
	if l.conn != nil {
		waiting = a.queue(&l.outlet, &a.payload)
	} else {
		l.early.Append(a.frame)
		a.payload.MoveTo(&l.early)
		waiting = l.early.Len()
	}
	if waiting > maxLinkQueue {
		a.later(func() { a.drop(l, errLinkFull) })
	}
}

func (a *Agent) newLink(peer coflow.Host) *link {
	l := &link{peer: peer, side: coflow.Egress, used: a.now}
	a.links[coflow.Egress][peer] = l
	return l
}

// dial brings up a link that has been entered in a.links, and reports whether it could.
func (a *Agent) dial(l *link) bool {
	a.mu.Lock()
	peer := a.directory.byNumber[l.peer]
	a.mu.Unlock()
	conn, err := a.call(peer)
	a.enter()
	defer a.settle()
	switch {
	case err != nil:
		a.counts.DialsFailed++
		a.drop(l, err)
	case a.links[l.side][l.peer] != l:
		conn.Close()
	default:
		a.establish(l, conn)
	}
	return err == nil
}

// establish starts a fresh goroutine to read the link, which leaves the handshake's deep stack behind.
func (a *Agent) establish(l *link, conn *sock.Conn) {
	l.conn = conn
	a.counts.LinksOpened++
	a.frame = a.frame[:0]
	a.queue(&l.outlet, &l.early)
	a.running.Go(func() { a.serveLink(l) })
}

func (a *Agent) serveLink(l *link) {
	var m wire.Message
	var payload rope.Rope
	err := a.pump(l.conn, func() error {
		if err := m.ReadFrame(l.conn, &payload); err != nil {
			return err
		}
		if m.Kind.FromSender() != (l.side == coflow.Ingress) {
			return errors.Join(wire.ErrMalformed, errWrongWay)
		}
		a.enter()
		defer a.leave()
		if a.links[l.side][l.peer] != l {
			return errLinkReplaced
		}
		a.counts.FramesReceived++
		if in := a.core.Receive(a.now, l.peer, &m); in != nil {
			in.Owner.(*sink).deliver(&payload, m.Ready > m.Offset+m.Bytes)
		}
		return nil
	})
	payload.Reset()
	l.conn.Close()
	a.enter()
	a.drop(l, err)
	a.settle()
	l.conn.Wait()
}

// drop ends a link, unless that has been done. Its flows resume on the next.
func (a *Agent) drop(l *link, why error) {
	if a.links[l.side][l.peer] != l || a.ctx.Err() != nil {
		return
	}
	delete(a.links[l.side], l.peer)
	l.early.Reset()
	if l.conn != nil {
		a.counts.LinksClosed++
		l.conn.Close()
	}
	a.core.LinkDown(a.now, l.peer, l.side)
	a.logLinkFailure(l, why)
}

// logLinkFailure warns of what an operator must mend, and not of hosts that come and go.
func (a *Agent) logLinkFailure(l *link, why error) {
	switch {
	case errors.Is(why, wire.ErrMalformed):
		a.counts.BadFrames++
		a.door.Refuse("broke a link that carried a bad frame", a.directory.byNumber[l.peer].Name, why)
	case errors.Is(why, trust.ErrImpostor), errors.Is(why, errIncompatible):
		a.counts.PeersRefused++
		a.door.Refuse("refused a peer that is not the agent it should be", a.directory.byNumber[l.peer].Address, why)
	default:
		a.log.Debug("a link between agents failed", "peer", l.peer, "side", l.side, "error", why)
	}
}

// tendLinks opens the links that should be warm and closes those that have long been idle.
func (a *Agent) tendLinks() {
	type retry struct{ at, gap time.Duration }
	retries := map[coflow.Host]retry{}
	for running := true; running; running = a.pause(tendPeriod) {
		a.enter()
		warm := a.directory.neighbours(a.Host(), a.options.WarmLinks)
		a.closeIdleLinks(warm)
		cold := slices.DeleteFunc(warm, func(peer coflow.Host) bool {
			return a.links[coflow.Egress][peer] != nil || a.now < retries[peer].at
		})
		now := a.now
		a.settle()
		for _, peer := range cold {
			if a.warmUp(peer) {
				delete(retries, peer)
			} else {
				gap := min(max(retries[peer].gap*3/2, tendPeriod/2), maxWarmBackoff)
				retries[peer] = retry{now + gap, gap}
			}
		}
	}
}

func (a *Agent) warmUp(peer coflow.Host) bool {
	a.enter()
	if a.links[coflow.Egress][peer] != nil || a.ctx.Err() != nil {
		a.leave()
		return true
	}
	l := a.newLink(peer)
	a.leave()
	return a.dial(l)
}

// closeIdleLinks does not ask whether a link has flows. If a silent one has, they merely dial it again.
func (a *Agent) closeIdleLinks(warm []coflow.Host) {
	excess := len(a.links[coflow.Egress]) - maxIdleLinks
	life := idleLinkLife
	if excess > 0 {
		life = leastIdleLife
	}
	var idle []*link
	for l := range maps.Values(a.links[coflow.Egress]) {
		if a.now-l.used > life && !slices.Contains(warm, l.peer) {
			idle = append(idle, l)
		}
	}
	if excess > 0 {
		slices.SortFunc(idle, func(x, y *link) int { return cmp.Compare(x.used, y.used) })
		idle = idle[:min(excess, len(idle))]
	}
	for _, l := range idle {
		a.drop(l, errLinkIdle)
	}
}
