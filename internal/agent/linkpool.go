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
	// A review of 2,000 links holds the agent's lock for over a millisecond. So while none comes or goes, it is this rare.
	quietReviewPeriod = 5 * time.Second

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
	at   coflow.Time // It is 0 until a lost link is noticed.
	gap  time.Duration
	lost bool // The link was up, and has not been dialled since.
}

// maintain opens the links that should be warm and closes those that have long been idle.
func (p *peerLinks) maintain() {
	warm := map[coflow.Host]warmBackoff{}
	for running := true; running; running = p.pause(maintainPeriod) {
		p.lock()
		if p.now < p.reviewAt && len(p.hangups)+p.striped == 0 {
			p.unlock()
			continue
		}
		p.reviewAt = p.now + quietReviewPeriod
		cold := p.findCold(warm)
		p.closeIdle()
		p.stepAndUnlock()
		for _, peer := range cold {
			p.warmUp(peer)
		}
	}
}

// findCold returns the peers that are to be dialled now, and brings the next review forward for those that must wait.
func (p *peerLinks) findCold(warm map[coflow.Host]warmBackoff) (cold []coflow.Host) {
	neighbours := p.directory.Neighbours(p.node.Self.Number, p.warmLinks)
	owed := p.repeatHangups() // Those peers are dialled too.
	neighbours = slices.DeleteFunc(neighbours, func(peer coflow.Host) bool { return owed[peer] })
	neighbours = append(slices.Collect(maps.Keys(owed)), neighbours...)
	rewarmed := 0
	for _, peer := range neighbours {
		l, w := p.get(coflow.Egress, peer), warm[peer]
		if l.isUp() {
			l.usedAt = max(l.usedAt, p.now-minIdleLife) // A warm link never counts as idle.
			warm[peer] = warmBackoff{lost: true}
			continue
		}
		if w.lost && w.at == 0 {
			w.at = p.now - maintainPeriod + rand.N(time.Duration(len(neighbours))*rewarmGap)
		}
		if l == nil && p.now >= w.at && (!w.lost || rewarmed < maxRewarmed || owed[peer]) {
			if w.lost {
				rewarmed++
			}
			w.lost = false
			w.gap = min(max(w.gap*3/2, maintainPeriod/2), maxWarmBackoff)
			w.at = p.now + w.gap
			cold = append(cold, peer)
		}
		warm[peer], p.reviewAt = w, min(p.reviewAt, w.at)
	}
	maps.DeleteFunc(warm, func(peer coflow.Host, _ warmBackoff) bool { return p.directory.IsRevoked(peer) })
	return cold
}

// warmUp dials a peer that has no link, and waits briefly for the outcome.
func (p *peerLinks) warmUp(peer coflow.Host) {
	p.lock()
	if p.get(coflow.Egress, peer) != nil || p.ctx.Err() != nil {
		p.unlock()
		return
	}
	l := p.newLink(peer, coflow.Egress, rand.Uint64())
	dialling, dialled := context.WithCancel(p.ctx)
	p.running.Go(func() {
		p.dial(l)
		dialled()
	})
	p.unlock()
	clock.Pause(dialling, warmTimeout)
	clock.LetOthersRun(func() bool { return dialling.Err() != nil })
}

// closeIdle closes the links that have long been silent, even if they have flows. Such flows merely dial again.
func (p *peerLinks) closeIdle() {
	excess := len(p.outbound()) - maxIdleLinks
	life := idleLinkLife
	if excess > 0 {
		life, p.reviewAt = minIdleLife, p.now
	}
	var idle []*link
	for _, l := range p.outbound() {
		if l.striped && p.now-l.lastLargeAt > stripedLinkLife && p.now-l.usedAt > maintainPeriod {
			p.drop(l, errLinkIdle)
		} else if p.now-l.usedAt > life {
			idle = append(idle, l)
		}
	}
	if excess > 0 {
		slices.SortFunc(idle, func(x, y *link) int { return cmp.Compare(x.usedAt, y.usedAt) })
		idle = idle[:min(excess, len(idle))]
	}
	for _, l := range idle {
		p.drop(l, errLinkIdle)
	}
}

// probeSilent makes a link's keep-alives frequent from when its flows fall silent until they have ended. Such
// flows wait for a message from the receiver. If that was lost in a partition, the receiver has given the link up and
// cannot dial it again, so only the sender can notice.
func (p *peerLinks) probeSilent() {
	probed := map[*link]bool{}
	for p.pause(maintainPeriod) {
		changes := map[sock.Socket]time.Duration{}
		p.lock()
		for l := range probed {
			if l.ctx.Err() != nil || !p.hasFlowsTo(l.peer) {
				delete(probed, l)
				changes[l.socket] = handshake.IdleKeepAlive(coflow.Egress)
			}
		}
		for peer := range p.flowsTo {
			if l := p.get(coflow.Egress, peer); l.isUp() && !probed[l] && p.now-l.usedAt >= maintainPeriod {
				probed[l] = true
				changes[l.socket] = handshake.WaitingKeepAlive
			}
		}
		p.unlock()
		for socket, silence := range changes {
			_ = handshake.SetKeepAlive(socket, silence) // It fails only if the link has closed.
		}
	}
}
