package plan

import (
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// Nothing in the log shows how long its last leader went on after its last checkpoint. So each leader tells its hosts and followers
// whether the log's counts are current, and they tell the next. If the counts were, a silent host has at most a second that they lack.
// Otherwise the new leader must hear it. See journal/decisions/a-new-leader-knows-or-waits.md.

const (
	// peersTellWithin is how long a restarted agent's peers may take to tell what it has forgotten.
	peersTellWithin = time.Second
	// wordLife is for how long a leader's last heartbeat shows how its term has ended. It allows for a few failed elections.
	wordLife = 2 * time.Second
	// absentAfter is the silence from which a host is taken to be out of contact.
	absentAfter = 3 * time.Second
)

// A Predecessor is the last leader that the log knows of.
type Predecessor struct {
	Term uint64
	// ListedAbsent says that it kept Absent, and told hosts how its counts stood. A backup has no such predecessor.
	ListedAbsent bool
	Absent       []coflow.Host // in order; see Planner.Absent
	Owed         Owed
}

// Owed names the counts that a leader still waited for. Its successors go on waiting, but not for later coflows.
type Owed struct {
	By   []coflow.Host  // in order
	UpTo coflow.Arrival // of the last coflow
}

// A Word is what a leader's heartbeats say of the log's counts, as its leases do.
type Word uint8

// These values pass between members.
const (
	CountsCurrent Word = 1 + iota
	CountsLag
	CountsLagAndHostReturned
)

// HearLastLeader takes the last Word that this member has had, so that it has a witness even if all hosts have died with that leader.
func (p *Planner) HearLastLeader(term uint64, word Word, age time.Duration) {
	if word != CountsCurrent {
		p.ownWord = firstReport{lagged: term, returned: word == CountsLagAndHostReturned}
	} else {
		p.ownWord = firstReport{current: term, leased: age < wordLife}
	}
}

// A firstReport is a host's first full one of the term.
type firstReport struct {
	taken           bool
	at              coflow.Time
	restarted       bool            // It is from a later agent than the log knew of.
	current, lagged uint64          // One is the earlier term whose leader last told the host of the counts, by what it said.
	leased          bool            // Its lease had yet to expire, so that word is recent.
	returned        bool            // See wire.Lease.HostReturned.
	untold          []coflow.Tenant // those whose counts it left out, and that have had more to tell ever since
}

func (f *firstReport) warnsOfReturn(lastCurrent uint64) bool {
	return f.returned && f.lagged >= lastCurrent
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
		f.lagged, f.returned = r.CountsTerm, r.HostReturned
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
	Lagged   bool            // Some host knows that the log's counts were old.
	Returned bool            // It also knows that the log's list of absent hosts was old.
	Hosts    []coflow.Host   // Any coflow's count may be short until these have been heard.
	Owing    []coflow.Host   // These of the predecessor's Owed have yet to be heard.
	Tenants  []coflow.Tenant // Some hosts have yet to tell all of their counts.
}

// Gaps returns them as of the reports that have been taken.
func (p *Planner) Gaps(now coflow.Time) (g Gaps) {
	lagged, current := p.ownWord.lagged, p.ownWord.current
	for _, h := range p.sortedHosts {
		lagged, current = max(lagged, h.first.lagged), max(current, h.first.current)
		if now < h.first.at+p.marksPatience() {
			g.Tenants = append(g.Tenants, h.first.untold...)
		}
	}
	g.Lagged = lagged != 0 && lagged >= current // A warning stands until a later leader has made up for it.
	slices.Sort(g.Tenants)
	g.Tenants = slices.Compact(g.Tenants)

	g.Returned = p.ownWord.warnsOfReturn(current) || slices.ContainsFunc(p.sortedHosts, func(h *host) bool { return h.first.warnsOfReturn(current) })
	mayLack := g.Lagged || p.config.Predecessor.ListedAbsent && !p.countsWereCurrent()
	for _, h := range p.sortedHosts {
		if h.first.taken && (!h.first.restarted || now >= h.first.at+peersTellWithin) {
			continue
		}
		if mayLack && (g.Returned || p.wasInContact(h)) {
			g.Hosts = append(g.Hosts, h.id)
		}
		if _, owes := slices.BinarySearch(p.config.Predecessor.Owed.By, h.id); owes {
			g.Owing = append(g.Owing, h.id)
		}
	}
	return g
}

func (p *Planner) wasInContact(h *host) bool { return h.isExpected(p.config.Predecessor.Absent) }

// isExpected reports whether a log with that list of absent hosts takes the host to be in contact.
func (h *host) isExpected(absent []coflow.Host) bool {
	_, listed := slices.BinarySearch(absent, h.id)
	return h.recorded.Number != 0 && !listed
}

// Unexpected lists the hosts that are absent or have never started, in order.
func (p *Planner) Unexpected(absent []coflow.Host) (hosts []coflow.Host) {
	for _, h := range p.sortedHosts {
		if !h.isExpected(absent) {
			hosts = append(hosts, h.id)
		}
	}
	return hosts
}

// HasUnsavedFrom reports whether any of some hosts has been heard too lately to be absent from a log that has the reports up to savedUpTo.
func (p *Planner) HasUnsavedFrom(savedUpTo coflow.Time, hosts []coflow.Host) bool {
	return slices.ContainsFunc(hosts, func(id coflow.Host) bool { return p.hosts[id].isHeard(savedUpTo) })
}

func (h *host) isHeard(now coflow.Time) bool { return h.seq != 0 && now < h.heardAt+absentAfter }

// countsWereCurrent weighs the hosts' words. One that has long heard no leader may have been cut off before a lag began, so
// such words count only from most of those that were in contact.
func (p *Planner) countsWereCurrent() bool {
	lastTerm := max(p.config.Predecessor.Term, 1)
	if p.ownWord.leased && p.ownWord.current >= lastTerm {
		return true
	}
	var hosts, words int
	for _, h := range p.sortedHosts {
		if !p.wasInContact(h) {
			continue
		}
		vouches := h.first.current >= lastTerm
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
		if h.isHeard(now) {
			continue
		}
		if _, stays := slices.BinarySearch(listed, h.id); stays || savedUpTo >= h.heardAt+absentAfter {
			absent = append(absent, h.id)
		}
	}
	return absent
}

// CountedUpTo returns a time before which no byte was delivered that the planner lacks, between hosts that are in contact. It has
// the reports that had come by reportsUpTo. A report that keeps to a tenant's rate may leave out bytes of any age since the last
// that did not.
func (p *Planner) CountedUpTo(reportsUpTo coflow.Time) coflow.Time {
	upTo := reportsUpTo
	for _, h := range p.sortedHosts {
		if len(h.moreAcks) > 0 && reportsUpTo < h.heardAt+absentAfter {
			upTo = min(upTo, h.behindSince)
		}
	}
	if p.backoff >= wire.SheddingBackoff {
		return upTo - wire.SenderCountHeartbeats*p.heartbeat()
	}
	return upTo - p.heartbeat()
}
