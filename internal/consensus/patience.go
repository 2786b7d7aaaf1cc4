package consensus

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// A follower gives up sooner on a leader whose heartbeats have long been punctual. Busy cores make them late well before they
// stop them for so long, and then the whole ElectionTimeout applies. See journal/decisions/a-punctual-leader.md.
const (
	shortTimeout = 150 * time.Millisecond // It outlasts a heartbeat and the 100 ms for which a CPU quota stops a process.
	lateGap      = 2 * heartbeatPeriod

	// The calm that earns shortTimeout grows whenever that has run out, since the leader may only have stalled.
	leastCalm, mostCalm, calmGrowth = 10 * time.Second, 4 * time.Hour, 8
)

// A patience is how long a follower waits for its leader. Its times are on the running clock.
type patience struct {
	heardAt, calmSince coflow.Time
	calmNeeded         time.Duration // beyond leastCalm
	isShort            bool
}

// hear takes a leader's message, and returns how long to wait for the next.
func (p *patience) hear(now coflow.Time) time.Duration {
	gap := now - p.heardAt
	switch {
	case p.isShort && gap >= shortTimeout:
		p.calmNeeded = min(calmGrowth*(leastCalm+p.calmNeeded), mostCalm) - leastCalm
	case now-p.calmSince > calmGrowth*mostCalm:
		p.calmNeeded = 0
	}
	if gap > lateGap {
		p.calmSince = now
	}
	p.heardAt, p.isShort = now, now-p.calmSince >= leastCalm+p.calmNeeded
	if p.isShort {
		return shortTimeout
	}
	return ElectionTimeout
}
