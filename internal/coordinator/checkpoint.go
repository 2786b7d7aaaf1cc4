package coordinator

import (
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/clock"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/plan"
	"github.com/shufflefair/shufflefair/internal/registry"
)

const (
	// A registration waits while the entry before it is copied, written and applied. So a large checkpoint is cut into
	// pieces of about countsPerEntry, which are spread over the period.
	countsPerEntry = 1024
	maxPieces      = 16
	// maxCheckpoints bounds the entries in flight. A slow disk fills it, and then the planner keeps its news.
	maxCheckpoints = 32 * maxPieces
)

// checkpoint saves attained service. Proposals overlap, so a slow disk delays each by one write and not by a queue of
// them; they merge in any order.
func (t *term) checkpoint() {
	inFlight, taken := make(chan struct{}, maxCheckpoints), make(chan []plan.Progress, 1)
	for due := clock.Now(); clock.Pause(t.ctx, due-clock.Now()); due = max(due+plan.CheckpointPeriod, clock.Now()) {
		if len(inFlight) > maxCheckpoints-maxPieces {
			continue
		}
		var progress []plan.Progress
		t.post(func(p *plan.Planner, _ coflow.Time) { taken <- p.Checkpoint() })
		clock.Wake(t.urgent)
		select {
		case progress = <-taken:
		case <-t.ctx.Done():
		}
		pieces := cut(progress)
		for i, piece := range pieces {
			at := due + plan.CheckpointPeriod*time.Duration(i)/time.Duration(len(pieces))
			inFlight <- struct{}{}
			t.workers.Go(func() {
				if clock.Pause(t.ctx, at-clock.Now()) {
					t.save(piece)
				}
				<-inFlight
			})
		}
	}
}

// cut divides a checkpoint into at most maxPieces.
func cut(progress []plan.Progress) [][]plan.Progress {
	if len(progress) == 0 {
		return nil
	}
	counts := 0
	for i := range progress {
		counts += len(progress[i].Counts)
	}
	pieces := min(1+counts/countsPerEntry, maxPieces)
	return slices.Collect(slices.Chunk(progress, (len(progress)+pieces-1)/pieces))
}

// save repeats a proposal until it is durable, since it holds only what has changed.
func (t *term) save(progress registry.Checkpoint) {
	for i := range progress {
		progress[i].Sort()
	}
	entry, began := registry.Encode(wallTime(), progress), time.Now()
	for {
		_, err := t.replica.Propose(t.ctx, entry)
		if err == nil {
			t.options.Timed(Checkpointing, time.Since(began))
			return
		}
		if !clock.Pause(t.ctx, retryPause) {
			return
		}
	}
}
