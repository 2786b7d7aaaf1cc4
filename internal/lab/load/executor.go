package load

import (
	"context"
	"encoding/gob"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/record"
	"github.com/shufflefair/shufflefair/internal/lab/workload"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// The jobs' drivers send each host's Executor an assignment for every coflow that has flows there. It sends updates back: one
// when it is ready, one at each event of a coflow, one in each updatePeriod, and a last one after the drivers have hung up.
// None of that crosses a shaped link, as the receivers' words do.

const updatePeriod = 200 * time.Millisecond

type assignment struct {
	HandOver handOver
	Name     string
	IDs      []int
	Flows    []workload.Flow // beside IDs
	Inbound  int             // So many of them end on this host.
	Driver   coflow.Host
}

type event uint8

const (
	noEvent     event = iota
	allOpened         // Each of the coflow's flows from this host is open.
	allReceived       // Each of its receivers here has ended.
	flowFailed
	executorEnded
)

type update struct {
	Event    event
	Index    int         // of the event's coflow
	At       coflow.Time // of the event
	Verified coflow.Bytes
	Sending  int64
	Sent     []sentReading
	Problems []problem
	Ledger   Ledger // only at the end
}

// A problem is an error from another process.
type problem struct {
	Text       string
	WrongBytes bool
}

func (p problem) Error() string { return p.Text }

func (p problem) Is(target error) bool { return p.WrongBytes && target == ErrWrongBytes }

// An Executor runs one host's tasks for drivers in another process. See journal/decisions/a-process-for-each-host.md.
type Executor struct {
	Host  coflow.Host
	Hosts int
	Route Route
	App   *record.App // It may be nil.
	// Words lead to the hosts of the jobs' drivers, over the same links as the flows. Streams need none.
	Words map[coflow.Host]io.Writer

	worker  *worker
	mu      sync.Mutex
	updates *gob.Encoder
}

// Serve returns once the drivers have hung up and the tasks have ended. In between it calls stop, which must end ctx and the Route's flows.
func (e *Executor) Serve(ctx context.Context, stop func(), drivers io.ReadWriter) (err error) {
	e.worker, err = newWorker(e.Route, e.Hosts, map[coflow.Host]*record.App{e.Host: e.App})
	if err != nil {
		return err
	}
	e.updates = gob.NewEncoder(drivers)
	e.tell(update{})
	var tasks sync.WaitGroup
	tasks.Go(func() { e.keepTelling(ctx) })
	assignments := gob.NewDecoder(drivers)
	for a := new(assignment); assignments.Decode(a) == nil; a = new(assignment) {
		tasks.Go(func() { e.run(ctx, a) })
	}
	stop()
	tasks.Wait()
	last := update{Event: executorEnded}
	for _, err := range e.worker.close() {
		last.Problems = append(last.Problems, problem{err.Error(), errors.Is(err, ErrWrongBytes)})
	}
	last.Ledger = e.worker.hosts[e.Host].books.ledger()
	e.tell(last)
	return nil
}

func (e *Executor) keepTelling(ctx context.Context) {
	if pool, is := e.Route.(*TCPPool); is && pool.Agent != nil {
		watchSent(ctx, pool, e.Hosts, e.worker.alarms, func(readings []sentReading) { e.tell(update{Sent: readings}) })
	}
	for sleep(ctx, updatePeriod) {
		e.tell(update{})
	}
}

func (e *Executor) tell(u update) {
	e.mu.Lock()
	defer e.mu.Unlock()
	u.Verified, u.Sending = e.worker.verified(), e.worker.sending.Load()
	_ = e.updates.Encode(u) // If the drivers have gone, Serve reads that.
}

func (e *Executor) run(ctx context.Context, a *assignment) {
	tell := func(what event) { e.tell(update{Event: what, Index: a.HandOver.Index, At: clock.Now()}) }
	var received atomic.Int64
	var failed atomic.Bool
	e.worker.openStage(ctx, stage{
		handOver: a.HandOver,
		name:     a.Name,
		flows: func(yield func(int, workload.Flow) bool) {
			for i := 0; i < len(a.IDs) && yield(a.IDs[i], a.Flows[i]); i++ {
			}
		},
		received: func() {
			if received.Add(1) < int64(a.Inbound) {
				return
			}
			at := clock.Now()
			if a.HandOver.Admission.Connections && !failed.Load() {
				sayReceived(e.Words[a.Driver], a.HandOver.Index)
			}
			e.tell(update{Event: allReceived, Index: a.HandOver.Index, At: at})
		},
		abandon: func() {
			failed.Store(true)
			tell(flowFailed)
		},
	})
	tell(allOpened)
}
