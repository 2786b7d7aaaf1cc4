package gate

import (
	"math"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/policy"
)

// A switch's queue knows no ranks, but every host behind it can measure its delay. So each queue of large coflows
// tolerates a little more delay than the one below it, and an ingress port paces its credit on congested paths to keep to
// that. The delay settles at what the best coflows that can fill the path tolerate. Those above them then run at full
// speed, and those below nearly stop, on all hosts and with no message between them. Small coflows never yield.
//
// The reasons are in journal/decisions/racks.md.

const (
	// SamplePeriod is how often PathDelayed should be called while flows yield.
	SamplePeriod = 3 * time.Millisecond
	// The queues from leastTolerantQueue on tolerate leastTolerated, and each one above them toleranceStep more.
	leastTolerantQueue = 12
	leastTolerated     = 600 * time.Microsecond
	toleranceStep      = 400 * time.Microsecond
	// mostExcess bounds what one sample counts for, since a lost packet makes a few of them very late.
	mostExcess = 1500 * time.Microsecond

	// A pace is the natural logarithm of a part of the port. It is lower by paceGain for each millisecond of excess delay,
	// and goes on falling by paceDrift in each millisecond that this lasts, down to slowestPace.
	paceGain    = 0.3
	paceDrift   = 0.03
	slowestPace = -6 * math.Ln2
	// paceFairness is how many more milliseconds a port tolerates for each unit by which its pace has fallen. Without that,
	// the ports of one coflow would keep whatever unequal paces they have.
	paceFairness = 0.1
	// slicePace is the least rate of reserved bytes, as a multiple of the slice.
	slicePace = 2
)

// yielding paces all of a port's large coflows on congested paths together. Each path by itself would have too few samples.
type yielding struct {
	paces     [policy.MaxQueues]float64 // by queue, whether or not a coflow is there
	delay     time.Duration
	sampledAt coflow.Time

	grantedAt coflow.Time
	granted   coflow.Bytes // the last grant's
}

func milliseconds(d time.Duration) float64 { return d.Seconds() * 1000 }

// excess is by how many milliseconds the delay is more than a queue tolerates. It may be negative.
func (y *yielding) excess(queue int) float64 {
	tolerated := leastTolerated + toleranceStep*time.Duration(max(leastTolerantQueue-queue, 0))
	return milliseconds(min(y.delay-tolerated, mostExcess))
}

// PathDelayed tells an ingress gate for how long a message has queued on a congested path.
func (g *Gate) PathDelayed(now coflow.Time, delay time.Duration) {
	y := &g.aside.yielding
	elapsed := milliseconds(min(now-y.sampledAt, 2*SamplePeriod))
	y.sampledAt, y.delay = now, delay
	for queue, pace := range y.paces {
		y.paces[queue] = min(max(pace-paceDrift*elapsed*(y.excess(queue)+paceFairness*pace), slowestPace), 0)
	}
}

// Yields reports whether the flow is a large coflow's, on a congested path.
func (f *Flow) Yields() bool { return f.Congested() && f.state.RanksAs >= policy.TopQueues }

// yieldsUntil returns when a flow that waits aside may have its next grant.
func (g *Gate) yieldsUntil(f *Flow) coflow.Time {
	y := &g.aside.yielding
	if !f.Yields() || y.granted == 0 {
		return 0
	}
	queue := min(int(f.state.RanksAs), len(y.paces)-1)
	pace := y.paces[queue] - paceGain*y.excess(queue)
	if pace >= 0 {
		return y.grantedAt
	}
	rate := g.bucket.rate * coflow.Rate(math.Exp(pace))
	if f.state.Reserved {
		rate = max(rate, slicePace*g.sliceRate())
	}
	return y.grantedAt + rate.Time(y.granted)
}

// chargeYielding comes before a grant of n bytes.
func (g *Gate) chargeYielding(now coflow.Time, f *Flow, n coflow.Bytes) {
	if y := &g.aside.yielding; f.Yields() && g.side == coflow.Ingress {
		y.grantedAt, y.granted = min(now, max(g.yieldsUntil(f), now-g.bucket.depth)), n
	}
}
