package plan

import (
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// The log does not show how long its last leader went on after its last checkpoint. If a majority of the members say that it
// vouched for the log's counts to its end, a silent host has at most a second that they lack. Otherwise any host may have any
// amount, and the new leader must hear them all. Only a host whose first start is not in the log is left out: no leader gives
// it a lease. See journal/decisions/a-count-is-shown-only-when-it-is-known.md.

const (
	// peersTellWithin is how long a restarted agent's peers may take to tell what it has forgotten.
	peersTellWithin = time.Second
	// absentAfter is the silence from which a host is taken to be out of contact.
	absentAfter = 3 * time.Second
)

// A Predecessor is the last leader that the log knows of.
type Predecessor struct {
	Term    uint64
	Vouched bool // It is known to have vouched for the log's counts until it stopped or lost its majority.
	Owed    Owed
}

// Owed names the counts that a leader still waited for. Its successors go on waiting, but not for later coflows.
type Owed struct {
	By   []coflow.Host  // in order
	UpTo coflow.Arrival // of the last coflow
}

// A firstReport is a host's first full one of the term.
type firstReport struct {
	taken     bool
	at        coflow.Time
	restarted bool            // It is from a later agent than the log knew of.
	untold    []coflow.Tenant // those whose counts it left out, and that have had more to tell ever since
}

func (h *host) followFirstReport(now coflow.Time, r *wire.Report) {
	f := &h.first
	if f.taken {
		if h.synced { // After a gap, the rest may have been in the lost report.
			f.untold = slices.DeleteFunc(f.untold, func(t coflow.Tenant) bool { return !slices.Contains(r.MoreAcks, t) })
		}
		return
	}
	f.restarted = f.restarted || !h.isRecorded() && h.recorded.Number != 0
	if r.Full {
		f.taken, f.at, f.untold = true, now, slices.Clone(r.MoreAcks)
	}
}

// Gaps are what a planner may still lack of the counts from before its term. The zero value lacks nothing.
type Gaps struct {
	Hosts   []coflow.Host   // These have yet to be heard, in order.
	Tenants []coflow.Tenant // Some hosts have yet to tell all of their counts.
}

// Gaps returns them as of the reports that have been taken.
func (p *Planner) Gaps(now coflow.Time) (g Gaps) {
	last := p.config.Predecessor
	for _, h := range p.sortedHosts {
		_, owes := slices.BinarySearch(last.Owed.By, h.id)
		owes = owes || !last.Vouched && h.recorded.Number != 0
		if owes || now < h.first.at+p.marksPatience() {
			g.Tenants = append(g.Tenants, h.first.untold...)
		}
		if owes && (!h.first.taken || h.first.restarted && now < h.first.at+peersTellWithin) {
			g.Hosts = append(g.Hosts, h.id)
		}
	}
	slices.Sort(g.Tenants)
	g.Tenants = slices.Compact(g.Tenants)
	return g
}

func (h *host) isHeard(now coflow.Time) bool { return h.seq != 0 && now < h.heardAt+absentAfter }

// dateCounts takes a report before the host's last one is forgotten. When a report is read says nothing of its age, since a busy
// leader or relay leaves reports in their sockets. But it was made after the lease that it names, and after the one before it.
func (p *Planner) dateCounts(now coflow.Time, h *host, r *wire.Report) {
	if h.madeAfter != 0 {
		h.madeAfter = wire.ClockAfter(h.madeAfter, r.SentAt-h.answers)
	}
	if h.leases > 0 && r.Lease == p.fence(h.leases) {
		h.madeAfter = max(h.madeAfter, wire.ClockAfter(h.leasedAt, r.LeaseAge))
	}
	h.madeAfter = min(h.madeAfter, now)
	if h.synced && !r.LacksGrowth && len(r.MoreAcks) == 0 { // A report that keeps to a tenant's rate may leave out bytes of any age.
		h.countedUpTo = h.madeAfter
	}
}

// CountedUpTo returns a time before which no byte was delivered that the next checkpoints lack, between hosts that are in contact.
// It has the reports that had come by reportsUpTo.
func (p *Planner) CountedUpTo(reportsUpTo coflow.Time) coflow.Time {
	upTo := reportsUpTo
	for _, h := range p.sortedHosts {
		if h.seq != 0 && reportsUpTo < h.heardAt+max(absentAfter, p.rules.Lease) {
			upTo = min(upTo, h.countedUpTo)
		}
	}
	for _, s := range p.coflowShards {
		for _, early := range s.early { // No checkpoint has a coflow before its admission.
			upTo = min(upTo, early.since-p.heartbeat())
		}
	}
	if p.backoff >= wire.SheddingBackoff {
		upTo -= (wire.SenderCountHeartbeats - 1) * p.heartbeat()
	}
	return upTo
}
