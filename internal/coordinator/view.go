package coordinator

// This file is what metrics and the lab may read of a running member. None of it is linearizable.

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/plan"
	"github.com/shufflefair/shufflefair/internal/registry"
	"github.com/shufflefair/shufflefair/internal/replica"
	"github.com/shufflefair/shufflefair/internal/survey"
	"github.com/shufflefair/shufflefair/internal/uplink"
)

// An Operation is something whose duration goes to Options.Timed.
type Operation string

// The operations.
const (
	Registering   Operation = "register"   // from a decoded request until its outcome is known
	Planning      Operation = "plan"       // one round of leases
	Ending        Operation = "end"        // from the planner's finding until it is durable
	Checkpointing Operation = "checkpoint" // likewise
)

// Stats are a member's present state, and its counts since it started.
type Stats struct {
	Leading bool
	Replica replica.Status
	Uplink  uplink.Stats
	Coflows registry.Counts

	Admitted, Queued, Refused   uint64 // answers to registrations, retries included
	Complete, Cancelled, Failed uint64 // endings while it led
	Forwarded                   uint64 // calls passed on to the leader
	TurnedAway                  uint64 // calls and connections to the API that had no right or no room

	PlannerBusy time.Duration // under its lock, as of the last review
}

type counters struct {
	admitted, queued, refused, forwarded atomic.Uint64
	plannerBusy                          atomic.Int64
	ended                                [coflow.Forgotten]atomic.Uint64 // by state
}

func (c *counters) registration(state coflow.State, err error) {
	switch {
	case state == coflow.Active:
		c.admitted.Add(1)
	case state == coflow.Queued:
		c.queued.Add(1)
	case errors.As(err, new(*registry.Refusal)):
		c.refused.Add(1)
	}
}

// Stats is cheap, and does not wait for the planner.
func (c *Coordinator) Stats() Stats {
	n := &c.counts
	s := Stats{
		Leading: c.leading() != nil, Replica: c.replica.Status(), Uplink: c.uplink.Stats(),
		Admitted: n.admitted.Load(), Queued: n.queued.Load(), Refused: n.refused.Load(),
		Complete: n.ended[coflow.Complete].Load(), Cancelled: n.ended[coflow.Cancelled].Load(), Failed: n.ended[coflow.Failed].Load(),
		Forwarded: n.forwarded.Load(), TurnedAway: c.front.door.Refused(), PlannerBusy: time.Duration(n.plannerBusy.Load()),
	}
	c.machine.read(func(r *registry.Registry) { s.Coflows = r.Counts() })
	return s
}

// Setup returns the settings, tenants and hosts. It must not be changed.
func (c *Coordinator) Setup() *registry.Setup { return c.machine.setup.Load() }

// CountsOf counts a tenant's coflows.
func (c *Coordinator) CountsOf(t coflow.Tenant) (n registry.Counts) {
	c.machine.read(func(r *registry.Registry) { n = r.CountsOf(t) })
	return n
}

// Coflows returns a page of coflows, newest first.
func (c *Coordinator) Coflows(q registry.Query) (found []registry.Coflow) {
	c.machine.read(func(r *registry.Registry) { found = r.List(q) })
	return found
}

// Inspect lends the planner to look for its views, unless this member does not lead. Reports and leases wait meanwhile.
func (c *Coordinator) Inspect(look func(p *plan.Planner, now coflow.Time)) {
	if t := c.leading(); t != nil {
		t.withPlanner(look)
	}
}

// Picture returns the latest survey, or nil unless this member leads. It must not be changed.
func (c *Coordinator) Picture() *survey.Picture {
	if t := c.leading(); t != nil {
		return t.lookout.picture.Load()
	}
	return nil
}

// Census returns the active coflows as they were at most a second ago, if this member leads. It must not be changed.
func (c *Coordinator) Census() []plan.CoflowView {
	if t := c.leading(); t != nil {
		return t.census()
	}
	return nil
}
