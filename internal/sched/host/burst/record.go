package burst

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// A source that takes less than this part of a port in a review is not worth showing. It is far less than light, since the
// shuffles that gain most from their rank are too small for it to fall.
const trickle = 0.01

// A record is a burst as people are shown it.
type record struct {
	wire.Burst                  // It has no bytes until the burst's first review.
	firstAt, lastAt coflow.Time // of the bytes since the last review
	busyBefore      time.Duration
	crossedBefore   [2]coflow.Bytes
}

func (r *record) isOpen() bool { return r.MovedAt != 0 }

func (r *record) note(now coflow.Time) {
	if r.firstAt == 0 {
		r.firstAt = now
	}
	r.lastAt = now
}

// Record comes before each Review. It takes the source's ports as they are now, and returns the burst that has ended, if any.
func (t *Tracker) Record(now coflow.Time, capacity coflow.Bytes, ports [2]wire.PortCoflow) (ended wire.Burst, ok bool) {
	r := &t.record
	busy := ports[coflow.Ingress].Busy
	defer func() {
		r.firstAt, r.lastAt, r.busyBefore = 0, 0, busy
		r.crossedBefore = [2]coflow.Bytes{ports[0].Crossed, ports[1].Crossed}
	}()
	if !t.waited && float64(max(t.passed[coflow.Egress], t.passed[coflow.Ingress])) < trickle*float64(capacity) {
		ended, ok = r.Burst, r.isOpen()
		ended.Over = true
		r.Burst = wire.Burst{}
		return ended, ok
	}
	if t.waited {
		r.note(now)
	}
	if !r.isOpen() {
		r.BeganAt = max(min(r.firstAt, r.lastAt-(busy-r.busyBefore)), 0)
	}
	r.MovedAt = r.lastAt
	for side, now := range ports {
		p := &r.Ports[side]
		p.Bytes += t.passed[side]
		p.Crossed += now.Crossed - r.crossedBefore[side]
		p.Open = max(p.Open, uint32(len(t.peers[side])))
		p.Backlogged, p.Waiting, p.ThrottledTo = now.Backlogged, now.Waiting, now.ThrottledTo
		p.Behind, p.YieldsTo, p.AtCap = now.Behind, now.YieldsTo, now.AtCap
	}
	r.Ports[coflow.Ingress].Busy += busy - r.busyBefore
	return wire.Burst{}, false
}

// Ranked comes between Record and Review, and says where the burst has come to stand.
func (t *Tracker) Ranked(queue uint8, score coflow.Bytes) {
	if r := &t.record; r.isOpen() {
		r.Queue, r.Score = queue, score
	}
}

// Running returns the burst that had not ended at the last review, if any.
func (t *Tracker) Running() (wire.Burst, bool) { return t.record.Burst, t.record.isOpen() }
