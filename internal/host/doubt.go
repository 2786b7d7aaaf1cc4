package host

import (
	"cmp"
	"maps"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// probation is how long a peer stays in doubt once it has spoken again. The promises excuse a second after a fault, and
// in that time they owe the whole slice to the flows between other hosts.
const probation = 700 * time.Millisecond

// A peer is distant once its round trips have all been over slowTrip for slowFor. That leaves room for a frame's time on
// the wire, and for a hiccup of the machine.
const (
	slowTrip = longestPath + 4*time.Millisecond
	slowFor  = 150 * time.Millisecond
)

// doubts holds the peers that have lost a link, fallen silent or become distant, and until when. Their flows take no part of the slice.
type doubts struct {
	until   map[coflow.Host]coflow.Time
	slow    map[coflow.Host]span // the first and last of its slow round trips
	changed bool                 // since the last review
}

type span struct{ from, to coflow.Time }

func (d *doubts) raise(peer coflow.Host) {
	d.changed = d.changed || !d.has(peer)
	d.until[peer] = coflow.Never
}

func (d *doubts) time(now coflow.Time, peer coflow.Host, trip time.Duration) {
	if trip > slowTrip {
		d.slow[peer] = span{cmp.Or(d.slow[peer].from, now), now}
	} else if len(d.slow) > 0 {
		delete(d.slow, peer)
	}
}

func (d *doubts) distant(peer coflow.Host) bool {
	return len(d.slow) > 0 && d.slow[peer].to-d.slow[peer].from >= slowFor
}

func (d *doubts) heard(now coflow.Time, peer coflow.Host) {
	if d.distant(peer) {
		d.raise(peer)
	} else if len(d.until) > 0 && d.until[peer] == coflow.Never {
		d.until[peer] = now + probation
	}
}

func (d *doubts) has(peer coflow.Host) bool { return len(d.until) > 0 && d.until[peer] != 0 }

// review ends probations, and reports whether any flow may have to be placed again.
func (d *doubts) review(now coflow.Time) (changed bool) {
	maps.DeleteFunc(d.slow, func(_ coflow.Host, s span) bool { return now-s.to > time.Second })
	before := len(d.until)
	maps.DeleteFunc(d.until, func(_ coflow.Host, until coflow.Time) bool { return until <= now })
	changed, d.changed = d.changed || len(d.until) < before, false
	return changed
}
