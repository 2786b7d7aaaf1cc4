package coordinator

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/consensus/replica"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// The log may lack bytes that were delivered before this term. So an answer has the count of an inherited coflow only once the
// leader has heard the hosts that may know more, and has saved what they said. Package plan's inherited.go says which hosts those are.
// While one of them is unheard, the call answers at once and withholds the count. After that it waits for the one commit.
//
// If the last leader vouched for the log, that lacks no more than a failover may lose, and no silent host can hold up a count for long.
// If this one then took over at once, its counts are about as fresh as any leader's, and no call waits. After a longer gap, flows
// have run on unreported, and a call waits for the living hosts' first reports.
//
// Whoever shows a count loads savedCounts.whole first, and reads the registry afterwards. No lock is held in between.

const (
	// countsPatience bounds a call's wait for the commit. The call then fails, and is safe to repeat.
	countsPatience = 5 * time.Second
	// longestTakeOver covers an ordinary election, with time to spare.
	longestTakeOver = time.Second
	// firstReportsPatience is the age of a term from which no call waits for first reports.
	firstReportsPatience = failoverBacklog + 500*time.Millisecond

	maxHostsNamed = 5
)

var errCountsUnsaved = unavailable(errors.New("the new leader has yet to save the coflows' counts"))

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

// inheritedCounts says what a checkpoint may lack of the counts from before the term.
type inheritedCounts struct {
	plan.Gaps
	heardLiving bool // It has the first reports of the hosts that are not late.
}

func (c inheritedCounts) lackOnlySilentHosts() bool { return c.heardLiving && len(c.Tenants) == 0 }

func (c inheritedCounts) areWhole() bool { return c.lackOnlySilentHosts() && len(c.Hosts) == 0 }

// doubtedTickets are provisional ones from before the term, whose coflows enter the log while hosts are unheard. Their flows are
// older than their records. The quotas that were out at the term's start bound them.
type doubtedTickets struct {
	admittedAt sync.Map      // from coflow.ID to coflow.Time
	last       atomic.Uint64 // the highest coflow.Arrival among them
}

// doubt comes before the planner is asked what such a ticket's flows have moved.
func (t *term) doubt(id coflow.ID) {
	if !t.saved.whole.Load().inherited.areWhole() {
		t.doubted.admittedAt.LoadOrStore(id, coflow.Time(0))
	}
}

func (d *doubtedTickets) has(id coflow.ID) bool {
	_, doubted := d.admittedAt.Load(id)
	return doubted
}

// noteAdmission runs under the registry's lock, once the planner's inbox has the coflow.
func (d *doubtedTickets) noteAdmission(ticket coflow.Ticket) {
	if d.has(ticket.Coflow) {
		d.admittedAt.Store(ticket.Coflow, clock.Now())
		d.last.Store(uint64(max(d.newest(), ticket.Arrival)))
	}
}

func (d *doubtedTickets) newest() coflow.Arrival { return coflow.Arrival(d.last.Load()) }

// missesHosts reports whether a checkpoint was taken while some host that may know more of a coflow's count was unheard.
func (t *term) missesHosts(k *takenCheckpoint, c registry.Coflow) bool {
	if !c.ServiceIsLowerBound() || k.inherited.areWhole() {
		return false
	}
	order := c.Arrival.Or(c.ID)
	if t.doubted.has(c.ID) {
		order = 0
	}
	counts := &k.inherited
	return order <= t.lastInherited && (!counts.heardLiving || slices.Contains(counts.Tenants, c.Tenant) || len(counts.Hosts) > 0 && order <= t.owedUpTo)
}

// lacks reports whether a log that has a checkpoint's round may lack some of a coflow's bytes from before the term.
func (t *term) lacks(k *takenCheckpoint, c registry.Coflow) bool {
	at, doubted := t.doubted.admittedAt.Load(c.ID)
	if mayBeOwed := t.inheritedOwed && (doubted || c.Arrival.Or(c.ID) <= t.owedUpTo); t.tookOverAtOnce && !mayBeOwed {
		return false
	}
	return doubted && k.at <= at.(coflow.Time) || t.missesHosts(k, c)
}

// awaitSaves returns once the log has the inherited bytes of each of some coflows, or else a host is unheard that may know of them.
// Its result is what the log has by then.
func (t *term) awaitSaves(coflows []registry.Coflow) (*takenCheckpoint, error) {
	timeout := time.After(countsPatience)
	var young <-chan time.Time
	if left := t.ready + firstReportsPatience - clock.Now(); t.predecessorVouched && left > 0 {
		young = time.After(left)
	}
	for {
		whole, newest := t.saved.whole.Load(), t.saved.newest.Load()
		comesSoon := func(c registry.Coflow) bool {
			return t.lacks(whole, c) && (!t.missesHosts(newest, c) || young != nil && !newest.inherited.heardLiving)
		}
		if !slices.ContainsFunc(coflows, comesSoon) {
			return whole, nil
		}
		select {
		case <-whole.superseded:
		case <-young:
			young = nil
		case <-t.ctx.Done():
			return nil, replica.ErrLeadershipLost
		case <-timeout:
			return nil, errCountsUnsaved
		}
	}
}

// mendCounts takes coflows that were read after the log had a checkpoint's round. It renews or withholds each count that may be short.
func (t *term) mendCounts(before *takenCheckpoint, coflows []registry.Coflow) error {
	whole, err := t.awaitSaves(coflows)
	if err != nil {
		return err
	}
	t.state.read(func(r *registry.Registry) {
		for i, c := range coflows {
			if !t.lacks(before, c) {
				continue
			}
			coflows[i].Service = coflow.Withheld
			if now, err := r.Get(registry.Caller{Admin: true}, c.ID); err == nil && (!t.lacks(whole, c) || r.IsSettled(c.ID)) {
				coflows[i].Service = now.Service
			}
		}
	})
	return nil
}

// currentCoflows is like Coflows, but has no count that may be short.
func (t *term) currentCoflows(q registry.Query) ([]registry.Coflow, error) {
	before := t.saved.whole.Load()
	found := t.Coflows(q)
	return found, t.mendCounts(before, found)
}

// withheldCoflows returns all of a caller's coflows whose counts are withheld. The log then has the inherited bytes of the others.
func (t *term) withheldCoflows(by registry.Caller) (withheld []registry.Coflow, err error) {
	before := t.saved.whole.Load()
	t.state.read(func(r *registry.Registry) {
		for c := range r.Rising(by) {
			if t.lacks(before, c) {
				withheld = append(withheld, c)
			}
		}
	})
	whole, err := t.awaitSaves(withheld)
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(withheld, func(c registry.Coflow) bool { return !t.lacks(whole, c) }), nil
}

// withCurrentCount returns a reply that passes on no count that may be short. It must be called before the coflow is read.
func (t *term) withCurrentCount(done reply) reply {
	before := t.saved.whole.Load()
	return func(found registry.Coflow, err error) {
		if err != nil || !t.lacks(before, found) {
			done(found, err)
			return
		}
		go func() {
			one := []registry.Coflow{found}
			err := t.mendCounts(before, one)
			done(one[0], err)
		}()
	}
}

// whyInDoubt gives the reason that goes with a withheld count.
func (c *Coordinator) whyInDoubt() string {
	var unheard inheritedCounts
	if t := c.leading(); t != nil {
		unheard = t.saved.whole.Load().inherited
	}
	if !unheard.heardLiving || len(unheard.Hosts) == 0 {
		return "the new leader has yet to hear all that its hosts know of the count: ask again shortly"
	}
	var names []string
	for _, id := range unheard.Hosts[:min(len(unheard.Hosts), maxHostsNamed)] {
		h, _ := c.Setup().Host(id)
		names = append(names, h.Name)
	}
	if more := len(unheard.Hosts) - len(names); more > 0 {
		names = append(names, fmt.Sprintf("and %d more", more))
	}
	return fmt.Sprintf("the new leader has yet to hear hosts that may know more of the count (%s): start their agents, or drop them with `shufflefair host remove`",
		strings.Join(names, ", "))
}

// savedCount returns what the log has of a count that is withheld.
func (c *Coordinator) savedCount(id coflow.ID) (saved coflow.Bytes) {
	c.state.read(func(r *registry.Registry) {
		found, _ := r.Get(registry.Caller{Admin: true}, id)
		saved = found.Service
	})
	return saved
}
