package plan

import (
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// Reports may queue where the leader cannot see them: in a full network, in a relay, or in its own sockets. Its planner is then idle
// while the counts grow old. But leases date each report (dateCounts), so the planner can tell how long it was on its way.
//
// Only what exceeds a host's quickest report counts, so a long path is no queue. And only the median of the hosts counts, so a slow
// rack or an agent that lies slows nobody else.

// transitSample is how many hosts stand for all.
const transitSample = 128

// A transit is how long a host's reports have taken to be read.
type transit struct{ last, least time.Duration }

// noteTransit follows dateCounts.
func (h *host) noteTransit(now coflow.Time) {
	if h.madeAfter == 0 {
		h.transit = transit{}
		return
	}
	t := &h.transit
	t.last = max(now-h.madeAfter, 1)
	if t.least == 0 || t.last < t.least {
		t.least = t.last
	}
}

// ReportDelay is for how long the typical host's last report has queued. It is 0 in a cluster that is too small to fill a network.
func (p *Planner) ReportDelay(now coflow.Time) time.Duration {
	if len(p.sortedHosts) <= fewHosts {
		return 0
	}
	delays := make([]time.Duration, 0, transitSample)
	for i := range transitSample {
		if h := p.sortedHosts[i*len(p.sortedHosts)/transitSample]; h.isHeard(now) {
			delays = append(delays, h.transit.last-h.transit.least)
		}
	}
	if len(delays) == 0 {
		return 0
	}
	slices.Sort(delays)
	return delays[len(delays)/2]
}
