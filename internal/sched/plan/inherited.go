package plan

import (
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// Nothing in the log shows how long its last leader went on after its last checkpoint. So each leader tells its hosts whether
// the log's counts are current, and they tell the next. If the counts were, a silent host has at most a second that they lack.
// Otherwise the new leader must hear it. See journal/decisions/a-new-leader-knows-or-waits.md.

const (
	// unknownPatience bounds the wait for a host if nobody knows whether the counts lagged, as after a whole site's restart.
	// It also bounds the wait for a tenant that always has more to tell than its rate allows.
	unknownPatience = 10 * time.Second
	// peersTellWithin is how long a restarted agent's peers may take to tell what it has forgotten.
	peersTellWithin = time.Second
	// absentAfter is the silence from which a host is taken to be out of contact.
	absentAfter = 3 * time.Second
)

// A Predecessor is the last leader that the log knows of.
type Predecessor struct {
	Term uint64
	// ListedAbsent says that it kept Absent, and told hosts how its counts stood. A backup has no such predecessor.
	ListedAbsent bool
	Absent       []coflow.Host // in order; see Planner.Absent
}

// A firstReport is a host's first full one of the term.
type firstReport struct {
	taken           bool
	at              coflow.Time
	restarted       bool            // It is from a later agent than the log knew of.
	current, lagged uint64          // One is the earlier term whose leader last told the host of the counts, by what it said.
	leased          bool            // Its lease had yet to expire, so that word is recent.
	untold          []coflow.Tenant // those whose counts it left out, and that have had more to tell ever since
}

func (p *Planner) followFirstReport(now coflow.Time, h *host, r *wire.Report) {
	f := &h.first
	if f.taken {
		f.untold = slices.DeleteFunc(f.untold, func(t coflow.Tenant) bool { return !slices.Contains(r.MoreAcks, t) })
		return
	}
	switch {
	case r.Lease.Epoch != p.config.Epoch || r.CountsTerm >= p.config.Term:
	case r.CountsLagged:
		f.lagged = r.CountsTerm
	case f.current == 0: // A lease of this term would not make the word recent.
		f.current, f.leased = r.CountsTerm, !r.Floor
	}
	f.restarted = f.restarted || !h.isRecorded() && h.recorded.Number != 0
	if r.Full {
		f.taken, f.at, f.untold = true, now, slices.Clone(r.MoreAcks)
	}
}

// Gaps are what a planner may still lack of the counts from before its term. The zero value lacks nothing.
type Gaps struct {
	Lagged  bool            // Some host knows that the log's counts were old.
	Hosts   []coflow.Host   // Any coflow's count may be short until these have been heard.
	Tenants []coflow.Tenant // Some hosts have yet to tell all of their counts.
}

// Gaps returns them as of the reports that have been taken.
func (p *Planner) Gaps(now coflow.Time) (g Gaps) {
	var lagged, current uint64
	for _, h := range p.sortedHosts {
		lagged, current = max(lagged, h.first.lagged), max(current, h.first.current)
		if now < h.first.at+unknownPatience {
			g.Tenants = append(g.Tenants, h.first.untold...)
		}
	}
	g.Lagged = lagged != 0 && lagged >= current // A warning stands until a later leader has made up for it.
	slices.Sort(g.Tenants)
	g.Tenants = slices.Compact(g.Tenants)

	last, young := &p.config.Predecessor, now < p.startedAt+unknownPatience
	if g.Lagged && (last.ListedAbsent || young) || last.ListedAbsent && young && !p.countsWereCurrent() {
		for _, h := range p.sortedHosts {
			if p.wasInContact(h) && (!h.first.taken || h.first.restarted && now < h.first.at+peersTellWithin) {
				g.Hosts = append(g.Hosts, h.id)
			}
		}
	}
	return g
}

func (p *Planner) wasInContact(h *host) bool {
	_, absent := slices.BinarySearch(p.config.Predecessor.Absent, h.id)
	return h.recorded.Number != 0 && !absent
}

// countsWereCurrent weighs the hosts' words. One that has long heard no leader may have been cut off before a lag began, so
// such words count only from most of those that were in contact.
func (p *Planner) countsWereCurrent() bool {
	var hosts, words int
	for _, h := range p.sortedHosts {
		if !p.wasInContact(h) {
			continue
		}
		vouches := h.first.current >= max(p.config.Predecessor.Term, 1)
		if vouches && h.first.leased {
			return true
		}
		hosts++
		if vouches {
			words++
		}
	}
	return 2*words > hosts
}

// Absent lists the silent hosts that the next leader need not wait for. Those that the log lists already stay until they are
// heard. Others join once the log has all reports from long after their last: it has those that had come by savedUpTo.
func (p *Planner) Absent(now, savedUpTo coflow.Time, listed []coflow.Host) (absent []coflow.Host) {
	for _, h := range p.sortedHosts {
		if h.seq != 0 && now < h.heardAt+absentAfter {
			continue
		}
		if _, stays := slices.BinarySearch(listed, h.id); stays || savedUpTo >= h.heardAt+absentAfter {
			absent = append(absent, h.id)
		}
	}
	return absent
}

// MarksToldWithin is the longest that a receiver waits before it reports a watermark that has risen.
func (p *Planner) MarksToldWithin() time.Duration {
	if p.backoff >= wire.SheddingBackoff {
		return wire.SenderCountHeartbeats * p.heartbeat()
	}
	return p.heartbeat()
}
