package gate

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// A crowded port has no time to spare: its round of probes would grow by all that its agent is late. So it makes up for that
// time, while the windows still bound every 100 ms. See journal/bugs/in-place/a-late-agent-lengthened-a-crowds-round.md.

const (
	// mostMissed is how much it makes up for at once.
	mostMissed = 20 * time.Millisecond
	// madeUpLimit is the capacity limit for madeUpFor afterwards. The bucket then no longer keeps the slack for bytes that pass late.
	madeUpLimit = 1.015
	madeUpFor   = 3 * window
)

// missedTime is that for which a port has lately stood idle because its agent was late.
type missedTime struct {
	idle  time.Duration
	until coflow.Time // when it is forgotten

	limitsUntil coflow.Time // madeUpLimit holds
}

func (m *missedTime) add(from coflow.Time, idle time.Duration) {
	if idle <= 0 {
		return
	}
	if from >= m.until {
		m.idle = 0
	}
	m.idle, m.until = min(m.idle+idle, mostMissed), from+idle+window
}

// makeUp returns how much of a grant of n bytes needs no tokens.
func (g *Gate) makeUp(now coflow.Time, f *Flow, n coflow.Bytes) coflow.Bytes {
	m := &g.missed
	if now >= m.until || !f.AwaitsLargeProbe() || !g.IsCrowded(f) || now-f.coflow.probes.movedAt < longestStill {
		return 0
	}
	n = min(n, g.bucket.rate.Over(m.idle))
	if n > 0 {
		m.idle, m.limitsUntil = max(m.idle-g.bucket.rate.Time(n), 0), now+madeUpFor
	}
	return n
}

// limit takes a capacity limit, and returns the rate that a window may have now.
func (g *Gate) limit(now coflow.Time, usual coflow.Rate) coflow.Rate {
	if now < g.missed.limitsUntil {
		return g.terms.Capacity * madeUpLimit
	}
	return g.terms.Capacity*usual - g.unseenRate()
}
