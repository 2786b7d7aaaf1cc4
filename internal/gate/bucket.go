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
)

// A bucket is a token bucket, kept as the time at which the port has carried all that was granted.
type bucket struct {
	rate  coflow.Rate
	free  coflow.Time
	depth time.Duration
	// An urgent lane may also pass over the stretch of a long frame. urgentFree is free for urgent grants alone, so that
	// this never lets them outrun the port.
	stretch    time.Duration
	urgentFree coflow.Time
	// doze is how late a large coflow's timer is set on purpose. A message usually comes meanwhile, and saves a wake-up.
	doze time.Duration
}

func (b *bucket) late(by, deepest time.Duration) {
	b.depth = min(max(b.depth-b.depth/256, minDepth+b.doze+by), deepest)
}

func (b *bucket) opens(urgent bool) coflow.Time {
	if urgent {
		return max(b.free-b.stretch, b.urgentFree) - advance
	}
	return b.free
}

func (b *bucket) take(now coflow.Time, n coflow.Bytes, urgent bool) {
	b.free = max(b.free, now-b.depth) + b.rate.Time(n)
	if urgent {
		b.urgentFree = max(b.urgentFree, now-b.depth) + b.rate.Time(n)
	}
}

func (b *bucket) give(n coflow.Bytes) {
	b.free -= b.rate.Time(n) - 1
	b.urgentFree = min(b.urgentFree, b.free)
}

const (
	window   = 100 * time.Millisecond
	slotTime = 250 * time.Microsecond
	// lag is how much longer payload is remembered. It reaches the wire up to about this late, and then shares a window with later grants.
	lag = time.Millisecond

	// The promise allows 105%. Large coflows stop short of it, so that small ones never find the ledger full.
	urgentLimit = 1.049
	bulkLimit   = 1.04
	// maxOverhead is the most of a window that messages take from payload, so that no flood of them can shut a port.
	maxOverhead = 3 * time.Millisecond
)

// ledgers are the capacity promise itself: they hold a port under the limit in the ways that its bucket does not.
type ledgers struct {
	side     coflow.Side
	payload  ledger // sent, or arrived. With the credit that is out, it bounds what senders can have released
	overhead ledger // the agents' own messages, which on a slow port are 1 to 4% of it
	credit   ledger // only on ingress. It keeps what came back, which the bucket grants again so that the port stays busy
}

func newLedgers(side coflow.Side) ledgers {
	l := ledgers{side: side, payload: newLedger(window + lag), overhead: newLedger(window)}
	if side == coflow.Ingress {
		l.credit = newLedger(window)
	}
	return l
}

func (l *ledgers) grant(now coflow.Time, n coflow.Bytes) {
	if l.side == coflow.Ingress {
		l.credit.add(now, n)
	} else {
		l.payload.add(now, n)
	}
}

// opens returns when the ledgers have room for n bytes, besides the credit that senders hold.
func (l *ledgers) opens(now coflow.Time, n, held coflow.Bytes, capacity coflow.Rate, urgent bool) coflow.Time {
	l.overhead.advance(now)
	at := l.payload.opens(now, held+n+min(l.overhead.total, capacity.Over(maxOverhead)), capacity, urgent)
	if l.side == coflow.Ingress {
		at = max(at, l.credit.opens(now, n, capacity, urgent))
	}
	return at
}

// A ledger holds the bytes of a span that ends now.
type ledger struct {
	slot  int64 // the newest
	total coflow.Bytes
	bytes []coflow.Bytes
}

func newLedger(span time.Duration) ledger {
	return ledger{bytes: make([]coflow.Bytes, span/slotTime+1)} // any span lies within this many slots
}

func (l *ledger) slots() int64 { return int64(len(l.bytes)) }

func (l *ledger) advance(now coflow.Time) {
	slot := int64(now / slotTime)
	for l.slot = max(l.slot, slot-l.slots()); l.slot < slot; {
		l.slot++
		l.total -= l.bytes[l.slot%l.slots()]
		l.bytes[l.slot%l.slots()] = 0
	}
}

// opens returns when the ledger has room for n more bytes.
func (l *ledger) opens(now coflow.Time, n coflow.Bytes, capacity coflow.Rate, urgent bool) coflow.Time {
	l.advance(now)
	slot, limit := l.slot, bulkLimit
	if urgent {
		limit = urgentLimit
	}
	excess := l.total + n - (capacity * coflow.Rate(limit)).Over(window)
	if excess <= 0 {
		return now
	}
	for excess > 0 && slot < l.slot+l.slots() {
		slot++
		excess -= l.bytes[slot%l.slots()]
	}
	return coflow.Time(slot) * slotTime
}

func (l *ledger) add(now coflow.Time, n coflow.Bytes) {
	l.advance(now)
	l.bytes[l.slot%l.slots()] += n
	l.total += n
}
