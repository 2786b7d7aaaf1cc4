package coordinator

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/net/compat"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
)

// This file keeps track of how current the log's counts are, for this leader's answers and for the next leader.

// maxRollback is how much of a count a failover may lose.
const maxRollback = time.Second

// A takenCheckpoint is what the planner knew when it made one. The log has all of that once it has a round from there on.
type takenCheckpoint struct {
	after, number plan.CheckpointNumber
	reportsUpTo   coflow.Time // The planner had taken the reports that had come by then,
	bytesUpTo     coflow.Time // and with them the bytes that had been delivered by then.
	inherited     *inheritedCounts
	unsavedPieces atomic.Int32
}

// savedCounts follows a term's checkpoints into the log.
type savedCounts struct {
	// These belong to the goroutine that takes checkpoints.
	flying, saved []*takenCheckpoint // The saved ones wait for the rest of their rounds.
	upTo          plan.CheckpointNumber

	whole atomic.Pointer[takenCheckpoint] // the last whose round is in the log, or nil
}

// advance follows the pieces that have been saved since its last call.
func (s *savedCounts) advance() {
	for len(s.flying) > 0 && s.flying[0].unsavedPieces.Load() == 0 {
		s.upTo = s.flying[0].number
		s.saved, s.flying = append(s.saved, s.flying[0]), s.flying[1:]
	}
	for len(s.saved) > 0 && s.saved[0].after+plan.Round <= s.upTo {
		s.whole.Store(s.saved[0])
		s.saved = s.saved[1:]
	}
}

// noteSaves wakes the calls that wait for what the log has gained.
func (t *term) noteSaves() {
	t.saved.advance()
	if whole, before := t.saved.whole.Load(), t.inherited.Load(); whole != nil && whole.inherited != before {
		t.inherited.Store(whole.inherited)
		close(before.replaced)
	}
}

// judgeCounts returns a lease's CountsLag and CountsCurrent. It takes no lock.
func (t *term) judgeCounts(now coflow.Time) (lag, current bool) {
	whole := t.saved.whole.Load()
	switch {
	case whole == nil:
		return now-t.ready > maxRollback, false
	case now-max(whole.bytesUpTo, t.ready) > maxRollback || t.wasDeaf(whole.reportsUpTo):
		return true, false
	case len(whole.inherited.Hosts) > 0:
		return whole.inherited.Lagged, false
	}
	return false, true
}

// wasDeaf reports whether reports may have been left in their sockets at some time, or since.
func (t *term) wasDeaf(at coflow.Time) bool {
	deafAt := coflow.Time(t.backlogFullAt.Load())
	return deafAt != 0 && at < deafAt+failoverBacklog
}

// listAbsent keeps the log's list of absent hosts up to date.
func (t *term) listAbsent() {
	setup := t.Setup()
	if setup.Protocol() < compat.Committed {
		return
	}
	var listed plan.Predecessor
	t.state.read(func(r *registry.Registry) { listed = r.Predecessor() })
	var savedUpTo coflow.Time
	if whole := t.saved.whole.Load(); whole != nil && whole.inherited.areWhole() && !t.wasDeaf(whole.reportsUpTo) {
		savedUpTo = whole.reportsUpTo
	}
	absent := listed.Absent
	t.inspectPlanner(func(p *plan.Planner, now coflow.Time) { absent = p.Absent(now, savedUpTo, listed.Absent) })
	if !listed.ListedAbsent || !slices.Equal(absent, listed.Absent) {
		_, _ = t.propose(t.ctx, registry.Absent{Epoch: setup.Epoch, Hosts: absent}) // After a failure, the next call tries again.
	}
}
