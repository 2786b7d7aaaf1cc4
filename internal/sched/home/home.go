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
//
// A home judges nothing. Only the leader knows of every seal, cancel, entrance and retry, so only its log ends a coflow.
// A quota is never on a disk, so an old one cannot bring it back. The leader adopts the tickets that hosts report and
// nobody redeems, and fences a quota once its lifetime is over.
//
// journal/decisions/homes.md and only-the-log-confirms.md have the reasons, and model_test.go checks the protocol.
package home

import "github.com/shufflefair/shufflefair/internal/coflow"

// A Registration is what a home needs to know of a new coflow. One with an entrance on another host is for the leader.
type Registration struct {
	Width      int  // how many hosts the job has stated
	IsEntrance bool // The coflow is for connections.
}

// Admit returns a new coflow, or nil if the leader must be asked. The caller must Settle or Drop it.
func (a *Account) Admit(now coflow.Time, r Registration) *Coflow {
	a.noteDemand(now)
	q := a.current(now)
	if q == nil || q.running >= q.Slots {
		return nil
	}
	return &Coflow{ticket: q.issue(now, r), quota: q, hasSlot: true}
}

// A Coflow is one that a home has admitted. It holds a slot of its quota until it is settled, or has nothing left to send.
type Coflow struct {
	ticket  coflow.Ticket
	quota   *quota
	settled bool
	hasSlot bool
}

// Ticket returns what the coflow's provisional ticket says, and the Key of the quota that must sign it.
func (c *Coflow) Ticket() (_ coflow.Ticket, key any) { return c.ticket, c.quota.Key }

// Settle takes the leader's answer to the redemption of the ticket. For a refusal, pass news of a recall.
func (c *Coflow) Settle(now coflow.Time, news News) {
	if c.settled {
		return
	}
	c.settled = true
	c.quota.hear(now, news)
	c.quota.unsettled--
	c.FreeSlot()
}

// Drop gives up on a ticket whose caller has not said that it has arrived. That caller may yet redeem it, so its slot is
// not used again. The quota's other slots are, until the next one replaces it.
func (c *Coflow) Drop() {
	if !c.settled {
		c.settled, c.hasSlot, c.quota.hasLostSlots = true, false, true
		c.quota.unsettled--
	}
}

// HoldsSlot reports whether the coflow counts against its quota.
func (c *Coflow) HoldsSlot() bool { return c.hasSlot }

// FreeSlot takes the job's word that the coflow has nothing left to send.
func (c *Coflow) FreeSlot() {
	if c.hasSlot {
		c.hasSlot = false
		c.quota.running--
	}
}
