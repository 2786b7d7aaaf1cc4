package agent

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/agent/handshake"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/sock"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// A handshake takes a third of a small shuffle's ideal time, and a wide one needs dozens on each host. An idle link
// takes a few kilobytes. So links are opened before they are needed, and stay long.

// DefaultWarmLinks is the default of Options.WarmLinks.
const DefaultWarmLinks = 2048

const (
	idleLinkLife   = 10 * time.Minute
	maxIdleLinks   = 4096
	minIdleLife    = 5 * time.Second // applies while there are more than maxIdleLinks
	maintainPeriod = 500 * time.Millisecond

	// warmTimeout is how long a host that does not answer may hold up the next, since links are warmed one at a time.
	warmTimeout    = 20 * time.Millisecond
	maxWarmBackoff = 30 * time.Second
	// rewarmGap spreads out the idle peers that dial a restarted host, to about one in each gap.
	rewarmGap = 5 * time.Millisecond
	// maxRewarmed is how many of its lost links an agent reopens in a maintainPeriod, though no flow waits for them. One
	// fault can end all links of all agents, and those with flows then need the processors.
	maxRewarmed = 1
)

var errLinkIdle = errors.New("it was idle")

// A warmBackoff says when a peer that has no link is dialled next, and how long the last wait was.
type warmBackoff struct {
	at   coflow.Time
	gap  time.Duration
	lost bool // The link was up, and has not been dialled since.
}

// maintainLinks opens the links that should be warm and closes those that have long been idle.
func (a *Agent) maintainLinks() {
	warm := map[coflow.Host]warmBackoff{}
	for running := true; running; running = a.pause(maintainPeriod) {
		a.lock()
		var cold []coflow.Host
		neighbours := a.directory.Neighbours(a.Host(), a.options.WarmLinks)
		owed := a.repeatHangups() // Those peers are dialled too.
		neighbours = slices.DeleteFunc(neighbours, func(peer coflow.Host) bool { return owed[peer] })
		neighbours = append(slices.Collect(maps.Keys(owed)), neighbours...)
		rewarmed := 0
		for _, peer := range neighbours {
			w := warm[peer]
			switch l := a.links.get(coflow.Egress, peer); {
			case l.isUp():
				l.usedAt = max(l.usedAt, a.now-minIdleLife) // A warm link never counts as idle.
				w = warmBackoff{at: a.now + rand.N(time.Duration(len(neighbours))*rewarmGap), lost: true}
			case w.lost && rewarmed >= maxRewarmed && !owed[peer]:
			case l == nil && a.now >= w.at:
				if w.lost {
					rewarmed++
				}
				w.lost = false
				w.gap = min(max(w.gap*3/2, maintainPeriod/2), maxWarmBackoff)
				w.at = a.now + w.gap
				cold = append(cold, peer)
			}
			warm[peer] = w
		}
		maps.DeleteFunc(warm, func(peer coflow.Host, _ warmBackoff) bool { return a.directory.IsRevoked(peer) })
		a.closeIdleLinks()
		a.stepAndUnlock()
		for _, peer := range cold {
			a.warmUp(peer)
		}
	}
}

// warmUp dials a peer that has no link, and waits briefly for the outcome.
func (a *Agent) warmUp(peer coflow.Host) {
	a.lock()
	if a.links.get(coflow.Egress, peer) != nil || a.ctx.Err() != nil {
		a.unlock()
		return
	}
	l := a.newLink(peer, coflow.Egress, rand.Uint64())
	dialling, dialled := context.WithCancel(a.ctx)
	a.running.Go(func() {
		a.dial(l)
		dialled()
	})
	a.unlock()
	clock.Pause(dialling, warmTimeout)
	clock.LetOthersRun(func() bool { return dialling.Err() != nil })
}

// closeIdleLinks closes the links that have long been silent, even if they have flows. Such flows merely dial again.
func (a *Agent) closeIdleLinks() {
	excess := len(a.links.outbound()) - maxIdleLinks
	life := idleLinkLife
	if excess > 0 {
		life = minIdleLife
	}
	var idle []*link
	for _, l := range a.links.outbound() {
		if l.striped && a.now-l.lastLargeAt > stripedLinkLife && a.now-l.usedAt > maintainPeriod {
			a.dropLink(l, errLinkIdle)
		} else if a.now-l.usedAt > life {
			idle = append(idle, l)
		}
	}
	if excess > 0 {
		slices.SortFunc(idle, func(x, y *link) int { return cmp.Compare(x.usedAt, y.usedAt) })
		idle = idle[:min(excess, len(idle))]
	}
	for _, l := range idle {
		a.dropLink(l, errLinkIdle)
	}
}

// probeSilentLinks makes a link's keep-alives frequent from when its flows fall silent until they have ended. Such
// flows wait for a message from the receiver. If that was lost in a partition, the receiver has given the link up and
// cannot dial it again, so only the sender can notice.
func (a *Agent) probeSilentLinks() {
	for a.pause(maintainPeriod) {
		changes := map[sock.Socket]time.Duration{}
		a.lock()
		for peer, l := range a.links.outbound() {
			switch hasFlows := a.links.hasFlowsTo(peer); {
			case l.conn == nil:
			case hasFlows && !l.probing && a.now-l.usedAt >= maintainPeriod:
				l.probing = true
				changes[l.socket] = handshake.WaitingKeepAlive
			case !hasFlows && l.probing:
				l.probing = false
				changes[l.socket] = handshake.IdleKeepAlive(coflow.Egress)
			}
		}
		a.unlock()
		for socket, silence := range changes {
			_ = handshake.SetKeepAlive(socket, silence) // It fails only if the link has just closed.
		}
	}
}
