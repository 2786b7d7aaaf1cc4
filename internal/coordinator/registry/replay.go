package registry

import (
	"maps"
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
)

// A new leader's planner must be told of every coflow that it inherits. That takes a tenth of a second among 10,000 hosts, and no call
// needs the planner. So commands may be applied between the steps of a replay.
//
// Invariant: an observer hears of each inherited coflow once, before it hears of any change to that. A command that comes first tells it.

// A Backlog lists the coflows that a replay has yet to come to.
type Backlog struct{ live, unsettled []coflow.ID }

// Replay tells o the setup and every active coflow, oldest first, then each unsettled count, and from then on every change.
// It replaces the last observer; nil leaves none.
func (r *Registry) Replay(o Observer) {
	rest := r.BeginReplay(o)
	rest.Sort()
	r.ContinueReplay(&rest, rest.Len())
}

// BeginReplay is like Replay, but leaves the coflows to ContinueReplay. No Checkpoint may be applied until that is done.
func (r *Registry) BeginReplay(o Observer) Backlog {
	if o == nil {
		r.observer = noObserver{}
		return Backlog{}
	}
	r.observer = o
	r.replays++
	o.Configure(r.cluster())
	for _, s := range r.sortedStarts() {
		o.Started(s)
	}
	ids := func(of map[coflow.ID]*record) []coflow.ID {
		return slices.AppendSeq(make([]coflow.ID, 0, len(of)), maps.Keys(of))
	}
	return Backlog{ids(r.live), ids(r.unsettled)}
}

// Len is how many there are.
func (b *Backlog) Len() int { return len(b.live) + len(b.unsettled) }

// Sort puts the oldest first. It does not touch the registry.
func (b *Backlog) Sort() {
	slices.Sort(b.live)
	slices.Sort(b.unsettled)
}

// ContinueReplay comes to so many more coflows.
func (r *Registry) ContinueReplay(b *Backlog, most int) {
	for ; most > 0 && len(b.live) > 0; most, b.live = most-1, b.live[1:] {
		if c := r.live[b.live[0]]; c != nil {
			r.bequeath(c)
		}
	}
	for ; most > 0 && len(b.unsettled) > 0; most, b.unsettled = most-1, b.unsettled[1:] {
		if c := r.unsettled[b.unsettled[0]]; c != nil {
			ticket := coflow.Ticket{Coflow: c.ID, Tenant: c.Tenant}
			r.observer.Admit(plan.Admission{Ticket: ticket, Progress: r.sharedProgress(c), Inherited: true, Ended: true})
		}
	}
}

// bequeath tells the observer of an active coflow, unless it knows of that.
func (r *Registry) bequeath(c *record) {
	if c.State == coflow.Active && c.replays != r.replays {
		c.replays = r.replays
		r.announce(c, true)
	}
}

// sharedProgress leaves the copying to the next change, as a snapshot does.
func (r *Registry) sharedProgress(c *record) plan.Progress {
	c.snapshots = r.snapshots - 1
	return c.live.progress
}
