package coordinator

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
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

	allUpTo    coflow.Time               // The log has all reports that had come by then. It belongs to listAbsent.
	hasOwed    atomic.Bool               // The log names the hosts that this term waits for.
	unexpected atomic.Pointer[hostWatch] // the hosts that the log takes to be out of contact
}

// A hostWatch notes whether any of some hosts has reported. It needs no planner, which may be stalled.
type hostWatch struct {
	hosts []coflow.Host // in order
	heard atomic.Bool
}

func (w *hostWatch) hear(reports []*wire.Report) {
	for _, r := range reports {
		if _, watched := slices.BinarySearch(w.hosts, r.Host); watched {
			w.heard.Store(true)
		}
	}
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
	case len(whole.inherited.Hosts) > 0 && !t.saved.hasOwed.Load():
		return whole.inherited.Lagged, false
	}
	return false, true
}

// hostReturned returns a lease's HostReturned, if its counts lag. It takes no lock.
func (t *term) hostReturned() bool {
	return t.saved.unexpected.Load().heard.Load() || t.inherited.Load().Returned && !t.saved.hasOwed.Load()
}

// wordOnCounts tells the other members what leases tell the hosts. It takes no lock.
func (c *Coordinator) wordOnCounts(term uint64) uint8 {
	t := c.leading()
	if t == nil || t.number != term {
		return 0
	}
	switch lag, current := t.judgeCounts(clock.Now()); {
	case lag && t.hostReturned():
		return uint8(plan.CountsLagAndHostReturned)
	case lag:
		return uint8(plan.CountsLag)
	case current:
		return uint8(plan.CountsCurrent)
	}
	return 0
}

// wasDeaf reports whether reports may have been left in their sockets at some time, or since.
func (t *term) wasDeaf(at coflow.Time) bool {
	deafAt := coflow.Time(t.backlogFullAt.Load())
	return deafAt != 0 && at < deafAt+failoverBacklog
}

// listAbsent keeps the log's lists of absent and owing hosts up to date.
func (t *term) listAbsent() {
	setup := t.Setup()
	var listed plan.Predecessor
	t.state.read(func(r *registry.Registry) { listed = r.Predecessor() })
	var savedUpTo coflow.Time
	next := registry.Absent{Epoch: setup.Epoch, Hosts: listed.Absent, Owed: listed.Owed}
	if whole := t.saved.whole.Load(); whole != nil && whole.inherited.heardLiving && len(whole.inherited.Tenants) == 0 && !t.wasDeaf(whole.reportsUpTo) {
		savedUpTo, next.Owed = whole.reportsUpTo, whole.inherited.owed(t.lastInherited)
	}
	if len(next.Owed.By) > 0 {
		t.state.read(func(r *registry.Registry) { next.Owed.UpTo = max(next.Owed.UpTo, t.doubted.lastActive(r)) })
	}
	t.saved.allUpTo = max(t.saved.allUpTo, savedUpTo)
	t.inspectPlanner(func(p *plan.Planner, now coflow.Time) {
		next.Hosts = p.Absent(now, savedUpTo, listed.Absent)
		watch := &hostWatch{hosts: union(p.Unexpected(listed.Absent), next.Hosts)} // The log may end up with either list.
		watch.heard.Store(p.HasUnsavedFrom(t.saved.allUpTo, watch.hosts))
		t.saved.unexpected.Store(watch)
	})
	if !listed.ListedAbsent || !slices.Equal(next.Hosts, listed.Absent) || !slices.Equal(next.Owed.By, listed.Owed.By) || next.Owed.UpTo != listed.Owed.UpTo {
		if _, err := t.propose(t.ctx, next); err != nil {
			return // The next call tries again.
		}
	}
	if savedUpTo != 0 {
		t.saved.hasOwed.Store(true)
	}
}

// union returns the hosts of two lists, in order.
func union(a, b []coflow.Host) []coflow.Host {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}
