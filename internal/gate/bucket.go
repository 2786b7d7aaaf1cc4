package gate

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

const (
	// A bucket's depth is how much unused time it may make up for. All that it lets through early queues on the wire, in
	// front of small coflows, so it is only as deep as late timers require.
	minDepth = 150 * time.Microsecond
	maxDepth = time.Millisecond
	// advance is how far ahead of the bucket an urgent lane may run, so that it does not wait out a large coflow's frame.
	advance = 400 * time.Microsecond
	// maxBurst bounds what senders can release at once towards one port: the credit that they hold, and the bucket.
	maxBurst = 4900 * time.Microsecond
)

// A bucket is a token bucket, kept as the time at which the port has carried all that was granted.
type bucket struct {
	rate  coflow.Rate
	free  coflow.Time
	depth time.Duration
	// doze is how late a large coflow's timer is set on purpose. A message usually comes meanwhile, and saves a wake-up.
	doze time.Duration
}

func (b *bucket) late(by time.Duration) {
	b.depth = min(max(b.depth-b.depth/256, minDepth+b.doze+by), maxDepth)
}

func (b *bucket) opens(urgent bool) coflow.Time {
	if urgent {
		return b.free - advance
	}
	return b.free
}

func (b *bucket) take(now coflow.Time, n coflow.Bytes) {
	b.free = max(b.free, now-b.depth) + b.rate.Time(n)
}

func (b *bucket) give(n coflow.Bytes) { b.free -= b.rate.Time(n) - 1 }

const (
	window   = 100 * time.Millisecond
	slotTime = 250 * time.Microsecond
	slots    = int64(window/slotTime) + 1 // any window lies within this many

	// The promise allows 105%. Large coflows stop short of it, so that small ones never find the ledger full.
	urgentLimit = 1.049
	bulkLimit   = 1.04
)

// A ledger is the capacity promise itself. Credit that comes back refills the bucket, so that the port stays busy, but
// the ledger still counts it, and holds all grants of any 100 ms under the limit.
type ledger struct {
	slot    int64 // the newest
	total   coflow.Bytes
	granted [slots]coflow.Bytes
}

func (l *ledger) opens(now coflow.Time, n coflow.Bytes, capacity coflow.Rate, urgent bool) coflow.Time {
	slot := int64(now / slotTime)
	for l.slot = max(l.slot, slot-slots); l.slot < slot; {
		l.slot++
		l.total -= l.granted[l.slot%slots]
		l.granted[l.slot%slots] = 0
	}
	limit := bulkLimit
	if urgent {
		limit = urgentLimit
	}
	excess := l.total + n - (capacity * coflow.Rate(limit)).Over(window)
	if excess <= 0 {
		return now
	}
	for excess > 0 && slot < l.slot+slots {
		slot++
		excess -= l.granted[slot%slots]
	}
	return coflow.Time(slot) * slotTime
}

func (l *ledger) add(n coflow.Bytes) {
	l.granted[l.slot%slots] += n
	l.total += n
}
