package sim

import (
	"slices"
	"strconv"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/reach"
)

// In a large cluster each agent is linked to a majority of the members, and followers relay. The links and the agents'
// patience are those of package reach. A report or a lease is lost if a fault touches its relay, or the relay's path.

// noWay is the way of an agent that has none to the leader.
const noWay = -1

// linksOf returns, for each host, whether it is linked to each member. It returns nil for a cluster that needs no relays.
func linksOf(c Config) (links [][Members]bool) {
	hosts := c.Workload.Hosts
	if c.Relays {
		hosts = max(hosts, reach.LargeCluster+1)
	}
	unlinked := reach.Unlinked(hosts, Members)
	if unlinked == 0 {
		return nil
	}
	var names []string
	for m := range Members {
		names = append(names, strconv.Itoa(m))
	}
	links = make([][Members]bool, c.Workload.Hosts)
	for h := range links {
		for _, name := range reach.Links(coflow.Host(h), names, unlinked) {
			links[h][slices.Index(names, name)] = true
		}
	}
	return links
}

// A leadership is what a member tells its agents: the leader that it is or relays to, or nil if their connections have closed.
type leadership struct {
	member int
	leader *leader
}

// tellLinked has a member say which leader it stands for, if it can.
func (c *control) tellLinked(member int, l *leader) {
	m := &c.members[member]
	if m.dead > 0 {
		l = nil
	} else if l == nil || m.isolated > 0 || !l.hearsThrough(member) && member != l.member {
		return
	}
	for h := range c.memberLinks {
		if c.memberLinks[h][member] {
			c.tell(coflow.Host(h), c.hop+c.between(0, c.announcementSpread()), leadership{member, l})
		}
	}
}

// renewLinks follows a change in the faults of any member.
func (c *control) renewLinks() {
	if c.memberLinks != nil {
		for member := range c.members {
			c.tellLinked(member, c.latest)
		}
	}
}

// hearsThrough reports whether the agents of a member reach the leader, and it them.
func (l *leader) hearsThrough(member int) bool {
	own, via := &l.c.members[l.member], &l.c.members[member]
	return via.isolated == 0 && (member == l.member || via.dead+via.paused+via.mute+via.deaf+own.mute+own.deaf == 0)
}

// detour is how much longer a member makes the way to the leader.
func (l *leader) detour(member int) time.Duration {
	if member == l.member {
		return 0
	}
	return l.c.hop
}

// ways are an agent's connections to members.
type ways struct {
	claims     [Members]*leader
	via        int // the member that reports go to, or noWay
	answeredAt coflow.Time
}

func (m *machine) hearLeadership(said leadership) {
	l := said.leader
	known := m.claims[said.member] == l
	m.claims[said.member] = l
	switch {
	case l == nil && m.via == said.member:
		m.via = noWay
		m.tryNextWay()
	case l == nil || m.leader != nil && l.term < m.leader.term || known && m.via != noWay:
	case l != m.leader || m.via == noWay:
		m.leader = l
		m.follow(said.member)
	case said.member == l.member:
		m.via = said.member
	}
}

// avoidSilence is called before each report.
func (m *machine) avoidSilence() {
	if m.memberLinks != nil && m.local-m.answeredAt >= reach.Patience(m.settings.Lease) {
		m.answeredAt = m.local
		m.later(m.tryNextWay)
	}
}

func (m *machine) tryNextWay() {
	for step := 1; step <= Members; step++ {
		if member := (m.via + step) % Members; member != m.via && m.leader != nil && m.claims[member] == m.leader {
			m.follow(member)
			return
		}
	}
}

func (m *machine) follow(member int) {
	m.via, m.answeredAt = member, m.local
	if m.core != nil {
		m.core.LeaderChanged(m.local)
	}
}
