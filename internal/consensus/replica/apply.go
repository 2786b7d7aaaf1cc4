package replica

import (
	"bytes"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shufflefair/shufflefair/internal/consensus"
	"github.com/shufflefair/shufflefair/internal/consensus/wal"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// snapshotRetryPeriod paces the attempts to save a snapshot. Nothing waits for one.
const snapshotRetryPeriod = time.Second

// manyAnswers are worth a goroutine of their own, so that the next entries are applied meanwhile.
const manyAnswers = 16

// A job is work for the state machine's goroutine, in the order of its fields.
type job struct {
	restore   *consensus.Snapshot
	committed []consensus.Entry
	proposed  []*Proposal // this member's own proposals among committed
	capture   *consensus.Snapshot
	lost      []*Proposal // the proposals that a term has left uncommitted
	lead      *leadership
}

// applier queues the jobs. They point into the log, and so take no memory that the log does not.
type applier struct {
	mu    sync.Mutex
	jobs  []job
	ready chan struct{}

	using   sync.Mutex // This makes sure that state's methods are called one at a time.
	state   StateMachine
	applied atomic.Uint64
	broken  bool // A snapshot could not be read, so nothing after it may be applied.
}

func (a *applier) enqueue(j job) {
	a.mu.Lock()
	defer a.mu.Unlock()
	last := len(a.jobs) - 1
	if last >= 0 && a.jobs[last].canTake(j) {
		a.jobs[last].committed = append(a.jobs[last].committed, j.committed...)
		a.jobs[last].proposed = append(a.jobs[last].proposed, j.proposed...)
		return
	}
	j.proposed = slices.Clip(j.proposed) // The term's list of proposals goes on in the same array.
	a.jobs = append(a.jobs, j)
	clock.Wake(a.ready)
}

// canTake reports whether the next job's entries can be applied in one call with this job's. Each call takes the state
// machine's lock, which under load costs more than a few entries do, so an applier that is behind makes fewer calls.
func (j *job) canTake(next job) bool {
	onlyEntries := func(j *job) bool { return j.restore == nil && j.capture == nil && j.lost == nil && j.lead == nil }
	return onlyEntries(j) && onlyEntries(&next) && len(j.committed)+len(next.committed) <= fewProposals
}

func (a *applier) take() []job {
	a.mu.Lock()
	defer a.mu.Unlock()
	jobs := a.jobs
	a.jobs = nil
	return jobs
}

// enqueueApply passes on the state machine's part of an output, with the proposals that it settles.
func (r *Replica) enqueueApply(out consensus.Output) {
	if out.Restore == nil && len(out.Committed) == 0 && out.Capture == nil {
		return
	}
	j := job{restore: out.Restore, committed: out.Committed, capture: out.Capture}
	if l := r.current; l != nil {
		var settled int
		for _, e := range out.Committed {
			if settled < len(l.proposed) && l.proposed[settled].at == e.Position {
				settled++
			}
		}
		j.proposed = l.proposed[:settled]
		l.proposed = l.proposed[settled:]
	}
	r.applier.enqueue(j)
}

// apply does the jobs for as long as the member runs, and has answered every proposal in the log when it returns.
func (r *Replica) apply() {
	for closed := false; !closed; {
		select {
		case <-r.applier.ready:
		case <-r.ctx.Done():
			closed = true
			r.step(func(*consensus.Node, time.Duration) {}) // This step ends the term, and so adds the term's last job.
		}
		for _, j := range r.applier.take() {
			r.do(j)
		}
	}
}

func (r *Replica) do(j job) {
	a := &r.applier
	if j.restore != nil {
		r.restore(j.restore)
	}
	if a.broken {
		fail(j.proposed, ErrLeadershipLost)
		j = job{lost: j.lost, proposed: j.proposed}
	}
	if len(j.committed) > 0 {
		entries := commands(j.committed, j.proposed)
		a.using.Lock()
		results := a.state.Apply(entries...)
		a.using.Unlock()
		a.applied.Store(j.committed[len(j.committed)-1].Index)
		if len(j.proposed) < manyAnswers {
			answer(j.proposed, entries, results)
		} else {
			r.tasks.Go(func() { answer(j.proposed, entries, results) })
		}
	}
	if j.capture != nil {
		encode := r.capture()
		r.tasks.Go(func() { r.saveSnapshot(j.capture, encode) })
	}
	fail(j.lost, ErrLeadershipLost)
	if len(j.proposed)+len(j.lost) > 0 {
		r.countUnapplied(j.proposed, -1)
		r.countUnapplied(j.lost, -1)
		r.queue.resume()
	}
	if j.lead != nil {
		r.tasks.Go(func() { r.lead(j.lead) })
	}
}

// restore takes a snapshot from another member. One that cannot be read, such as a later release's, stops this
// member's part in Raft: it could vote, but would then lead with the wrong state.
func (r *Replica) restore(snapshot *consensus.Snapshot) {
	a := &r.applier
	a.using.Lock()
	err := restore(a.state, snapshot)
	a.using.Unlock()
	if err != nil {
		a.broken = true
		r.step(func(node *consensus.Node, _ time.Duration) { node.Halt(err) })
		return
	}
	a.applied.Store(snapshot.Index)
}

func restore(sm StateMachine, snapshot *consensus.Snapshot) error {
	if len(snapshot.State) == 0 {
		return nil
	}
	return sm.Restore(bytes.NewReader(snapshot.State))
}

// commands leaves out the entries that only Raft needs: empty ones, and changes of members.
func commands(log []consensus.Entry, proposed []*Proposal) []Entry {
	entries := make([]Entry, 0, len(log))
	for _, e := range log {
		var decoded any
		if len(proposed) > 0 && proposed[0].at == e.Position {
			decoded, proposed = proposed[0].Decoded, proposed[1:]
		}
		if len(e.Data) > 0 {
			entries = append(entries, Entry{e.Index, e.Data, decoded})
		}
	}
	return entries
}

// answer gives each proposal the result of its entry, or nil if it was no command.
func answer(proposals []*Proposal, entries []Entry, results []any) {
	var next int
	for _, p := range proposals {
		for next < len(entries) && entries[next].Index < p.at.Index {
			next++
		}
		if next < len(entries) && entries[next].Index == p.at.Index {
			p.Done(results[next], nil)
		} else {
			p.Done(nil, nil)
		}
	}
}

func (r *Replica) capture() func(io.Writer) error {
	r.applier.using.Lock()
	defer r.applier.using.Unlock()
	return r.applier.state.Snapshot()
}

// A stateBuffer collects a snapshot's state.
type stateBuffer []byte

func (b *stateBuffer) Write(p []byte) (int, error) {
	*b = wal.AppendInPieces(*b, p)
	return len(p), nil
}

// WriteState writes a snapshot's whole state, which the caller must not change afterwards. That saves a copy of it.
func WriteState(w io.Writer, state []byte) error {
	if own, is := w.(*stateBuffer); is && len(*own) == 0 {
		*own = state
		return nil
	}
	_, err := w.Write(state)
	return err
}

func (r *Replica) saveSnapshot(snapshot *consensus.Snapshot, encode func(io.Writer) error) {
	var state stateBuffer
	if err := encode(&state); err != nil {
		r.cfg.Logger.Warn("cannot take a snapshot", "error", err)
		return
	}
	snapshot.State = state
	var warned sync.Once
	warn := func(err error) {
		warned.Do(func() { r.cfg.Logger.Warn("cannot save a snapshot, and will go on trying", "error", err) })
	}
	if r.persist(func() error { return r.dir.SaveSnapshot(snapshot) }, warn, snapshotRetryPeriod) {
		r.step(func(node *consensus.Node, _ time.Duration) { node.Compact(snapshot) })
	}
}
