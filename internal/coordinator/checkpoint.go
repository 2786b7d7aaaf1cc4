package coordinator

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

const (
	// A registration waits while the entry before it is copied, written and applied. So a large checkpoint is cut into
	// pieces of about marksPerEntry, which are spread over the period.
	marksPerEntry = 1024
	maxPieces     = 16
	// maxCheckpoints bounds the entries in flight. When a slow disk reaches the bound, the counts stay unsaved in the planner.
	maxCheckpoints = 32 * maxPieces
)

// checkpoint saves attained service until the term ends. Its proposals overlap, so a slow disk delays each by one write
// and not by a queue of writes. Checkpoints can be merged in any order.
//
// Until the hosts have been heard, each checkpoint is a full one, since the term may not last for a round of the shards.
func (t *term) checkpoint() {
	inFlight := make(chan struct{}, maxCheckpoints)
	buffers := sync.Pool{New: func() any { return new(plan.CheckpointBuffer) }}
	var caughtUp bool
	var fullSaves sync.WaitGroup
	for due := clock.Now(); clock.Pause(t.ctx, due-clock.Now()); due = max(due+plan.CheckpointPeriod, clock.Now()) {
		if len(inFlight) > maxCheckpoints-maxPieces {
			continue
		}
		full, buffer := !caughtUp, buffers.Get().(*plan.CheckpointBuffer)
		var progress []plan.Progress
		var upTo coflow.Time
		t.withPlanner(func(p *plan.Planner, now coflow.Time) {
			t.backlogLock.Lock()
			upTo = t.backlog.TakenUpTo(now)
			t.backlogLock.Unlock()
			if !full {
				progress = p.CheckpointIn(buffer)
				return
			}
			progress, caughtUp = p.FullCheckpoint()
			caughtUp = caughtUp || !awaitsHosts(now-t.ready, p.HostsKeepComing(now)) && !t.lacksLivingHosts(p, now) && !p.AwaitsLateHosts(now)
		})
		pieces, taken := cut(progress), clock.Now()
		if full {
			fullSaves.Add(len(pieces))
		}
		if len(pieces) == 0 && len(inFlight) == 0 {
			t.intake.noteSaved(upTo)
		}
		var saved atomic.Int32
		for i, piece := range pieces {
			at := taken + plan.CheckpointPeriod*time.Duration(i)/time.Duration(len(pieces))
			inFlight <- struct{}{}
			t.workers.Go(func() {
				if clock.Pause(t.ctx, at-clock.Now()) {
					t.save(piece)
				}
				if full {
					fullSaves.Done()
				}
				if int(saved.Add(1)) == len(pieces) {
					buffers.Put(buffer)
					t.intake.noteSaved(upTo)
				}
				<-inFlight
			})
		}
		if full && caughtUp {
			t.workers.Go(func() {
				fullSaves.Wait()
				if t.ctx.Err() == nil {
					close(t.countsSaved)
				}
			})
		}
	}
}

// cut divides a checkpoint into at most maxPieces pieces.
func cut(progress []plan.Progress) [][]plan.Progress {
	if len(progress) == 0 {
		return nil
	}
	marks := 0
	for i := range progress {
		marks += len(progress[i].Marks) + len(progress[i].Folded) + len(progress[i].Sinks)
	}
	pieces := min(1+marks/marksPerEntry, maxPieces)
	return slices.Collect(slices.Chunk(progress, (len(progress)+pieces-1)/pieces))
}

// save repeats a proposal until it is durable. A checkpoint holds only what has changed, so none may be lost.
func (t *term) save(progress registry.Checkpoint) {
	for i := range progress {
		progress[i].Sort()
	}
	entry := registry.Encode(t.Setup().Protocol(), wallTime(), progress)
	began := time.Now()
	late := time.AfterFunc(plan.LateSave, func() { t.lateSaves.Add(1) })
	defer func() {
		if !late.Stop() {
			t.lateSaves.Add(-1)
		}
	}()
	if t.insist(entry) {
		t.options.Timed(Checkpointing, time.Since(began))
	}
}

func (t *term) savesAreLate() bool { return t.lateSaves.Load() > 0 }

var arenas = sync.Pool{New: func() any { return new(registry.Arena) }}

// insist proposes an entry until it is durable. It returns false if the term ends first.
func (t *term) insist(entry []byte) bool {
	arena := arenas.Get().(*registry.Arena)
	decoded := decodeEntry(arena, entry) // The log's goroutine has less time for this.
	for {
		if _, err := t.replica.ProposeDecoded(t.ctx, entry, decoded); err == nil {
			arena.Reset() // No copy of the entry is still to be applied.
			arenas.Put(arena)
			return true
		}
		if !clock.Pause(t.ctx, retryPause) {
			return false
		}
	}
}
