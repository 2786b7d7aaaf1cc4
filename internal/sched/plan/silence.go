package plan

// A silent host may be dead, or cut off and still moving flows at the floor. A ticket opens flows on any host, so nobody can tell
// which coflows those are. Silence is therefore no evidence: neither that a coflow is idle, nor that its connections are whole.
//
// Failing a coflow destroys its work, so that waits for every silent host. The job's word waits only for the coflow's own
// witnesses, or else each death would hold up the whole cluster. See journal/decisions/silence-is-no-evidence.md.

import (
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

const (
	// DeadAfter is the silence after which a host is taken to move nothing. No coflow outlives its idle time-out by more.
	DeadAfter = time.Hour
	// witnessPatience is how long the job's word waits for a silent witness, once nothing moves.
	witnessPatience = hostTimeout
)

// noteTold takes a report that leaves none of its host's rows missing.
func (h *host) noteTold(now coflow.Time) {
	if now-h.toldAt >= absentAfter {
		h.returnedAt = now
	}
	h.toldAt = now
}

// isSilent reports whether a host has missed a heartbeat, or has yet to tell this leader all that it knows.
func (p *Planner) isSilent(now coflow.Time, h *host) bool {
	return !h.synced || now-h.toldAt > p.heartbeat()+missingAfter
}

// findHidden lists the hosts that may be moving flows unseen. One whose first start is not in the log has never had a lease.
func (p *Planner) findHidden(now coflow.Time) {
	p.hidden = p.hidden[:0]
	for _, h := range p.sortedHosts {
		if h.recorded.Number != 0 && p.isSilent(now, h) && now-h.toldAt < DeadAfter {
			p.hidden = append(p.hidden, h)
		}
		p.returnedAt = max(p.returnedAt, h.returnedAt)
	}
}

// mayMoveUnseen reports whether any coflow may. A host that has just returned may also have kept seals, which it has yet to repeat.
func (p *Planner) mayMoveUnseen(now coflow.Time) bool {
	isAway := func(h *host) bool { return now-h.toldAt >= MaxSilence }
	return slices.ContainsFunc(p.hidden, isAway) || p.hasJustHadReturn(now)
}

func (p *Planner) hasJustHadReturn(now coflow.Time) bool {
	return p.returnedAt != 0 && now-p.returnedAt < sealGrace
}

// addWitnesses takes hosts that may have had a part in the coflow.
func (c *activeCoflow) addWitnesses(sorted []coflow.Host) {
	if len(c.witnesses) == 0 {
		c.witnesses = sorted
	} else if len(sorted) > 0 {
		all := slices.Concat(c.witnesses, sorted)
		slices.Sort(all)
		c.witnesses = slices.Compact(all)
	}
}

// addEntrances leaves out those that had long been silent when the coflow began, or a job whose list has a dead host could never
// complete. If one does take part, the far end of its connection names it.
func (c *activeCoflow) addEntrances(began coflow.Time, sorted []coflow.Host) {
	if len(sorted) > 0 {
		c.firstEntrance = sorted[0]
	}
	wasGone := func(id coflow.Host) bool {
		h := c.shard.planner.hosts[id]
		return h != nil && began-h.toldAt >= witnessPatience
	}
	if slices.ContainsFunc(sorted, wasGone) {
		sorted = slices.DeleteFunc(slices.Clone(sorted), wasGone)
	}
	c.addWitnesses(sorted)
}

// noteFarEnds skips the coflows of other shards.
func (s *coflowShard) noteFarEnds(ends []wire.FarEnd) {
	for _, end := range ends {
		if c := s.coflows.find(end.Coflow); c != nil {
			if _, known := slices.BinarySearch(c.witnesses, end.Host); !known {
				c.addWitnesses([]coflow.Host{end.Host})
			}
		}
	}
}

// loseSightOf comes before the leader forgets what a host had open. If a new agent is the cause, that one has the last word.
func (c *activeCoflow) loseSightOf(h *host) {
	c.lostSight = true
	if !h.inContact {
		c.addWitnesses([]coflow.Host{h.id})
	}
}

// hostsIn returns the hosts that a checkpoint names. No checkpoint says which of them had connections open.
func hostsIn(saved *Progress) (hosts []coflow.Host) {
	for _, m := range saved.Marks {
		hosts = append(hosts, (m.Sink &^ wire.Sink(0).AsSource()).Host())
	}
	for _, s := range saved.Sinks {
		hosts = append(hosts, (s.Sink &^ wire.Sink(0).AsSource()).Host())
	}
	for _, r := range saved.Tallies {
		hosts = append(hosts, r.Host)
	}
	slices.Sort(hosts)
	return slices.Compact(hosts)
}

// silentWitnesses returns the silent hosts that may know of a break or of unread bytes. A removed host's records are gone, and
// the entrance of a witnessed seal has had its say. It speaks for no other host, since a ticket opens connections that pass it by.
func (c *activeCoflow) silentWitnesses(now coflow.Time) (silent []coflow.Host) {
	p := c.shard.planner
	hear := func(h *host) {
		if h != nil && h.recorded.Number != 0 && p.isSilent(now, h) && !(c.seal != nil && c.seal.Witnessed && h.id == c.firstEntrance) {
			silent = append(silent, h.id)
		}
	}
	for _, id := range c.witnesses {
		hear(p.hosts[id])
	}
	for hc := range c.hosts.all {
		if _, connected := c.openOn[hc.host]; connected || hc.open() > 0 {
			hear(hc.host)
		}
	}
	slices.Sort(silent)
	return slices.Compact(silent)
}

// lostHosts returns the silent and the removed hosts that have had a part in the coflow.
func (c *activeCoflow) lostHosts(now coflow.Time) []coflow.Host {
	p, all := c.shard.planner, slices.Clone(c.witnesses)
	for _, hc := range c.hosts.entries {
		all = append(all, hc.id)
	}
	slices.Sort(all)
	return slices.DeleteFunc(slices.Compact(all), func(id coflow.Host) bool {
		h := p.hosts[id]
		return h != nil && now-h.toldAt < absentAfter
	})
}
