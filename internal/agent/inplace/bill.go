package inplace

import (
	"encoding/json"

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
// The kernel takes the cursors (count.go) and the book of usage in one commit, before a report or the disk can have their bytes. So after a
// kill each byte is either in the book or ahead of its cursor. The agent's lock guards all of it. See journal/bugs/counts/a-restart-lost-unclaimed-usage.md.

// A billing is what the next commit must have.
type billing struct {
	due          map[coflow.Source]coflow.Bytes // The book gets these only with the commit.
	isOpen       bool                           // The kernel has been taken over.
	hasNewBills  bool
	bookVersion  uint64            // as of the last commit
	setupVersion wire.SetupVersion // likewise
	external     []externalBill
	unsettled    []unsettledBill
	settleAt     coflow.Time
}

// A keptBook is the kernel's copy of the book of usage, and of the host's setup.
type keptBook struct {
	Cluster string
	Host    coflow.Host
	usage.Kept
	External  []externalBill  `json:",omitempty"`
	Unsettled []unsettledBill `json:",omitempty"`

	// The kernel's floor has gone by this setup, and an agent with an old disk must not undo that.
	Setup      host.Setup
	Configured config.Rate // the capacity in the configuration at the time
}

// billOwn takes bytes that belong to no claim of a program.
func (c *connection) billOwn(n coflow.Bytes) {
	n = c.settleFormerBill(n)
	if n > 0 && c.interception != notIntercepted {
		c.service.billFor(c.payer(), c.opener(), n)
	}
}

func (c *connection) payer() membership {
	if cl := c.current(); cl != nil && cl.isUnclaimed() {
		return cl.membership
	}
	return c.inferMembership()
}

// billStanding takes bytes of a claim with a standing ticket, whose coflow has no count.
func (cl *claim) billStanding(side coflow.Side, n coflow.Bytes) {
	if side == coflow.Egress || !cl.SenderBills {
		cl.conn.service.billing.add(cl.standingSource(), n)
	}
}

func (cl *claim) standingSource() coflow.Source {
	return coflow.Source{Tenant: cl.ticket.Tenant, Application: usage.StandingApplication}
}

func (b *billing) add(payer coflow.Source, n coflow.Bytes) {
	b.due[payer] += n
	b.hasNewBills = true
}

// commitCursor must come before the connection's slot is freed, or a span's note goes.
func (c *connection) commitCursor() {
	if c.HasUncommittedCursor() {
		c.service.billing.hasNewBills = true
		c.service.commitBills()
	}
}

// commitBills must come before each step, whose report may name a batch of the book.
func (s *Service) commitBills() {
	b, book := &s.billing, s.locked.Core().Book()
	setup := s.locked.Core().Setup()
	s.settleOwners()
	if !b.hasNewBills && b.bookVersion == book.Version() && b.setupVersion == setup.Version {
		return
	}
	for source, n := range b.due {
		book.AddUsed(source.Tenant, source.Application, n)
	}
	clear(b.due)
	b.hasNewBills, b.bookVersion, b.setupVersion = false, book.Version(), setup.Version
	text, _ := json.Marshal(keptBook{s.node.Name, s.node.Self.Number, book.Keep(), b.external, b.unsettled, setup, s.node.Self.Capacity}) // Strings and numbers cannot fail.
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
		s.billing.external, s.billing.unsettled = kept.External, kept.Unsettled
		if kept.Configured == s.node.Self.Capacity {
			s.locked.Core().Learn(clock.Now(), kept.Setup)
		}
	}
}
