package sim

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/lab/record"
	"github.com/shufflefair/shufflefair/internal/lab/report"
	"github.com/shufflefair/shufflefair/internal/lab/workload"
)

const (
	// Every watchPeriod, the oldest few coflows are looked up, to give the audit counts of service to compare.
	watchPeriod = 200 * time.Millisecond
	watched     = 4
	watchEnded  = time.Minute     // for how long a coflow is still looked up after its end
	exactWithin = 2 * time.Second // In a run with faults, every coflow is looked up so long after its end.
)

var errLost = errors.New("no leader answered")

// jobs are the clients of the coordinators.
type jobs struct {
	history        record.History
	outcomes       []report.Outcome
	arrived        int
	running        []*job // in order of arrival; ended ones are weeded out lazily
	open           int
	probes         int
	waiters        map[coflow.ID]*waiter
	awaitingLeader []func()             // calls that wait for a leader
	endedAt        coflow.Time          // of the last job
	homes          []*tenantHome        // by tenant; nil until its agent has been asked
	questions      uint64               // that homes have asked
	awaitingStart  map[coflow.ID]func() // by quota, what answers the question that the leader holds
	drivers
	delays
}

// A job runs one coflow of the workload. If a fault makes that fail, it runs it again under a new name.
type job struct {
	index   int
	spec    *workload.Coflow
	outcome *report.Outcome
	runs    int
	over    bool

	ended   coflow.ID   // the coflow of its last run that has ended
	endedAt coflow.Time // when the job heard of that
}

// A waiter is a call that the leader holds until a coflow has left a state.
type waiter struct {
	until  func(coflow.State) bool
	answer func(registry.Coflow, error)
}

// A request is what the leader does with a call.
type request func(l *leader, answer func(registry.Coflow, error))

// call makes a request until it has an answer, and records every attempt.
func (c *control) call(call record.Call, do request, done func(registry.Coflow, error)) {
	c.repeat(call, func(answer func(registry.Coflow, error)) { c.send(call.Op, do, answer) }, done)
}

// An attempt is what a client does to get one answer.
type attempt func(answer func(registry.Coflow, error))

// repeat makes attempts at a call until one has a final answer, and records each.
func (c *control) repeat(call record.Call, try attempt, done func(registry.Coflow, error)) {
	call.Start = c.now
	answer := func(got registry.Coflow, err error) {
		c.after(c.hop, func() {
			again, pause := c.log(call, got, err)
			if again {
				c.after(pause, func() { c.whenLed(func() { c.repeat(call, try, done) }) })
			} else if done != nil {
				done(got, err)
			}
		})
	}
	try(answer)
}

// send carries a request to the leader.
func (c *control) send(op record.Op, do request, answer func(registry.Coflow, error)) {
	if c.delaying > 0 && op != record.Wait && op != record.Get && c.dice.IntN(2) == 0 {
		c.holdBack(do, answer)
		return
	}
	c.after(c.hop, func() {
		if c.leader == nil {
			answer(registry.Coflow{}, errLost)
		} else {
			do(c.leader, answer)
		}
	})
}

// whenLed waits for news of a leader, as the real client does. So a new leader meets all the retries before it has
// heard from any agent.
func (c *control) whenLed(retry func()) {
	if c.leader == nil {
		c.awaitingLeader = append(c.awaitingLeader, retry)
	} else {
		retry()
	}
}

func (c *control) leaderElected() {
	for _, retry := range c.awaitingLeader {
		retry()
	}
	c.awaitingLeader = nil
}

// log records an attempt, and says whether and when to make another.
func (c *control) log(call record.Call, got registry.Coflow, err error) (again bool, pause time.Duration) {
	call.End = c.now
	call.Result = record.Answered
	var refusal *registry.Refusal
	switch {
	case err == nil:
		call.Coflow = got.ID
		call.State = got.State
		call.Sealed = got.Sealed
		call.Service, call.Exact = got.Service, got.State.Ended() && !got.ServiceIsLowerBound()
		call.Reason = got.Reason
	case errors.Is(err, registry.ErrNotFound): // an answer, and one that the audit must see
	case errors.Is(err, errLost):
		call.Result = record.Errored
		call.Reason = err.Error()
		again = true
	case errors.As(err, &refusal):
		call.Result = record.Refused
		call.Reason = refusal.Reason
		call.RetryAfter = refusal.RetryAfter
		again = true
		pause = refusal.RetryAfter
	default:
		call.Result = record.Refused
		call.Reason = err.Error()
	}
	c.history.AddCall(call)
	return again, pause
}

func propose(command registry.Command) request {
	return func(l *leader, answer func(registry.Coflow, error)) { l.propose(command, answer) }
}

func (c *control) get(id coflow.ID) (registry.Coflow, error) {
	return c.registry.Get(registry.Caller{Admin: true}, id)
}

// wait makes a call that the leader holds until a coflow's state is as wanted.
func (c *control) wait(id coflow.ID, op record.Op, until func(coflow.State) bool, done func(registry.Coflow, error)) {
	c.call(record.Call{Op: op, Coflow: id}, func(_ *leader, answer func(registry.Coflow, error)) {
		c.waiters[id] = &waiter{until, answer}
		c.changed(id)
	}, done)
}

// changed answers whoever waits for a coflow, once the command that has changed it is applied in full.
func (c *control) changed(id coflow.ID) {
	if c.waiters[id] == nil {
		return
	}
	c.after(0, func() {
		if got, err := c.get(id); c.waiters[id] != nil && (err != nil || c.waiters[id].until(got.State)) {
			c.waiters[id].answer(got, err)
			delete(c.waiters, id)
		}
	})
}

// leaderLost fails the calls that the leader was holding.
func (c *control) leaderLost() {
	for _, id := range sortedKeys(c.waiters) {
		c.waiters[id].answer(registry.Coflow{}, errLost)
	}
	clear(c.waiters)
}

// putHistory gives the registry what it would have counted before the workload began.
func (c *control) putHistory() error {
	for i, t := range c.Workload.Tenants {
		put := registry.PutJobs{Tenant: coflow.Tenant(i)}
		for _, job := range t.Jobs {
			put.Jobs = append(put.Jobs, registry.JobRuns{Job: job.Name, Bytes: job.Last(registry.RunsKept)})
		}
		if _, err := c.registry.Apply(0, put); err != nil {
			return err
		}
	}
	return nil
}

// arrive starts the next job, and schedules the one after.
func (c *control) arrive() {
	i := c.arrived
	spec := &c.Workload.Coflows[i]
	j := &job{index: i, spec: spec, outcome: &c.outcomes[i]}
	c.arrived++
	if c.arrived < len(c.Workload.Coflows) {
		c.agenda.add(warmUp+c.Workload.Coflows[c.arrived].At, c.arrive)
	}
	c.running = append(c.running, j)
	c.open = c.open + 1
	c.begin(j)
}

// begin registers a run of a job.
func (c *control) begin(j *job) {
	r := c.newRun(j)
	senders, receivers := r.spec.FirstWave()
	hosts := slices.Concat(senders, receivers)
	slices.Sort(hosts)
	if c.Unstated {
		hosts = nil
	}
	reg := registry.Register{Tenant: coflow.Tenant(j.spec.Tenant), Name: r.name, Job: j.spec.Job, Urgency: j.spec.Urgency, Hosts: slices.Compact(hosts)}
	if r.tunnels {
		reg.Entrances = []coflow.Host{c.Workload.Driver(j.spec.Tenant)} // Any one opens connections on every host.
	}
	if !c.admitAtHome(r, reg) {
		c.register(reg, func(got registry.Coflow, err error) { c.admitted(r, got, err) })
	}
}

// register registers a coflow with the leader, and repeats that until it has an answer.
func (c *control) register(reg registry.Register, done func(registry.Coflow, error)) {
	call := c.registerCall(reg)
	if c.late {
		c.repeat(call, c.registerWithRetries(reg), done)
	} else { // no copy outlives its attempt, so there is nothing to fence off
		c.call(call, c.registration(reg), done)
	}
}

func (c *control) registerCall(reg registry.Register) record.Call {
	return record.Call{Op: record.Register, Tenant: c.Workload.Tenants[reg.Tenant].Name, Name: reg.Name, Entrances: len(reg.Entrances) > 0}
}

// registration is what the leader does with a request to register.
func (c *control) registration(reg registry.Register) request {
	return func(l *leader, answer func(registry.Coflow, error)) {
		reg.Arrival = c.arrival()
		fence, stale := c.registry.Screen(reg.Tenant, reg.Generation)
		switch err := cmp.Or(stale, c.registry.Check(c.now, reg)); {
		case fence != nil:
			l.propose(fence, answer)
		case err != nil:
			answer(registry.Coflow{}, err)
		default:
			l.propose(reg, answer)
		}
	}
}

// admitted follows the answer to a registration: it waits in the queue, starts the flows or gives the run up.
func (c *control) admitted(r *run, got registry.Coflow, err error) {
	r.job.outcome.Coflow = cmp.Or(got.ID, r.job.outcome.Coflow)
	if err == nil && got.State == coflow.Queued {
		c.wait(got.ID, record.Get, func(s coflow.State) bool { return s != coflow.Queued },
			func(got registry.Coflow, err error) { c.admitted(r, got, err) })
		return
	}
	if err != nil || got.State != coflow.Active {
		c.conclude(r, got, err)
		return
	}
	c.launchRun(r, c.registry.Setup().Ticket(got))
	c.awaitEnd(r)
}

func (c *control) launchRun(r *run, ticket coflow.Ticket) {
	r.id = ticket.Coflow
	c.runs[r.id] = r
	c.tickets.add(ticket)
	c.wave(r)
}

func (c *control) awaitEnd(r *run) {
	c.wait(r.id, record.Wait, coflow.State.Ended, func(got registry.Coflow, err error) { c.conclude(r, got, err) })
}

// wave opens the flows whose time has come.
func (c *control) wave(r *run) {
	for ; r.launched < len(r.spec.Flows); r.launched++ {
		if opens := r.start + r.spec.Flows[r.launched].After; opens > c.now {
			c.agenda.add(opens, func() { c.wave(r) })
			return
		}
		if r.tunnels {
			r.connecting++
		}
		c.launch(r, r.launched, 0)
	}
	c.sealIfReady(r)
}

func (c *control) finish(j *job, complete bool) {
	j.over = true
	c.open = c.open - 1
	c.endedAt = c.now
	j.outcome.Finished = complete
	j.outcome.CCT = c.now - warmUp - j.spec.At
}

// watch looks coflows up, and under chaos also races a seal against a cancel on a coflow of no flows.
func (c *control) watch() {
	c.running = slices.DeleteFunc(c.running, func(j *job) bool { return j.over })
	for _, j := range c.running[:min(watched, len(c.running))] {
		// A job whose next run is being refused still names its last, which the registry will forget.
		if id := j.outcome.Coflow; id != 0 && c.leader != nil && (id != j.ended || c.now < j.endedAt+watchEnded) {
			c.lookUp(id)
		}
	}
	if c.Chaos && c.leader != nil && c.probes < maxProbes {
		c.probes++
		c.register(registry.Register{Name: fmt.Sprint("probe-", c.probes)}, func(got registry.Coflow, err error) {
			if err == nil {
				c.race(got.ID)
			}
		})
	}
	c.after(watchPeriod, c.watch)
}

func (c *control) lookUp(id coflow.ID) {
	c.call(record.Call{Op: record.Get, Coflow: id}, func(_ *leader, answer func(registry.Coflow, error)) { answer(c.get(id)) }, nil)
}

// race seals and cancels a coflow at nearly the same time, to give the audit an order to find.
func (c *control) race(id coflow.ID) {
	admin := registry.Caller{Admin: true}
	c.sealCoflow(id, coflow.Seal{}, nil)
	c.after(c.between(0, 2*c.Commit+c.hop), func() {
		c.call(record.Call{Op: record.Cancel, Coflow: id}, propose(registry.Cancel{By: admin, Coflow: id, Reason: "a probe"}),
			func(registry.Coflow, error) { c.lookUp(id) })
	})
}
