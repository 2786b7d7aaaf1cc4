package host

import (
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/host/usage"
)

// A receiver bills the bytes that no count takes: those of a standing coflow, and those that come after a count has settled
// (finalcounts.go). Until a leader has said which bytes are of the second kind, the next agent must know of all that may be.
// Package usage keeps them so that they are billed once. That costs a batch in the log, so it gets only those that are at risk:
// a late flow's, and any while the host has no lease or its agent stops.

// noteLate follows n bytes of a flow that have just been sent or received.
func (cs *Coflows) noteLate(now coflow.Time, f *flow, n coflow.Bytes) {
	c := f.coflow
	c.late.retried = c.late.retried || f.isLate && n > 0
	if f.side == coflow.Ingress && f.lane == nil { // A lane also carries other claims' bytes, so its shell names its own.
		cs.noteReceived(now, c, n)
	}
}

func (cs *Coflows) noteReceived(now coflow.Time, c *hostCoflow, n coflow.Bytes) {
	if !c.id.Inferred() {
		c.late.receive(now, n)
		cs.keepUnanswered(c, false)
	}
}

// keepUnanswered leaves out a coflow that a leader has found active, since its count waits for this host.
func (cs *Coflows) keepUnanswered(c *hostCoflow, stopping bool) {
	if c.late.unbilled == 0 || c.id.Standing() || !c.state.Ended() && c.since < cs.answered {
		return
	}
	if stopping || c.late.retried || c.late.uncounted || cs.terms.AtFloor() || cs.usage.HasUnanswered(c.id) {
		cs.keep(c)
	}
}

func (cs *Coflows) keep(c *hostCoflow) {
	cs.usage.NoteUnanswered(usage.Unanswered{Life: cs.life, Coflow: c.id, Tenant: c.ticket.Tenant, Bytes: c.late.unbilled})
}

// Stop comes before the agent's last save.
func (cs *Coflows) Stop() {
	for _, c := range cs.all {
		cs.keepUnanswered(c, true)
	}
}

// noteUsage bills what a coflow has received since the last review, unless a leader counts that, or may.
func (cs *Coflows) noteUsage(c *hostCoflow) {
	l := &c.late
	if l.unnamed && l.uncounted {
		cs.usage.NoteLoss()
		l.unnamed, l.billed = false, true
	}
	switch {
	case l.unbilled == 0:
	case c.id.Standing():
		cs.usage.AddUsed(c.ticket.Tenant, usage.StandingApplication, l.unbilled)
		l.unbilled = 0
	case l.uncounted:
		cs.usage.AddUsed(c.ticket.Tenant, usage.LateApplication, l.unbilled)
		l.unbilled, l.billed = 0, true
		cs.keep(c)
		if l.toldLack && l.final == nil {
			cs.usage.ForgetBilled(c.id)
		}
	default:
		cs.keepUnanswered(c, false)
	}
}

// noteCounted says that a coflow's count takes all that this host has received of it.
func (cs *Coflows) noteCounted(c *hostCoflow) {
	c.late.awaitsBatch = max(c.late.awaitsBatch, cs.usage.Counted(c.id))
}

// noteAnswered follows the news of a lease that answers every report up to some time.
func (cs *Coflows) noteAnswered(upTo coflow.Time) {
	cs.answered = max(cs.answered, upTo)
	for _, id := range cs.usage.Unanswered() {
		if c := cs.byID[id]; c != nil && !c.state.Ended() && c.since < cs.answered {
			cs.noteCounted(c)
		}
	}
}

// IsAnswered reports whether a leader has answered a report that was made after some time.
func (cs *Coflows) IsAnswered(at coflow.Time) bool { return at < cs.answered }

// RestoreUsage takes over the bills that an earlier agent has saved, unless it has later ones, and asks the leader about their
// unanswered bytes.
func (h *Host) RestoreUsage(now coflow.Time, saved usage.Kept) {
	cs := h.Coflows
	saved.Batches = slices.Clone(saved.Batches)
	for i := range saved.Batches {
		batch := &saved.Batches[i]
		batch.Unanswered = slices.DeleteFunc(slices.Clone(batch.Unanswered), func(u usage.Unanswered) bool { return u.Life.Differs(cs.life) })
		for _, u := range batch.Unanswered {
			cs.life = max(cs.life, u.Life)
			c := cs.of(now, u.Coflow)
			c.hearTenant(u.Tenant)
			c.late.retried, c.late.uncounted = true, false
			c.askIfUnbilled()
		}
	}
	h.usage.RestoreKept(saved)
}
