package load

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/workload"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

var errFlowFailed = errors.New("one of its flows failed")

// A Link leads to an Executor.
type Link interface {
	io.ReadWriter
	CloseWrite() error
}

// Executors are the drivers' view of every host's Executor.
type Executors struct {
	Links []Link // by host
	// Lost is called if an executor ends before it is told to.
	Lost func(error)
	// SeeSent is told at what rate connections in place have sent through a port, for each sliding SentWindow. Calls do not overlap.
	SeeSent func(at coflow.Time, host coflow.Host, side coflow.Side, rate coflow.Rate)

	assignments []*gob.Encoder // by host
	listening   sync.WaitGroup

	mu      sync.Mutex
	latest  []update    // by host
	running []*dispatch // beside the workload's coflows; nil until one has started
	sent    sentLedger
}

// A dispatch follows one coflow's tasks.
type dispatch struct {
	job            *job
	opening, words countdown
	fail           context.CancelCauseFunc
}

// A countdown closes its channel when no host is left.
type countdown struct {
	left int
	done chan struct{}
	at   *coflow.Time // takes the time of that
}

func (c *countdown) step() {
	c.left--
	if c.left == 0 {
		*c.at = clock.Now()
		close(c.done)
	}
}

func (c *countdown) await(ctx context.Context) error {
	select {
	case <-c.done:
	case <-ctx.Done():
	}
	return context.Cause(ctx)
}

// NewPlayer waits until every executor is ready, and returns a player that drives all jobs and leaves their tasks to those.
func (e *Executors) NewPlayer(w *workload.Workload, registry Registry) (*Player, error) {
	e.latest = make([]update, len(e.Links))
	e.running = make([]*dispatch, len(w.Coflows))
	e.sent = make(sentLedger, len(e.Links))
	for h, link := range e.Links {
		updates := gob.NewDecoder(link)
		if err := updates.Decode(new(update)); err != nil {
			return nil, fmt.Errorf("the executor of host %d did not start: %w", h, err)
		}
		e.assignments = append(e.assignments, gob.NewEncoder(link))
		e.listening.Go(func() { e.listen(h, updates) })
	}
	p, err := newPlayer(w, registry, nil, nil)
	if err == nil {
		p.executors = e
	}
	return p, err
}

func (e *Executors) listen(host int, updates *gob.Decoder) {
	for u := (update{}); u.Event != executorEnded; e.take(host, u) {
		u = update{}
		if err := updates.Decode(&u); err != nil {
			e.Lost(fmt.Errorf("the executor of host %d has ended: %w", host, err))
			return
		}
	}
}

func (e *Executors) take(host int, u update) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.latest[host] = u
	if len(u.Sent) > 0 {
		e.sent.add(host, u.Sent, e.SeeSent)
	}
	if u.Event == noEvent || u.Event == executorEnded {
		return
	}
	d := e.running[u.Index]
	switch u.Event {
	case allOpened:
		d.opening.step()
	case allReceived:
		d.job.lastByte.Store(max(d.job.lastByte.Load(), int64(u.At)))
	case flowFailed:
		d.fail(errFlowFailed)
	}
}

// run hands a coflow's tasks out, and returns nil once it is complete.
func (e *Executors) run(ctx context.Context, registry Registry, c *workload.Coflow, driver coflow.Host, j *job, q handOver) error {
	tasks, fail := context.WithCancelCause(ctx)
	var abandoning sync.WaitGroup
	defer abandoning.Wait()
	defer fail(nil)
	abandoning.Go(func() {
		<-tasks.Done()
		if context.Cause(tasks) == errFlowFailed {
			registry.Abandon(ctx, c, q.Admission)
		}
	})
	d := &dispatch{job: j, fail: fail, opening: countdown{done: make(chan struct{}), at: &j.opened}, words: countdown{done: j.received, at: &j.heard}}
	e.assign(d, c, driver, q)
	if admission := q.Admission; admission.Connections {
		admission.received = j.received
		return registry.Finish(tasks, c, admission)
	}
	if err := d.opening.await(tasks); err != nil {
		return err
	}
	return registry.Finish(ctx, c, q.Admission)
}

func (e *Executors) assign(d *dispatch, c *workload.Coflow, driver coflow.Host, q handOver) {
	assignments := map[coflow.Host]*assignment{}
	add := func(h coflow.Host, id int) {
		if assignments[h] == nil {
			assignments[h] = &assignment{HandOver: q, Name: c.ID, Driver: driver}
		}
		a := assignments[h]
		a.IDs, a.Flows = append(a.IDs, id), append(a.Flows, c.Flows[id])
	}
	for id, f := range c.Flows {
		if f.Src != f.Dst {
			add(f.Src, id)
		}
		add(f.Dst, id)
		assignments[f.Dst].Inbound++
		if assignments[f.Dst].Inbound == 1 {
			d.words.left++
		}
	}
	d.opening.left = len(assignments)
	e.mu.Lock()
	e.running[q.Index] = d
	e.mu.Unlock()
	for h, a := range assignments {
		_ = e.assignments[h].Encode(a) // If the executor has gone, listen says so.
	}
}

// sum adds up the executors' latest counts. There may be no executors.
func (e *Executors) sum() (verified coflow.Bytes, sending int64) {
	if e == nil {
		return 0, 0
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, u := range e.latest {
		verified += u.Verified
		sending += u.Sending
	}
	return verified, sending
}

// dismiss stops every executor's tasks, and returns their problems.
func (e *Executors) dismiss() (problems []problem) {
	if e == nil {
		return nil
	}
	for _, link := range e.Links {
		_ = link.CloseWrite() // It fails only if the executor has gone.
	}
	e.listening.Wait()
	for _, u := range e.latest {
		problems = append(problems, u.Problems...)
	}
	return problems
}
