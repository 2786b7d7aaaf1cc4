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
//	           <-      delivered
//
// Delivered is a fact about the past, and no state of the coflow: the leader alone ends coflows, from hosts' reports. So a
// receipt may be lost, and a home may die with all that it knows. A quota is never saved, which is why an old disk cannot
// bring one back. The leader adopts the tickets that hosts report and nobody redeems, and fences a quota once its
// lifetime is over.
//
// journal/decisions/homes.md has the reasons, and model_test.go checks the protocol.
package home

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

const (
	// A settled coflow is kept for keepFor, unless its tenant has maxKept newer ones. After that only the leader can tell
	// that it has been delivered.
	keepFor = 10 * time.Minute
	maxKept = 8192
	// maxRanges bounds the receipts of one coflow. Jobs number their flows densely, so the ranges soon merge.
	maxRanges = 1024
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

// Admit returns a new coflow of so many stated hosts, or nil if the leader must be asked. The caller must Settle it.
func (h *Home) Admit(now coflow.Time, a *Account, width int) *Coflow {
	return h.admit(now, a, width, false)
}

// AdmitEntrance is Admit for a registration that names this host as its entrance. Only the leader can admit one that names another.
func (h *Home) AdmitEntrance(now coflow.Time, a *Account, width int) *Coflow {
	return h.admit(now, a, width, true)
}

func (h *Home) admit(now coflow.Time, a *Account, width int, enters bool) *Coflow {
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
	c := &Coflow{ticket: q.issue(now, width, enters), quota: q, admittedAt: now}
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

// A Coflow is one that a home has admitted. It holds a slot of its quota until it is settled or delivered.
type Coflow struct {
	Owner any // the shell's own

	ticket     coflow.Ticket
	quota      *quota
	admittedAt coflow.Time
	settled    bool
	phase      phase
	awaited    coflow.FlowSet // the ranges of the seal, from the first that lacks a receipt
	receipts   coflow.FlowSet
}

type phase uint8

const (
	unsealed phase = iota
	sealed
	delivered
)

// Ticket returns what the coflow's provisional ticket says, and the Key of the quota that must sign it.
func (c *Coflow) Ticket() (_ coflow.Ticket, key any) { return c.ticket, c.quota.Key }

// Settle takes the leader's answer to the redemption of the ticket. If there will be none, pass news of a recall.
func (c *Coflow) Settle(now coflow.Time, news News) {
	if c.settled {
		return
	}
	c.settled = true
	c.quota.hear(now, news)
	c.quota.unsettled--
	if c.phase != delivered {
		c.quota.running--
	}
}

// Seal names the flows that must have receipts. Only the first seal counts. Connections have no receipts, so a seal of
// those counts only with the receivers' word. Any seal takes in the connections of a registered entrance.
func (c *Coflow) Seal(s coflow.Seal) {
	onlyStreams := !s.Tunnels && !c.ticket.Origin.EntersAtHome(c.ticket.Coflow)
	if c.phase == unsealed && (onlyStreams || s.Tunnels && s.Received) {
		c.phase, c.awaited = sealed, s.Flows
		c.checkReceipts()
	}
}

// Receipt notes that a receiving application has taken the last byte of one attempt at a flow.
func (c *Coflow) Receipt(flow coflow.FlowID) {
	if c.phase != delivered && len(c.receipts) < maxRanges {
		c.receipts.Add(flow)
		c.checkReceipts()
	}
}

func (c *Coflow) checkReceipts() {
	for len(c.awaited) > 0 && c.receipts.Covers(c.awaited[0]) {
		c.awaited = c.awaited[1:]
	}
	if c.phase != sealed || len(c.awaited) > 0 {
		return
	}
	c.phase, c.awaited, c.receipts = delivered, nil, nil
	if !c.settled {
		c.quota.running--
	}
}

// Delivered reports whether every flow of the seal has a receipt.
func (c *Coflow) Delivered() bool { return c.phase == delivered }
