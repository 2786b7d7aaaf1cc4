package gate

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// Messages and signals pass without a grant. On a slow port with short connections in place they need more than the link's
// headroom, and would fill a queue in which nothing has priority. So the rest takes tokens from payload.
// See journal/decisions/what-a-slow-port-wastes.md.

const (
	// The link is taken to carry freeOverhead more than the capacity, and to make up for freeOverheadDepth in which that lay unused.
	freeOverhead      = 0.02
	freeOverheadDepth = 20 * time.Millisecond
	// framing is what the wire carries for each byte of overhead, with packets' headers and ACKs.
	framing = 2.3
	// A window keeps room for unseenSegments, but for no more than mostUnseen of the capacity.
	unseenSegments = 3
	mostUnseen     = 0.02
)

// headroomUse is a token bucket for overhead.
type headroomUse struct {
	unpaid coflow.Bytes
	freeAt coflow.Time
}

// Overhead tells a gate of bytes that have passed its port without a grant.
func (g *Gate) Overhead(now coflow.Time, n coflow.Bytes) {
	g.windows.overhead.add(now, n)
	// Neither a flood of messages may shut the port, nor may probes be slowed. A port at the floor has room to spare.
	if g.hasHadLanes && g.windows.overhead.total <= g.terms.Capacity.Over(maxLaneOverhead) && g.probes.waiting == 0 && !g.terms.Floor {
		g.headroom.unpaid += coflow.Bytes(framing * float64(n))
	}
}

// payOverhead may move the bucket only in a step, since a kernel moves its copy in between.
func (g *Gate) payOverhead(now coflow.Time) {
	h, free := &g.headroom, g.terms.Capacity*freeOverhead
	if h.unpaid == 0 {
		return
	}
	h.freeAt, h.unpaid = max(h.freeAt, now-freeOverheadDepth)+free.Time(h.unpaid), 0
	if h.freeAt > now {
		g.bucket.take(now, free.Over(h.freeAt-now), false)
		h.freeAt = now
	}
}

// unseenRate is the part of the capacity limit that a port with lanes leaves for bytes which no gate sees in time: segments
// that TCP sends again, and messages that follow a window's last grant.
// See journal/bugs/in-place/a-repeated-segment-passed-a-full-window.md.
func (g *Gate) unseenRate() coflow.Rate {
	return min(coflow.Rate(float64(unseenSegments*g.largestSegment)/window.Seconds()), g.terms.Capacity*mostUnseen)
}
