package paths

import "github.com/shufflefair/shufflefair/internal/coflow"

// negligibleOutside is the part of a link below which other traffic is taken for headers and acknowledgements.
const negligibleOutside = 0.15

// Outside is the traffic on a host's link that no agent schedules, such as HDFS. A TCP stream keeps the link's queue full
// whatever we do, so a port that yielded to that queue would get next to nothing. From the round trips alone that looks
// just like a slow host, so the host goes by its link's counters. Arrays are by side.
type Outside struct {
	sampledAt   coflow.Time
	link, moved [2]coflow.Bytes // the link's counters and the host's own, at that time
	latest      [2]coflow.Rate
	rates       [2]coflow.Rate
}

// Sample takes the link's byte counters, which count everyone's traffic, and the payload that the host has moved.
func (o *Outside) Sample(now coflow.Time, link, moved [2]coflow.Bytes, capacity coflow.Rate) {
	for side := range link {
		if o.sampledAt == 0 || now <= o.sampledAt {
			break
		}
		others := link[side] - o.link[side] - (moved[side] - o.moved[side])
		rate := coflow.Rate(float64(others) / (now - o.sampledAt).Seconds())
		o.rates[side] = min(rate, o.latest[side])
		o.latest[side] = rate
		if o.rates[side] < negligibleOutside*capacity {
			o.rates[side] = 0
		}
	}
	o.sampledAt, o.link, o.moved = now, link, moved
}

// Rate is the lesser of the last two samples, or 0 if that is negligible.
func (o *Outside) Rate(side coflow.Side) coflow.Rate { return o.rates[side] }

// Shared reports whether the link carries outside traffic in either direction. A round trip crosses both.
func (o *Outside) Shared() bool { return o.rates != [2]coflow.Rate{} }
