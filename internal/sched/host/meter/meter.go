// Package meter keeps a host's small messages to a part of its egress port.
//
// Gates grant only payload. The messages that open and abort flows, and the headers around a few bytes, queue ahead of
// everybody's payload on a link all the same. So they pay into a token bucket, which only a flood empties. Tenants then
// take turns, and so do each tenant's destinations.
package meter

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

const (
	// Share is the part of a port that metered messages may take, and Burst how much of that part they may take at once.
	Share = 0.25
	Burst = 800 * time.Millisecond
)

// A Bucket is the token bucket of one port.
type Bucket struct {
	capacity func() coflow.Rate
	paidAt   coflow.Time // when it will be full again
	waiting  int         // messages in its Queue
}

// NewBucket returns a full bucket for a port whose capacity may change.
func NewBucket(capacity func() coflow.Rate) *Bucket { return &Bucket{capacity: capacity} }

// Spend pays for a message that has had its turn.
func (b *Bucket) Spend(now coflow.Time, bytes int) {
	b.paidAt = max(b.paidAt, now) + (b.capacity() * Share).Time(coflow.Bytes(bytes))
}

// SpendSpare pays for a message and reports true, if the bucket is half full and nothing waits for it.
func (b *Bucket) SpendSpare(now coflow.Time, bytes int) bool {
	if b.waiting > 0 || b.paidAt-now > Burst/2 {
		return false
	}
	b.Spend(now, bytes)
	return true
}

// A Queue holds the messages that wait for a Bucket.
type Queue[M any] struct {
	bucket  *Bucket
	tenants roundRobin[coflow.Tenant, roundRobin[destination, []M]]
}

// A destination is one coflow's way to one peer. The flows to a dead peer are opened again and again, and must not hold up others.
type destination struct {
	coflow coflow.ID
	peer   coflow.Host
}

// NewQueue returns a bucket's only queue.
func NewQueue[M any](b *Bucket) *Queue[M] { return &Queue[M]{bucket: b} }

// Add has a message wait for its turn.
func (q *Queue[M]) Add(tenant coflow.Tenant, id coflow.ID, peer coflow.Host, m M) {
	waiting := q.tenants.of(tenant).of(destination{id, peer})
	*waiting = append(*waiting, m)
	q.bucket.waiting++
}

// Ready reports whether a message waits, and the bucket has room.
func (q *Queue[M]) Ready(now coflow.Time) bool {
	return len(q.tenants.order) > 0 && q.bucket.paidAt-now < Burst
}

// Take returns the next message of a queue that is Ready. The caller pays for it if it still sends it.
func (q *Queue[M]) Take() (m M) {
	q.bucket.waiting--
	q.tenants.serve(func(destinations *roundRobin[destination, []M]) bool {
		return destinations.serve(func(waiting *[]M) bool {
			m = (*waiting)[0]
			clear((*waiting)[:1])
			*waiting = (*waiting)[1:]
			return len(*waiting) > 0
		})
	})
	return m
}

// Next is when the queue will be Ready for enough messages to be worth a step.
func (q *Queue[M]) Next(now coflow.Time) coflow.Time {
	if len(q.tenants.order) == 0 {
		return coflow.Never
	}
	return max(q.bucket.paidAt-Burst, now) + time.Millisecond
}

// A roundRobin gives its keys turns.
type roundRobin[K comparable, V any] struct {
	order []K
	byKey map[K]*V
}

// of finds or adds a key's value.
func (r *roundRobin[K, V]) of(key K) *V {
	if r.byKey == nil {
		r.byKey = map[K]*V{}
	}
	if r.byKey[key] == nil {
		r.byKey[key] = new(V)
		r.order = append(r.order, key)
	}
	return r.byKey[key]
}

// serve gives the next key its turn, and drops it unless it wants another. It reports whether any key is left.
func (r *roundRobin[K, V]) serve(turn func(*V) (again bool)) bool {
	key := r.order[0]
	r.order = r.order[1:]
	if turn(r.byKey[key]) {
		r.order = append(r.order, key)
	} else {
		delete(r.byKey, key)
	}
	return len(r.order) > 0
}
