package coordinator

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/consensus/replica"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
)

// The last leader may have saved no count for many seconds, as when its log took no entries. So a new leader shows the count
// of a coflow that it has inherited only once it has heard the hosts that may know more, and saved what they say.
// Package plan's inherited.go says which those are.

// countsPatience bounds a call's wait for that. The call then fails, and is safe to repeat.
const countsPatience = 5 * time.Second

// awaitsHosts reports whether a term of some age still waits for hosts of which it knows nothing. The first reports of a
// very large cluster can take longer than failoverBacklog.
func awaitsHosts(age time.Duration, keepComing bool) bool {
	return age < failoverBacklog || keepComing && age < countsPatience-failoverBacklog
}

// lacksLivingHosts reports whether a first report is still on its way: from an agent that some member hears, in a socket
// that has been left unread, or in the backlog. The term waits for those however long its own load makes that take.
func (t *term) lacksLivingHosts(p *plan.Planner, now coflow.Time) bool {
	return t.wasDeaf(now) || p.LacksFirstReport(now, t.renewals.appendHosts(t.agentServer.Bridged()))
}

var errCountsUnsaved = errors.New("the new leader has yet to save the coflows' counts")

// inheritedCounts says what the log may lack of the counts from before the term. It is replaced, and never changed.
type inheritedCounts struct {
	plan.Gaps
	owedUpTo    coflow.Arrival // goes with Owing
	heardLiving bool           // The log has the first reports of the hosts that are not late.
	replaced    chan struct{}  // is closed then
}

func (c *inheritedCounts) areWhole() bool {
	return c.heardLiving && len(c.Hosts)+len(c.Owing)+len(c.Tenants) == 0
}

func (c *inheritedCounts) have(tenant coflow.Tenant, arrival coflow.Arrival) bool {
	return c.heardLiving && len(c.Hosts) == 0 && (len(c.Owing) == 0 || arrival > c.owedUpTo) && !slices.Contains(c.Tenants, tenant)
}

// owed returns what the next leader must go on waiting for.
func (c *inheritedCounts) owed(lastInherited coflow.Arrival) plan.Owed {
	switch {
	case len(c.Hosts) > 0:
		return plan.Owed{By: union(c.Hosts, c.Owing), UpTo: lastInherited}
	case len(c.Owing) > 0:
		return plan.Owed{By: c.Owing, UpTo: c.owedUpTo}
	}
	return plan.Owed{}
}

// mayLag returns a test for the coflows whose counts may still be the last leader's. Call it before reading them.
func (t *term) mayLag() func(registry.Coflow) bool {
	counts := t.inherited.Load()
	return func(c registry.Coflow) bool {
		arrival := c.Arrival.Or(c.ID)
		return c.State == coflow.Active && arrival <= t.lastInherited && !counts.have(c.Tenant, arrival)
	}
}

func (t *term) awaitCounts(of registry.Coflow) error {
	return t.awaitInherited(func(c *inheritedCounts) bool { return c.have(of.Tenant, of.Arrival.Or(of.ID)) })
}

func (t *term) awaitInherited(enough func(*inheritedCounts) bool) error {
	timeout := time.After(countsPatience)
	for counts := t.inherited.Load(); !enough(counts); counts = t.inherited.Load() {
		select {
		case <-counts.replaced:
		case <-t.ctx.Done():
			return replica.ErrLeadershipLost
		case <-timeout:
			return unavailable(t.whyUnsaved(counts))
		}
	}
	return nil
}

func (t *term) whyUnsaved(counts *inheritedCounts) error {
	silent := counts.owed(t.lastInherited).By
	if len(silent) == 0 {
		return errCountsUnsaved
	}
	first, _ := t.Setup().Host(silent[0])
	return fmt.Errorf("%w, since it waits for silent hosts (%d, the first being %s): start their agents, or drop them with `shufflefair host remove`",
		errCountsUnsaved, len(silent), first.Name)
}

// currentCoflows is like Coflows, but waits for any count that may lag.
func (t *term) currentCoflows(q registry.Query) ([]registry.Coflow, error) {
	for {
		mayLag := t.mayLag()
		found := t.Coflows(q)
		first := slices.IndexFunc(found, mayLag)
		if first < 0 {
			return found, nil
		}
		if err := t.awaitCounts(found[first]); err != nil {
			return nil, err
		}
	}
}

// withCurrentCount returns a reply that holds back a coflow whose count may lag, and then passes it on with its new count.
func (t *term) withCurrentCount(done reply) reply {
	if t.inherited.Load().areWhole() {
		return done
	}
	mayLag := t.mayLag()
	return func(found registry.Coflow, err error) {
		if err != nil || !mayLag(found) {
			done(found, err)
			return
		}
		go func() {
			err := t.awaitCounts(found)
			t.state.read(func(r *registry.Registry) {
				now, _ := r.Get(registry.Caller{Admin: true}, found.ID)
				found.Service = max(found.Service, now.Service)
			})
			done(found, err)
		}()
	}
}
