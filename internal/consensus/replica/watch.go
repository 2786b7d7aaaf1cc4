package replica

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/shufflefair/shufflefair/internal/consensus"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

const watchPeriod = 25 * time.Millisecond

// A watcher does the housekeeping that may block, and so has no place in a step: it writes to the operator's log, and
// hands the leadership over when the disk fails.
type watcher struct {
	*Replica
	last         Status
	problemSince time.Time
	logged       string // the problem that was last mentioned
	handingOver  atomic.Bool
}

func (r *Replica) watch() {
	w := &watcher{Replica: r}
	ticker := time.NewTicker(watchPeriod)
	defer ticker.Stop()
	for {
		_, changed := r.Leader()
		s := r.Status()
		w.logChanges(s)
		w.logProblem(s.Problem)
		w.last = s
		if s.Role == Leader && errors.Is(r.writable(), ErrDisk) {
			w.handOver()
		}
		select {
		case <-changed:
		case <-ticker.C:
		case <-r.ctx.Done():
			return
		}
	}
}

func (w *watcher) logChanges(s Status) {
	if s.CaughtUp && !w.last.CaughtUp {
		w.cfg.Logger.Info("caught up with the cluster", "took", time.Since(w.started).Round(time.Millisecond))
	}
	switch s.Leader {
	case w.last.Leader:
	case "":
		w.cfg.Logger.Info("no leader", "term", s.Term)
	default:
		w.cfg.Logger.Info("new leader", "leader", s.Leader, "term", s.Term)
	}
}

// logProblem mentions a problem that has lasted a while, once, and its end.
func (w *watcher) logProblem(problem string) {
	if problem != w.last.Problem {
		w.problemSince = time.Now()
	}
	switch {
	case problem == w.logged:
	case problem == "":
		w.logged = ""
		w.cfg.Logger.Info("this member is doing its part again")
	case time.Since(w.problemSince) > time.Second:
		w.logged = problem
		w.cfg.Logger.Warn("this member cannot do its part", "because", problem)
	}
}

// handOver starts a transfer, unless the last one has not ended.
func (w *watcher) handOver() {
	if !w.handingOver.CompareAndSwap(false, true) {
		return
	}
	w.tasks.Go(func() {
		defer w.handingOver.Store(false)
		if w.Transfer(w.ctx, "") != nil {
			clock.Pause(w.ctx, consensus.ElectionTimeout)
		}
	})
}
