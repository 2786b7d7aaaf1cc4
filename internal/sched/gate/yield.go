package gate

import (
	"cmp"
	"math"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/policy"
)

// A switch's queue knows no ranks, but every host behind it can measure its delay. So each queue of large coflows
// tolerates a little more delay than the one below it, and an ingress port paces its credit on congested paths to keep to
// that. The delay settles at what the best coflows that can fill the path tolerate. Those above them then run at full
// speed, and those below nearly stop, on all hosts and with no message between them. Small coflows yield only to a far longer delay,
// which they have caused themselves, and overdue bytes to a longer one still. So the queue stays short enough for probes.
//
// The reasons are in journal/decisions/racks.md.

const (
	leastSampleGap = 3 * time.Millisecond
	// longestSample is the most time that one sample stands for.
	longestSample = 20 * time.Millisecond
	// The queues from leastTolerantQueue on tolerate leastTolerated, and each one above them toleranceStep more.
	leastTolerantQueue = 12
	leastTolerated     = 600 * time.Microsecond
	toleranceStep      = 400 * time.Microsecond
	topTolerated       = 8 * time.Millisecond
	overdueTolerated   = 16 * time.Millisecond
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

// overdueQueue stands for overdue bytes, among the queues.
const overdueQueue = policy.MaxQueues + 1

// yielding paces all of a port's flows on congested paths together. Each path by itself would have too few samples.
type yielding struct {
	paces     [overdueQueue + 1]float64 // by queue, whether or not a coflow is there
	delay     time.Duration
	sampledAt coflow.Time

	uplink    coflow.Rate // or 0
	grantedAt coflow.Time
	granted   coflow.Bytes // the last grant's
}

func milliseconds(d time.Duration) float64 { return d.Seconds() * 1000 }

// excess is by how many milliseconds the delay is more than a queue tolerates. It may be negative.
func (y *yielding) excess(queue int) float64 {
	tolerated := leastTolerated + toleranceStep*time.Duration(max(leastTolerantQueue-queue, 0))
	if queue == overdueQueue {
		tolerated = overdueTolerated
	} else if queue < policy.TopQueues {
		tolerated = topTolerated
	}
	return milliseconds(min(max(y.delay-tolerated, -2*mostExcess), mostExcess))
}

// PathDelayed tells an ingress gate for how long a message has queued on a congested path.
func (g *Gate) PathDelayed(now coflow.Time, delay time.Duration) {
	y := &g.aside.yielding
	elapsed := milliseconds(min(now-y.sampledAt, longestSample))
	y.sampledAt, y.delay = now, delay
	for queue, pace := range y.paces {
		y.paces[queue] = min(max(pace-paceDrift*elapsed*(y.excess(queue)+paceFairness*pace), slowestPace), 0)
	}
}

// SetUplink tells an ingress gate the most that all its congested paths can carry together, or 0 if that is unknown.
func (g *Gate) SetUplink(capacity coflow.Rate) { g.aside.yielding.uplink = capacity }

// pathRate is the rate of a queue that is not held back.
func (g *Gate) pathRate() coflow.Rate {
	return min(g.bucket.rate, cmp.Or(g.aside.yielding.uplink, g.bucket.rate))
}

// part is how much of the pathRate a queue may have.
func (y *yielding) part(queue int) coflow.Rate {
	if pace := y.paces[queue] - paceGain*y.excess(queue); pace < 0 {
		return coflow.Rate(math.Exp(pace))
	}
	return 1
}

func (f *Flow) yieldsAs() int {
	if f.rank.Level == policy.Overdue {
		return overdueQueue
	}
	return min(int(f.state.RanksAs), policy.MaxQueues)
}

// Yields reports whether a flow's grants keep to a pace. On a congested path a large coflow's always do.
func (g *Gate) Yields(f *Flow) bool {
	return f.Congested() && (!g.Urgent(f) || g.pathRate() < g.bucket.rate || g.aside.yielding.part(f.yieldsAs()) < 1)
}

// yieldsUntil returns when a flow that waits aside may have its next grant.
func (g *Gate) yieldsUntil(f *Flow) coflow.Time {
	y := &g.aside.yielding
	rate := g.pathRate() * y.part(f.yieldsAs())
	if rate == g.bucket.rate {
		return y.grantedAt
	}
	if f.rank.Level == policy.Reserved {
		rate = max(rate, g.pathRate()*min(slicePace*g.sliceRate()/g.terms.Capacity, 1)*y.part(0))
	}
	return y.grantedAt + rate.Time(y.granted)
}

// SampleGap is how long a port may go without a sample while a flow yields. A slow peer must not spend its time on answering
// pings, so that is as long as between two grants. A lane's grants bring no samples, so it needs more.
func (g *Gate) SampleGap(f *Flow) time.Duration {
	gap := g.yieldsUntil(f) - g.aside.yielding.grantedAt
	if f.follower != nil {
		gap /= 3
	}
	return max(gap, leastSampleGap)
}

// chargeYielding comes before a grant of n bytes.
func (g *Gate) chargeYielding(now coflow.Time, f *Flow, n coflow.Bytes) {
	if y := &g.aside.yielding; g.Yields(f) && g.side == coflow.Ingress {
		y.grantedAt, y.granted = min(now, max(g.yieldsUntil(f), now-g.bucket.depth)), n
	}
}
