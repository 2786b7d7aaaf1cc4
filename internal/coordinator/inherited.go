package coordinator

import (
	"errors"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/consensus/replica"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
)

// The last leader may have saved no count for many seconds, as when its log took no entries, and nothing in the log shows
// that. So a new leader shows the count of a coflow that it has inherited only once it has heard the hosts, and saved
// what they say.

// maxRollback is how much of a count a failover may lose.
const maxRollback = time.Second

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
	deafAt := coflow.Time(t.backlogFullAt.Load())
	return deafAt != 0 && now < deafAt+failoverBacklog || p.LacksFirstReport(now, t.renewals.appendHosts(t.agentServer.Bridged()))
}

var errCountsUnsaved = errors.New("the new leader has yet to save the coflows' counts")

// countsLag reports whether the counts of inherited coflows may still be the last leader's. Ask before reading them.
func (t *term) countsLag() bool {
	select {
	case <-t.countsSaved:
		return false
	default:
		return true
	}
}

func (t *term) hasInherited(c registry.Coflow) bool {
	return c.State == coflow.Active && c.Arrival.Or(c.ID) <= t.lastInherited
}

func (t *term) awaitCounts() error {
	select {
	case <-t.countsSaved:
		return nil
	case <-t.ctx.Done():
		return replica.ErrLeadershipLost
	case <-time.After(countsPatience):
		return unavailable(errCountsUnsaved)
	}
}

// currentCoflows is like Coflows, but waits for any count that may lag.
func (t *term) currentCoflows(q registry.Query) ([]registry.Coflow, error) {
	lagged := t.countsLag()
	if found := t.Coflows(q); !lagged || !slices.ContainsFunc(found, t.hasInherited) {
		return found, nil
	}
	if err := t.awaitCounts(); err != nil {
		return nil, err
	}
	return t.Coflows(q), nil
}

// withCurrentCount returns a reply that holds back a coflow whose count may lag, and then passes it on with its new count.
func (t *term) withCurrentCount(done reply) reply {
	if !t.countsLag() {
		return done
	}
	return func(found registry.Coflow, err error) {
		if err != nil || !t.hasInherited(found) {
			done(found, err)
			return
		}
		go func() {
			err := t.awaitCounts()
			t.state.read(func(r *registry.Registry) {
				now, _ := r.Get(registry.Caller{Admin: true}, found.ID)
				found.Service = max(found.Service, now.Service)
			})
			done(found, err)
		}()
	}
}
