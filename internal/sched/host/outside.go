package host

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// A link also carries traffic that no agent schedules, such as HDFS. A TCP stream keeps the link's queue full whatever
// we do, so a port that yielded to that queue would get next to nothing. From the round trips alone that looks just like
// a slow host, so the host goes by its link's counters.

// LinkSamplePeriod is how often a shell should call LinkCarried.
const LinkSamplePeriod = 250 * time.Millisecond

// outside is what else the link carries. Arrays are by side.
type outside struct {
	sampledAt   coflow.Time
	link, moved [2]coflow.Bytes // the link's counters and the host's own, at that time
	latest      [2]coflow.Rate
	rates       [2]coflow.Rate // the lesser of the last two samples, or 0 if that is negligible
}

// LinkCarried gives the host its link's byte counters, which count everyone's traffic.
func (h *Host) LinkCarried(now coflow.Time, link [2]coflow.Bytes) {
	o := &h.outside
	for side := range link {
		if o.sampledAt == 0 || now <= o.sampledAt {
			break
		}
		others := link[side] - o.link[side] - (h.moved[side] - o.moved[side])
		rate := coflow.Rate(float64(others) / (now - o.sampledAt).Seconds())
		o.rates[side] = min(rate, o.latest[side])
		o.latest[side] = rate
		if o.rates[side] < negligibleOutside*h.terms.Capacity {
			o.rates[side] = 0
		}
	}
	o.sampledAt = now
	o.link = link
	o.moved = h.moved
}

// shared reports whether the link carries outside traffic in either direction. A round trip crosses both.
func (o *outside) shared() bool { return o.rates != [2]coflow.Rate{} }
