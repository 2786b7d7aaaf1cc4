package audit

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// The figures of port_capacity and floor.
const (
	rateWindow    = 100 * time.Millisecond
	capacityLimit = 1.05
	floorGrace    = 100 * time.Millisecond // from a lease's end until the floor must hold
	floorOfPort   = 0.5
	floorOfFlow   = 2 // times the slice
	// bucket is the depth that docs/guarantees.md states, as time of the port.
	bucket = 2 * time.Millisecond
)

// A gateAccount is one flow's account with one gate.
type gateAccount struct {
	key            coflow.FlowKey
	granted, moved coflow.Bytes
	atFloor        coflow.Bytes // granted within the window, under the floor
	gaps           int          // how many gaps the host's record had when the account was last sure to be whole
}

// A port checks the grants of one gate, exactly, on the gate's own clock. The busiest sliding window always ends at a
// grant, so it looks at one window for each.
type port struct {
	host         coflow.Host
	side         coflow.Side
	grants       ring[grant]
	all, atFloor coflow.Bytes // the sums of grants

	capacity, floor, flowFloor meter

	// The oldest grants of the window may be from before the capacity was lowered. They count only towards the higher one.
	inherited coflow.Bytes
	higher    meter
}

type grant struct {
	at      coflow.Time
	bytes   coflow.Bytes
	floored *gateAccount // nil under a lease
}

func newPort(host coflow.Host, side coflow.Side, capacity coflow.Rate, slice float64) port {
	window := float64(capacity) * rateWindow.Seconds()
	depth := float64(capacity) * bucket.Seconds()
	return port{
		host: host, side: side,
		capacity:  newCapacityMeter(capacity),
		higher:    newCapacityMeter(capacity),
		floor:     newMeter(floorOfPort*window+depth, 1),
		flowFloor: newMeter(floorOfFlow*slice*window+depth, 1),
	}
}

// rebind gives the port other limits, and keeps its window. A window that spans the change answers to the higher capacity.
// Only a lease lowers a limit, so no window at the floor spans that.
func (p *port) rebind(capacity coflow.Rate, slice float64) {
	next := newPort(p.host, p.side, capacity, slice)
	higher := p.capacity
	if p.inherited > 0 && p.higher.limit > higher.limit {
		higher = p.higher
	}
	p.inherited = 0
	if higher.limit > next.capacity.limit {
		p.inherited = p.all
		p.higher.become(higher)
	}
	p.capacity.become(next.capacity)
	p.floor.become(next.floor)
	p.flowFloor.become(next.flowFloor)
}

// grant takes a grant that was made at local on the gate's clock, which is at on the run's.
func (p *port) grant(local, at coflow.Time, n coflow.Bytes, to *gateAccount, floored bool) {
	p.expire(local - rateWindow)
	p.all += n
	p.checkCapacity(&p.capacity, at, p.all-p.inherited)
	if p.inherited > 0 {
		p.checkCapacity(&p.higher, at, p.all)
	}
	if !floored {
		p.grants.push(grant{local, n, nil})
		return
	}
	p.grants.push(grant{local, n, to})
	p.atFloor += n
	to.atFloor += n
	if p.floor.exceeded(at, p.atFloor) {
		p.floor.breach(at, "with no lease, the %v port of host %d granted %d bytes in 100 ms, over half its capacity and a bucket", p.side, p.host, p.atFloor)
	}
	if p.flowFloor.exceeded(at, to.atFloor) {
		p.flowFloor.breach(at, "with no lease, the %v port of host %d granted %d bytes in 100 ms to %v, over twice the slice and a bucket", p.side, p.host, to.atFloor, to.key)
	}
}

func (p *port) checkCapacity(m *meter, at coflow.Time, sum coflow.Bytes) {
	if m.exceeded(at, sum) {
		m.breach(at, "the %v port of host %d granted %d bytes in 100 ms, %.1f%% of its capacity", p.side, p.host, sum, m.percent(sum))
	}
}

// expire takes the grants up to a time out of the window.
func (p *port) expire(upTo coflow.Time) {
	for p.grants.size > 0 && p.grants.first().at <= upTo {
		old := p.grants.pop()
		p.all -= old.bytes
		p.inherited = max(p.inherited-old.bytes, 0)
		if old.floored != nil {
			p.atFloor -= old.bytes
			old.floored.atFloor -= old.bytes
		}
	}
}

// A meter watches the bytes in a sliding window.
type meter struct {
	tally
	unit         float64
	limit, most  coflow.Bytes
	complainedAt coflow.Time
}

func newMeter(unit, limit float64) meter {
	return meter{unit: unit, limit: coflow.Bytes(unit * limit), complainedAt: always}
}

func newCapacityMeter(capacity coflow.Rate) meter {
	return newMeter(float64(capacity)*rateWindow.Seconds(), capacityLimit)
}

// resize makes a meter of capacity that of another capacity, and keeps its findings.
func (m *meter) resize(capacity coflow.Rate) { m.become(newCapacityMeter(capacity)) }

// become gives a meter the limit of another, and keeps its findings.
func (m *meter) become(other meter) {
	*m = meter{tally: m.close(), unit: other.unit, limit: other.limit, complainedAt: m.complainedAt}
}

// exceeded reports a breach once for each window's length that it lasts.
func (m *meter) exceeded(at coflow.Time, sum coflow.Bytes) bool {
	m.checked++
	m.most = max(m.most, sum)
	if sum <= m.limit || at < m.complainedAt+rateWindow {
		return false
	}
	m.complainedAt = at
	return true
}

func (m *meter) percent(sum coflow.Bytes) float64 { return 100 * float64(sum) / m.unit }

func (m *meter) close() tally {
	m.worst = max(m.worst, float64(m.most)/m.unit)
	return m.tally
}

// A ring is a queue that allocates only to grow.
type ring[T any] struct {
	items      []T // a power of two of them
	head, size int
}

func (r *ring[T]) first() *T { return &r.items[r.head] }

// at counts from the oldest item.
func (r *ring[T]) at(i int) *T { return &r.items[(r.head+i)&(len(r.items)-1)] }

func (r *ring[T]) push(item T) {
	if r.size == len(r.items) {
		grown := make([]T, max(16, 2*r.size))
		copy(grown[copy(grown, r.items[r.head:]):], r.items[:r.head])
		r.items = grown
		r.head = 0
	}
	r.items[(r.head+r.size)&(len(r.items)-1)] = item
	r.size++
}

func (r *ring[T]) pop() T {
	item := r.items[r.head]
	r.head = (r.head + 1) & (len(r.items) - 1)
	r.size = r.size - 1
	return item
}
