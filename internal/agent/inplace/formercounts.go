package inplace

import (
	"cmp"

	"github.com/shufflefair/shufflefair/internal/agent/inplace/clamp"
	"github.com/shufflefair/shufflefair/internal/agent/inplace/cursor"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/host"
)

// An agent of protocol 14 had no cursor, and each host counted what it sent. This file takes over the connections that such an
// agent has left. Their claims keep their watermarks' numbers, beginnings and sinks, so that no byte is counted twice. Where the
// judge cannot take a download over, the server's host counts it to its end, as that agent would have.

// formerCounts are what the note of such a claim has in place of a span.
type formerCounts struct {
	Mark    coflow.FlowID `json:",omitempty"` // This numbers the watermark of the bytes that leave this host.
	Inbound *struct {     // Only a judge had this, on a listed port.
		Ruler ruler
		Mark  coflow.FlowID
		Next  *coflow.Bytes `json:",omitempty"` // The claim's inbound bytes end at this offset.
	} `json:",omitempty"`
	SenderBills bool `json:",omitempty"` // The claim is a standing one, and each host bills only what it sends.
	LacksOrigin bool `json:",omitempty"` // Only the server's host knows where the inbound watermark begins, and its number.
	JudgeCounts bool `json:",omitempty"` // The server's host has heard that the judge's cursor counts the download.
}

// isFormer reports whether such an agent has begun the claim's count.
func (cl *claim) isFormer() bool { return cl.Mark != 0 }

// takesOverDownload reports whether this host's cursor counts a download that such an agent has begun.
func (cl *claim) takesOverDownload() bool {
	return cl.isFormer() && (cl.LacksOrigin || cl.Marks[coflow.Ingress] != 0)
}

// convertFormerCounts gives a restored claim its span, if it should have one and has none.
func (cl *claim) convertFormerCounts(closed bool) {
	if cl.Span != nil || cl.isUnclaimed() || !cl.Ours && !cl.SenderBills {
		return
	}
	c, bill, here := cl.conn, cl.conn.FormerBill(), cl.conn.Standing()
	span := &cursor.Span{ID: cl.Serial, From: here}
	out := cl.Outbound.origin()
	end := cursor.Places{coflow.Egress: out.Plus(cl.Size), coflow.Ingress: here[coflow.Ingress]}
	switch isOnBill := c.State().Has(clamp.Intercepted); {
	case cl.SenderBills && bill.LastClaim > cl.Serial:
		return
	case cl.SenderBills && bill.LastClaim == cl.Serial:
		span.From[coflow.Egress] = out.Plus(bill.Settled)
	case isOnBill && !cl.isJudged(): // What has passed is billed with the connection's own bytes, as it was.
		span.From, _ = c.Passed()
		c.formerPayer = new(cl.standingSource())
	case isOnBill && bill.LastClaim == cl.Serial: // That agent died between the bill and the note with its counts.
		c.service.locked.Core().Book().NoteLoss()
		return
	default:
		span.From[coflow.Egress], cl.Marks[coflow.Egress] = out, cl.Mark
		cl.LacksOrigin = cl.isJudged() && cl.Inbound == nil && !closed
	}
	if in := cl.Inbound; in != nil {
		span.From[coflow.Ingress], cl.Marks[coflow.Ingress] = in.Ruler.origin(), in.Mark
		if in.Next != nil {
			end[coflow.Ingress] = in.Ruler.origin().Plus(*in.Next)
		}
		c.endFormerSpansBy(in.Ruler.origin())
	} else if closed { // Its end is not known either, so the server's host counts the download.
		span.From[coflow.Ingress] = c.Origin()[coflow.Ingress].Plus(-coflow.Bytes(1 << 40))
		end[coflow.Ingress] = span.From[coflow.Ingress]
	}
	if closed {
		span.End(end)
	}
	cl.Span, cl.Inbound = span, nil
	_ = cl.saveAs(closed) // Replacing a note fails only if the kernel has no memory left.
}

// endFormerSpansBy takes the place at which a later claim's inbound bytes begin.
func (c *connection) endFormerSpansBy(next cursor.Place) {
	for _, cl := range c.claims {
		if cl.Span != nil && cl.Span.To[coflow.Ingress].Since(next) > 0 {
			cl.Span.To[coflow.Ingress] = next
			_ = cl.save()
		}
	}
}

// learnFormerOrigin follows the header of an inbound flow. On a listed port that agent's server had counted nothing yet.
func (cl *claim) learnFormerOrigin(h header) {
	if !cl.LacksOrigin || cl.Span == nil {
		return
	}
	if h.FormerMark != 0 && !cl.conn.State().Has(clamp.Intercepted) {
		cl.Span.From[coflow.Ingress] = h.Ruler.origin()
	}
	locked := cl.conn.service.locked
	cl.Marks[coflow.Ingress] = cmp.Or(h.FormerMark, locked.Core().Counts.NewNumber(locked.Now(), cl.ticket))
	cl.LacksOrigin, cl.countsAgain, cl.told[coflow.Ingress].Bytes = false, true, 0
	_ = cl.save()
}

// learnFormerJudge follows the header of an inbound flow on the server's host. That agent's note had nothing about the upload.
func (cl *claim) learnFormerJudge(h header) {
	if !cl.Ours && cl.isFormer() && h.Upload.Mark != 0 && cl.Upload.Mark == 0 {
		cl.Upload, cl.JudgeCounts = h.Upload, h.TakesOver
		_ = cl.save()
	}
}

// countFormerDownload follows a claim's end on the server's host. A judge that has closed the claim under such an agent knows neither
// end of its download. On a listed port it has billed whatever it has not counted.
func (cl *claim) countFormerDownload() {
	c, locked := cl.conn, cl.conn.service.locked
	if cl.Ours || !cl.isFormer() || cl.JudgeCounts || c.service.node.InPlace.UnclaimedPorts.Contains(c.Local.Port()) {
		return
	}
	st := c.State()
	if sent := min(cl.sentOffset(clamp.Earlier(st.Sent, st.Written), st), cl.Size); sent > 0 {
		cl.told[coflow.Egress] = host.InPlaceMark{Number: cl.Mark, Side: coflow.Egress, Peer: cl.Peer, Bytes: sent, Final: true, IsFormer: true}
		locked.Core().Counts.MayBeUnnamed(locked.Now(), cl.ticket)
		locked.Core().Counts.MovedInPlace(locked.Now(), cl.ticket, cl.told[coflow.Egress], 0)
	}
}

// settleFormerBill takes the connection's own bytes from its first on, and returns those that are left for its payer.
func (c *connection) settleFormerBill(n coflow.Bytes) coflow.Bytes {
	bill, payer := c.formerBill, c.formerPayer
	c.formerBill, c.formerPayer = clamp.FormerBill{}, nil
	n -= bill.Settled
	switch {
	case n > 0 && bill.InDoubt:
		c.service.locked.Core().Book().NoteLoss()
	case n > 0 && payer != nil:
		c.service.billing.add(*payer, n)
	default:
		return n
	}
	return 0
}
