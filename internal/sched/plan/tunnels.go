package plan

import (
	"fmt"
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// No seal can name a tunnel's flows, and a tunnel opens without a coordinator. So the evidence that a coflow's tunnels
// are over must come from each host that could have one: a report that was made after the seal, and shows nothing of the
// coflow open. Silence is never evidence. A silent host keeps the coflow active until it reports or the coflow is abandoned.

// An awaitedHost is a host whose report a coflow with tunnels still needs.
type awaitedHost struct {
	host   coflow.Host
	tenant coflow.Tenant // the coflow's, if the host is asked for its seal
	since  coflow.Time   // Only a report that was made after this time counts.
	// presumed says that the host is not known to have taken part. It is awaited only because the seal names no hosts.
	presumed bool
}

// awaitHosts makes the coflow wait for the hosts that its seal names, or for all hosts if it names none. Named hosts are
// asked to report at once. Asking all hosts would take two messages for each, so then only their next heartbeats are answered.
func (c *activeCoflow) awaitHosts(now coflow.Time, named []coflow.Host) {
	p := c.shard.planner
	for _, id := range named {
		if c.isExcused(id) {
			continue
		}
		c.awaitedHosts = append(c.awaitedHosts, awaitedHost{host: id, tenant: c.ticket.Tenant, since: now})
		if h := p.hosts[id]; h != nil {
			h.polledAt = now + 1
			p.hostShardOf(id).scheduleLease(h.polledAt, h, atOnce)
		}
	}
	if len(named) == 0 {
		var joinedSince []coflow.Host // These have replaced hosts that had answered the seal.
		for _, v := range p.vanished {
			switch answered := c.isExcused(v.Host); {
			case answered && v.Replaced:
				joinedSince = append(joinedSince, v.By)
			case !answered && c.ticket.Coflow < v.Before:
				c.sealedTooLate = true
			}
		}
		p.polledAt = now + 1
		for _, h := range p.sortedHosts {
			if !c.isExcused(h.id) && !slices.Contains(joinedSince, h.id) {
				c.awaitedHosts = append(c.awaitedHosts, awaitedHost{host: h.id, tenant: c.ticket.Tenant, since: now, presumed: true})
			}
		}
	}
	c.unexcused = c.awaitedHosts
	c.awaitedHosts = slices.Clone(c.unexcused)
}

func (c *activeCoflow) isExcused(id coflow.Host) bool {
	_, excused := slices.BinarySearch(c.settled.Excused, id)
	return excused
}

// excuseHosts saves which hosts have had nothing open since the seal. Such a host may be shut down, so no later leader may
// wait for it. The tallies are saved again with that, since an earlier checkpoint may be lost while this one is not.
func (c *activeCoflow) excuseHosts(among func(awaitedHost) bool) {
	c.awaitedHosts = slices.DeleteFunc(c.awaitedHosts, func(awaited awaitedHost) bool { return among(awaited) && c.shard.planner.hasReported(awaited) })
	before := len(c.newExcused)
	c.unexcused = slices.DeleteFunc(c.unexcused, func(asked awaitedHost) bool {
		if !among(asked) || c.shard.planner.hosts[asked.host] == nil { // A removal is no answer.
			return false
		}
		hc := c.hosts.find(asked.host)
		done := c.shard.planner.hasReported(asked) && (hc == nil || hc.open() == 0) && !c.hasForgotten(asked) &&
			!slices.ContainsFunc(c.awaitedHosts, func(awaited awaitedHost) bool { return awaited.host == asked.host })
		if done {
			c.newExcused = append(c.newExcused, asked.host)
		}
		return done
	})
	if len(c.newExcused) > before {
		c.unsaved = true
		for _, t := range c.tallies.all {
			c.saveTallySoon(t)
		}
	}
}

// excuseBeforeReboots lets the last answers of hosts count, if these reports say that they have lost their records since.
func (p *Planner) excuseBeforeReboots(reports []*wire.Report) {
	if len(p.sealing) == 0 {
		return
	}
	for _, r := range reports {
		h := p.hosts[r.Host]
		if h == nil || !h.inContact || r.Incarnation == h.incarnation || r.Ledger == h.ledger {
			continue
		}
		concerned := func(asked awaitedHost) bool { return asked.host == h.id }
		for _, c := range p.sealing {
			c.excuseHosts(concerned)
		}
	}
}

// hasReported reports whether an awaited host has been heard. Whatever it had open then is in its hostCoflow. An operator
// who removes a host vouches that the host is gone, but not that the tunnels which it is known to have had were delivered.
func (p *Planner) hasReported(awaited awaitedHost) bool {
	h := p.hosts[awaited.host]
	if h == nil {
		return awaited.presumed
	}
	if freshAt, behind := h.behind[awaited.tenant]; behind {
		return freshAt > awaited.since
	}
	return h.freshAt > awaited.since
}

// noteBehind comes before a report renews freshAt, which it does not for these tenants.
func (h *host) noteBehind(tenants []coflow.Tenant) {
	before := h.behind
	h.behind = nil
	for _, t := range tenants {
		if h.behind == nil {
			h.behind = map[coflow.Tenant]coflow.Time{}
		}
		freshAt, was := before[t]
		if !was {
			freshAt = h.freshAt
		}
		h.behind[t] = freshAt
	}
}

func (h *host) isBehind(tenant coflow.Tenant) bool {
	_, behind := h.behind[tenant]
	return behind && h.inContact
}

// finishSealing completes the coflows with tunnels whose awaited hosts have all reported, unless a connection has broken.
func (p *Planner) finishSealing(now coflow.Time) {
	catchingUp := len(p.sealing) > 0 && p.isCatchingUp(now)
	p.sealing = slices.DeleteFunc(p.sealing, func(c *activeCoflow) bool {
		if c.ended.Ended() {
			return true
		}
		if c.inherited && catchingUp {
			return c.ending != nil
		}
		c.failIfLost()
		for len(c.awaitedHosts) > 0 && (p.hasReported(c.awaitedHosts[0]) || c.giveUpIfRemoved(c.awaitedHosts[0].host)) {
			c.awaitedHosts = c.awaitedHosts[1:]
		}
		if len(c.awaitedHosts) == 0 && c.open == 0 && c.allAcked(now) && c.judgeTallies() == nil && !c.awaitsAge() {
			c.failIfForgotten()
			if unspoken, awaited := c.awaitedWord(); awaited && p.hosts[unspoken] == nil {
				c.end(coflow.Failed, p.name(unspoken)+" was removed from the cluster, and the caller who shares its name there had not accepted broken connections")
			} else if !awaited {
				c.end(coflow.Complete, "")
			}
		}
		return c.ending != nil
	})
}

// giveUpIfRemoved ends the wait for a host that took part and will never report.
func (c *activeCoflow) giveUpIfRemoved(id coflow.Host) (removed bool) {
	p := c.shard.planner
	if p.hosts[id] != nil {
		return false
	}
	c.failForLoss(p.name(id) + " took part, and was removed from the cluster before it had answered the seal")
	return true
}

// isCatchingUp reports whether a new leader may still lack a living host's first report. A seal need not name a tunnel's
// exit, and only the last leader knew which exits had flows open, or bytes that no checkpoint holds.
func (p *Planner) isCatchingUp(now coflow.Time) bool {
	return now < p.startedAt+ackGracePeriod && slices.ContainsFunc(p.sortedHosts, func(h *host) bool { return !h.synced })
}

// missingEvidence says which evidence an abandoned coflow was waiting for, as the end of a sentence.
func (c *activeCoflow) missingEvidence() string {
	p := c.shard.planner
	known := slices.IndexFunc(c.awaitedHosts, func(awaited awaitedHost) bool { return !awaited.presumed })
	unsettled := c.tallies.unsettled()
	unspoken, awaitsWord := c.awaitedWord()
	behind := slices.IndexFunc(c.awaitedHosts, func(awaited awaitedHost) bool {
		return p.hosts[awaited.host] != nil && p.hosts[awaited.host].isBehind(awaited.tenant)
	})
	switch {
	case behind >= 0:
		return fmt.Sprintf("; a pool of its tenant on %s has orders that wait: its owner must read its events", p.name(c.awaitedHosts[behind].host))
	case known >= 0 && p.hosts[c.awaitedHosts[known].host] == nil:
		return fmt.Sprintf("; %s took part, and was removed from the cluster", p.name(c.awaitedHosts[known].host))
	case known >= 0:
		return fmt.Sprintf("; %s took part, and has been silent", p.name(c.awaitedHosts[known].host))
	case len(c.awaitedHosts) > 0:
		return fmt.Sprintf("; %s has been silent, and might have a tunnel: name the hosts of the tunnels in the seal", p.name(c.awaitedHosts[0].host))
	case c.seal == nil:
		return "; it was never sealed"
	case c.awaitedFlows > 0:
		return fmt.Sprintf("; %d of the flows in its seal did not arrive", c.awaitedFlows)
	case c.retries.running > 0:
		return fmt.Sprintf("; readers still wait for %d retries", c.retries.running)
	case awaitsWord:
		return fmt.Sprintf("; a connection on %s may have lost bytes, and the caller who shares its name there has not accepted that", p.name(unspoken))
	case unsettled != nil:
		return fmt.Sprintf("; a connection on %s has not been seen to end", p.name(unsettled.Host))
	}
	return ""
}

func (p *Planner) name(id coflow.Host) string {
	if name, known := p.names[id]; known {
		return "host " + name
	}
	return fmt.Sprint("host ", id)
}
