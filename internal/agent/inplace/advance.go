package inplace

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/agent/inplace/clamp"
	"github.com/shufflefair/shufflefair/internal/coflow"
)

// A connection that no job has assigned to a coflow ranks last. So that its short messages are not delayed, the agent
// lets them out in advance of their grants, and deducts them from later grants. What a tenant can owe on a host is
// bounded, so opening more connections gains it nothing more.

const (
	shortMessage = 64 << 10
	// A tenant can owe this much of the port's time, or leastAdvance if that is more.
	advanceTime  = 2 * time.Millisecond
	leastAdvance = 4 * shortMessage
	// A debt that a broken connection leaves is repaid by waiting, at this part of the port's rate.
	writeOffRate = 0.01
)

// A tenantAdvance is what one tenant owes on this host.
type tenantAdvance struct {
	debt      int
	resumesAt coflow.Time // No advance is given before this time.
}

// An advance is one connection's part of its tenant's debt.
type advance struct {
	tenant  *tenantAdvance // The tenant is nil until the connection is first scheduled with no claim.
	debt    int            // The connection may send this far beyond its grants.
	quietAt clamp.Seq      // The present message began here, when the connection last had nothing to send.
}

func (s *Service) advanceOf(tenant coflow.Tenant) *tenantAdvance {
	if s.advances[tenant] == nil {
		s.advances[tenant] = &tenantAdvance{}
	}
	return s.advances[tenant]
}

// maxAdvance is the most that a tenant can owe.
func (s *Service) maxAdvance() int {
	_, capacity := s.locked.Core().Terms()
	return max(int(capacity.Over(advanceTime)), leastAdvance)
}

func (a *advance) change(by int) {
	if by != 0 {
		a.debt += by
		a.tenant.debt += by
	}
}

// advanceShortMessage lets out a short message, and the standing window after it, if the tenant can afford that.
func (c *connection) advanceShortMessage(st clamp.State) {
	cl := c.current()
	if cl == nil || !cl.isUnclaimed() || st.Written.Since(c.advance.quietAt) > shortMessage {
		return
	}
	more := st.Written.Plus(c.RequestWindow()).Since(c.limit())
	if c.advance.debt+more > shortMessage+c.RequestWindow() { // A slow program's long write looks like many short messages.
		return
	}
	if a := c.advance.tenant; more > 0 && a.debt+more <= c.service.maxAdvance() && c.service.locked.Now() >= a.resumesAt {
		c.advance.change(more)
		c.grant(0)
	}
}

// writeOffAdvance keeps a tenant from escaping its debt by breaking the connection, or by claiming it.
func (c *connection) writeOffAdvance() {
	if c.advance.debt == 0 {
		return
	}
	locked := c.service.locked
	_, capacity := locked.Core().Terms()
	used := coflow.Bytes(min(max(c.State().Sent.Since(c.granted), 0), c.advance.debt))
	a := c.advance.tenant
	a.resumesAt = max(a.resumesAt, locked.Now()) + (capacity * writeOffRate).Time(used)
	c.advance.change(-c.advance.debt)
	c.granted = c.granted.Plus(int(used))
	c.requested = c.requested.Plus(int(used))
}
