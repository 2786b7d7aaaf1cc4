package host

import (
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/host/usage"
)

// A receiver bills the bytes that no count takes: those of a standing coflow, and those that come after a count has settled
// (finalcounts.go). Until a leader has said which bytes are of the second kind, the next agent must know of all that may be.
// Package usage keeps them so that they are billed once. That costs an entry in the log, so it gets only those that are at risk:
// a late flow's, and any while the host has no lease or its agent stops.

// noteLate follows n bytes of a flow that have just been sent or received.
func (cs *Coflows) noteLate(now coflow.Time, f *flow, n coflow.Bytes) {
	c := f.coflow
	c.late.retried = c.late.retried || f.isLate && n > 0
	if f.side != coflow.Ingress || f.lane != nil { // A lane also carries other claims' bytes, so its shell names its own.
		return
	}
	if f.resumes() {
		n = max(min(n, f.offset-f.billedUpTo), 0)
	}
	cs.noteReceived(now, c, n)
	if f.resumes() && cs.usage.HasUnanswered(c.id) {
		cs.usage.NoteOffset(f.Key, f.offset)
	}
}

// resumes reports whether a flow is a stream, which may go on under the next agent from what its reader holds.
func (f *flow) resumes() bool { return f.Key.Flow < coflow.FirstTunnelFlow && f.lane == nil }

// resumeBill follows the coming of a stream's reader, which may have had an earlier agent.
func (cs *Coflows) resumeBill(now coflow.Time, in *Inbound) {
	saved, known := cs.usage.Offset(in.Key)
	isLatest := cs.usage.IsLatest()
	in.billedUpTo = max(saved, in.held)
	if !known && !isLatest && in.held > 0 { // The lost book may have billed all that the reader had room for.
		in.billedUpTo = max(in.limit, in.held)
	}
	switch {
	case !in.coflow.id.Standing() || !in.resumes():
	case known && isLatest && saved < in.held:
		in.coflow.late.receive(now, in.held-saved)
	default:
		cs.usage.NoteOffset(in.Key, in.billedUpTo)
	}
}

// streams yields a coflow's inbound streams that have readers.
func (c *hostCoflow) streams(yield func(*Inbound) bool) {
	for _, f := range c.ports[coflow.Ingress].gated.Flows() {
		if in, is := f.Owner.(*Inbound); is && in.resumes() && !yield(in) {
			return
		}
	}
}

// unheldPatience is several times what an offset takes to reach the disk.
const unheldPatience = time.Second

// takeHeld takes those of a coflow's unbilled bytes that its readers hold. The others may come again if the agent is killed,
// and the log must not have them before the disk has their offsets. A reader need not say that it holds a stream's last bytes,
// so those are taken once the stream rests.
func (cs *Coflows) takeHeld(now coflow.Time, c *hostCoflow) coflow.Bytes {
	n := c.late.unbilled
	for in := range c.streams {
		if cs.stopping || now-in.movedAt >= unheldPatience {
			in.billedUpTo = max(in.billedUpTo, in.offset)
		}
		held := max(in.held, in.billedUpTo)
		n -= max(in.offset-held, 0)
		if c.id.Standing() {
			cs.usage.NoteOffset(in.Key, held)
		}
	}
	n = max(n, 0)
	c.late.unbilled -= n
	return n
}

func (cs *Coflows) noteReceived(now coflow.Time, c *hostCoflow, n coflow.Bytes) {
	if !c.id.Inferred() {
		c.late.receive(now, n)
		cs.keepUnanswered(c)
	}
}

// keepUnanswered leaves out a coflow that a leader has found active, since its count waits for this host.
func (cs *Coflows) keepUnanswered(c *hostCoflow) {
	if c.late.unbilled == 0 || c.id.Standing() || !c.state.Ended() && c.since < cs.answered {
		return
	}
	if cs.stopping || c.late.retried || c.late.uncounted || cs.terms.AtFloor() || cs.usage.HasUnanswered(c.id) {
		cs.keep(c)
	}
}

func (cs *Coflows) keep(c *hostCoflow) {
	if !cs.usage.HasUnanswered(c.id) {
		for in := range c.streams {
			cs.usage.NoteOffset(in.Key, in.offset)
		}
	}
	u := usage.Unanswered{Life: cs.life, Coflow: c.id, Tenant: c.ticket.Tenant, Bytes: c.late.unbilled}
	if cs.usage.HasTooManyOffsets() { // The next agent might add some of them again.
		u.Bytes = 0
	}
	cs.usage.NoteUnanswered(u)
}

// Stop comes before the agent's last save.
func (cs *Coflows) Stop() {
	cs.stopping = true
	for _, c := range cs.all {
		cs.keepUnanswered(c)
	}
}

// noteUsage bills what a coflow has received since the last review, unless a leader counts that, or may.
func (cs *Coflows) noteUsage(now coflow.Time, c *hostCoflow) {
	l := &c.late
	if l.unnamed && l.uncounted {
		cs.usage.NoteLoss()
		l.unnamed, l.billed = false, true
	}
	switch {
	case l.unbilled == 0:
	case c.id.Standing():
		cs.bill(now, c, usage.StandingApplication)
	case l.uncounted:
		l.billed = cs.bill(now, c, usage.LateApplication) || l.billed
		cs.keep(c)
		if l.toldLack && l.final == nil {
			cs.usage.ForgetBilled(c.id)
		}
	default:
		cs.keepUnanswered(c)
	}
}

// bill reports whether there was anything to bill.
func (cs *Coflows) bill(now coflow.Time, c *hostCoflow, application string) bool {
	n := cs.takeHeld(now, c)
	if n > 0 {
		cs.usage.AddUsed(c.ticket.Tenant, application, n)
	}
	return n > 0
}

// noteCounted says that a coflow's count takes all that this host has received of it.
func (cs *Coflows) noteCounted(c *hostCoflow) {
	c.late.awaitsAccount = max(c.late.awaitsAccount, cs.usage.Counted(c.id))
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
	saved.Accounts = slices.Clone(saved.Accounts)
	for i := range saved.Accounts {
		a := &saved.Accounts[i]
		a.Unanswered = slices.DeleteFunc(slices.Clone(a.Unanswered), func(u usage.Unanswered) bool { return u.Life.Differs(cs.life) })
		for _, u := range a.Unanswered {
			cs.life = max(cs.life, u.Life)
			c := cs.of(now, u.Coflow)
			c.hearTenant(u.Tenant)
			c.late.retried, c.late.uncounted = true, false
			c.askIfUnbilled()
		}
	}
	h.usage.Restore(saved)
}

// forgetUnresumed forgets the offsets of the streams that have not come back to this agent in time.
func (h *Host) forgetUnresumed(now coflow.Time) {
	if !h.MayInheritFlows(now) {
		h.usage.ForgetOffsets(func(key coflow.FlowKey) bool { return h.Receiver.flows.byKey[key] == nil })
	}
}
