package survey

import (
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// Span is the time over which a tenant is promised its share.
const Span = time.Minute

// A Share is what a tenant has received, beside what the slice entitled it to.
type Share struct {
	Entitled, Received coflow.Bytes
	// Its coflows that have ended Took so long in all, and Waited for the network for so much of that.
	Took, Waited time.Duration
	AtCap        time.Duration // for how long its cap has bound, summed over all ports
}

// Shares are by tenant.
type Shares map[coflow.Tenant]Share

func (s Shares) add(t coflow.Tenant, more Share) {
	was := s[t]
	s[t] = Share{was.Entitled + more.Entitled, was.Received + more.Received, was.Took + more.Took, was.Waited + more.Waited, was.AtCap + more.AtCap}
}

// Count adds what one agent's counters have gained. An agent only ever appends to its list.
func (s Shares) Count(before, after []wire.Share) {
	for i, now := range after {
		var was wire.Share
		if i < len(before) && before[i].Tenant == now.Tenant {
			was = before[i]
		}
		if now != was {
			s.add(now.Tenant, Share{Entitled: max(now.Entitled-was.Entitled, 0), Received: max(now.Received-was.Received, 0), AtCap: max(now.AtCap-was.AtCap, 0)})
		}
	}
}

// A Window sums shares over the last Span.
type Window struct{ slots []slot }

type slot struct {
	until  coflow.Time
	shares Shares
}

// Add takes what has been gained since the last call, and returns the new sums.
func (w *Window) Add(now coflow.Time, gained Shares) Shares {
	w.slots = slices.DeleteFunc(append(w.slots, slot{now, gained}), func(s slot) bool { return now-s.until >= Span })
	sums := Shares{}
	for _, s := range w.slots {
		for t, share := range s.shares {
			sums.add(t, share)
		}
	}
	return sums
}
