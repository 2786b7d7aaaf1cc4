package coordinator

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// A failover may lose one second of a count, but a leader whose disk or planner stalls can lead for much longer without saving any.
// This file follows the checkpoints into the log, and tells the other members whether the log's counts are current.
//
// The leader vouches for them only if the log has every byte that its hosts delivered over maxCountAge ago, and names the hosts
// that it has yet to hear of older coflows. The answer is asked for with Raft's lock held, so it rests on atomic values alone.

// maxCountAge is the second that a failover may lose, less the time for which a leader may outlive its last heartbeat.
const maxCountAge = 900 * time.Millisecond

// A takenCheckpoint is what the planner knew when it made one. The log has all of that once it has a round from there on.
type takenCheckpoint struct {
	after, number plan.CheckpointNumber
	at            coflow.Time // The planner had taken the log's changes up to then,
	reportsUpTo   coflow.Time // the reports that had come by then,
	bytesUpTo     coflow.Time // and with them the bytes that had been delivered by then.
	inherited     inheritedCounts
	awaited       plan.AwaitedNumber // 0 unless it is one of awaitedacks.go, which has nothing else but unsavedPieces
	unsavedPieces atomic.Int32
	superseded    chan struct{} // is closed once a later one's round is in the log
}

// savedCounts follows a term's checkpoints into the log.
type savedCounts struct {
	// These belong to the goroutine that takes checkpoints.
	flying, saved []*takenCheckpoint // The saved ones wait for the rest of their rounds.
	upTo          plan.CheckpointNumber

	awaitedTaken, awaitedUpTo plan.AwaitedNumber

	wake      chan struct{} // has that goroutine look at the awaited acknowledgements
	isAwaited atomic.Bool   // There were some when the planner was last asked.

	newest atomic.Pointer[takenCheckpoint]
	whole  atomic.Pointer[takenCheckpoint] // the last whose round is in the log
	owed   atomic.Pointer[plan.Owed]       // what the log says, or nil if that may leave out hosts which this term waits for
}

// beginCounts starts from a checkpoint that knows nothing.
func (t *term) beginCounts(last plan.Predecessor) {
	none := &takenCheckpoint{superseded: make(chan struct{})}
	t.saved.wake = make(chan struct{}, 1)
	t.saved.newest.Store(none)
	t.saved.whole.Store(none)
	t.owedUpTo, t.predecessorVouched = t.lastInherited, last.Vouched
	if last.Vouched {
		t.owedUpTo = last.Owed.UpTo
		t.saved.owed.Store(&last.Owed)
		t.tookOverAtOnce, t.inheritedOwed = t.replica.HeardAnotherLeaderWithin(longestTakeOver), len(last.Owed.By) > 0
	}
}

// advance follows the pieces that have been saved since its last call.
func (s *savedCounts) advance() {
	for len(s.flying) > 0 && s.flying[0].unsavedPieces.Load() == 0 {
		if first := s.flying[0]; first.awaited != 0 {
			s.awaitedUpTo = first.awaited
		} else {
			s.upTo, s.saved = first.number, append(s.saved, first)
		}
		s.flying = s.flying[1:]
	}
	for len(s.saved) > 0 && s.saved[0].after+plan.Round <= s.upTo {
		close(s.whole.Swap(s.saved[0]).superseded)
		s.saved = s.saved[1:]
	}
}

// vouchesForCounts is asked for each message to another member.
func (c *Coordinator) vouchesForCounts(term uint64) bool {
	t := c.leading()
	if t == nil || t.number != term {
		return false
	}
	whole, logged := t.saved.whole.Load(), t.saved.owed.Load()
	owed := t.owed(whole)
	namesUnheard := len(owed.By) == 0 || logged != nil && logged.UpTo >= owed.UpTo
	return namesUnheard && whole.inherited.lackOnlySilentHosts() && clock.Now()-whole.bytesUpTo <= maxCountAge && !t.wasDeaf(whole.reportsUpTo)
}

// wasDeaf reports whether reports may have been left in their sockets at some time, or since.
func (t *term) wasDeaf(at coflow.Time) bool {
	deafAt := coflow.Time(t.backlogFullAt.Load())
	return deafAt != 0 && at < deafAt+failoverBacklog
}

// owed returns what the next leader must go on waiting for, if the log has a checkpoint's round.
func (t *term) owed(k *takenCheckpoint) plan.Owed {
	if len(k.inherited.Hosts) == 0 {
		return plan.Owed{}
	}
	return plan.Owed{By: k.inherited.Hosts, UpTo: max(t.owedUpTo, t.doubted.newest())}
}

// logOwedCounts keeps the log's list of unheard hosts up to date. Within a term that list only shrinks.
func (t *term) logOwedCounts() {
	whole := t.saved.whole.Load()
	if !whole.inherited.lackOnlySilentHosts() {
		return
	}
	var logged plan.Owed
	t.state.read(func(r *registry.Registry) { logged = r.Predecessor().Owed })
	owed := t.owed(whole)
	if !slices.Equal(owed.By, logged.By) || owed.UpTo != logged.UpTo {
		if _, err := t.propose(t.ctx, registry.Absent{Epoch: t.Setup().Epoch, Owed: owed}); err != nil {
			return // The next call tries again.
		}
	}
	t.saved.owed.Store(&owed)
}
