// Package burst finds the coflows in the traffic of one coflow.Source, as one host sees it. No job says where such a
// coflow begins or ends, so each run of busy reviews counts as one.
//
// The reasons are in journal/decisions/inferred-coflows.md.
package burst

import (
	"cmp"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

const (
	// A review in which a source takes less than this part of a port, and does not wait, ends its burst. A server with
	// many small shuffles is never quite idle, and would otherwise sink like one large shuffle.
	light = 1.0 / 8

	// Bursts arrive after every registered coflow, so that leaving the registration out gains nothing. The youngest have had
	// no review yet, and go by their IDs.
	firstArrival coflow.Arrival = 1 << 52
	youngest                    = firstArrival | 1<<51
)

// A Tracker follows one source's bursts. The zero value is between two of them.
type Tracker struct {
	peers   [2]map[coflow.Host]int // by side: how many moving flows each has
	ports   int                    // the most that the burst has had
	heard   coflow.Bytes           // the highest score that a peer has had
	arrival coflow.Arrival         // or 0 between two bursts

	// A burst starts afresh, but only for as many bytes as the pause before it had room for. It then takes on the debt,
	// which is what the source has moved less what it has left unused. So a giant cannot shed its service by pausing.
	earned coflow.Bytes
	debt   [2]coflow.Bytes

	record record

	// These are of the time since the last review.
	passed [2]coflow.Bytes
	waited bool
}

// Moving says that a flow with a peer has begun or ceased to move. It reports whether that has widened the burst.
func (t *Tracker) Moving(side coflow.Side, peer coflow.Host, moving bool) (wider bool) {
	if t.peers[side] == nil {
		t.peers[side] = map[coflow.Host]int{}
	}
	if moving {
		t.peers[side][peer]++
	} else {
		t.peers[side][peer]--
	}
	if t.peers[side][peer] == 0 {
		delete(t.peers[side], peer)
	}
	was := t.ports
	t.ports = max(t.ports, t.portsInUse())
	return t.ports > was
}

// portsInUse counts the peers' ports and this host's. For an all-to-all shuffle that is all of them.
func (t *Tracker) portsInUse() (ports int) {
	for _, peers := range t.peers {
		ports += len(peers) + min(len(peers), 1)
	}
	return ports
}

// Passed counts bytes that have passed one of the host's ports.
func (t *Tracker) Passed(now coflow.Time, side coflow.Side, n coflow.Bytes) {
	t.passed[side] += n
	t.record.note(now)
}

// Waiting says that a flow has long waited for its turn. A burst that is starved is not over.
func (t *Tracker) Waiting() { t.waited = true }

// Hear takes the score that a peer has reached by its own count, and reports whether that is news.
func (t *Tracker) Hear(score coflow.Bytes) (news bool) {
	news = score > t.heard
	t.heard = max(t.heard, score)
	return news
}

// Review ends a period in which a port can carry so many bytes. It takes the source's attained service on each port, and
// returns what counts from now on.
func (t *Tracker) Review(now coflow.Time, capacity coflow.Bytes, attained [2]coflow.Bytes) [2]coflow.Bytes {
	busiest := max(t.passed[coflow.Egress], t.passed[coflow.Ingress])
	var unused coflow.Bytes
	if !t.waited {
		unused = max(capacity-busiest, 0)
	}
	for side, n := range t.passed {
		t.debt[side] = max(t.debt[side]+n-unused, 0)
	}
	isOver := !t.waited && float64(busiest) < light*float64(capacity)
	t.passed, t.waited = [2]coflow.Bytes{}, false
	if isOver {
		if t.arrival != 0 {
			t.earned = 0
		}
		t.earned += unused
		t.arrival, t.heard, t.ports = 0, 0, t.portsInUse()
		return [2]coflow.Bytes{}
	}
	t.arrival = cmp.Or(t.arrival, firstArrival.Add(now))
	t.earned -= busiest
	if t.earned < 0 {
		for side, debt := range t.debt {
			attained[side] = max(attained[side], debt)
		}
	}
	return attained
}

// Ports is the burst's width.
func (t *Tracker) Ports() int { return t.ports }

// Heard is the highest score that a peer has had in this burst.
func (t *Tracker) Heard() coflow.Bytes { return t.heard }

// Arrival is the place by age of the burst of the source with that ID.
func (t *Tracker) Arrival(id coflow.ID) coflow.Arrival {
	if t.arrival == 0 {
		return youngest | coflow.Arrival(uint32(id))
	}
	return t.arrival
}
