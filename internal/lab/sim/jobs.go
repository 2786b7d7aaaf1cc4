package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/record"
	"github.com/shufflefair/shufflefair/internal/lab/report"
	"github.com/shufflefair/shufflefair/internal/lab/workload"
	"github.com/shufflefair/shufflefair/internal/registry"
)

const (
	// Every watchPeriod, the oldest few coflows are looked up, to give the audit counts of service to compare.
	watchPeriod = 200 * time.Millisecond
	watched     = 4
)

var errLost = errors.New("no leader answered")

// jobs are the clients of the coordinators.
type jobs struct {
	history  record.History
	outcomes []report.Outcome
	arrived  int
	running  []*job // in order of arrival; ended ones are weeded out lazily
	open     int
	probes   int
	waiters  map[coflow.ID]*waiter
	stranded []func()    // calls that wait for a leader
	endedAt  coflow.Time // of the last job
}

type job struct {
	spec    *workload.Coflow
	outcome *report.Outcome
	over    bool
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
	call.Start = c.now
	answer := func(got registry.Coflow, err error) {
		c.after(c.hop, func() {
			again, pause := c.log(call, got, err)
			if again {
				c.after(pause, func() { c.whenLed(func() { c.call(call, do, done) }) })
			} else if done != nil {
				done(got, err)
			}
		})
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
		c.stranded = append(c.stranded, retry)
	} else {
		retry()
	}
}

func (c *control) leaderElected() {
	for _, retry := range c.stranded {
		retry()
	}
	c.stranded = nil
}

// log records an attempt, and says whether and when to make another.
func (c *control) log(call record.Call, got registry.Coflow, err error) (again bool, pause time.Duration) {
	call.End, call.Result = c.now, record.Answered
	var refusal *registry.Refusal
	switch {
	case err == nil:
		call.Coflow, call.State, call.Sealed, call.Service, call.Reason = got.ID, got.State, got.Sealed, got.Service, got.Reason
	case errors.Is(err, registry.ErrNotFound): // an answer, and one that the audit must see
	case errors.Is(err, errLost):
		call.Result, call.Reason, again = record.Errored, err.Error(), true
	case errors.As(err, &refusal):
		call.Result, call.Reason, call.RetryAfter = record.Refused, refusal.Reason, refusal.RetryAfter
		again, pause = true, refusal.RetryAfter
	default:
		call.Result, call.Reason = record.Refused, err.Error()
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

func (c *control) leaderLost() {
	for _, id := range sortedKeys(c.waiters) {
		c.waiters[id].answer(registry.Coflow{}, errLost)
	}
	clear(c.waiters)
}

// arrive starts the next job, and schedules the one after.
func (c *control) arrive() {
	i := c.arrived
	spec := &c.Workload.Coflows[i]
	j := &job{spec: spec, outcome: &c.outcomes[i]}
	if c.arrived++; c.arrived < len(c.Workload.Coflows) {
		c.agenda.add(warmUp+c.Workload.Coflows[c.arrived].At, c.arrive)
	}
	c.running, c.open = append(c.running, j), c.open+1
	senders, receivers := spec.FirstWave()
	hosts := slices.Concat(senders, receivers)
	slices.Sort(hosts)
	if c.Unstated {
		hosts = nil
	}
	c.register(registry.Register{Tenant: coflow.Tenant(spec.Tenant), Name: fmt.Sprint("job-", i), Hosts: slices.Compact(hosts)},
		func(got registry.Coflow, err error) { c.admitted(j, got, err) })
}

func (c *control) register(r registry.Register, done func(registry.Coflow, error)) {
	call := record.Call{Op: record.Register, Tenant: c.Workload.Tenants[r.Tenant].Name, Name: r.Name}
	c.call(call, func(l *leader, answer func(registry.Coflow, error)) {
		if err := c.registry.Check(c.now, r); err != nil {
			answer(registry.Coflow{}, err)
		} else {
			l.propose(r, answer)
		}
	}, done)
}

func (c *control) admitted(j *job, got registry.Coflow, err error) {
	j.outcome.Coflow = max(j.outcome.Coflow, got.ID)
	if err == nil && got.State == coflow.Queued {
		c.wait(got.ID, record.Get, func(s coflow.State) bool { return s != coflow.Queued },
			func(got registry.Coflow, err error) { c.admitted(j, got, err) })
		return
	}
	if err != nil || got.State != coflow.Active {
		c.finish(j, false)
		return
	}
	c.tickets[got.ID] = c.registry.Setup().Ticket(got)
	c.wave(j, 0)
	c.wait(got.ID, record.Wait, coflow.State.Ended, func(got registry.Coflow, err error) {
		c.finish(j, err == nil && got.State == coflow.Complete)
	})
}

// wave opens the flows whose time has come, from the first that is not open yet, and seals after the last.
func (c *control) wave(j *job, first int) {
	id, flows := j.outcome.Coflow, j.spec.Flows
	for i := first; i < len(flows); i++ {
		if opens := warmUp + j.spec.At + flows[i].After; opens > c.now {
			c.agenda.add(opens, func() { c.wave(j, i) })
			return
		}
		c.tell(flows[i].Src, c.hop, &source{spec: &flows[i], ticket: c.tickets[id], key: coflow.FlowKey{Coflow: id, Flow: coflow.FlowID(i)}})
	}
	seal := registry.Seal{By: registry.Caller{Admin: true}, Coflow: id, Seal: coflow.Seal{Flows: coflow.FirstFlows(len(flows))}}
	c.call(record.Call{Op: record.Seal, Coflow: id, Flows: len(flows)}, propose(seal), nil)
}

func (c *control) finish(j *job, complete bool) {
	j.over, c.open, c.endedAt = true, c.open-1, c.now
	j.outcome.Finished, j.outcome.CCT = complete, c.now-warmUp-j.spec.At
}

// watch looks coflows up, and under chaos also races a seal against a cancel on a coflow of no flows.
func (c *control) watch() {
	c.running = slices.DeleteFunc(c.running, func(j *job) bool { return j.over })
	for _, j := range c.running[:min(watched, len(c.running))] {
		if id := j.outcome.Coflow; id != 0 && c.leader != nil {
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

func (c *control) race(id coflow.ID) {
	admin := registry.Caller{Admin: true}
	c.call(record.Call{Op: record.Seal, Coflow: id}, propose(registry.Seal{By: admin, Coflow: id}), nil)
	c.after(c.between(0, 2*c.Commit+c.hop), func() {
		c.call(record.Call{Op: record.Cancel, Coflow: id}, propose(registry.Cancel{By: admin, Coflow: id, Reason: "a probe"}),
			func(registry.Coflow, error) { c.lookUp(id) })
	})
}
