package audit

import (
	"encoding/binary"
	"iter"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

const tick = time.Millisecond

// A mark stands for all that happened to a flow in one step of the grid. Its span runs from the first event to the
// last, rounded outward to ticks.
type mark struct {
	span
	bytes coflow.Bytes
}

// A curve is a count of bytes over time, thinned to marks. A run has tens of millions of them, so all but the newest
// are packed as three varints: ticks since the last mark's end, ticks of length, and bytes.
type curve struct {
	total     coflow.Bytes
	newest    mark        // exact
	stepEnd   coflow.Time // when the newest mark's step of the grid ends
	packed    []byte
	packedEnd coflow.Time
}

func (c *curve) add(at coflow.Time, n coflow.Bytes, grid time.Duration) {
	if c.newest.bytes == 0 || at >= c.stepEnd {
		c.pack()
		c.newest.from = at
		c.stepEnd = floor(at, grid) + grid
	}
	c.newest.to = at
	c.newest.bytes += n
	c.total += n
}

// pack moves the newest mark to the packed ones.
func (c *curve) pack() {
	if c.newest.bytes == 0 {
		return
	}
	m := c.newest.rounded()
	c.packed = binary.AppendVarint(c.packed, int64((m.from-c.packedEnd)/tick))
	c.packed = binary.AppendVarint(c.packed, int64((m.to-m.from)/tick))
	c.packed = binary.AppendVarint(c.packed, int64(m.bytes))
	c.packedEnd = m.to
	c.newest.bytes = 0
}

func (m mark) rounded() mark {
	return mark{span{floor(m.from, tick), floor(m.to, tick) + tick}, m.bytes}
}

// marks yields the curve's marks in order of time.
func (c *curve) marks() iter.Seq[mark] {
	return func(yield func(mark) bool) {
		var m mark
		for rest := c.packed; len(rest) > 0; {
			var numbers [3]int64
			for i := range numbers {
				n, size := binary.Varint(rest)
				numbers[i] = n
				rest = rest[size:]
			}
			m.from = m.to + coflow.Time(numbers[0])*tick
			m.to = m.from + coflow.Time(numbers[1])*tick
			m.bytes = coflow.Bytes(numbers[2])
			if !yield(m) {
				return
			}
		}
		if c.newest.bytes > 0 {
			yield(c.newest.rounded())
		}
	}
}

// last is the exact time of the last event.
func (c *curve) last() coflow.Time {
	if c.total == 0 {
		return always
	}
	return c.newest.to
}

// first is when the first bytes came, or coflow.Never.
func (c *curve) first() coflow.Time {
	for mark := range c.marks() {
		return mark.from
	}
	return coflow.Never
}

func floor(t coflow.Time, step time.Duration) coflow.Time {
	rest := t % step
	if rest < 0 {
		rest += step
	}
	return t - rest
}
