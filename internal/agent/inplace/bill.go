package inplace

import (
	"encoding/json"

	"github.com/shufflefair/shufflefair/internal/agent/inplace/clamp"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/host/usage"
	"github.com/shufflefair/shufflefair/internal/sched/lane"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// The bytes that no program has claimed count in their tenant's usage. The host that opened a connection bills both of its
// directions, from its kernel's totals: only that kernel knows the connection and its owner from the first byte, whichever
// agents are down.
//
// Each delivered byte is settled in the connection's clamp.Bill, or is part of a claim that has a note, or is still due. A kill
// keeps that true: the kernel takes the bills and the book of usage in one commit, before a report or the disk can have their bytes.
// The agent's lock guards all of it. See journal/bugs/counts/a-restart-lost-unclaimed-usage.md.

// A claimedPart is the part of a connection's bytes that one of its programs' claims has had. Those are its coflow's to count.
type claimedPart struct {
	inbound    *ruler       // It is nil until the other host has said where the claim's bytes begin,
	inboundEnd coflow.Bytes // and this is unlimited until it has said where they end.
	isSettled  bool
}

// A billing is what the next commit must have.
type billing struct {
	due         map[coflow.Source]coflow.Bytes // The book gets these only with the commit.
	isOpen      bool                           // The kernel has been taken over.
	hasNewBills bool
	bookVersion uint64 // as of the last commit
}

// A keptBook is the kernel's copy of the book of usage.
type keptBook struct {
	Cluster string
	Host    coflow.Host
	usage.Kept
}

// bill must run when a claim's inbound flow finishes.
//
// The kernel's totals lag behind the sequence numbers that measure a claim, and are read first. So any error is in the tenant's
// favour, and lasts only until the totals have caught up.
func (c *connection) bill() {
	if !c.State().Has(clamp.Intercepted) {
		return
	}
	b := c.Bill()
	if b.InDoubt {
		c.Refresh()
	}
	due, known := c.Delivered()-b.Settled, true
	for _, cl := range c.claims {
		if cl.hasPart() {
			part, isKnown := cl.measurePart()
			due, known = due-part, known && isKnown
		}
	}
	if !known || due <= 0 && !b.InDoubt {
		return
	}
	if !b.InDoubt && c.interception != notIntercepted {
		c.service.billing.due[c.payer()] += due
	}
	c.setBill(clamp.Bill{Settled: b.Settled + max(due, 0), LastClaim: b.LastClaim})
}

func (c *connection) payer() coflow.Source {
	if cl := c.current(); cl != nil && cl.isUnclaimed() {
		return cl.Source
	}
	return c.inferMembership().Source
}

func (c *connection) setBill(b clamp.Bill) {
	c.SetBill(b)
	c.service.billing.hasNewBills = true
}

// doubtBill gives up the bytes that are due, since a coflow may have counted an unknown part of them.
func (c *connection) doubtBill() {
	b := c.Bill()
	b.InDoubt = true
	c.setBill(b)
}

// hasPart reports whether the claim has bytes that its connection's bill must leave out, and has not settled.
func (cl *claim) hasPart() bool {
	return !cl.isUnclaimed() && !cl.part.isSettled && cl.conn.State().Has(clamp.Intercepted)
}

// measurePart takes all that arrives for the claim's, until it knows their end.
func (cl *claim) measurePart() (part coflow.Bytes, known bool) {
	p := &cl.part
	if r := cl.receiver; r != nil {
		if p.inbound == nil {
			p.inbound, p.inboundEnd = &r.ruler, lane.Unlimited
		}
		if r.finished && r.ruler == *p.inbound { // An agent that has lost the claim measures from another start.
			p.inboundEnd = r.end()
		}
	}
	if p.inbound == nil {
		return 0, false
	}
	st := cl.conn.State()
	out := cl.sentOffset(clamp.Earlier(st.Acked, st.Written), st)
	if cl.closed {
		out = min(out, cl.Size)
	}
	return max(out, 0) + max(min(p.inbound.offset(st.Received, st.ReceivedTotal), p.inboundEnd), 0), true
}

// settlePart must come before the claim's note goes.
func (cl *claim) settlePart() {
	if !cl.hasPart() {
		return
	}
	c, b := cl.conn, cl.conn.Bill()
	part, known := cl.measurePart()
	c.setBill(clamp.Bill{Settled: b.Settled + part, LastClaim: cl.Serial, InDoubt: b.InDoubt || !known})
	cl.part.isSettled = true
	c.bill()
	c.service.commitBills()
}

// billLast must come before the connection's slot is freed.
func (c *connection) billLast() {
	c.bill()
	if c.HasUncommittedBill() {
		c.service.commitBills()
	}
}

// commitBills must come before each step, whose report may name a batch of the book.
func (s *Service) commitBills() {
	b, book := &s.billing, s.locked.Core().Book()
	if !b.hasNewBills && b.bookVersion == book.Version() {
		return
	}
	for source, n := range b.due {
		book.AddUsed(source.Tenant, source.Application, n)
	}
	clear(b.due)
	b.hasNewBills, b.bookVersion = false, book.Version()
	text, _ := json.Marshal(keptBook{s.node.Name, s.node.Self.Number, book.Keep()}) // Strings and numbers cannot fail.
	s.kernel.CommitBills(text)
}

// restoreBook follows the core's reading of the disk, whose book may be older.
func (s *Service) restoreBook() {
	s.billing.isOpen = true
	var kept keptBook
	if json.Unmarshal(s.kernel.Book(), &kept) == nil && kept.Cluster == s.node.Name && kept.Host == s.node.Self.Number {
		s.locked.Core().RestoreUsage(clock.Now(), kept.Kept)
	}
}
