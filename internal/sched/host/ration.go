package host

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// A lane that waits is parked: its ask lies with its receiver, and it has no deadline. Each message wakes two agents, so if every such
// lane sent one by the clock, a backlog would make its hosts slower, and then grow. So the messages that only the clock calls for
// are rationed by port, whatever its number of lanes, and the lane that is most in need gets the next.
//
// Those that look for a fault are samples. Once one has found a fault, the lanes that it concerns are no longer rationed.
//
// See journal/decisions/parked-lanes.md.

const (
	// samplePeriod is how often a port may ask a quiet peer whether it runs, and how often it may repeat a signal on a sound path.
	samplePeriod = 300 * time.Millisecond
	// lossMemory is for how long a path that has lost a signal is taken to lose more.
	lossMemory = 5 * time.Second
)

// A ration chooses one of the lanes that would like some message in a review. The zero value is ready for use.
type ration[F end] struct {
	nextAt coflow.Time
	chosen F
	need   float64
}

// offer is for a lane with some need, which must be positive.
func (r *ration[F]) offer(f F, need float64) {
	if need > r.need {
		r.chosen, r.need = f, need
	}
}

// spend reports whether the ration has a message now. It then has none for a period.
func (r *ration[F]) spend(now coflow.Time, period time.Duration) bool {
	has := now >= r.nextAt
	if has {
		r.nextAt = now + period
	}
	return has
}

// serve ends a review. It sends the chosen lane's message, if the ration has one.
func (r *ration[F]) serve(now coflow.Time, period time.Duration, send func(coflow.Time, F)) {
	f, isOffered := r.chosen, r.need > 0
	*r = ration[F]{nextAt: r.nextAt}
	if isOffered && f.common().usesLane() && r.spend(now, period) {
		send(now, f)
	}
}

// offerPing offers a backlogged lane whose peer has been quiet. A frozen agent keeps its links up, so only a question shows it.
func (r *ration[F]) offerPing(now coflow.Time, f F) {
	if c := f.common(); c.backlogged() && c.peer.Quiet(now) {
		r.offer(f, float64(now-c.peer.HeardAt()))
	}
}

// losesSignals reports whether a repeated signal has lately been news to either host.
func (p *peer) losesSignals(now coflow.Time) bool { return now < p.lossyUntil }

// hearRelayed hands a relayed signal to the kernel, and reports whether the kernel has missed it on the way that it usually takes.
func (f *flow) hearRelayed(now coflow.Time, signal string) (isMissed bool) {
	isMissed = f.lane.Hear(signal) && f.lane.InBand
	if isMissed {
		f.peer.lossyUntil = now + lossMemory
	}
	return isMissed
}
