// Package quota keeps what a host reports of each tenant to a rate.
//
// An acknowledgement costs a tenant next to nothing, and a few dozen hosts can make more of them than the leader can read.
// So leases say at what rate each tenant's may be reported. The rest wait in their logs, and the leader is told so.
// A tenant's watermarks keep to the same rate, with a bucket of their own, so that neither kind holds up the other.
// So do its rows, at a higher rate: see rows.go in package host.
package quota

import (
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// MinBurst is how many of a tenant's acknowledgements may leave at once, however low the rate.
const MinBurst = 1024

// RowsPerAck is the rate of rows, as a multiple of that of acknowledgements. A coflow that moves usually takes a row and a sum.
const RowsPerAck = 2

// Buckets are token buckets for each tenant.
type Buckets struct {
	rate     uint32         // as in the last lease
	rates    []wire.AckRate // likewise
	tenants  map[coflow.Tenant]*tenantAcks
	reckoned coflow.Time

	// These describe the last report.
	waiting []coflow.Tenant // It has left some of theirs.
	crowded bool            // It had no room for some that their rate allowed.
}

type tenantAcks struct {
	spent, spentOnMarks, spentOnRows float64
	logs                             int // that have yet to take their part of this report
}

// rateOf returns how many of a tenant's acknowledgements may leave in a second, or 0 for any number.
func (p *Buckets) rateOf(tenant coflow.Tenant) float64 {
	if i := slices.IndexFunc(p.rates, func(r wire.AckRate) bool { return r.Tenant == tenant }); i >= 0 {
		return float64(p.rates[i].Rate)
	}
	return float64(p.rate)
}

// ackBurst lets a rate be reached with reports as far apart as they can be.
func ackBurst(rate float64) float64 { return max(rate*wire.MaxReportGap.Seconds(), MinBurst) }

// Hear takes a lease's rates, and reports whether that of a waiting tenant has at least doubled.
func (p *Buckets) Hear(l *wire.Lease) (raised bool) {
	old := *p
	p.rate, p.rates = l.AckRate, slices.Clone(l.AckRates)
	return slices.ContainsFunc(p.waiting, func(t coflow.Tenant) bool { return p.rateOf(t) >= 2*old.rateOf(t) })
}

// Begin prepares a report.
func (p *Buckets) Begin(now coflow.Time) {
	for tenant, t := range p.tenants {
		rate := p.rateOf(tenant) // What was spent at a higher rate is no debt.
		earned := rate * (now - p.reckoned).Seconds()
		t.spent = max(min(t.spent, ackBurst(rate))-earned, 0)
		t.spentOnMarks = max(min(t.spentOnMarks, ackBurst(rate))-earned, 0)
		t.spentOnRows = max(min(t.spentOnRows, ackBurst(RowsPerAck*rate))-RowsPerAck*earned, 0)
	}
	p.reckoned = now
	p.waiting = nil
	p.crowded = false
}

func (p *Buckets) of(tenant coflow.Tenant) *tenantAcks {
	t := p.tenants[tenant]
	if t == nil {
		if p.tenants == nil {
			p.tenants = map[coflow.Tenant]*tenantAcks{}
		}
		t = new(tenantAcks)
		p.tenants[tenant] = t
	}
	return t
}

// TakeMark reports whether one more of a tenant's watermarks may leave.
func (p *Buckets) TakeMark(tenant coflow.Tenant) bool {
	rate := p.rateOf(tenant)
	if rate == 0 {
		return true
	}
	t := p.of(tenant)
	if t.spentOnMarks+1 > ackBurst(rate) {
		p.NoteWaiting(tenant)
		return false
	}
	t.spentOnMarks++
	return true
}

// AllowsRows reports whether one more of a tenant's coflows may be told of. If not, the tenant is waiting.
func (p *Buckets) AllowsRows(tenant coflow.Tenant) bool {
	rate := p.rateOf(tenant)
	if rate == 0 || p.of(tenant).spentOnRows < ackBurst(RowsPerAck*rate) {
		return true
	}
	p.NoteWaiting(tenant)
	return false
}

// SpendRows counts rows, sums or tallies that have left.
func (p *Buckets) SpendRows(tenant coflow.Tenant, n int) { p.of(tenant).spentOnRows += float64(n) }

// ExpectAcks comes once for each log that has entries for the report, before any takes its part.
func (p *Buckets) ExpectAcks(tenant coflow.Tenant) { p.of(tenant).logs++ }

// TakeAcks gives a log its part of what its tenant may still report, but no more than most. It calls next for each entry,
// which says whether more follow, and reports whether any is left.
func (p *Buckets) TakeAcks(tenant coflow.Tenant, most int, next func() bool) (left bool) {
	t := p.tenants[tenant]
	rate := p.rateOf(tenant)
	part := most
	if rate > 0 {
		room := int(ackBurst(rate) - t.spent)
		part = min(most, (room+t.logs-1)/t.logs)
	}
	t.logs--
	left = true
	for taken := 0; taken < part && left; taken++ {
		left = next()
		if rate > 0 {
			t.spent++
		}
	}
	if left {
		p.crowded = p.crowded || part == most
		p.NoteWaiting(tenant)
	}
	return left
}

// NoteWaiting says that the report has left out something of a tenant's.
func (p *Buckets) NoteWaiting(tenant coflow.Tenant) {
	if !slices.Contains(p.waiting, tenant) {
		p.waiting = append(p.waiting, tenant)
	}
}

// Waiting returns the tenants of which the report has left something out.
func (p *Buckets) Waiting() []coflow.Tenant { return p.waiting }

// LackedRoom reports whether the report had no room for some acknowledgements that their rate allowed.
func (p *Buckets) LackedRoom() bool { return p.crowded }
