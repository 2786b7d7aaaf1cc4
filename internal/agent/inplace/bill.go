package inplace

import (
	"slices"

	"github.com/shufflefair/shufflefair/internal/agent/inplace/clamp"
	"github.com/shufflefair/shufflefair/internal/coflow"
)

// The bytes that no program has claimed count in their tenant's usage. The host that opened a connection bills both of its
// directions, from its kernel's totals: only that kernel knows the connection and its owner from the first byte, whichever
// agents are down. See journal/bugs/counts/a-restart-lost-unclaimed-usage.md.

// bill must run before a program's claim begins, when it is closed and before it is dropped, since those bytes are its coflow's
// to count.
func (c *connection) bill() {
	if !c.State().Has(clamp.Intercepted) {
		return
	}
	unbilled := c.takeUnderWay()
	unbilled += c.takeUnclaimed()
	if unbilled == 0 || c.interception == notIntercepted {
		return
	}
	if cl := c.current(); cl != nil && cl.isUnclaimed() {
		c.service.locked.Core().Bill(cl.Source, unbilled)
	} else {
		c.service.locked.Core().Bill(c.inferMembership().Source, unbilled)
	}
}

// An underWay follows the unclaimed bytes that had been sent, and not yet delivered, when a program's claim began.
type underWay struct {
	billed  coflow.Bytes // The connection's bytes up to here are billed.
	inbound *ruler       // It is nil until the other host has said where the claim's bytes begin.
}

// followUnderWay must come right after bill, for a claim that has just begun.
func (cl *claim) followUnderWay() {
	c := cl.conn
	isFirst := !slices.ContainsFunc(c.claims, func(other *claim) bool { return other != cl && !other.isUnclaimed() })
	if !cl.isUnclaimed() && isFirst && c.ahead == 0 && c.State().Has(clamp.Intercepted) {
		cl.underWay = &underWay{billed: c.Billed()}
	}
}

// takeUnderWay returns how many more of those bytes are known to be delivered: all bytes, less those since the claim's start.
// The total is read first, so that any error is in the tenant's favour. From the claim's close on, takeUnclaimed has the rest.
func (c *connection) takeUnderWay() (n coflow.Bytes) {
	for _, cl := range c.claims {
		u := cl.underWay
		if u == nil {
			continue
		}
		if cl.receiver != nil {
			u.inbound = &cl.receiver.ruler
		}
		if u.inbound != nil {
			before := c.Delivered()
			st := c.State()
			before -= max(u.inbound.offset(st.Received, st.ReceivedTotal), 0) + max(cl.sentOffset(clamp.Earlier(st.Acked, st.Written), st), 0)
			n += max(before-u.billed, 0)
			u.billed = max(u.billed, before)
		}
		if cl.closed {
			cl.underWay = nil
		}
	}
	return n
}

// takeUnclaimed returns the bytes delivered since the last call that are known to be no claim's. A closed claim lasts until its
// bytes are read, so others may follow meanwhile, and its own are subtracted.
//
// The kernel's totals lag behind the sequence numbers that measure a claim. So the first measure comes before fresh totals, and
// each later one after them. The error is then always in the tenant's favour, and lasts only until the totals have caught up.
func (c *connection) takeUnclaimed() coflow.Bytes {
	known := true
	for _, cl := range c.claims {
		switch {
		case cl.isUnclaimed():
		case !cl.closed || !cl.isJudged() || cl.receiver == nil && cl.awaitsInbound:
			cl.delivered, known = nil, false
		case cl.delivered == nil:
			st := c.State()
			if expected, found := c.Expected(); found { // Bytes beyond a gap are in no total yet.
				st.Received = clamp.Earlier(st.Received, expected)
			}
			cl.delivered, known = new(cl.measureDelivered(st)), false
			c.Refresh()
		}
	}
	n := c.TakeUnbilled() - c.ahead
	for _, cl := range c.claims {
		if cl.delivered != nil && known {
			now := cl.measureDelivered(c.State())
			n, *cl.delivered = n-(now-*cl.delivered), now
		}
	}
	if !known {
		n = 0
	}
	c.ahead = max(-n, 0)
	return max(n, 0)
}

// measureDelivered returns how many of a closed claim's bytes TCP has delivered. Until the other host has said where its own
// end, all that arrive pass for the claim's, so the result can fall.
func (cl *claim) measureDelivered(st clamp.State) coflow.Bytes {
	in := cl.arrived
	if r := cl.receiver; r != nil {
		in = r.ruler.offset(st.Received, st.ReceivedTotal)
		if r.finished {
			in = min(in, r.end())
		}
	}
	return max(in, 0) + max(min(cl.sentOffset(st.Acked, st), cl.Size), 0)
}
