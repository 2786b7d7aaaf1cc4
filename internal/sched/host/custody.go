package host

import (
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/host/acklog"
)

// A custodian keeps other hosts' acknowledgements while they reach no leader. It saves and reports them as a sender does its own.

// AreAwaited reports whether a coflow's acknowledgements still matter. Once it has ended, the log needs none.
func (a *Acks) AreAwaited(id coflow.ID) bool {
	c := a.coflows.byID[id]
	return c != nil && !c.state.Ended()
}

// ForCustodian returns those of some acknowledgements that are awaited, in the form that TakeCustody takes.
func (a *Acks) ForCustodian(acks []wire.Acked) (saved []SavedAcks) {
	places := map[coflow.ID]int{}
	for _, ack := range acks {
		if !a.AreAwaited(ack.Coflow) {
			continue
		}
		i, known := places[ack.Coflow]
		if !known {
			i, places[ack.Coflow] = len(saved), len(saved)
			saved = append(saved, SavedAcks{Ticket: a.coflows.byID[ack.Coflow].ticket})
		}
		saved[i].Logs[0] = acklog.Append(saved[i].Logs[0], acklog.Entry{Acked: ack})
	}
	return saved
}

// TakeCustody takes what another host's ForCustodian has returned, and reports whether this host has all of it now.
func (a *Acks) TakeCustody(now coflow.Time, saved []SavedAcks) bool {
	if slices.ContainsFunc(saved, a.refusesCustody) {
		return false
	}
	for _, s := range saved {
		c := a.coflows.forTicket(now, s.Ticket)
		for ack := range acklog.Entries(c.id, s.Logs[0]) {
			key := coflow.FlowKey{Coflow: c.id, Flow: ack.Flow, Attempt: ack.Attempt}
			if ack.Stage == wire.Delivered && (ack.Receiver != a.self || !a.hasReceived(c, key)) {
				a.log(now, c, ack)
			}
		}
	}
	return true
}

func (a *Acks) refusesCustody(s SavedAcks) bool {
	t := s.Ticket
	return t.Life.Differs(a.coflows.life) || t.Coflow.Standing() || t.Coflow.Inferred() || !a.logs.HasRoom(t.Tenant) || a.coflows.Admit(t.Coflow, t.Tenant) != nil
}

// hasReceived reports whether this host is known to have acknowledged a flow itself.
func (a *Acks) hasReceived(c *hostCoflow, key coflow.FlowKey) bool {
	ended, known := c.ports[coflow.Ingress].outcomes.Find(key)
	return known && ended.Err == nil || a.wasDelivered(c, key)
}

// MayBeDelivered reports whether this host can pass a job's word for a coflow: it knows no other ending and, unless the job
// accepts broken connections, has seen some, and each was read to its end. It must also have signed the coflow's ticket or run
// since before it, or an earlier agent may have seen a break. To have seen none proves nothing, since another entrance may
// have had them.
func (k *Counts) MayBeDelivered(id coflow.ID, acceptBroken, hasSigned bool) bool {
	cs := k.coflows
	switch c := cs.byID[id]; {
	case c == nil:
		state := cs.closed.StateOf(id)
		return state == coflow.Complete || acceptBroken && !state.Ended()
	case c.state.Ended():
		return c.state == coflow.Complete
	default:
		return acceptBroken || c.tally.IsUsed() && c.tally.Open() == 0 && c.tally.IsClean() && (hasSigned || k.keeper.HasSeenAll(&c.counts))
	}
}
