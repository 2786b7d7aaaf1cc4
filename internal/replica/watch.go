package replica

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hashicorp/raft"

	"github.com/shufflefair/shufflefair/internal/clock"
)

const (
	watchPeriod = 10 * time.Millisecond
	stagger     = 25 * time.Millisecond // between the members' candidacies, so that votes seldom split
)

// reign is one term in which this member leads.
type reign struct {
	term uint64
	ctx  context.Context
}

// term returns the term that the library leads at this moment, or zero.
func (r *Replica) term() uint64 {
	if term := r.raft.CurrentTerm(); r.raft.State() == raft.Leader && r.raft.CurrentTerm() == term {
		return term
	}
	return 0
}

func (r *Replica) reigning() (*reign, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.reign == nil || r.reign.ctx.Err() != nil {
		return nil, ErrNotLeader
	}
	return r.reign, nil
}

// writable returns an error unless this member may add to the log.
func (r *Replica) writable() error {
	if _, err := r.reigning(); err != nil {
		return err
	}
	if r.abdicating.Load() {
		return ErrNotLeader
	}
	return r.diskTrouble()
}

func (r *Replica) diskTrouble() error {
	if err := r.dir.log.Trouble(); err != nil {
		return fmt.Errorf("%w: %w; it resumes by itself once %s can be written", ErrDisk, err, r.cfg.Dir)
	}
	return nil
}

// mayLead says why this member should not stand for election, if it should not.
func (r *Replica) mayLead() error {
	if err := r.guard.mayStand(); err != nil {
		return err
	}
	return r.diskTrouble()
}

// watcher is the member's housekeeping. None of it may block: what takes time is a task.
type watcher struct {
	*Replica
	leading      uint64 // the term, or zero
	endReign     context.CancelFunc
	throne       chan struct{} // holds a token while Lead runs
	ledTerm      uint64        // the last term that was seen to have a leader
	unfit        time.Time     // when it was last seen unfit to stand
	problem      string
	problemSince time.Time
	logged       string
	snapshotAt   int64
	snapshotting atomic.Bool
	handingOver  atomic.Bool
}

func (r *Replica) watch() {
	w := &watcher{Replica: r, endReign: func() {}, throne: make(chan struct{}, 1), ledTerm: r.raft.CurrentTerm(), snapshotAt: r.snapshotGap()}
	events := make(chan raft.Observation, 1)
	r.raft.RegisterObserver(raft.NewObserver(events, false, nil))
	ticker := time.NewTicker(watchPeriod)
	defer ticker.Stop()
	for {
		w.followLeadership()
		w.timeElection()
		w.tendDisk()
		w.logProblem()
		select {
		case <-events:
		case <-ticker.C:
		case <-r.ctx.Done():
			return
		}
	}
}

func (w *watcher) followLeadership() {
	if term := w.term(); term != w.leading && w.guard.mayStand() == nil {
		w.endReign()
		if w.leading = term; term != 0 {
			ctx, cancel := context.WithCancel(w.ctx)
			w.endReign = cancel
			w.tasks.Go(func() { w.lead(&reign{term, ctx}) })
		}
	}
	address, id := w.raft.LeaderWithID()
	w.mu.Lock()
	defer w.mu.Unlock()
	if leader := member(id, address); leader != w.leader {
		w.leader = leader
		close(w.changed)
		w.changed = make(chan struct{})
		if leader.Name == "" {
			w.cfg.Logger.Info("no leader", "term", w.raft.CurrentTerm())
		} else {
			w.cfg.Logger.Info("new leader", "leader", leader.Name, "term", w.raft.CurrentTerm())
		}
	}
}

func (w *watcher) lead(reign *reign) {
	w.throne <- struct{}{}
	defer func() { <-w.throne }()
	for w.await(reign.ctx, func() raft.Future { return w.raft.Barrier(0) }) != nil {
		if !clock.Pause(reign.ctx, retryPeriod) {
			return
		}
	}
	if reign.ctx.Err() != nil {
		return
	}
	w.mu.Lock()
	w.reign = reign
	w.mu.Unlock()
	if w.cfg.Lead != nil {
		w.cfg.Lead(reign.ctx, reign.term)
	}
}

// timeElection sharpens the library's timers. It looks at the leader's silence only once in one to two timeouts, so
// it may take three to notice; but it also looks whenever its timeout is lowered. And it never lengthens an
// election, so slow disks could keep every one from finishing.
func (w *watcher) timeElection() {
	term := w.raft.CurrentTerm()
	if w.leader.Name != "" {
		w.ledTerm = term
	}
	if w.mayLead() != nil {
		w.unfit = time.Now()
	}
	timers := w.raft.ReloadableConfig()
	failed := max(term-w.ledTerm, 1) - 1
	patience := silence<<min(failed, 3) + 1

	rank := slices.IndexFunc(w.Members(), func(m Member) bool { return m.Name == w.cfg.Name })
	turn := time.Duration(rank) * stagger
	due := rank >= 0 && w.raft.State() == raft.Follower && time.Since(w.raft.LastContact()) > silence+turn && time.Since(w.unfit) > turn
	if !due && patience == timers.ElectionTimeout {
		return
	}
	timers.ElectionTimeout = patience
	for _, timers.HeartbeatTimeout = range []time.Duration{silence + 1, silence} {
		_ = w.raft.ReloadConfig(timers) // these values are always valid
	}
}

// snapshotGap is uneven. The logs grow alike, and no member could cover for another if all their disks were busy at once.
func (r *Replica) snapshotGap() int64 { return r.cfg.snapshotBytes - rand.N(r.cfg.snapshotBytes/4) }

func (w *watcher) tendDisk() {
	if grown := w.dir.log.Grown(); grown >= w.snapshotAt {
		w.alone(&w.snapshotting, func() {
			done := make(chan error, 1)
			go func() { done <- w.raft.Snapshot().Error() }() // the library logs a failure
			select {
			case <-done:
			case <-w.ctx.Done():
			}
		})
		w.snapshotAt = grown + w.snapshotGap()
	}
	if w.leading != 0 && w.diskTrouble() != nil {
		w.alone(&w.handingOver, func() {
			if w.Transfer(w.ctx, "") != nil {
				clock.Pause(w.ctx, silence)
			}
		})
	}
}

// alone starts a task, unless its last run has not ended.
func (w *watcher) alone(running *atomic.Bool, task func()) {
	if running.CompareAndSwap(false, true) {
		w.tasks.Go(func() {
			defer running.Store(false)
			task()
		})
	}
}

// logProblem mentions a problem that has lasted a while, once, and its end.
func (w *watcher) logProblem() {
	if problem := w.Replica.problem(); problem != w.problem {
		w.problem, w.problemSince = problem, time.Now()
	}
	switch {
	case w.problem == w.logged:
	case w.problem == "":
		w.logged = ""
		w.cfg.Logger.Info("this member is doing its part again")
	case time.Since(w.problemSince) > time.Second:
		w.logged = w.problem
		w.cfg.Logger.Warn("this member cannot do its part", "because", w.problem)
	}
}
