package plan

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/policy"
	"github.com/shufflefair/shufflefair/internal/wire"
)

// A message costs the leader far more than its rows do, and commits share its network. So a report is answered only
// when a lease needs renewing, and news of the order travels at a pace that keeps the whole cluster to a budget.

const (
	// A cluster of up to freeHosts can afford every change. Beyond that the gap grows with each host, which keeps the
	// leader's messages about level until the gap is as long as it may be.
	freeHosts  = 500
	gapPerHost = 200 * time.Microsecond
	// centralGapPerHost is for the policies under which gates cannot rank without the leader.
	centralGapPerHost = 9 * time.Microsecond

	// newsWait is the least time from a host's last lease to one that is sent for news alone.
	newsWait = 25 * time.Millisecond
	// lesserNewsWait is the same for news of coflows below the top queues, which last many times as long.
	lesserNewsWait = 60 * time.Millisecond
	// A lease is renewed once this part of its life has passed. The rest must outlast a heartbeat and a failover.
	renewalPart = 5
	// lostAfter is longer than a lease and the report that mentions it take to travel.
	lostAfter = 100 * time.Millisecond
	// youth is the age below which a coflow's terms seldom earn a lease of their own. Most coflows end sooner.
	youth = wire.Heartbeat
	// widePorts is the width from which a young coflow does earn leases, if its job has not stated how wide it is.
	widePorts = 64
)

// A haste says whether a notice deserves a lease of its own.
type haste uint8

const (
	withNextLease haste = iota
	ifContended         // soon, but only to a host with other coflows, and only if the cluster's gap is shorter than youth
	later               // at twice the cluster's gap
	soon                // at the cluster's gap
	urgent              // after newsWait, whatever the cluster's size
	atOnce
)

// SetBackoff asks agents to leave at least d between any two reports, because the planner is overloaded. 0 ends that.
func (p *Planner) SetBackoff(d time.Duration) { p.backoff = d }

// ReportGap is how long leases ask agents to leave between reports of changes.
func (p *Planner) ReportGap() time.Duration {
	gap := time.Duration(len(p.roll)-freeHosts) * gapPerHost
	if p.rules.IsCentral() {
		gap = time.Duration(len(p.roll)) * centralGapPerHost
	}
	return min(max(gap, p.backoff), wire.MaxReportGap)
}

// owe brings a host's next lease forward, as far as the haste calls for.
func (d *desk) owe(now coflow.Time, h *host, haste haste) {
	if haste == withNextLease || !h.contact && h.renews == 0 {
		return
	}
	p := d.planner
	if haste == ifContended && (h.coflows <= 1 || p.ReportGap() >= youth) {
		return
	}
	var wait time.Duration
	switch haste {
	case later:
		wait = max(lesserNewsWait, 2*p.ReportGap())
	case soon, ifContended:
		wait = max(newsWait, p.ReportGap())
	case urgent:
		wait = max(newsWait, p.backoff)
	case atOnce:
		wait = p.backoff / 2 // Agents may not heed the backoff.
	}
	if p.rules.IsCentral() {
		wait = min(wait, max(newsWait, p.ReportGap()))
	}
	due := now
	if h.leases > 0 {
		due = max(now, h.leasedAt+wait)
	}
	if due < h.due {
		h.due = due
		d.owing = append(d.owing, debt{h, due})
		d.fresh++
	}
}

// needsAnswer reports whether a report that has just been taken in calls for a lease.
func (p *Planner) needsAnswer(h *host, r *wire.Report) bool {
	switch {
	case r.Full || r.Floor || !h.synced || p.rules.IsCentral():
		return true
	case h.revision != p.revision || h.moreSeals:
		return true
	case max(h.summonedAt, p.summonedAt) > h.freshAt:
		return true
	}
	// A lease may have been lost without a trace. Then the one that the agent holds is older than the last that was sent.
	lost := r.Lease != p.fence(h.leases) && h.heardAt-h.leasedAt >= lostAfter
	return lost || r.SentAt-h.begins >= p.rules.Lease/renewalPart
}

// hasteOfTerms is how soon a coflow's hosts should hear that it has moved between two queues.
func (e *entry) hasteOfTerms(now coflow.Time, from uint8) haste {
	young := now-e.admittedAt < youth && !e.book.planner.rules.IsCentral()
	top := min(e.queue, from) < policy.TopQueues
	switch {
	case e.queue == from:
		return withNextLease
	case top && e.queue > from && e.ticket.Width == 0 && e.ports >= widePorts: // No gate can tell that it is wide.
		return urgent
	case young:
		return ifContended
	case top:
		return soon
	}
	return later
}

// firstReportsWithin is how long hosts may keep a new coflow to themselves.
func (p *Planner) firstReportsWithin() time.Duration {
	if p.rules.IsCentral() {
		return 0
	}
	return p.CountedWithin()[coflow.Ingress]
}

// CountedWithin is the longest that hosts keep a growing count to themselves, by side.
func (p *Planner) CountedWithin() (within [2]time.Duration) {
	beat := max(wire.Heartbeat, p.ReportGap())
	within[coflow.Egress], within[coflow.Ingress] = beat, beat
	if beat == wire.MaxReportGap {
		within[coflow.Egress] *= wire.SendersRota
	}
	return within
}
