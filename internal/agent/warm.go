package agent

import (
	"cmp"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sock"
)

// A handshake takes a third of a small shuffle's ideal time, and a wide one needs dozens on each host. An idle link
// takes a few kilobytes. So links are opened before they are needed, and stay long.

// DefaultWarmLinks is the default of Options.WarmLinks.
const DefaultWarmLinks = 2048

const (
	idleLinkLife  = 10 * time.Minute
	maxIdleLinks  = 4096
	leastIdleLife = 5 * time.Second // for those over the cap
	tendPeriod    = 500 * time.Millisecond

	// Links are warmed one at a time, but a host that does not answer holds up the next for only so long.
	warmPatience   = 20 * time.Millisecond
	maxWarmBackoff = 30 * time.Second
	// A host that restarts is to be called by one idle peer in each rewarmGap, and not by all at once.
	rewarmGap = 5 * time.Millisecond
)

var errLinkIdle = errors.New("it was idle")

// A warming is when a peer is next called if it has no link, and how long was waited before.
type warming struct {
	at  coflow.Time
	gap time.Duration
}

// tendLinks opens the links that should be warm and closes those that have long been idle.
func (a *Agent) tendLinks() {
	warm := map[coflow.Host]warming{}
	for running := true; running; running = a.pause(tendPeriod) {
		a.enter()
		var cold []coflow.Host
		neighbours := a.directory.neighbours(a.Host(), a.options.WarmLinks)
		for _, peer := range neighbours {
			w := warm[peer]
			switch l := a.links[coflow.Egress][peer]; {
			case l != nil && l.conn != nil:
				l.used = max(l.used, a.now-leastIdleLife) // so it never counts as idle
				w = warming{at: a.now + rand.N(time.Duration(len(neighbours))*rewarmGap)}
			case l == nil && a.now >= w.at:
				w.gap = min(max(w.gap*3/2, tendPeriod/2), maxWarmBackoff)
				w.at, cold = a.now+w.gap, append(cold, peer)
			}
			warm[peer] = w
		}
		maps.DeleteFunc(warm, func(peer coflow.Host, _ warming) bool { return a.directory.byNumber[peer].Revoked })
		a.closeIdleLinks()
		a.settle()
		for _, peer := range cold {
			a.warmUp(peer)
		}
	}
}

func (a *Agent) warmUp(peer coflow.Host) {
	a.enter()
	if a.links[coflow.Egress][peer] != nil || a.ctx.Err() != nil {
		a.leave()
		return
	}
	l, dialled := a.newLink(peer, coflow.Egress, rand.Uint64()), make(chan struct{})
	a.running.Go(func() {
		a.dial(l)
		close(dialled)
	})
	a.leave()
	select {
	case <-dialled:
	case <-time.After(warmPatience):
	}
}

// closeIdleLinks does not ask whether a link has flows. If a silent one has, they merely dial it again.
func (a *Agent) closeIdleLinks() {
	excess := len(a.links[coflow.Egress]) - maxIdleLinks
	life := idleLinkLife
	if excess > 0 {
		life = leastIdleLife
	}
	var idle []*link
	for _, l := range a.links[coflow.Egress] {
		if l.wide && a.now-l.bulkyAt > wideLinkLife && a.now-l.used > tendPeriod {
			a.drop(l, errLinkIdle)
		} else if a.now-l.used > life {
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

// probeSilentLinks has the kernel probe a link often from when its flows fall silent until they have ended. They wait for
// the receiver's word, and if that was lost in a cut, the receiver has given the link up and cannot dial it again.
func (a *Agent) probeSilentLinks() {
	for a.pause(tendPeriod) {
		changes := map[sock.Socket]time.Duration{}
		a.enter()
		for peer, l := range a.links[coflow.Egress] {
			switch hasFlows := a.sending[peer] > 0; {
			case l.conn == nil:
			case hasFlows && !l.probing && a.now-l.used >= tendPeriod:
				l.probing = true
				changes[l.socket] = waitingProbe
			case !hasFlows && l.probing:
				l.probing = false
				changes[l.socket] = idleProbe(coflow.Egress)
			}
		}
		a.leave()
		for socket, silence := range changes {
			_ = probeAfter(socket, silence) // it fails only if the link has just closed
		}
	}
}
