package host

import (
	"maps"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// probation is how long a peer stays in doubt once it has spoken again. The promises excuse a second after a fault, and
// in that time they owe the whole slice to the flows between other hosts.
const probation = 700 * time.Millisecond

// doubts holds the peers that have lost a link or fallen silent, and until when. Their flows take no part of the slice.
type doubts struct {
	until   map[coflow.Host]coflow.Time
	changed bool // since the last review
}

func (d *doubts) raise(peer coflow.Host) {
	if d.until == nil {
		d.until = map[coflow.Host]coflow.Time{}
	}
	d.until[peer], d.changed = coflow.Never, true
}

func (d *doubts) heard(now coflow.Time, peer coflow.Host) {
	if len(d.until) > 0 && d.until[peer] == coflow.Never {
		d.until[peer] = now + probation
	}
}

func (d *doubts) has(peer coflow.Host) bool { return len(d.until) > 0 && d.until[peer] != 0 }

// review ends probations, and reports whether any flow may have to be placed again.
func (d *doubts) review(now coflow.Time) (changed bool) {
	before := len(d.until)
	maps.DeleteFunc(d.until, func(_ coflow.Host, until coflow.Time) bool { return until <= now })
	changed, d.changed = d.changed || len(d.until) < before, false
	return changed
}
