package inplace

import (
	"github.com/shufflefair/shufflefair/internal/agent/inplace/clamp"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/lane"
)

// The bytes that no program has claimed count in their tenant's usage. The host that opened a connection bills both of its
// directions, from its kernel's totals: only that kernel knows the connection and its owner from the first byte, whichever
// agents are down. See journal/bugs/counts/a-restart-lost-unclaimed-usage.md.

// A claimedPart is the part of a connection's bytes that one of its programs' claims has had. Those are its coflow's to count.
type claimedPart struct {
	inbound    *ruler       // It is nil until the other host has said where the claim's bytes begin,
	inboundEnd coflow.Bytes // and this is unlimited until it has said where they end.
	subtracted coflow.Bytes
	isMeasured bool
	isRestored bool // An earlier agent has subtracted an unknown number, and may have billed what follows the claim.
}

// bill must run when a claim's inbound flow finishes, and before a claim is dropped.
func (c *connection) bill() {
	if !c.State().Has(clamp.Intercepted) {
		return
	}
	n := c.takeUnclaimed()
	if n == 0 || c.interception == notIntercepted {
		return
	}
	if cl := c.current(); cl != nil && cl.isUnclaimed() {
		c.service.locked.Core().Bill(cl.Source, n)
	} else {
		c.service.locked.Core().Bill(c.inferMembership().Source, n)
	}
}

// takeUnclaimed returns the bytes delivered since the last call, less the claims' parts of them.
//
// The kernel's totals lag behind the sequence numbers that measure a claim, and are read first. So any error is in the tenant's
// favour, and lasts only until the totals have caught up.
func (c *connection) takeUnclaimed() coflow.Bytes {
	c.unbilled += c.TakeUnbilled()
	known := true
	for _, cl := range c.claims {
		known = (cl.isUnclaimed() || cl.subtractPart()) && known
	}
	if !known {
		return 0
	}
	n := max(c.unbilled, 0)
	c.unbilled -= n
	return n
}

// subtractPart reports whether the claim's part is known. Until its end is, all that arrives passes for the claim's.
func (cl *claim) subtractPart() bool {
	c, p := cl.conn, &cl.part
	if r := cl.receiver; r != nil {
		if p.inbound == nil {
			p.inbound, p.inboundEnd = &r.ruler, lane.Unlimited
		}
		if r.finished && r.ruler == *p.inbound { // An agent that has lost the claim measures from another start.
			p.inboundEnd = r.end()
		}
	}
	if p.inbound == nil {
		return false
	}
	st := c.State()
	if p.isRestored && !p.isMeasured {
		if expected, found := c.Expected(); found { // Bytes beyond a gap are in no total yet.
			st.Received = clamp.Earlier(st.Received, expected)
		}
	}
	out := cl.sentOffset(clamp.Earlier(st.Acked, st.Written), st)
	if cl.closed {
		out = min(out, cl.Size)
	}
	part := max(out, 0) + max(min(p.inbound.offset(st.Received, st.ReceivedTotal), p.inboundEnd), 0)
	if p.isRestored {
		part = max(part, p.subtracted)
	}
	if p.isRestored && !p.isMeasured {
		c.forgoUnbilled()
	} else {
		c.unbilled -= part - p.subtracted
	}
	p.subtracted, p.isMeasured = part, true
	return true
}

// billLast is for a claim that is about to be dropped.
func (cl *claim) billLast() {
	cl.conn.bill()
	if !cl.isUnclaimed() && cl.part.inbound == nil && cl.conn.State().Has(clamp.Intercepted) {
		cl.conn.forgoUnbilled()
	}
}

// forgoUnbilled gives up the bytes of which a coflow may have counted an unknown part.
func (c *connection) forgoUnbilled() {
	c.Refresh()
	c.unbilled = min(c.unbilled+c.TakeUnbilled(), 0)
}
