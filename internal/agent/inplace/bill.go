package inplace

import (
	"slices"

	"github.com/shufflefair/shufflefair/internal/agent/inplace/clamp"
)

// The bytes that no program has claimed count in their tenant's usage. The host that opened a connection bills both of its
// directions, from its kernel's totals: only that kernel knows the connection and its owner from the first byte, whichever
// agents are down. See journal/bugs/counts/a-restart-lost-unclaimed-usage.md.

// bill must run before a program's claim begins and before one is dropped, since those bytes are its coflow's to count.
func (c *connection) bill() {
	if !c.State().Has(clamp.Intercepted) {
		return
	}
	unbilled := c.TakeUnbilled()
	isClaimed := slices.ContainsFunc(c.claims, func(cl *claim) bool { return !cl.isUnclaimed() })
	if unbilled == 0 || isClaimed || c.interception == notIntercepted {
		return
	}
	if cl := c.current(); cl != nil {
		c.service.locked.Core().Bill(cl.Source, unbilled)
	} else {
		c.service.locked.Core().Bill(c.inferMembership().Source, unbilled)
	}
}
