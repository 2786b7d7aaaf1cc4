package coordinator

import (
	"errors"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/consensus/replica"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
)

// The last leader may have saved no count for many seconds, as when its log took no entries, and nothing in the log shows
// that. So a new leader shows the count of a coflow that it has inherited only once it has heard the hosts, and saved
// what they say.

// countsPatience bounds a call's wait for that. It is reached only if the log stalls in the term's first seconds.
const countsPatience = 5 * time.Second

// awaitsHosts reports whether a term of some age still waits for the hosts that it has not heard. The first reports of a
// very large cluster can take longer than failoverBacklog.
func awaitsHosts(age time.Duration, keepComing bool) bool {
	return age < failoverBacklog || keepComing && age < countsPatience-failoverBacklog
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
