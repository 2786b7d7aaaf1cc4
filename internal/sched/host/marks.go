package host

import (
	"strings"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/host/counts"
)

// This file tells package counts what flows and connections have moved.

// Back begins the header of a tunnel's flow that goes from its exit to its entrance.
const Back = "back"

// isCounted reports whether a leader has any use for the coflow's marks.
func (c *hostCoflow) isCounted() bool { return !c.state.Ended() && !c.id.Standing() }

func (f *flow) countedEnd() counts.End {
	return counts.End{Coflow: &f.coflow.counts, Key: f.Key, Peer: f.Peer, Side: f.side}
}

// markPassed follows n bytes of a flow that have just been sent or received. A job may have invented the offset at which
// its flow resumed, so they raise the mark by no more than their number.
func (h *Host) markPassed(f *flow, n coflow.Bytes) {
	h.reach(f, min(f.count.Reached()+n, f.offset))
	if f.side == coflow.Ingress && f.Key.Flow < coflow.FirstTunnelFlow && !f.Metered {
		f.coflow.counts.Received(n)
	}
}

// Proven says that a reader has a receipt for the offset at which it has attached.
func (h *Host) Proven(in *Inbound) {
	if in.held > 0 {
		in.BeganElsewhere()
	}
	h.reach(&in.flow, in.held)
}

// BeganElsewhere says that some of a flow's bytes may have come before this agent counted them.
func (in *Inbound) BeganElsewhere() { in.coflow.counts.BeganElsewhere() }

// reach notes that so many of a flow's bytes have been sent.
func (h *Host) reach(f *flow, bytes coflow.Bytes) {
	if !f.Metered && f.coflow.ticketed && f.coflow.isCounted() {
		h.counts.Reach(&f.count, f.countedEnd(), bytes)
	}
}

// exchangeMarks takes in a peer's Open or Resume. First says that no earlier agent on either host has carried the flow.
func (h *Host) exchangeMarks(f *flow, m *wire.Message, header string, first bool) {
	if f.Key.Flow < coflow.FirstTunnelFlow {
		h.reach(f, m.Mark)
	} else if first {
		h.counts.Share(&f.count, f.countedEnd(), m.Incarnation, strings.HasPrefix(header, Back) == (f.side == coflow.Ingress))
	}
}

// hurryMark follows a flow's end. A sum can go on standing in for a tunnel that has ended well, and for all that end with their coflow.
func (f *flow) hurryMark(err error) {
	f.count.Close((!f.count.IsShared() || f.Metered || err != nil) && !f.coflow.state.Ended())
}

// NewMark returns a number for MarkSent and MarkArrived, or 0 if the coflow is not counted.
func (h *Host) NewMark(now coflow.Time, t coflow.Ticket) coflow.FlowID {
	if c := h.coflowFor(now, t); c.isCounted() {
		return h.counts.NewNumber(&c.counts)
	}
	return 0
}

// MarkSent says that so many bytes of a connection in place have been sent to a peer, and whether no more will be.
func (h *Host) MarkSent(now coflow.Time, t coflow.Ticket, number coflow.FlowID, to coflow.Host, bytes coflow.Bytes, final bool) {
	if c := h.coflowFor(now, t); c.isCounted() && number >= coflow.FirstTunnelFlow {
		h.counts.SentInPlace(&c.counts, number, to, bytes, final)
	}
}

// MarkArrived says that so many bytes of a connection in place have arrived, of which the last n have never been named before.
func (h *Host) MarkArrived(in *Inbound, number coflow.FlowID, bytes, n coflow.Bytes) {
	if in.coflow.isCounted() && number >= coflow.FirstTunnelFlow {
		h.counts.ArrivedInPlace(&in.count, in.countedEnd(), number, bytes, n)
		if in.ended {
			in.hurryMark(nil)
		}
	}
}

// Count adds n bytes of a Metered flow to what its coflow has moved through the ingress port.
func (h *Host) Count(in *Inbound, n coflow.Bytes) { in.coflow.addService(coflow.Ingress, n) }

// HasRoomForMarks reports whether a tenant may begin more that needs a mark.
func (h *Host) HasRoomForMarks(tenant coflow.Tenant) bool { return h.counts.HasRoom(tenant) }

// takeMarks puts the marks that are due into a report, and reports whether some did not fit.
func (h *Host) takeMarks(r *wire.Report, grown bool) (more bool) {
	postponed := func(id coflow.ID) {
		if c := h.coflowsByID[id]; c != nil {
			h.markChanged(c)
		}
	}
	r.Marks, more = h.counts.Take(counts.Round{At: r.SentAt, Crowded: r.Crowded, Received: grown, Sent: h.pace.CountsSent, Postponed: postponed}, &h.quota)
	return more
}

// forgetOldMarks forgets the marks that checkpoints hold.
func (h *Host) forgetOldMarks() {
	savedBy := h.answeredAt - counts.KeptFor
	if savedBy < h.sweptAt || savedBy < max(h.fullAt, h.savesLateAt) {
		return
	}
	h.sweptAt = h.answeredAt
	for _, c := range h.coflows {
		h.counts.ForgetToldBy(&c.counts, savedBy)
	}
}

// HasUnsavedMarks reports whether any mark has risen since the last SaveMarks.
func (h *Host) HasUnsavedMarks() bool { return h.counts.HasUnsaved() }

// SaveMarks appends the marks that have risen since its last call.
func (h *Host) SaveMarks(marks []counts.Saved) []counts.Saved {
	return h.counts.AppendUnsaved(marks, h.life)
}

// AllMarks returns the marks that the next agent must have.
func (h *Host) AllMarks() (marks []counts.Saved) {
	for _, c := range h.coflows {
		if c.isCounted() {
			marks = c.counts.AppendAll(marks, h.life)
		}
	}
	return marks
}

// RestoreMarks takes over what earlier agents have saved, and reports it to the leader. Stale marks are still true.
// It comes before RestoreAcks, which forgets those of the flows that have been delivered since.
func (h *Host) RestoreMarks(now coflow.Time, saved []counts.Saved) {
	for _, s := range saved {
		if s.Life.Differs(h.life) {
			continue
		}
		h.life = max(h.life, s.Life)
		if c := h.coflowOf(now, s.Coflow); c.isCounted() {
			c.hearTenant(s.Tenant)
			h.counts.Restore(&c.counts, s.Mark)
		}
	}
	h.SaveMarks(nil) // These are saved already.
}
