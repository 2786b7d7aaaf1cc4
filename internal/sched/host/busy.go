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

// timeBacklog follows each change to a flow's backlog.
func (f *flow) timeBacklog(now coflow.Time, backlogged bool) {
	if f.side == coflow.Egress || f.isTimed == backlogged {
		return
	}
	k := &f.coflow.busy
	k.total, k.since = k.read(now), now
	f.isTimed = backlogged
	if backlogged {
		k.flows++
	} else {
		k.flows--
	}
}
