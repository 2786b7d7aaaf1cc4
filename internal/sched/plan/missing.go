package plan

import (
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// Crowded hosts withhold watermarks for as long as the receivers' sums stand in for them. An idle flow would not notice that its
// other host has died, so the leader says which hosts are missing, and those that share watermarks with them tell these.
const (
	// marksPerHeartbeat is how many watermarks of moving flows the leader reads in a heartbeat.
	marksPerHeartbeat = 1 << 17
	// missingAfter is by how much a host must have missed its heartbeat, and missingFor how long it then comes before others.
	missingAfter, missingFor = 150 * time.Millisecond, 10 * time.Second
	// maxMissing is more than a rack. If more hosts are silent, the likely cause is a failover or the leader's own load,
	// which all their watermarks would only make worse.
	maxMissing    = 64
	missingPeriod = 50 * time.Millisecond
	// missingGapPerHost spaces out the rounds of leases that tell of missing hosts, to 100,000 leases a second.
	missingGapPerHost = 10 * time.Microsecond
)

// markBudget divides marksPerHeartbeat among all hosts.
func (p *Planner) markBudget() uint32 {
	return uint32(max(marksPerHeartbeat/max(len(p.sortedHosts), 1), 1))
}

// findMissing lists the missing hosts, and hurries the crowded hosts' leases if any is new.
func (p *Planner) findMissing(now coflow.Time) {
	p.nextMissing = now + missingPeriod
	silentAfter := p.heartbeat() + missingAfter
	var missing, longSilent []coflow.Host
	for _, h := range p.sortedHosts {
		silence := now - h.heardAt
		if h.seq == 0 { // It may still be looking for this leader.
			silence -= ackGracePeriod
		}
		restarted := h.startedAt > 0 && now-h.startedAt < missingFor
		if silence > silentAfter && silence < missingFor || restarted {
			missing = append(missing, h.id)
		} else if silence >= missingFor && len(longSilent) < maxMissing { // It may be cut off, and still be receiving.
			longSilent = append(longSilent, h.id)
		}
	}
	missing = append(missing, longSilent[:min(len(longSilent), max(maxMissing-len(missing), 0))]...)
	if len(missing) > maxMissing {
		missing = nil
	}
	p.newMissing = slices.DeleteFunc(slices.Clone(missing), func(id coflow.Host) bool {
		return slices.Contains(p.missing, id) && !slices.Contains(p.newMissing, id)
	})
	p.missing = missing
	if len(p.newMissing) == 0 || now < p.nextMissingLeases {
		return
	}
	p.newMissing = nil
	p.nextMissingLeases = now + time.Duration(len(p.sortedHosts))*missingGapPerHost
	for _, h := range p.sortedHosts {
		if h.crowded {
			p.hostShardOf(h.id).scheduleLease(now, h, urgent)
		}
	}
}
