package inplace

import (
	"github.com/shufflefair/shufflefair/internal/agent/inplace/clamp"
	"github.com/shufflefair/shufflefair/internal/coflow"
)

// Grants say little about what a connection has moved: TCP may leave them unused, and the floor needs none. So each direction of a claim
// has a watermark, which is measured by TCP's own sequence numbers, which both hosts share and no restart of an agent disturbs.

// A ruler turns one direction's sequence numbers, which wrap around, into offsets in a claim's bytes.
type ruler struct {
	Start  clamp.Seq // This is the claim's first byte.
	Before int64     // The connection had carried about so many bytes before that.
}

// offset measures a sequence number that lies within 2 GB of the connection's present total.
func (r ruler) offset(seq clamp.Seq, total int64) coflow.Bytes {
	about := total - r.Before
	return coflow.Bytes(about + int64(seq.Since(r.Start+clamp.Seq(about))))
}

// sentOffset measures a sequence number of the direction that leaves this host.
func (cl *claim) sentOffset(seq clamp.Seq, st clamp.State) coflow.Bytes {
	return cl.Outbound.offset(seq, st.AckedTotal)
}

// nextRuler starts a new claim after the bytes that have left, and after those that an earlier claim has yet to send.
// The floor may have sent some of its own, if its label has come before it.
func (c *connection) nextRuler(t claimTerms) ruler {
	st := c.State()
	start := clamp.Earlier(st.Sent, st.Written)
	if label, written, isNew := c.NewLabel(); isNew && !t.Ours && t.Promised && label == t.Label {
		start = clamp.Earlier(start, written)
	}
	for _, cl := range c.claims {
		if (cl.sender != nil || cl.hasPart() && cl.hasTakenHold()) && cl.closed && cl.Size > 0 { // An empty one may have begun beyond the label.
			start = start.Plus(int(max(cl.Size-cl.sentOffset(start, st), 0)))
		}
	}
	return ruler{Start: start, Before: st.AckedTotal + int64(start.Since(st.Acked))}
}

// watermark tells the core how many of the claim's outbound bytes TCP has sent, and whether that is all.
func (s *sender) mark(st clamp.State, final bool) {
	cl := s.claim
	if !cl.mayCount() {
		return
	}
	cl.count(coflow.Egress, cl.Mark, s.sent(st), final && !(cl.part.isAborted && cl.isOnBill())) // The judge may count more: see parts.go.
}

// count raises one of the claim's watermarks, if it has that.
func (cl *claim) count(side coflow.Side, number coflow.FlowID, bytes coflow.Bytes, final bool) {
	if m := &cl.told[side]; bytes > m.Bytes || final {
		*m = toldMark{number, cl.Peer, max(m.Bytes, bytes), final}
		if side == coflow.Ingress {
			m.To = cl.conn.service.node.Self.Number
		}
		cl.conn.service.tell(cl.ticket, *m)
	}
}

// nameOwner has the kernel say in its signals whose bytes it sends.
func (c *connection) nameOwner() {
	switch t := c.tenures[coflow.Egress]; {
	case t == nil || t.claim.Mark == 0:
		c.SetOwner(0)
	case t.claim.sender.stage == open:
		c.SetOwner(clamp.OwnerOf(t.claim.Serial))
	default:
		c.SetOwnerUntil(clamp.OwnerOf(t.claim.Serial), t.claim.Outbound.Start+clamp.Seq(t.claim.Size))
	}
}

// watermark tells the core how many bytes have arrived, as far as they are known to be this claim's.
func (r *receiver) mark(st clamp.State) {
	own := r.from + r.in.Foretold()
	if end, known := r.claim.conn.OwnedUpTo(clamp.OwnerOf(r.claim.Serial)); known {
		own = max(own, r.ruler.offset(end, st.ReceivedTotal))
	}
	if r.claim.Ours && !r.claim.closed { // Only this host can release the claim, so it needs no word from a sender that may have died.
		own = max(own, r.ruler.offset(st.Read, st.ReceivedTotal))
	}
	arrived := min(r.ruler.offset(st.Received, st.ReceivedTotal), own)
	if cl := r.claim; cl.isJudged() && arrived > cl.arrived && (cl.Promised || cl.mayCount()) {
		s := cl.conn.service
		s.locked.Core().Counts.ArrivedInPlace(s.locked.Now(), r.in, r.markNumber, arrived, max(arrived-max(cl.arrived, cl.countedFrom), 0))
		cl.arrived = arrived
		if m := &cl.told[coflow.Ingress]; arrived > m.Bytes {
			*m = toldMark{Number: r.markNumber, To: s.node.Self.Number, Bytes: arrived}
		}
	}
}

// UpdateCounts implements agent.InPlace. See journal/bugs/counts/two-reboots-lost-the-last-bytes-in-place.md.
func (s *Service) UpdateCounts() {
	for _, c := range s.byNumber {
		c.bill()
		for _, cl := range c.claims {
			cl.updateCounts()
		}
	}
	if s.billing.isOpen {
		s.commitBills()
	}
}

func (cl *claim) updateCounts() {
	st := cl.conn.State()
	if cl.sender != nil {
		cl.sender.mark(st, false)
	}
	if cl.receiver != nil {
		cl.receiver.mark(st)
	}
}
