package host

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/gate"
	"github.com/shufflefair/shufflefair/internal/sched/health"
	"github.com/shufflefair/shufflefair/internal/sched/policy"
)

// A receiver finds out which of its senders' paths are congested (package health), and tells those senders. Flows on such
// paths wait aside at both gates, where large coflows yield to the delay (package gate), and have windows of their own.

// A pathWatch is what a host knows of the queue between some of its peers and itself.
type pathWatch struct {
	health.Congestion
	pingedAt coflow.Time
	pingGap  time.Duration // drawn at random, or the hosts behind one queue would all take their turns together
}

// hearPath takes any message from a peer.
func (h *Host) hearPath(now coflow.Time, p *peer, m *wire.Message) {
	p.toldCongestedUntil = 0
	if m.Flags&wire.Congested != 0 {
		p.toldCongestedUntil = now + health.CongestionMemory
	}
	var own time.Duration
	if m.Kind == wire.Data {
		own = h.terms.Capacity.Time(m.Bytes)
	}
	p.HearPath(now, own)
	if !h.mindsPaths() {
		return
	}
	h.uplinks.Hear(now, &p.Peer, own, h.gates[coflow.Ingress].Stretch())
	path := h.pathOf(p, h.tierOfMessage(m))
	if delay, counts := h.paths[path].Hear(now, &p.Peer, own, &h.uplinks); counts {
		h.gates[coflow.Ingress].PathDelayed(now, path, gate.Sample{Delay: delay, Undeclared: p.Place() == health.Anywhere})
	}
}

func (h *Host) mindsPaths() bool { return !h.observing && h.terms.Rules.Promises() }

// isDelayed reports whether the path from a peer to this host is congested.
func (h *Host) isDelayed(now coflow.Time, p *peer) bool {
	for path := h.pathOf(p, 0); path <= h.pathOf(p, policy.Tiers-1); path++ {
		if h.paths[path].Delays(now, &p.Peer) {
			return true
		}
	}
	return false
}

// watchPath follows any change to a flow that is at its gate. An uplink that is slower than the port always counts as congested.
func (h *Host) watchPath(now coflow.Time, f *flow) {
	p := f.peer
	if p == nil || !f.gated.Joined() {
		return
	}
	g := h.gates[f.side]
	path := h.pathOf(p, g.Tier(&f.gated, f.offset+f.credit))
	switch {
	case p.bottleneck > 0 && p.bottleneck < h.terms.Capacity && h.mindsPaths():
		g.SetPath(&f.gated, path, p.bottleneck)
	case f.side == coflow.Egress && now < p.toldCongestedUntil, f.side == coflow.Ingress && h.paths[path].Delays(now, &p.Peer):
		g.SetPath(&f.gated, path, 0)
	default:
		g.SetPath(&f.gated, gate.Clear, 0)
	}
}

// pingCongested keeps the samples coming while flows yield, and returns when it next may have to.
func (h *Host) pingCongested(now coflow.Time) coflow.Time {
	next := coflow.Never
	if g := h.gates[coflow.Ingress]; g.CongestedFlows() > 0 {
		for path := range gate.Paths {
			if f := g.FirstOn(path); f != nil && g.Yields(f) {
				next = min(next, h.pingPath(now, &h.paths[path], f.Owner.(*Inbound)))
			}
		}
	}
	return next
}

func (h *Host) pingPath(now coflow.Time, p *pathWatch, in *Inbound) coflow.Time {
	if due := max(p.SampledAt(), p.pingedAt) + p.pingGap; now < due {
		return due
	}
	if in.peer.Silence(now) < creditTTL { // A peer that does not answer is left to the review.
		in.peer.Await(now)
		m := h.receiverState(in, wire.Ack)
		m.Flags |= wire.Ping
		h.transmit(now, in.Peer, in.peer, m, nil)
	}
	gap := h.gates[coflow.Ingress].SampleGap(&in.gated)
	p.pingedAt, p.pingGap = now, gap/2+time.Duration(h.jitter.Int64N(int64(gap)))
	return now + p.pingGap
}

// A windowUse is how much is taken of a port's windows, of which each path has one.
type windowUse [gate.Paths]coflow.Bytes

// leastAskRoom is what a kernel may commit to a class of lanes, whose paths it does not know.
func (h *Host) leastAskRoom(class gate.Class) coflow.Bytes {
	room := h.askRoom(class, gate.Clear, true)
	if h.gates[coflow.Egress].CongestedFlows() > 0 {
		for path := range gate.Paths {
			room = min(room, h.askRoom(class, path, true))
		}
	}
	return room
}
