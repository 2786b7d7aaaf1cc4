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
		in.coflow.counts.BeganElsewhere()
	}
	k.reach(&in.flow, in.held)
}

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

// NewNumber returns a number for an InPlaceMark, or 0 if the coflow is not counted.
func (k *Counts) NewNumber(now coflow.Time, t coflow.Ticket) coflow.FlowID {
	if c := k.coflows.forTicket(now, t); c.isCounted() {
		return k.keeper.NewNumber(&c.counts)
	}
	return 0
}

// An InPlaceMark is the watermark of one direction of a claim.
type InPlaceMark = counts.InPlaceMark

// MovedInPlace raises a watermark of a connection that this host has opened. The last n of its bytes have never been named before.
func (k *Counts) MovedInPlace(now coflow.Time, t coflow.Ticket, m InPlaceMark, n coflow.Bytes) {
	c := k.coflows.forTicket(now, t)
	if n > 0 {
		k.coflows.noteReceived(now, c, n)
	}
	if c.mayRaise() && m.Number >= coflow.FirstTunnelFlow {
		k.keeper.MovedInPlace(&c.counts, m, n)
	}
}

// MayBeUnnamed says that a connection in place may have moved bytes that no MovedInPlace names, as while its agent was down.
// Watermarks make up for that. If the coflow's count takes none, nobody bills those bytes, and the ledger is told so.
func (k *Counts) MayBeUnnamed(now coflow.Time, t coflow.Ticket) {
	if !t.Coflow.Standing() {
		c := k.coflows.forTicket(now, t)
		c.late.unnamed = true
		c.counts.BeganElsewhere()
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
