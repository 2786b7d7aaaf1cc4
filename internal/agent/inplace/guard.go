package inplace

import (
	"github.com/shufflefair/shufflefair/internal/agent/inplace/clamp"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/lane"
)

// A client whose agent is absent makes no claim, and its kernel pays the floor with no regard for the server's port. So this host's
// kernel guards such a connection (clamp/guard.h), and the agent leaves it to the floor, for which its gates keep room.
// The agent's lock guards all of this.

// takeOverGuarded starts from the state in which the kernel has left the connection.
func (c *connection) takeOverGuarded() {
	c.isGuarded, c.mode = true, clamp.BothWays
	c.SetMode(c.mode)
	if s := c.service; s.wheel.sweep > 0 {
		c.beginFloorAtOnce(s.locked.Now() - lane.FloorWindow) // With no savings, a short connection would wait out its whole share.
	}
}

// followGuard ends the guard once a claim has come, or the client's kernel no longer holds the connection.
func (c *connection) followGuard(st clamp.State) {
	if c.isGuarded && (len(c.claims) > 0 || st.Has(clamp.GuardLapsed)) {
		c.isGuarded = false
		c.EndGuard()
		c.leaveFloor()
		c.StopAt(c.State().Sent) // No flow has counted what the floor has paid.
	}
}

// floorsTicket says whose caps pay for the connection's floor. Its newest claim is nil if it has none.
func (c *connection) floorsTicket(newest *claim) (t coflow.Ticket, known bool) {
	if newest != nil {
		return newest.ticket, true
	}
	t.Tenant, known = c.Tenant()
	return t, known
}
