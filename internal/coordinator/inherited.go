package coordinator

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/consensus/replica"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// The last leader may have saved no count for many seconds, as when its log took no entries. So a new leader shows the count
// of a coflow that it has inherited only once it has heard the hosts that may know more, and saved what they say.
// Package plan's inherited.go says which those are.

const (
	// countsPatience bounds a call's wait for that. The call then fails, and is safe to repeat.
	countsPatience = 5 * time.Second
	// silenceGrace is the age of a term from which silent hosts hold up no call that can do without a count.
	silenceGrace = countsPatience - time.Second

	countIsOptional, countIsNeeded = true, false

	maxHostsNamed = 5
)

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
	return func(c registry.Coflow) bool { return t.lags(counts, c) }
}

func (t *term) lags(counts *inheritedCounts, c registry.Coflow) bool {
	arrival := t.countedSince(c)
	return c.State == coflow.Active && arrival <= t.lastInherited && !counts.have(c.Tenant, arrival)
}

// countedSince places a coflow whose ticket was redeemed in doubt before all others, since its flows are older than its record.
func (t *term) countedSince(c registry.Coflow) coflow.Arrival {
	if _, doubted := t.doubted.ids.Load(c.ID); doubted {
		return 0
	}
	return c.Arrival.Or(c.ID)
}

func (t *term) waitIsOver(counts *inheritedCounts, of registry.Coflow, optional bool) bool {
	return counts.have(of.Tenant, t.countedSince(of)) || optional && t.lacksOnlySilentHosts(counts, of.Tenant)
}

func (t *term) lacksOnlySilentHosts(counts *inheritedCounts, tenant coflow.Tenant) bool {
	return counts.heardLiving && !slices.Contains(counts.Tenants, tenant) && clock.Now()-t.ready >= silenceGrace
}

func (t *term) awaitCounts(of registry.Coflow, optional bool) error {
	return t.awaitInherited(func(c *inheritedCounts) bool { return t.waitIsOver(c, of, optional) })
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
	var names []string
	for _, id := range silent[:min(len(silent), maxHostsNamed)] {
		h, _ := t.Setup().Host(id)
		names = append(names, h.Name)
	}
	if len(silent) > len(names) {
		names = append(names, fmt.Sprintf("and %d more", len(silent)-len(names)))
	}
	return fmt.Errorf("%w, since it waits for silent hosts (%s): start their agents, or drop them with `shufflefair host remove`",
		errCountsUnsaved, strings.Join(names, ", "))
}

func (c *Coordinator) whyInDoubt() error {
	if t := c.leading(); t != nil {
		return t.whyUnsaved(t.inherited.Load())
	}
	return errCountsUnsaved
}

// currentCoflows is like Coflows, but waits for any count that may lag.
func (t *term) currentCoflows(q registry.Query, optional bool) ([]registry.Coflow, error) {
	for {
		counts := t.inherited.Load()
		found := t.Coflows(q)
		first := slices.IndexFunc(found, func(c registry.Coflow) bool { return t.lags(counts, c) && !t.waitIsOver(counts, c, optional) })
		if first < 0 {
			for i := range found {
				found[i].LowerBound = found[i].LowerBound || t.lags(counts, found[i])
			}
			return found, nil
		}
		if err := t.awaitCounts(found[first], optional); err != nil {
			return nil, err
		}
	}
}

// withCurrentCount returns a reply that holds back a coflow whose count may lag, and then passes it on with its new count.
func (t *term) withCurrentCount(done reply, optional bool) reply {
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
			err := t.awaitCounts(found, optional)
			found.LowerBound = optional && t.mayLag()(found)
			t.state.read(func(r *registry.Registry) {
				now, _ := r.Get(registry.Caller{Admin: true}, found.ID)
				found.Service = max(found.Service, now.Service)
			})
			done(found, err)
		}()
	}
}
