package coordinator

import (
	"context"
	"os"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shufflefair/shufflefair/internal/clock"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/plan"
	"github.com/shufflefair/shufflefair/internal/registry"
	"github.com/shufflefair/shufflefair/internal/replica"
	"github.com/shufflefair/shufflefair/internal/survey"
	"github.com/shufflefair/shufflefair/internal/wire"
)

const (
	// choresPeriod paces the work that nobody waits for.
	choresPeriod = 250 * time.Millisecond
	retryPause   = 50 * time.Millisecond

	// The leader of a large cluster trades memory for fewer collections, since it falls behind during each.
	largeCluster, largeGCPercent = 1000, 300

	// maxEndings bounds the proposals of endings in flight. A slow disk fills it, and then the planner keeps its news.
	maxEndings = 4096
)

// A term is everything that exists only while this member leads.
type term struct {
	*Coordinator
	ctx     context.Context
	number  uint64
	workers sync.WaitGroup

	planning sync.Mutex
	planner  *plan.Planner // nil once the term is over
	spare    []news
	effort   effort
	endings  chan struct{} // holds a token for each proposal in flight

	// The registry leaves news here rather than wait for a plan to finish. Whoever takes the planner passes it on
	// first, so a coflow is always admitted before a report that mentions it.
	inboxLock sync.Mutex
	inbox     []news
	urgent    chan struct{} // has the planner's thread look at the inbox and the backlog

	backlogLock sync.Mutex
	backlog     plan.Backlog
	// crowded leaves reports until the next plan, by when there are enough of them to spread over threads.
	crowded   atomic.Bool
	swampedAt atomic.Int64 // when reports were last left in their sockets

	lookout       lookout
	recorder      recorder
	waiters       waiters
	promises      promises
	confirmations confirmations
	configuring   sync.Mutex // one change of the setup at a time
	moved         sync.Map   // coflow.Host to the address that its agent has announced, until that is saved
}

type news func(*plan.Planner, coflow.Time)

// lead runs one term.
func (c *Coordinator) lead(ctx context.Context, number uint64) {
	<-c.opened
	t := &term{Coordinator: c, ctx: ctx, number: number, endings: make(chan struct{}, maxEndings)}
	t.urgent = make(chan struct{}, 1)
	t.confirmations.confirm = func() error { return c.replica.Confirm(ctx) }
	for c.Setup().Revision == 0 {
		if _, err := t.propose(ctx, seed(c.node.Cluster)); err != nil && ctx.Err() == nil {
			c.log.Warn("cannot seed the cluster from its configuration", "error", err)
			clock.Pause(ctx, time.Second)
		}
		if ctx.Err() != nil {
			return
		}
	}
	if len(c.Setup().Hosts) >= largeCluster && os.Getenv("GOGC") == "" {
		defer debug.SetGCPercent(debug.SetGCPercent(largeGCPercent))
	}
	epoch := c.Setup().Epoch
	t.lookout.picture.Store(new(survey.Picture))
	t.lookout.history.Store(new([]survey.Sample))
	t.planner = plan.New(clock.Now(), plan.Config{Epoch: epoch, Term: number, StateOf: c.machine.stateOf, Expects: c.machine.expects, Spread: spread})
	t.planner.SetBackoff(t.effort.begin(len(c.Setup().Hosts)))
	t.crowded.Store(t.effort.gap > 0)
	c.machine.observe(t)
	context.AfterFunc(ctx, t.waiters.dismiss)
	t.startPromising()
	c.install(t)
	c.uplink.Lead(epoch, number)
	c.log.Info("leading", "term", number)

	t.workers.Go(t.checkpoint)
	t.workers.Go(t.chores)
	t.workers.Go(t.paceReports)
	t.workers.Go(t.survey)
	t.workers.Go(t.watchReach)
	t.plan()

	c.uplink.Follow()
	c.install(nil)
	c.machine.observe(nil)
	t.planning.Lock()
	t.planner = nil
	t.planning.Unlock()
	t.workers.Wait()
	c.log.Info("no longer leading", "term", number)
}

// propose makes a command durable, and returns what the registry made of it.
func (t *term) propose(ctx context.Context, command registry.Command) (registry.Coflow, error) {
	result, err := t.replica.Propose(ctx, registry.Encode(wallTime(), command))
	if err != nil {
		return registry.Coflow{}, err
	}
	return result.(outcome).coflow, result.(outcome).err
}

// Configure, Admit, Seal and End make a term the registry's observer.

func (t *term) Configure(c plan.Cluster) {
	t.recorder.follow(c.Observes())
	t.post(func(p *plan.Planner, now coflow.Time) { p.Configure(now, c) })
}

func (t *term) Admit(a plan.Admission) {
	t.post(func(p *plan.Planner, now coflow.Time) { p.Admit(now, a) })
	t.wake(a.Ticket.Coflow)
}

func (t *term) Seal(id coflow.ID, s coflow.Seal) {
	t.post(func(p *plan.Planner, now coflow.Time) { p.Seal(now, id, s) })
	if !t.crowded.Load() {
		clock.Wake(t.urgent) // its flows may all be acknowledged already
	}
}

func (t *term) End(id coflow.ID, s coflow.State) {
	t.wake(id)
	t.post(func(p *plan.Planner, _ coflow.Time) {
		if p.End(id, s); s == coflow.Complete {
			t.lookout.completed = append(t.lookout.completed, id)
		}
	})
	t.counts.ended[s].Add(1)
}

// wake is called by the registry, and so under its lock.
func (t *term) wake(id coflow.ID) {
	changed, _ := t.machine.registry.Get(registry.Caller{Admin: true}, id)
	t.waiters.wake(changed)
}

func (t *term) post(n news) {
	t.inboxLock.Lock()
	defer t.inboxLock.Unlock()
	t.inbox = append(t.inbox, n)
}

// withPlanner gives the planner its news and a helping of reports, lends it to use, and proposes any endings that came of it.
func (t *term) withPlanner(use news) {
	t.planning.Lock()
	defer t.planning.Unlock()
	t.lend(use)
}

// lend is withPlanner for one who holds the lock.
func (t *term) lend(use news) {
	if t.planner == nil {
		return
	}
	t.backlogLock.Lock()
	reports, more := t.backlog.Next()
	t.backlogLock.Unlock()
	if t.effort.took(reports, more); more {
		clock.Wake(t.urgent)
	}
	t.inboxLock.Lock()
	in := t.inbox
	t.inbox = t.spare
	t.inboxLock.Unlock()
	now := clock.Now()
	for _, n := range in {
		n(t.planner, now)
	}
	t.planner.Hear(now, reports...)
	clear(in)
	t.spare = in[:0]
	t.proposeEndings()
	if use != nil {
		use(t.planner, clock.Now())
		t.proposeEndings()
	}
	t.effort.busy += clock.Now() - now
}

// proposeEndings may lose some: the planner repeats an ending that does not become durable.
func (t *term) proposeEndings() {
	if len(t.endings) == maxEndings {
		return
	}
	endings := t.planner.Endings()
	if len(endings) == 0 {
		return
	}
	entry, began := registry.Encode(wallTime(), registry.End(endings)), time.Now()
	t.endings <- struct{}{}
	t.replica.Submit(replica.Proposal{Entry: entry, First: true, Done: func(_ any, err error) {
		if err == nil {
			t.options.Timed(Ending, time.Since(began))
		}
		<-t.endings
	}})
}

func (c *Coordinator) takeReports(reports []*wire.Report) {
	t := c.leading()
	if t == nil {
		return
	}
	t.recorder.hear(reports)
	t.backlogLock.Lock()
	bundle := t.backlog.Spare()
	t.backlogLock.Unlock()
	bundle.Set(reports...)
	t.backlogLock.Lock()
	t.backlog.Add(bundle)
	swamped := t.backlog.Full()
	t.backlogLock.Unlock()
	switch {
	case t.crowded.Load():
	case t.planning.TryLock(): // which spares an acknowledgement a wake-up
		t.lend(nil)
		t.planning.Unlock()
	default:
		clock.Wake(t.urgent)
	}
	for swamped && clock.Pause(t.ctx, plan.Period) { // which leaves reports in their sockets
		t.swampedAt.Store(int64(clock.Now()))
		swamped = t.swamped()
	}
}

func (t *term) swamped() bool {
	t.backlogLock.Lock()
	defer t.backlogLock.Unlock()
	return t.backlog.Full()
}

// plan sends leases until the term ends.
func (t *term) plan() {
	tick := time.NewTimer(plan.Period)
	defer tick.Stop()
	for {
		select {
		case <-tick.C:
			t.withPlanner(func(p *plan.Planner, now coflow.Time) {
				p.Plan(now, t.leaseSender())
				took := clock.Now() - now
				tick.Reset(max(plan.Period-took, min(took, 4*plan.Period))) // slow plans must leave time for reports
				t.effort.planned(took)
				t.options.Timed(Planning, took)
			})
		case <-t.urgent:
			t.withPlanner(nil)
		case <-t.ctx.Done():
			return
		}
	}
}

func (t *term) leaseSender() func(*wire.Lease) {
	var lag time.Duration
	if t.options.PlannerLag != nil {
		lag = t.options.PlannerLag()
	}
	if lag == 0 {
		return t.uplink.Send
	}
	return func(l *wire.Lease) {
		if late := new(wire.Lease); late.Decode(l.Append(nil)) == nil {
			time.AfterFunc(lag, func() { t.uplink.Send(late) })
		}
	}
}

func (t *term) chores() {
	var absences registry.Absences
	for clock.Pause(t.ctx, choresPeriod) {
		if t.machine.due(wallTime(), clock.Now()) {
			_, _ = t.propose(t.ctx, registry.Expire{}) // if it fails, it is due again
		}
		t.saveAddresses()
		t.reviewAbsences(&absences)
	}
}
