package host

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// A busyClock runs while a coflow has a backlogged flow on an ingress port. That is the network's part of its time.
type busyClock struct {
	flows int
	since coflow.Time
	total time.Duration // up to since
}

func (k *busyClock) read(now coflow.Time) time.Duration {
	if k.flows > 0 {
		return k.total + now - k.since
	}
	return k.total
}

// leadIn is how long a coflow had waited for the network before its receiver heard of a backlog: a round trip for the
// request, and before the first another for the claim. Those count where hosts observe, since every queue may then be full.
func (k *busyClock) leadIn(now coflow.Time, f *flow) time.Duration {
	rtt := f.peer.RTT.Smoothed
	if k.total == 0 && !f.coflow.ticket.Coflow.Standing() {
		return 2 * rtt
	}
	return min(rtt, now-k.since)
}

// follow is called when a flow's backlog has begun or ended.
func (k *busyClock) follow(now coflow.Time, f *flow, observing bool) {
	if k.flows == 0 && observing && !f.isExternal {
		k.total += k.leadIn(now, f)
	}
	k.total, k.since = k.read(now), now
	if f.backlogged() {
		k.flows++
	} else {
		k.flows--
	}
}
