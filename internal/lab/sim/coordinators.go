package sim

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/lab/raftsim"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
)

// deposedFor is how long a leader goes on planning after Raft has deposed it. A real one stops at once, but its leases
// may be held up on their way.
const deposedFor = time.Second

// control is the node of the coordinators and the jobs. Raft, the registry and the planner are the production ones.
type control struct {
	*world
	shard  *shard
	dice   *rand.Rand
	now    coflow.Time
	inbox  inbox
	agenda agenda
	posted uint64

	registry  *registry.Registry
	raft      *raftsim.Cluster
	members   []member
	proposals []*proposal // nil once applied
	latest    *leader     // of the highest term, until that ends; it observes the registry
	leader    *leader     // the one that clients reach: latest, unless that is paused
	terms     uint64      // the highest so far
	lagging   int         // faults in force

	jobs
}

// A leader is one term. It may outlive its majority, and then there are two.
type leader struct {
	unsavedAfter []plan.CheckpointNumber // the one before each checkpoint that is on its way to the log

	c           *control
	term        uint64
	member      int
	began       coflow.Time
	planner     *plan.Planner
	gone        bool
	handingOver bool
	unreached   bool        // It hands over because too few agents reach it.
	proposed    []*proposal // and not answered yet
	via         []int       // by host, the member through which its last report came
}

func (l *leader) paused() bool { return l.c.members[l.member].paused > 0 }

type reportTo struct {
	leader *leader
	via    int // a member
	report *wire.Report
}

// A leaseFrom is a lease with the directory, which the same connection brings whenever it has changed.
type leaseFrom struct {
	wire.Lease
	directory *registry.Setup
}

func (c *control) deliver(e *event) { c.inbox.add(e) }

func (c *control) run(end coflow.Time) coflow.Time {
	var e event
	for {
		c.now = min(c.inbox.next(), c.agenda.next())
		switch {
		case c.now >= end:
			return c.now
		case c.agenda.next() == c.now:
			c.agenda.doNext()
		default:
			c.inbox.take(&e)
			c.hear(e.body)
		}
	}
}

func (c *control) hear(body any) {
	switch body := body.(type) {
	case reportTo:
		if l := body.leader; !l.gone && !l.paused() && l.hearsThrough(body.via) {
			l.via[body.report.Host] = body.via
			l.planner.Hear(c.now, body.report)
			l.proposeEndings()
		}
	case taskNews:
		c.hearTask(body)
	case writerEnded:
		body.model.ended(body.err)
	case question:
		c.answer(body)
	}
}

func (c *control) after(d time.Duration, do func()) { c.agenda.add(c.now+d, do) }

// tell sends an event to a host.
func (c *control) tell(to coflow.Host, delay time.Duration, body any) {
	e := c.shard.post(int32(to), c.now+delay)
	c.posted++
	e.from = int32(c.Workload.Hosts)
	e.seq = c.posted
	e.kind = other
	e.body = body
}

// between draws a time from a range.
func (c *control) between(low, high time.Duration) time.Duration {
	return low + time.Duration(c.dice.Int64N(int64(high-low)))
}

// lead begins a term: it builds a planner from the registry, and starts the leader's periodic work.
func (c *control) lead(member int, term uint64) {
	c.terms = term
	l := &leader{c: c, term: term, member: member, began: c.now, via: slices.Repeat([]int{member}, c.Workload.Hosts)}
	l.planner = plan.New(c.now, plan.Config{
		Term: l.term, ClosedUpTo: c.registry.ClosedUpTo(), StateOf: c.registry.StateForHosts, Expects: c.registry.Expects,
		CutShortUpTo: c.registry.CutShortUpTo(), SettledWithout: c.registry.SettledWithout, IsSettled: c.registry.IsSettled,
	})
	c.latest = l
	c.leader = l
	c.registry.Replay(l)
	quotaAges := registry.QuotaAges{}
	c.leaderElected()
	l.announce()
	l.watchReach()
	l.watchLog()
	l.every(plan.Period, func() {
		l.planner.Plan(c.now, l.send)
		l.proposeEndings()
	})
	l.every(plan.CheckpointPeriod, func() {
		l.checkpoint()
		l.takeOver(quotaAges)
		if expire := (registry.Expire{SpareEnded: c.registry.Setup().Enforced().SparesEnded(c.now - l.began)}); expire.Due(c.registry, c.now) {
			l.propose(expire, nil)
		}
	})
}

func (l *leader) isolated() bool { return l.c.members[l.member].isolated > 0 }

// announce lets every agent find the leader, if they can reach it.
func (l *leader) announce() {
	c := l.c
	if c.memberLinks != nil || l.isolated() {
		c.renewLinks()
		return
	}
	for h := range coflow.Host(c.Workload.Hosts) {
		c.tell(h, c.hop+c.between(0, c.announcementSpread()), l)
	}
}

func (c *control) announcementSpread() time.Duration {
	if c.Chaos {
		return 200 * time.Millisecond
	}
	return 5 * time.Millisecond
}

// checkpoint proposes the next one, and tells the planner which are in the log.
func (l *leader) checkpoint() {
	before := l.planner.LastCheckpoint()
	if part := l.planner.Checkpoint(); len(part) > 0 {
		l.unsavedAfter = append(l.unsavedAfter, before)
		l.insist(registry.Checkpoint(part), func() {
			l.unsavedAfter = slices.DeleteFunc(l.unsavedAfter, func(n plan.CheckpointNumber) bool { return n == before })
		})
	}
	saved := l.planner.LastCheckpoint()
	if len(l.unsavedAfter) > 0 {
		saved = l.unsavedAfter[0]
	}
	l.planner.Saved(l.c.now, saved)
}

// insist repeats a proposal until that is durable, since each holds only what has changed.
func (l *leader) insist(part registry.Command, saved func()) {
	l.propose(part, func(_ registry.Coflow, err error) {
		if errors.Is(err, errLost) {
			l.insist(part, saved)
		} else {
			saved()
		}
	})
}

// depose ends the latest term, if it has not ended. What its leader has proposed may still be committed, unanswered.
func (c *control) depose() {
	l := c.latest
	if l == nil {
		return
	}
	if l.unreached { // It has gone on answering since it began to hand over.
		c.noteHandover()
	}
	c.latest = nil
	c.leader = nil
	c.registry.Replay(nil)
	for _, p := range l.proposed {
		p.settle(registry.Coflow{}, errLost)
	}
	l.proposed = nil
	c.leaderLost()
	l.linger()
}

// linger ends a deposed leader's planning after deposedFor, counted from the end of any pause.
func (l *leader) linger() {
	m := &l.c.members[l.member]
	wakes := l.c.now
	if l.paused() {
		wakes = m.outUntil
	}
	l.c.agenda.add(min(wakes+deposedFor, coflow.Never), func() { l.gone = true })
}

// every calls do once in each period, for as long as the leader lives and is not paused.
func (l *leader) every(period time.Duration, do func()) {
	var tick func()
	tick = func() {
		if l.gone {
			return
		}
		if !l.paused() {
			do()
		}
		l.c.after(period, tick)
	}
	l.c.after(period, tick)
}

// send carries a lease to its host. The planner reuses the lease, so this keeps a copy.
func (l *leader) send(scratch *wire.Lease) {
	via := l.via[scratch.Host]
	if !l.hearsThrough(via) {
		return
	}
	lease := leaseFrom{wire.Lease{}, l.c.registry.Setup()}
	lease.Set(scratch)
	for _, delay := range l.c.controlDelays(l.c.dice) {
		delay += l.detour(via)
		if l.c.lagging == 0 {
			l.c.tell(lease.Host, delay, &lease)
		} else {
			l.c.after(fault.PlannerLag, func() { l.c.tell(lease.Host, delay, &lease) })
		}
	}
}

func (l *leader) proposeEndings() {
	if starts := l.planner.Starts(); len(starts) > 0 {
		l.propose(registry.Starts(starts), nil)
	}
	if endings := l.planner.Endings(); len(endings) > 0 {
		l.propose(registry.End(endings), nil)
	}
}

// Configure implements registry.Observer.
func (l *leader) Configure(cluster plan.Cluster) { l.planner.Configure(l.c.now, cluster) }

// Started implements registry.Observer.
func (l *leader) Started(s plan.Start) {
	l.planner.Started(s)
	for _, quota := range sortedKeys(l.c.awaitingStart) {
		l.c.after(0, l.c.awaitingStart[quota])
	}
	clear(l.c.awaitingStart)
}

// Admit implements registry.Observer.
func (l *leader) Admit(a plan.Admission) {
	l.planner.Admit(l.c.now, a)
	if !a.Ended {
		l.c.changed(a.Ticket.Coflow)
	}
}

// Seal implements registry.Observer.
func (l *leader) Seal(id coflow.ID, s coflow.Seal) {
	l.planner.Seal(l.c.now, id, s)
	l.c.after(time.Nanosecond, func() { // Its flows may all have arrived.
		if !l.gone && !l.paused() {
			l.proposeEndings()
		}
	})
}

// End implements registry.Observer.
func (l *leader) End(id coflow.ID, s coflow.State) {
	l.planner.End(id, s)
	l.c.changed(id)
}
