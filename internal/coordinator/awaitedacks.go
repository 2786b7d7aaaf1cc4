package coordinator

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// A stream's tasks hear of its success only once the log has its acknowledgement. They must not wait for a checkpoint's turn,
// so between two checkpoints their coflows are saved at once. Those saves keep their places among the checkpoints, since each
// has only what has changed since the last.

const (
	// maxAwaitedSaves is how many may be in flight. Acknowledgements that come meanwhile share the next.
	maxAwaitedSaves = 2
	// awaitedRest is how many times as long as such a save has held the planner, the next one waits.
	awaitedRest = 4
)

// saveAwaitedUntil belongs to the goroutine that takes checkpoints. It reports whether the term goes on.
func (t *term) saveAwaitedUntil(due coflow.Time) bool {
	timer := time.NewTimer(due - clock.Now())
	defer timer.Stop()
	for clock.Now() < due {
		select {
		case <-t.saved.wake:
			took := t.saveAwaited()
			if rest := min(awaitedRest*took, due-clock.Now()); rest > time.Millisecond {
				clock.Pause(t.ctx, rest)
			}
		case <-timer.C:
		case <-t.ctx.Done():
			return false
		}
	}
	return t.ctx.Err() == nil
}

// saveAwaited tells the planner which saves are durable, and begins the next. It returns for how long it has held the planner.
func (t *term) saveAwaited() (took time.Duration) {
	s := &t.saved
	s.advance()
	var pieces [][]plan.Progress
	taken := new(takenCheckpoint)
	t.planning.Lock()
	t.usePlanner(func(p *plan.Planner, now coflow.Time) {
		if s.awaitedTaken-s.awaitedUpTo < maxAwaitedSaves {
			progress, number := p.CheckpointAwaited()
			pieces, taken.awaited = cut(progress), number
		}
		if taken.awaited != 0 {
			taken.unsavedPieces.Store(int32(len(pieces)))
			s.awaitedTaken, s.flying = taken.awaited, append(s.flying, taken)
			s.advance()
		}
		p.AwaitedSaved(now, s.awaitedUpTo)
		took = clock.Now() - now
	})
	t.planning.Unlock()
	for _, piece := range pieces {
		t.workers.Go(func() {
			if t.save(piece) && taken.unsavedPieces.Add(-1) == 0 {
				clock.Wake(s.wake)
			}
		})
	}
	return took
}

// noteAwaited follows whatever may have brought a task's acknowledgement, or its coflow's ending. The caller holds the planner.
func (s *savedCounts) noteAwaited(p *plan.Planner) {
	s.isAwaited.Store(p.AreAcksAwaited())
	s.wakeIfAwaited()
}

func (s *savedCounts) wakeIfAwaited() {
	if s.isAwaited.Load() {
		clock.Wake(s.wake)
	}
}
