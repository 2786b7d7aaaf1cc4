// Package home is the core of an agent's part as the home of the coflows that its host's jobs register. It reads no clock
// and sends nothing, so the daemon and the simulator both run it. Nothing in it is safe for concurrent use.
//
//	job                home                              leader
//	                   Question                  ->      commits a quota: IDs, and slots under the tenant's limit
//	                                             <-      Quota
//	register   ->      Admit takes a slot and an ID
//	           <-      a provisional ticket
//	                   redeems the ticket        ->      commits the registration
//	           <-      Settle frees the slot     <-      News
//	seal       ->      Seal                      ->      commits the seal
//	                   Receipt, from each receiver
//	                   closes each entrance, and hears Cleared
//	           <-      delivered
//
// A coflow is delivered when verdict.Decide would complete it on what the home knows.
// That is a fact about the past, and no state of the coflow: the leader alone ends coflows, from hosts' reports. So a
// receipt may be lost, and a home may die with all that it knows. A quota is never on a disk, so an old one cannot
// bring it back. The leader adopts the tickets that hosts report and nobody redeems, and fences a quota once its
// lifetime is over.
//
// journal/decisions/homes.md has the reasons, and model_test.go checks the protocol.
package home

import (
	"maps"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/verdict"
)

const (
	// A settled coflow is kept for keepFor, unless its tenant has maxKept newer ones. After that only the leader can tell
	// that it has been delivered.
	keepFor = 10 * time.Minute
	maxKept = 8192
	// maxRanges bounds the receipts of one coflow. Jobs number their flows densely, so the ranges soon merge.
	maxRanges = 1024
	// maxRetries bounds those that run at once. A coflow that has reached it is left to the leader.
	maxRetries = 1024
	// maxEntrances does the same for the hosts that have yet to answer for their connections.
	maxEntrances = 1024
)

// A Home holds the young coflows that one agent has admitted.
type Home struct {
	byID     map[coflow.ID]*Coflow
	byTenant map[coflow.Tenant][]*Coflow // oldest first
}

// New returns a home with no coflows.
func New() *Home {
	return &Home{byID: map[coflow.ID]*Coflow{}, byTenant: map[coflow.Tenant][]*Coflow{}}
}

// A Registration is what a home needs to know of a new coflow. One with an entrance on another host is for the leader.
type Registration struct {
	Width      int  // how many hosts the job has stated
	IsEntrance bool // The job may open connections on the home's host.
}

// Admit returns a new coflow, or nil if the leader must be asked. The caller must Settle it.
func (h *Home) Admit(now coflow.Time, a *Account, r Registration) *Coflow {
	a.noteDemand(now)
	q := a.current(now)
	if q == nil || q.running >= q.Slots {
		return nil
	}
	tenant := q.Template.Tenant
	h.forgetOld(now, tenant)
	if len(h.byTenant[tenant]) >= maxKept {
		return nil
	}
	c := &Coflow{ticket: q.issue(now, r), quota: q, admittedAt: now, hasSlot: true}
	if r.IsEntrance {
		c.entrances = []coflow.Host{c.ticket.Origin.Home}
	}
	h.byID[c.ticket.Coflow] = c
	h.byTenant[tenant] = append(h.byTenant[tenant], c)
	return c
}

// Find returns nil for a coflow that this home has not admitted, or has forgotten.
func (h *Home) Find(id coflow.ID) *Coflow { return h.byID[id] }

// Sweep forgets old coflows. Call it now and then.
func (h *Home) Sweep(now coflow.Time) {
	for tenant := range h.byTenant {
		h.forgetOld(now, tenant)
	}
}

func (h *Home) forgetOld(now coflow.Time, tenant coflow.Tenant) {
	kept := h.byTenant[tenant]
	for len(kept) > 0 && kept[0].settled && (len(kept) >= maxKept || now-kept[0].admittedAt >= keepFor) {
		delete(h.byID, kept[0].ticket.Coflow)
		kept[0] = nil
		kept = kept[1:]
	}
	h.byTenant[tenant] = kept
	if len(kept) == 0 {
		delete(h.byTenant, tenant)
	}
}

// A Coflow is one that a home has admitted. It holds a slot of its quota until it is settled, or has nothing left to send.
type Coflow struct {
	Owner any // the shell's own

	ticket     coflow.Ticket
	entrances  []coflow.Host
	quota      *quota
	admittedAt coflow.Time
	settled    bool
	hasSlot    bool
	phase      phase
	seal       coflow.Seal // Its Flows begin at the first range that lacks a receipt.
	receipts   coflow.FlowSet
	retries    map[coflow.FlowKey]struct{} // those that are running
	unanswered map[coflow.Host]struct{}    // the entrances that may have connections open
	awaited    bool                        // A job waits to hear that it is delivered.
}

type phase uint8

const (
	unsealed phase = iota
	sealed
	delivered
)

// Ticket returns what the coflow's provisional ticket says, and the Key of the quota that must sign it.
func (c *Coflow) Ticket() (_ coflow.Ticket, key any) { return c.ticket, c.quota.Key }

// Expiry is when the coflow's quota ends, which its token does no sooner.
func (c *Coflow) Expiry() coflow.Time { return c.quota.askedAt + c.quota.Lifetime }

// Settle takes the leader's answer to the redemption of the ticket. If there will be none, pass news of a recall.
func (c *Coflow) Settle(now coflow.Time, news News) {
	if c.settled {
		return
	}
	c.settled = true
	c.quota.hear(now, news)
	c.quota.unsettled--
	c.freeSlot()
}

// HoldsSlot reports whether the coflow counts against its quota.
func (c *Coflow) HoldsSlot() bool { return c.hasSlot }

func (c *Coflow) freeSlot() {
	if c.hasSlot {
		c.hasSlot = false
		c.quota.running--
	}
}

// Seal names the flows that must have receipts. Only the first seal counts.
func (c *Coflow) Seal(s coflow.Seal) {
	if c.phase == unsealed {
		c.phase, c.seal = sealed, verdict.WithEntrances(s, c.entrances)
		for _, h := range c.seal.Hosts {
			c.entered(h)
		}
		c.judge()
	}
}

// Await says that a job waits for a sealed coflow's delivery, and returns the entrances to send a Close. A job that waits
// only for the leader is spared those.
func (c *Coflow) Await() []coflow.Host {
	c.awaited = c.phase == sealed && c.knowsEntrances()
	if !c.awaited {
		return nil
	}
	return slices.Sorted(maps.Keys(c.unanswered))
}

// knowsEntrances is false for a seal that stands for all hosts.
func (c *Coflow) knowsEntrances() bool {
	return len(c.unanswered) < maxEntrances && (!c.seal.Tunnels || len(c.seal.Hosts) > 0)
}

// entered takes a host's word that it has a connection, and reports whether to send it a Close.
func (c *Coflow) entered(h coflow.Host) bool {
	if c.phase == delivered || !c.knowsEntrances() {
		return false
	}
	if c.unanswered == nil {
		c.unanswered = map[coflow.Host]struct{}{}
	}
	c.unanswered[h] = struct{}{}
	return c.awaited
}

// cleared takes an entrance's word that each connection that it remembers was read to its end. That counts only if its
// memory is longer than the ticket's age, since an earlier agent may have lost one.
func (c *Coflow) cleared(h coflow.Host, memory, age time.Duration) {
	if c.knowsEntrances() && coflow.Predates(memory, age) {
		delete(c.unanswered, h)
		c.judge()
	}
}

// Receipt takes a receiver's word that an attempt at a flow is delivered, or that a retry has begun or failed.
func (c *Coflow) Receipt(attempt coflow.FlowKey, stage wire.Stage) {
	if c.phase == delivered || len(c.retries) == maxRetries {
		return
	}
	if stage == wire.Begun {
		if c.retries == nil {
			c.retries = map[coflow.FlowKey]struct{}{}
		}
		c.retries[attempt] = struct{}{}
		return
	}
	delete(c.retries, attempt)
	if stage == wire.Delivered && len(c.receipts) < maxRanges {
		c.receipts.Add(attempt.Flow)
	}
	c.judge()
}

func (c *Coflow) judge() {
	if c.phase != sealed {
		return
	}
	for len(c.seal.Flows) > 0 && c.receipts.Covers(c.seal.Flows[0]) {
		c.seal.Flows = c.seal.Flows[1:]
	}
	if len(c.seal.Flows) == 0 && (!c.seal.Tunnels || c.seal.Received) {
		c.freeSlot()
	}
	facts := verdict.Case{Seal: &c.seal, FlowsArrived: len(c.seal.Flows) == 0 && len(c.retries) == 0}
	if len(c.unanswered) > 0 || !c.knowsEntrances() { // A host with a loss or a doubt answers only the leader.
		facts.Hosts = []verdict.Host{{Stage: verdict.Pending}}
	}
	if verdict.Decide(facts).State == coflow.Complete {
		c.phase, c.seal, c.receipts, c.retries, c.unanswered = delivered, coflow.Seal{}, nil, nil, nil
		c.freeSlot()
	}
}

// Close returns the message for its entrances.
func (c *Coflow) Close() wire.Message {
	return wire.Message{Kind: wire.Close, Key: coflow.FlowKey{Coflow: c.ticket.Coflow}, Tenant: c.ticket.Tenant}
}

// Hear takes any message to the home, given the ticket's age. It reports whether to answer with a Close.
func (c *Coflow) Hear(from coflow.Host, m *wire.Message, age time.Duration) bool {
	switch m.Kind {
	case wire.Entered:
		return c.entered(from)
	case wire.Cleared:
		c.cleared(from, m.Memory(), age)
	case wire.Taken:
		c.Receipt(m.Key, m.Stage())
	}
	return false
}

// Delivered reports whether the coflow lacks nothing to be complete but commits.
func (c *Coflow) Delivered() bool { return c.phase == delivered }
