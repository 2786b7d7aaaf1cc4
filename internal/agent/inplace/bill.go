package inplace

import (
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
	unbilled := c.takeUnclaimed()
	if unbilled == 0 || c.interception == notIntercepted {
		return
	}
	if cl := c.current(); cl != nil {
		c.service.locked.Core().Bill(cl.Source, unbilled)
	} else {
		c.service.locked.Core().Bill(c.inferMembership().Source, unbilled)
	}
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
