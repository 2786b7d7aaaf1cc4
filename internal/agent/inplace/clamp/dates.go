package clamp

import (
	"sync/atomic"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/lane"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// The kernel logs each grant from a budget, and counts the bytes that pass each port by the tick. This file reads both.
// Neither says how much a lane has had, but only when. So an entry that is lost makes a date later, and changes no count.

// A grantIndex has the log's entries that no look has dated yet, by lane.
type grantIndex struct {
	read    uint64 // So many have been taken from the log.
	entries []indexedGrant
	byLane  map[uint32]grantQueue
	// The last two steps began at these times. An entry from before both is stale, since those steps have booked its grant.
	began [2]coflow.Time
}

type indexedGrant struct {
	lane.Dated
	next int // that lane's, or -1
}

type grantQueue struct{ oldest, newest int }

// forgetGrants begins a step. It drops the entries of lanes at which nobody has looked, so that they date no later grant.
func (k *Kernel) forgetGrants() {
	x := &k.grants
	x.began = [2]coflow.Time{x.began[1], clock.Now()}
	for key, queue := range x.byLane {
		if x.entries[queue.oldest].At < x.began[0] {
			delete(x.byLane, key)
		}
	}
	if len(x.byLane) == 0 || len(x.entries) > len(k.agent.GrantLog) {
		x.entries = x.entries[:0]
		clear(x.byLane)
	}
}

func (k *Kernel) readGrants() {
	x, log := &k.grants, k.agent.GrantLog[:]
	if x.byLane == nil {
		x.byLane = map[uint32]grantQueue{}
	}
	logged := atomic.LoadUint64(&k.agent.GrantsLogged)
	if logged-x.read > uint64(len(log)) {
		x.read = logged - uint64(len(log))
	}
	for ; x.read < logged; x.read++ {
		entry := &log[x.read%uint64(len(log))]
		at := coflow.Time(atomic.SwapUint64(&entry.At, 0))
		if at <= max(x.began[0]-lane.Tick, 0) {
			continue
		}
		queue, has := x.byLane[entry.Lane]
		if has {
			x.entries[queue.newest].next = len(x.entries)
		} else {
			queue.oldest = len(x.entries)
		}
		queue.newest = len(x.entries)
		x.byLane[entry.Lane] = queue
		x.entries = append(x.entries, indexedGrant{lane.Dated{At: at, Bytes: coflow.Bytes(entry.Bytes)}, -1})
	}
}

// DateGrants is lane.Lane's.
func (c *Conn) DateGrants(dates []lane.Dated, side coflow.Side, n coflow.Bytes) []lane.Dated {
	c.kernel.readGrants()
	x, key := &c.kernel.grants, 2*c.Number+uint32(side)
	queue, has := x.byLane[key]
	for ; has && n > 0; has = queue.oldest >= 0 {
		entry := &x.entries[queue.oldest]
		taken := min(entry.Bytes, n)
		dates, n = append(dates, lane.Dated{At: entry.At, Bytes: taken}), n-taken
		entry.Bytes -= taken
		if entry.Bytes == 0 {
			queue.oldest = entry.next
		}
	}
	if has { // Those were made since the look.
		x.byLane[key] = queue
	} else {
		delete(x.byLane, key)
	}
	if n > 0 {
		dates = append(dates, lane.Dated{At: min(clock.Now(), c.kernel.LentUntil()), Bytes: n})
	}
	return dates
}

// Passed implements lane.Kernel.
func (k *Kernel) Passed(side coflow.Side) lane.Tally { return tally{&k.agent.Passed[side]} }

type tally struct{ shared *bpfTally }

func (t tally) Newest() int64 { return int64(atomic.LoadUint64(&t.shared.Newest)) }

func (t tally) Take(tick int64, n coflow.Bytes) coflow.Bytes {
	for word := &t.shared.Words[tick%lane.Ticks]; ; {
		was := atomic.LoadUint64(word)
		taken := min(n, coflow.Bytes(uint32(was)))
		if uint32(was>>32) != uint32(tick) || taken == 0 {
			return 0
		}
		if atomic.CompareAndSwapUint64(word, was, was-uint64(taken)) {
			return taken
		}
	}
}
