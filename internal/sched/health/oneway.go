package health

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// clockDrift is by how much two hosts' clocks are taken to drift apart. A quicker drift is noticed by round trips.
const clockDrift = 100e-6

// A oneWay measures how long messages queue on their way from a peer, as LEDBAT does. The difference between the two clocks
// is unknown, so each message is compared with the quickest.
type oneWay struct {
	quickest wire.Stamp // our clock at its arrival, less the peer's at its departure
	leakedAt coflow.Time
}

// queued takes a message, which is known to have been on its way for at most some time.
func (o *oneWay) queued(now coflow.Time, m *wire.Message, most time.Duration) time.Duration {
	took := wire.StampAt(now) - m.Clock
	if o.leakedAt == 0 {
		*o = oneWay{took, now}
	}
	if leak := time.Duration(float64(now-o.leakedAt) * clockDrift); leak >= 10*time.Microsecond {
		o.quickest += wire.StampAt(leak)
		o.leakedAt = now
	}
	queued := min(max(took.Since(o.quickest), 0), most)
	o.quickest = took - wire.StampAt(queued)
	return queued
}
