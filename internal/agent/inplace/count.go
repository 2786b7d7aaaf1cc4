package inplace

import (
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/agent/inplace/clamp"
	"github.com/shufflefair/shufflefair/internal/agent/inplace/cursor"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/host"
)

// Only the host that has opened a connection counts its bytes, in both directions, with a cursor.Cursor. Each claim of a program has
// a span there, which is saved in its note. A coflow's spans become its watermarks, and all other bytes go on a bill (bill.go).
//
// A span begins and ends where its program stands, as this host's kernel shows. The server's host only proposes where the inbound
// bytes of a new claim begin, since earlier answers may still be on their way. The agent's lock guards all of this.

const (
	// countPeriod is how often a busy claim's watermarks rise.
	countPeriod = 50 * time.Millisecond
	// proposalPatience is how long the cursor waits for a proposal. Without one, the claim has all that came after it was made.
	proposalPatience = 10 * time.Second
	// restPatience is how long a claim that has lost its flows waits for the rest of its bytes to pass.
	restPatience = 30 * time.Second
)

// A proposal says how far the server had written when its host learnt of a claim.
type proposal struct {
	Proposes bool      `json:",omitempty"`
	Written  clamp.Seq `json:",omitempty"`
}

// propose has none to make if the server may have answered a request of the claim, and no label says where.
func (c *connection) propose(h header) proposal {
	st := c.State()
	if label, written, isNew := c.NewLabel(); isNew && h.Promised && label == h.Label {
		return proposal{true, written}
	}
	return proposal{!h.Reserved && (!h.Promised || h.Ruler.offset(st.Received, st.ReceivedTotal) <= 0), st.Written}
}

// openCursor goes on from an earlier agent's position. A connection that is on no bill needs none before its first span.
func (c *connection) openCursor(first cursor.Places) *cursor.Cursor {
	if c.cursor == nil {
		at, isKept := c.KeptCursor()
		switch {
		case isKept:
		case c.State().Has(clamp.Intercepted):
			at, c.formerBill = c.Origin(), c.FormerBill()
		default:
			at = first
		}
		c.cursor = cursor.New(at)
	}
	return c.cursor
}

// beginSpan is for a claim that a program has just made on this host. It takes over from an earlier claim, unless that is nil.
func (cl *claim) beginSpan(earlier *claim) {
	c, locked := cl.conn, cl.conn.service.locked
	cl.Span = &cursor.Span{ID: cl.Serial, From: c.Standing(), Awaits: [2]bool{coflow.Egress: !cl.Promised, coflow.Ingress: true}}
	if cl.Reserved {
		cl.Span.From = c.Origin()
	}
	if earlier != nil {
		cl.Span.Follows = earlier.Serial
	}
	c.openCursor(cl.Span.From).Begin(cl.Span)
	for side := range cl.Marks {
		cl.Marks[side] = locked.Core().Counts.NewNumber(locked.Now(), cl.ticket)
	}
}

// settleSpan reports whether it has fixed the beginning of the claim's span, and has saved the claim.
func (cl *claim) settleSpan(p proposal) bool {
	c, span := cl.conn, cl.Span
	if span == nil || span.IsSettled() {
		return false
	}
	from := span.From[coflow.Ingress]
	proposed := from
	switch {
	case p.Proposes && cl.Promised: // Gigabytes may have come since its label.
		proposed = from.Nearest(uint32(p.Written))
	case p.Proposes:
		proposed = c.Standing()[coflow.Ingress].Nearest(uint32(p.Written))
	}
	if cl.hasTakenHold() || !cl.closed {
		c.cursor.Settle(span, proposed)
	} else {
		c.cursor.Withdraw(span)
	}
	_ = cl.save() // Replacing a note fails only if the kernel has no memory left.
	for _, other := range c.claims {
		if other != cl && other.Span != nil && proposed.Since(from) > 0 { // Its bounds may have moved too.
			_ = other.save()
		}
	}
	return true
}

// endSpan reports whether it has ended a closed claim's span. A connection that is being reset stays the claim's until it is gone.
func (cl *claim) endSpan() bool {
	c := cl.conn
	ends := cl.Span != nil && cl.closed && !cl.Span.Ended && (!c.mustReset || cl.Released || c.State().Has(clamp.Gone))
	if ends {
		cl.Span.End(c.Standing())
	}
	return ends
}

// checkSpan keeps a silent server's host from stopping the count of a claim whose program has had its answer.
func (cl *claim) checkSpan(now coflow.Time) {
	if cl.isAnswered() && now >= cl.beganAt+proposalPatience {
		cl.settleSpan(proposal{})
	}
}

func (c *connection) hasSpans() bool { return c.cursor != nil && c.cursor.HasSpans() }

// isCounted reports whether the cursor has given the claim all its bytes.
func (cl *claim) isCounted() bool { return cl.Span == nil || cl.conn.cursor.HasPassed(cl.Span) }

// count moves the connection's cursor over all that has passed.
func (c *connection) count() {
	isOnBill := c.State().Has(clamp.Intercepted)
	if !isOnBill && !c.hasSpans() {
		return
	}
	for _, cl := range c.claims {
		if cl.endSpan() {
			_ = cl.save() // Replacing a note fails only if the kernel has no memory left.
		}
	}
	var own coflow.Bytes
	passed, isOver := c.Passed()
	c.openCursor(passed).Advance(passed, isOver || c.isHalfOpen || c.AwaitsPeer(), func(owner *cursor.Span, side coflow.Side, n coflow.Bytes) {
		isStanding := owner != nil && !c.claimWith(owner).isJudged()
		if owner == nil {
			own += n
		} else if isStanding {
			c.claimWith(owner).billStanding(side, n)
		}
		if isOnBill || isStanding { // A watermark may be told again, but a bill must not be.
			c.KeepCursor(c.cursor.At())
		}
	})
	if isOnBill {
		c.billOwn(own)
	}
	for _, cl := range c.claims {
		cl.tellTotals(false)
	}
	c.countAt = c.service.locked.Now() + countPeriod
}

func (c *connection) claimWith(span *cursor.Span) *claim {
	return c.claims[slices.IndexFunc(c.claims, func(cl *claim) bool { return cl.Span == span })]
}

// tellTotals raises the claim's watermarks.
func (cl *claim) tellTotals(final bool) {
	if cl.Span == nil || !cl.isJudged() {
		return
	}
	locked := cl.conn.service.locked
	for side := range coflow.Side(len(cl.told)) {
		m := host.InPlaceMark{Number: cl.Marks[side], Side: side, Peer: cl.Peer, Bytes: cl.conn.cursor.Total(cl.Span, side), Final: final, IsFormer: cl.isFormer()}
		news := m.Bytes - cl.told[side].Bytes
		if news == 0 && !final {
			continue
		}
		if cl.countsAgain {
			news = 0
		}
		cl.told[side] = m
		locked.Core().Counts.MovedInPlace(locked.Now(), cl.ticket, m, news)
	}
	cl.countsAgain = false
}

// dropSpan must come before the claim's note goes. The next agent could not tell whose the span's bytes were without that.
func (cl *claim) dropSpan() {
	if c := cl.conn; cl.Span != nil {
		cl.tellTotals(true)
		c.cursor.Remove(cl.Span)
		cl.Span = nil
		c.commitCursor()
	}
}

// UpdateCounts implements agent.InPlace. See journal/bugs/counts/two-reboots-lost-the-last-bytes-in-place.md.
func (s *Service) UpdateCounts() {
	for _, c := range s.byNumber {
		c.count()
	}
	if s.billing.isOpen {
		s.commitBills()
	}
}
