package gate

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// A bucket is the token bucket that paces a port, kept as the time at which the port has carried all that was granted.
type bucket struct {
	rate  coflow.Rate
	free  coflow.Time   // when the port will have carried all that was granted
	depth time.Duration // how much idle time the bucket makes up for
	// stretch is how much longer a large coflow's frame takes than a small one's. An urgent flow need not wait for that part.
	stretch time.Duration
	// urgentFree is like free, for urgent grants alone, so that skipping the stretch never lets them outrun the port.
	urgentFree coflow.Time
	// timerSlack is how late a large coflow's timer is set on a slow port, or on a coarse one. A message or the other
	// port's timer usually wakes the agent meanwhile, which saves a wake-up.
	timerSlack time.Duration
}

// late deepens the bucket to cover a late timer. The depth decays again while timers are on time.
func (b *bucket) late(by time.Duration) {
	b.depth = min(max(b.depth-b.depth/256, minDepth+b.timerSlack+by), maxDepth)
}

// opensAt returns when the next grant may be made.
func (b *bucket) opensAt(now coflow.Time, urgent bool) coflow.Time {
	switch {
	case urgent:
		return max(b.free-b.stretch, b.urgentFree) - urgentLead
	case b.free > now:
		return b.free + b.timerSlack
	}
	return now
}

func (b *bucket) take(now coflow.Time, n coflow.Bytes, urgent bool) {
	b.free = max(b.free, now-b.depth) + b.rate.Time(n)
	if urgent {
		b.urgentFree = max(b.urgentFree, now-b.depth) + b.rate.Time(n)
	}
}

func (b *bucket) refund(n coflow.Bytes) {
	b.free -= b.rate.Time(n) - 1
	b.urgentFree = min(b.urgentFree, b.free)
}

const (
	window   = 100 * time.Millisecond // of the promise port_capacity
	slotTime = window / 400
)

// windows enforce the promise port_capacity exactly. The bucket alone would not, since it grants returned credit again
// and cannot know when a sender uses its credit.
type windows struct {
	credit   slidingSum // granted, also if it came back
	payload  slidingSum // sent, or arrived. With the credit that is out, it bounds what senders can have released.
	overhead slidingSum // the agents' own messages, which on a slow port are 1 to 4% of it

	maxOverhead time.Duration
}

func newWindows() windows {
	// Payload reaches the wire up to about maxDepth late, and then shares a window with later grants.
	return windows{credit: newSlidingSum(window), payload: newSlidingSum(window + maxDepth), overhead: newSlidingSum(window), maxOverhead: maxOverhead}
}

// opensAt returns when n more bytes keep the port under a limit, besides the credit that senders hold.
func (w *windows) opensAt(now coflow.Time, n, held coflow.Bytes, limit coflow.Rate) coflow.Time {
	w.overhead.advance(now)
	room := limit.Over(window) - n
	return max(w.credit.fallsTo(now, room), w.payload.fallsTo(now, room-held-min(w.overhead.total, limit.Over(w.maxOverhead))))
}

// room is the most n for which opensAt would return now.
func (w *windows) room(now coflow.Time, held coflow.Bytes, limit coflow.Rate) coflow.Bytes {
	w.overhead.advance(now)
	w.credit.advance(now)
	w.payload.advance(now)
	return limit.Over(window) - max(w.credit.total, w.payload.total+held+min(w.overhead.total, limit.Over(w.maxOverhead)))
}

// A slidingSum adds up the bytes of a span that ends now, in a ring of slots.
type slidingSum struct {
	slot  int64 // the newest
	total coflow.Bytes
	bytes []coflow.Bytes
}

func newSlidingSum(span time.Duration) slidingSum {
	return slidingSum{bytes: make([]coflow.Bytes, span/slotTime+1)} // Any span lies within this many slots.
}

func (s *slidingSum) at(slot int64) *coflow.Bytes { return &s.bytes[slot%int64(len(s.bytes))] }

func (s *slidingSum) advance(now coflow.Time) {
	slot := int64(now / slotTime)
	for s.slot = max(s.slot, slot-int64(len(s.bytes))); s.slot < slot; {
		s.slot++
		s.total -= *s.at(s.slot)
		*s.at(s.slot) = 0
	}
}

// fallsTo returns when the sum will be no more than most, or empty.
func (s *slidingSum) fallsTo(now coflow.Time, most coflow.Bytes) coflow.Time {
	s.advance(now)
	slot := s.slot
	for total := s.total; total > most && slot < s.slot+int64(len(s.bytes)); total -= *s.at(slot) {
		slot++
	}
	return max(now, coflow.Time(slot)*slotTime)
}

func (s *slidingSum) add(now coflow.Time, n coflow.Bytes) {
	s.advance(now)
	*s.at(s.slot) += n
	s.total += n
}

// addAt is add for a time that may lie before the last.
func (s *slidingSum) addAt(at coflow.Time, n coflow.Bytes) {
	s.advance(at)
	if slot := int64(at / slotTime); slot > s.slot-int64(len(s.bytes)) {
		*s.at(slot) += n
		s.total += n
	}
}
