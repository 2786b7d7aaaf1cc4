package inplace

import (
	"encoding/json"

	"github.com/shufflefair/shufflefair/internal/agent/inplace/clamp"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sched/host"
	"github.com/shufflefair/shufflefair/internal/sched/host/usage"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// The bytes that no program has claimed count in their tenant's usage. The host that opened a connection bills both of its
// directions, from its kernel's totals: only that kernel knows the connection and its owner from the first byte, whichever
// agents are down.
//
// Each delivered byte is settled in the connection's clamp.Bill, or is part of a claim that has a note, or is still due. A kill
// keeps that true: the kernel takes the bills and the book of usage in one commit, before a report or the disk can have their bytes.
// parts.go says which bytes are a claim's. The agent's lock guards all of it. See journal/bugs/counts/a-restart-lost-unclaimed-usage.md.

// A billing is what the next commit must have.
type billing struct {
	due          map[coflow.Source]coflow.Bytes // The book gets these only with the commit.
	isOpen       bool                           // The kernel has been taken over.
	hasNewBills  bool
	bookVersion  uint64            // as of the last commit
	setupVersion wire.SetupVersion // likewise
	external     []externalBill
}

// A keptBook is the kernel's copy of the book of usage, and of the host's setup.
type keptBook struct {
	Cluster string
	Host    coflow.Host
	usage.Kept
	External []externalBill `json:",omitempty"`

	// The kernel's floor has gone by this setup, and an agent with an old disk must not undo that.
	Setup      host.Setup
	Configured config.Rate // the capacity in the configuration at the time
}

// bill must run when a claim's inbound flow finishes.
//
// The kernel's totals lag behind the sequence numbers that measure a claim, and are read first. So any error is in the tenant's
// favour, and lasts only until the totals have caught up.
func (c *connection) bill() {
	if !c.State().Has(clamp.Intercepted) {
		for _, cl := range c.claims {
			cl.billStanding()
		}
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
	c.saveEndsOfParts()
	if b.InDoubt && due > 0 {
		c.service.locked.Core().Book().NoteLoss()
	} else if !b.InDoubt && (c.interception != notIntercepted || c.standingClaim() != nil) {
		c.service.billing.due[c.payer()] += due
	}
	c.setBill(clamp.Bill{Settled: b.Settled + max(due, 0), LastClaim: b.LastClaim})
}

func (c *connection) payer() coflow.Source {
	if cl := c.current(); cl != nil && cl.isUnclaimed() {
		return cl.Source
	}
	if cl := c.standingClaim(); cl != nil {
		return cl.standingSource()
	}
	return c.inferMembership().Source
}

// standingClaim returns the newest claim if a program has made it with a standing ticket, or else nil.
func (c *connection) standingClaim() *claim {
	if n := len(c.claims); n > 0 && !c.claims[n-1].isUnclaimed() && !c.claims[n-1].isJudged() {
		return c.claims[n-1]
	}
	return nil
}

func (cl *claim) standingSource() coflow.Source {
	return coflow.Source{Tenant: cl.ticket.Tenant, Application: usage.StandingApplication}
}

// billStanding is for a standing claim on a port that is not listed. Each host bills what it has sent, which it can measure by its
// note alone. The slot's Bill then has the last claim that was billed, and how many of its bytes.
func (cl *claim) billStanding() {
	if !cl.SenderBills {
		return
	}
	c, b := cl.conn, cl.conn.Bill()
	if cl.Serial > b.LastClaim {
		b.Settled = 0
	}
	if due := cl.acknowledged(c.State()) - b.Settled; due > 0 && cl.Serial >= b.LastClaim {
		c.service.billing.due[cl.standingSource()] += due
		c.setBill(clamp.Bill{Settled: b.Settled + due, LastClaim: cl.Serial})
	}
}

// acknowledged is how many of the claim's outbound bytes the other host has.
func (cl *claim) acknowledged(st clamp.State) coflow.Bytes {
	n := cl.sentOffset(cl.beforeLabel(clamp.Earlier(st.Acked, st.Written)), st)
	if cl.closed {
		n = min(n, cl.Size)
	}
	return max(n, 0)
}

// awaitsBill reports whether the next agent would need a closed claim's note for a bill.
func (cl *claim) awaitsBill() bool {
	return cl.hasPart() || cl.SenderBills && cl.acknowledged(cl.conn.State()) < cl.Size
}

// billBeforeUnsaving must come before the claim's note goes.
func (cl *claim) billBeforeUnsaving() {
	switch c := cl.conn; {
	case cl.hasPart():
		cl.settlePart()
		c.billLast()
	case cl.SenderBills || cl == c.standingClaim():
		c.billLast()
	}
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
	setup := s.locked.Core().Setup()
	if !b.hasNewBills && b.bookVersion == book.Version() && b.setupVersion == setup.Version {
		return
	}
	for source, n := range b.due {
		book.AddUsed(source.Tenant, source.Application, n)
	}
	clear(b.due)
	b.hasNewBills, b.bookVersion, b.setupVersion = false, book.Version(), setup.Version
	text, _ := json.Marshal(keptBook{s.node.Name, s.node.Self.Number, book.Keep(), b.external, setup, s.node.Self.Capacity}) // Strings and numbers cannot fail.
	s.kernel.CommitBills(text)
	if s.external != nil {
		s.external.settleBills()
	}
}

// restoreBook follows the core's reading of the disk, whose book may be older.
func (s *Service) restoreBook() {
	s.billing.isOpen = true
	var kept keptBook
	if json.Unmarshal(s.kernel.Book(), &kept) == nil && kept.Cluster == s.node.Name && kept.Host == s.node.Self.Number {
		s.locked.Core().RestoreUsage(clock.Now(), kept.Kept)
		s.locked.Core().Book().DoubtEarlierAgent(kept.DoubtsEarlier)
		s.billing.external = kept.External
		if kept.Configured == s.node.Self.Capacity {
			s.locked.Core().Learn(clock.Now(), kept.Setup)
		}
	}
}
