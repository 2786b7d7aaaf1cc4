package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/plan"
	"github.com/shufflefair/shufflefair/internal/registry"
	"github.com/shufflefair/shufflefair/internal/wire"
)

// An election takes between these, as measured on real members.
const (
	minElection = 200 * time.Millisecond
	maxElection = 500 * time.Millisecond
	// deposedFor is how long a leader that is cut off may go on planning. A real one steps down sooner.
	deposedFor = time.Second
)

// control is the node of the coordinators and the jobs. The registry and the planner are the production ones. Raft is
// not run: it stands as one log that commits in order, after a delay, for as long as its leader has a majority.
type control struct {
	*world
	shard  *shard
	dice   *rand.Rand
	now    coflow.Time
	inbox  inbox
	agenda agenda
	posted uint64

	registry *registry.Registry
	members  []member
	leader   *leader // the one that can commit, if any
	terms    uint64
	electing bool
	lagging  int // faults in force

	jobs
}

// A member counts the faults in force on it.
type member struct {
	out, slow, isolated int
	isolatedAt          coflow.Time
}

// A leader is one term. It may outlive its majority, and then there are two.
type leader struct {
	c        *control
	term     uint64
	member   int
	planner  *plan.Planner
	promiser *registry.Promiser
	promised map[coflow.ID]func(registry.Coflow, error) // who waits for each promise that is not yet applied
	frozen   bool                                       // paused
	gone     bool
	proposed []*proposal
	lastAt   coflow.Time // of a commit
}

type proposal struct {
	command registry.Command
	answer  func(registry.Coflow, error) // with errLost if the leader is
}

type reportTo struct {
	leader *leader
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
		if l := body.leader; !l.gone && !l.frozen && !l.isolated() {
			l.planner.Hear(c.now, body.report)
			l.proposeEndings()
		}
	case taskNews:
		c.hearTask(body)
	case habitNews:
		body.habit.ended(body.err)
	case question:
		c.answer(body)
	}
}

func (c *control) after(d time.Duration, do func()) { c.agenda.add(c.now+d, do) }

func (c *control) tell(to coflow.Host, delay time.Duration, body any) {
	e := c.shard.post(int32(to), c.now+delay)
	c.posted++
	e.from, e.seq, e.kind, e.body = int32(c.Workload.Hosts), c.posted, other, body
}

func (c *control) between(low, high time.Duration) time.Duration {
	return low + time.Duration(c.dice.Int64N(int64(high-low)))
}

func (c *control) healthy() (members []int) {
	for i, m := range c.members {
		if m.out == 0 {
			members = append(members, i)
		}
	}
	return members
}

func (c *control) quorum() bool { return len(c.healthy()) > len(c.members)/2 }

// reconsider follows a change in the members' health.
func (c *control) reconsider() {
	quorum := c.quorum()
	if l := c.leader; l != nil && (!quorum || c.members[l.member].out > 0) {
		c.depose(l)
	}
	if c.leader == nil && quorum && !c.electing {
		c.electing = true
		c.after(c.between(minElection, maxElection), func() {
			if c.electing = false; c.quorum() {
				c.elect()
			}
		})
	}
}

func (c *control) elect() {
	healthy := c.healthy()
	c.lead(healthy[c.dice.IntN(len(healthy))])
}

func (c *control) lead(member int) {
	c.terms++
	l := &leader{c: c, term: c.terms, member: member}
	l.planner = plan.New(c.now, plan.Config{Term: l.term, StateOf: c.registry.StateOf, Expects: c.registry.Expects})
	c.leader = l
	c.registry.Replay(l)
	promiser, reserve := registry.NewPromiser(l.term)
	l.promiser = promiser
	l.promised = map[coflow.ID]func(registry.Coflow, error){}
	l.propose(reserve, nil)
	c.leaderElected()
	l.announce()
	l.watchReach()
	l.every(plan.Period, func() {
		l.planner.Plan(c.now, l.send)
		l.proposeEndings()
	})
	l.every(plan.CheckpointPeriod, func() {
		if part := l.planner.Checkpoint(); len(part) > 0 {
			l.propose(registry.Checkpoint(part), nil)
		}
		if c.registry.Due(c.now) {
			l.propose(registry.Expire{}, nil)
		}
	})
}

func (l *leader) isolated() bool { return l.c.members[l.member].isolated > 0 }

// announce lets every agent find the leader, if they can reach it.
func (l *leader) announce() {
	if l.isolated() {
		return
	}
	c := l.c
	for h := range coflow.Host(c.Workload.Hosts) {
		spread := 5 * time.Millisecond
		if c.Chaos {
			spread = 200 * time.Millisecond
		}
		c.tell(h, c.hop+c.between(0, spread), l)
	}
}

// depose takes a leader's majority away. Some of what it has proposed reaches the next leader's log, unanswered.
func (c *control) depose(l *leader) {
	c.leader = nil
	c.registry.Replay(nil)
	survivors := c.dice.IntN(len(l.proposed) + 1)
	for i, p := range l.proposed {
		if i < survivors {
			_, _ = c.registry.Apply(c.now, p.command) // no one is there to hear the result
		}
		if p.answer != nil {
			p.answer(registry.Coflow{}, errLost)
		}
	}
	l.proposed = nil
	c.leaderLost()
	if !l.frozen {
		c.after(deposedFor, func() { l.gone = true })
	}
}

func (l *leader) every(period time.Duration, do func()) {
	var tick func()
	tick = func() {
		if l.gone {
			return
		}
		if !l.frozen {
			do()
		}
		l.c.after(period, tick)
	}
	l.c.after(period, tick)
}

func (l *leader) send(scratch *wire.Lease) {
	if l.isolated() {
		return
	}
	lease := leaseFrom{*scratch, l.c.registry.Setup()}
	lease.Tenants, lease.Coflows = slices.Clone(lease.Tenants), slices.Clone(lease.Coflows)
	lease.Sealed, lease.Ended = slices.Clone(lease.Sealed), slices.Clone(lease.Ended)
	for _, delay := range l.c.journey(l.c.dice) {
		if l.c.lagging == 0 {
			l.c.tell(lease.Host, delay, &lease)
		} else {
			l.c.after(fault.PlannerLag, func() { l.c.tell(lease.Host, delay, &lease) })
		}
	}
}

func (l *leader) proposeEndings() {
	if endings := l.planner.Endings(); len(endings) > 0 {
		l.propose(registry.End(endings), nil)
	}
}

func (l *leader) propose(command registry.Command, answer func(registry.Coflow, error)) {
	c := l.c
	if c.leader != l {
		return
	}
	took := c.Commit
	if c.members[l.member].slow > 0 {
		took += fault.DiskLag
	}
	l.proposed, l.lastAt = append(l.proposed, &proposal{command, answer}), max(l.lastAt, c.now+took)
	c.agenda.add(l.lastAt, func() {
		if c.leader != l {
			return
		}
		p := l.proposed[0]
		l.proposed = l.proposed[1:]
		result, err := c.registry.Apply(c.now, p.command)
		if p.answer != nil {
			p.answer(result, err)
		}
		l.proposeEndings()
	})
}

// Configure implements registry.Observer.
func (l *leader) Configure(cluster plan.Cluster) { l.planner.Configure(l.c.now, cluster) }

// Admit implements registry.Observer.
func (l *leader) Admit(a plan.Admission) {
	l.planner.Admit(l.c.now, a)
	l.c.changed(a.Ticket.Coflow)
}

// Seal implements registry.Observer.
func (l *leader) Seal(id coflow.ID, s coflow.Seal) { l.planner.Seal(l.c.now, id, s) }

// End implements registry.Observer.
func (l *leader) End(id coflow.ID, s coflow.State) {
	l.planner.End(id, s)
	l.c.changed(id)
}
