package host

import (
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// An acknowledgement costs a tenant next to nothing, and a few dozen hosts can make more of them than the leader can read.
// So leases say at what rate each tenant's may be reported. The rest wait in their logs, and the leader is told so.

// minAckBurst is how many of a tenant's acknowledgements may leave at once, however low the rate.
const minAckBurst = 1024

// An ackPace is a token bucket for each tenant.
type ackPace struct {
	rate      float64 // for each tenant, a second; 0 for no limit
	tenants   map[coflow.Tenant]*tenantAcks
	reckoned  coflow.Time
	throttled bool // The last report has left some waiting.
}

type tenantAcks struct {
	spent float64
	logs  int // that have yet to take their part of this report
}

// begin prepares a report, for which those logs have entries.
func (p *ackPace) begin(now coflow.Time, logs []*ackLog) {
	for _, t := range p.tenants {
		t.spent = max(t.spent-p.rate*(now-p.reckoned).Seconds(), 0)
	}
	p.reckoned = now
	p.throttled = false
	if p.tenants == nil {
		p.tenants = map[coflow.Tenant]*tenantAcks{}
	}
	for _, l := range logs {
		if p.tenants[l.tenant] == nil {
			p.tenants[l.tenant] = new(tenantAcks)
		}
		p.tenants[l.tenant].logs++
	}
}

// take gives a log its part of what its tenant may still report, but no more than most. It calls next for each entry.
func (p *ackPace) take(l *ackLog, most int, next func()) {
	t := p.tenants[l.tenant]
	part := most
	if p.rate > 0 {
		room := int(max(p.rate*wire.MaxReportGap.Seconds(), minAckBurst) - t.spent)
		part = min(most, (room+t.logs-1)/t.logs)
	}
	t.logs--
	for taken := 0; taken < part && l.reported < l.due; taken++ {
		next()
		if p.rate > 0 {
			t.spent++
		}
	}
	p.throttled = p.throttled || l.reported < l.due
}
