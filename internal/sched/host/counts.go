package host

import (
	"strings"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/host/counts"
)

// Counts tells package counts what flows and connections have moved, which adds up to their coflows' attained service.
type Counts struct {
	keeper  *counts.Keeper
	coflows *Coflows
}

// Back begins the header of a tunnel's flow that goes from its exit to its entrance.
const Back = "back"

// isCounted reports whether a leader has any use for the coflow's watermarks.
func (c *hostCoflow) isCounted() bool {
	return (!c.state.Ended() || (c.state.Finished() || c.late.resetting) && !c.late.uncounted) && !c.id.Standing()
}

// mayRaise is isCounted for a caller that is about to raise a watermark.
func (c *hostCoflow) mayRaise() bool {
	c.late.rose = c.state.Ended()
	return c.isCounted()
}

func (f *flow) countedEnd() counts.End {
	return counts.End{Coflow: &f.coflow.counts, Key: f.Key, Peer: f.Peer, Side: f.side}
}

func (k *Counts) inherit(f *flow) { k.keeper.Inherit(&f.count, f.countedEnd()) }

// passed follows n bytes of a flow that have just been sent or received. A job may have invented the offset at which
// its flow resumed, so they raise the watermark by no more than their number.
func (k *Counts) passed(f *flow, n coflow.Bytes) {
	k.reach(f, min(f.count.Reached()+n, f.offset))
	if f.side == coflow.Ingress && f.Key.Flow < coflow.FirstTunnelFlow && !f.Metered {
		f.coflow.counts.Received(n)
	}
}

// Proven says that a reader has a receipt for the offset at which it has attached.
func (k *Counts) Proven(in *Inbound) {
	if in.held > 0 {
		in.BeganElsewhere()
	}
	k.reach(&in.flow, in.held)
}

// BeganElsewhere says that some of a flow's bytes may have come before this agent counted them.
func (in *Inbound) BeganElsewhere() { in.coflow.counts.BeganElsewhere() }

// reach notes that so many of a flow's bytes have been sent.
func (k *Counts) reach(f *flow, bytes coflow.Bytes) {
	if !f.Metered && f.coflow.ticketed && f.coflow.mayRaise() {
		k.keeper.Reach(&f.count, f.countedEnd(), bytes)
	}
}

// exchange takes in a peer's Open or Resume. First says that no earlier agent on either host has carried the flow.
func (k *Counts) exchange(f *flow, m *wire.Message, header string, first bool) {
	if f.Key.Flow < coflow.FirstTunnelFlow {
		k.reach(f, m.Mark)
	} else if first {
		k.keeper.Share(&f.count, f.countedEnd(), m.Incarnation, strings.HasPrefix(header, Back) == (f.side == coflow.Ingress))
	}
}

// closeCount follows a flow's end. A sum can go on standing in for a tunnel that has ended well, and for all that end with their coflow.
func (f *flow) closeCount(err error) {
	f.count.Close((!f.count.IsShared() || f.Metered || err != nil) && !f.coflow.state.Ended())
}

// NewNumber returns a number for SentInPlace and ArrivedInPlace, or 0 if the coflow is not counted.
func (k *Counts) NewNumber(now coflow.Time, t coflow.Ticket) coflow.FlowID {
	if c := k.coflows.forTicket(now, t); c.isCounted() {
		return k.keeper.NewNumber(&c.counts)
	}
	return 0
}

// SentInPlace says that so many bytes of a connection in place have been sent to a peer, and whether no more will be.
func (k *Counts) SentInPlace(now coflow.Time, t coflow.Ticket, number coflow.FlowID, to coflow.Host, bytes coflow.Bytes, final bool) {
	if c := k.coflows.forTicket(now, t); c.mayRaise() && number >= coflow.FirstTunnelFlow {
		k.keeper.SentInPlace(&c.counts, number, to, bytes, final)
	}
}

// ArrivedInPlace says that so many bytes of a connection in place have arrived, of which the last n have never been named before.
func (k *Counts) ArrivedInPlace(now coflow.Time, in *Inbound, number coflow.FlowID, bytes, n coflow.Bytes) {
	if n > 0 && !in.coflow.id.Standing() { // See Host.Book.
		k.coflows.noteReceived(now, in.coflow, n)
	}
	if in.coflow.mayRaise() && number >= coflow.FirstTunnelFlow {
		k.keeper.ArrivedInPlace(&in.count, in.countedEnd(), number, bytes, n)
		if in.ended {
			in.closeCount(nil)
		}
	}
}

// MayBeUnnamed says that a connection in place may have moved bytes that no ArrivedInPlace names, as while an agent was down.
// Watermarks make up for that. If the coflow's count takes none, nobody bills those bytes, and the ledger is told so.
func (k *Counts) MayBeUnnamed(now coflow.Time, t coflow.Ticket) {
	if !t.Coflow.Standing() {
		k.coflows.forTicket(now, t).late.unnamed = true
	}
}

// AddReceived adds n bytes of a Metered flow to what its coflow has moved through the ingress port.
func (k *Counts) AddReceived(in *Inbound, n coflow.Bytes) { in.coflow.addService(coflow.Ingress, n) }

// HasRoom reports whether a tenant may begin more that needs a watermark.
func (k *Counts) HasRoom(tenant coflow.Tenant) bool { return k.keeper.HasRoom(tenant) }

// HasUnsaved reports whether any watermark has risen since the last AppendUnsaved.
func (k *Counts) HasUnsaved() bool { return k.keeper.HasUnsaved() }

// AppendUnsaved appends the watermarks that have risen since its last call.
func (k *Counts) AppendUnsaved(watermarks []counts.Saved) []counts.Saved {
	return k.keeper.AppendUnsaved(watermarks, k.coflows.life)
}

// All returns the watermarks that the next agent must have.
func (k *Counts) All() (watermarks []counts.Saved) {
	for c := range k.coflows.kept {
		watermarks = c.counts.AppendAll(watermarks, k.coflows.life)
	}
	return watermarks
}

// Restore takes over what earlier agents have saved, and reports it to the leader. Stale watermarks are still true.
// It comes before RestoreAcks, which forgets those of the flows that have been delivered since.
func (k *Counts) Restore(now coflow.Time, saved []counts.Saved) {
	for _, s := range saved {
		if s.Life.Differs(k.coflows.life) {
			continue
		}
		k.coflows.life = max(k.coflows.life, s.Life)
		if c := k.coflows.of(now, s.Coflow); c.isCounted() {
			c.hearTenant(s.Tenant)
			c.late.retried = c.late.retried || s.Attempt > 0
			k.keeper.Restore(&c.counts, s.Watermark)
		}
	}
	k.AppendUnsaved(nil) // These are saved already.
}
