package gate

import (
	"github.com/shufflefair/shufflefair/internal/coflow"
)

// A congested path must not hold up the others. So its flows wait aside, in a queue of their own, for the first step that
// commits the port: an ask on an egress port, and credit on an ingress port. They keep their ranks, but the gate passes over
// them while they have to wait for their path. Probes never wait for that.

// aside is a gate's account of its flows on congested paths.
type aside struct {
	flows      int // that are joined
	waiting    pifo
	passedOver bool
	yielding   yielding // on an ingress port
	now        coflow.Time
}

func (g *Gate) asideNeed() Need {
	if g.side == coflow.Egress {
		return NeedAsk
	}
	return NeedGrant
}

// SetCongested says whether a joined flow's path is congested.
func (g *Gate) SetCongested(f *Flow, congested bool) {
	if f.congested == congested {
		return
	}
	f.congested = congested
	if congested {
		g.aside.flows++
	} else {
		g.aside.flows--
	}
	g.requeue(f, g.asideNeed())
}

// Congested reports whether the flow waits aside.
func (f *Flow) Congested() bool { return f.congested && !f.state.Probed }

// OnCongestedPath is as SetCongested has it.
func (f *Flow) OnCongestedPath() bool { return f.congested }

// CongestedFlows counts the flows whose paths are congested.
func (g *Gate) CongestedFlows() int { return g.aside.flows }

// PassOverCongested says whether First must leave out the flows that wait aside, because their window is full.
func (g *Gate) PassOverCongested(pass bool) { g.aside.passedOver = pass }

// FirstCongested returns the best of the flows that wait aside, or nil.
func (g *Gate) FirstCongested() *Flow { return g.aside.waiting.first() }

// orCongested chooses between the best of the other flows, which may be nil, and the best that waits aside.
func (g *Gate) orCongested(other *Flow) *Flow {
	f := g.FirstCongested()
	switch {
	case f == nil, g.aside.passedOver:
		return other
	case other != nil && (other.rank.Level < f.rank.Level || other.rank.Level == f.rank.Level && other.rank.Before(f.rank)):
		return other
	case g.yieldsUntil(f) > g.aside.now:
		return other
	}
	return f
}

// queueOf returns the priority queue in which a flow now waits for a need, and takes it out of any other.
func (g *Gate) queueOf(f *Flow, need Need) *pifo {
	if need != g.asideNeed() {
		return &g.waiting[need]
	}
	queue, other := &g.waiting[need], &g.aside.waiting
	if f.Congested() {
		queue, other = other, queue
	}
	if f.isAside != f.Congested() {
		f.isAside = !f.isAside
		other.set(&f.entries[need], f.rank, false)
	}
	return queue
}

// tickAside returns when the best flow that waits aside will have yielded for long enough, unless it has.
func (g *Gate) tickAside(now coflow.Time) coflow.Time {
	g.aside.now = now
	if f := g.FirstCongested(); f != nil && g.yieldsUntil(f) > now {
		return g.yieldsUntil(f)
	}
	return coflow.Never
}
