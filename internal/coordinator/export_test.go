package coordinator

import (
	"context"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// ClocksRead returns how many other members' clocks this one has read. On one machine, a true reading is this clock's past.
func (c *Coordinator) ClocksRead() (n int) {
	c.clocks.mu.Lock()
	defer c.clocks.mu.Unlock()
	for _, s := range c.clocks.seen {
		if s.Clock == clock.Name() && s.At <= s.by && s.by-s.At <= clockLifetime {
			n++
		}
	}
	return n
}

// HasPlanner reports whether a term has come as far as to make its planner.
func (c *Coordinator) HasPlanner() bool {
	c.state.mu.RLock()
	defer c.state.mu.RUnlock()
	return c.state.observer != nil
}

// AwaitsHosts reports whether the term is so young that its next checkpoint is a full one, if some host is yet to be heard.
func (c *Coordinator) AwaitsHosts(now coflow.Time) bool {
	return now < c.leading().began+failoverBacklog
}

// StallPlanner keeps the planner and the log from all work until the result is called.
func (c *Coordinator) StallPlanner() (resume func()) {
	t := c.leading()
	t.planning.Lock()
	c.state.mu.Lock()
	return func() {
		c.state.mu.Unlock()
		t.planning.Unlock()
	}
}

// StallLog keeps the member from applying any entry until the result is called.
func (c *Coordinator) StallLog() (resume func()) {
	c.state.changing.Lock()
	return c.state.changing.Unlock
}

// LeasesSent takes no lock that StallPlanner holds.
func (c *Coordinator) LeasesSent() uint64 { return c.agentServer.Stats().Leases }

// IsAwaited reports whether a call waits for a coflow at this member.
func (c *Coordinator) IsAwaited(id coflow.ID) bool {
	t := c.leading()
	if t == nil {
		return false
	}
	t.waiters.mu.Lock()
	defer t.waiters.mu.Unlock()
	return t.waiters.byCoflow[id] != nil
}

// InheritedGaps returns what the leader lacks, and whether it has heard its living hosts.
func (c *Coordinator) InheritedGaps() (plan.Gaps, bool) {
	if t := c.leading(); t != nil {
		counts := t.saved.whole.Load().inherited
		return counts.Gaps, counts.heardLiving
	}
	return plan.Gaps{}, false
}

// VouchesForCounts returns what the leader's heartbeats say. It takes no lock that StallPlanner holds.
func (c *Coordinator) VouchesForCounts() bool {
	t := c.leading()
	return t != nil && c.vouchesForCounts(t.number)
}

// TrustsItsPredecessor reports whether the leader knows that the last one vouched.
func (c *Coordinator) TrustsItsPredecessor() bool {
	t := c.leading()
	return t != nil && t.predecessorVouched
}

// TookOverAtOnce reports whether it followed that one within an ordinary election.
func (c *Coordinator) TookOverAtOnce() bool {
	t := c.leading()
	return t != nil && t.tookOverAtOnce
}

// Confirm returns once a majority has had a heartbeat. It takes no lock that StallPlanner holds.
func (c *Coordinator) Confirm(ctx context.Context) error { return c.replica.Confirm(ctx) }

// TakeReport is as if an agent had sent one.
func (c *Coordinator) TakeReport(r *wire.Report) { c.takeReports([]*wire.Report{r}) }

// Directory returns what agents are told.
func (c *Coordinator) Directory() wire.Directory { return c.directory() }

// FastCalls returns how many of a tenant's calls the fast path has read and not answered. It takes no lock that StallPlanner holds.
func (c *Coordinator) FastCalls(tenant string) int {
	named, _ := c.Setup().TenantNamed(tenant)
	by := registry.Caller{Tenant: named.ID}
	some := c.api.callers.of(by)
	some.mu.Lock()
	defer some.mu.Unlock()
	return some.active[activity{calling, by}]
}

// HasStoredRecords reports whether nothing waits for the history's disk.
func (c *Coordinator) HasStoredRecords() bool { return c.records.Stats().Queued == 0 }

// BeginSearch holds the turn at the history until the result is called.
func (c *Coordinator) BeginSearch(by any) (end func()) { return c.recordScans.take(by) }

// Searchers is how many callers have ever asked for that turn.
func (c *Coordinator) Searchers() (n int) {
	for range c.recordScans.callers.Range {
		n++
	}
	return n
}

// WatchBurst returns what tells this term of a running burst, as of a time on the monotonic clock, and what waits for the term's
// last records and tells whether it has ended that burst. A member that does not lead ends none.
func (c *Coordinator) WatchBurst() (hear func(at coflow.Time), hasEnded func() bool) {
	t := c.leading()
	if t == nil {
		return func(coflow.Time) {}, func() bool { return false }
	}
	hear = func(at coflow.Time) {
		t.inferrer.mu.Lock()
		defer t.inferrer.mu.Unlock()
		t.inferrer.book.Add(at, &wire.Report{SentAt: at, Bursts: []wire.Burst{{BeganAt: at, MovedAt: at}}})
	}
	return hear, func() bool {
		t.workers.Wait()
		return len(t.inferrer.active(registry.Caller{Admin: true})) == 0
	}
}

// WatchChronicle returns what waits for this term's last records, and tells up to when their stream vouches. It is the zero time
// if the member does not lead.
func (c *Coordinator) WatchChronicle() func() time.Time {
	t := c.leading()
	return func() time.Time {
		if t == nil {
			return time.Time{}
		}
		t.workers.Wait()
		parcel := t.chronicle.scribe.Write(wallTime()-time.Minute/2, nil, true) // An earlier time adds only a microsecond.
		return time.Unix(0, parcel.GetSpan().GetUntil())
	}
}
