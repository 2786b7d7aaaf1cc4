package sim

import (
	"strconv"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/reach"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/lab/record"
)

// isolate cuts a member from every agent, and returns what ends that.
func (c *control) isolate(index int) (undo func()) {
	m := &c.members[index]
	if m.isolated == 0 {
		m.isolatedAt = c.now
	}
	m.isolated++
	return func() {
		m.isolated--
		if l := c.latest; l != nil && l.member == index { // it may be paused, and lead on afterwards
			l.announce() // the agents dial again
		} else {
			c.renewLinks()
		}
	}
}

// hostsHeard is how many agents a member has heard lately. Their beats are not simulated one by one.
func (c *control) hostsHeard(index int) (count int) {
	if m := c.members[index]; m.isolated > 0 && c.now-m.isolatedAt >= reach.Window {
		return 0
	}
	for h := range c.hosts {
		if !c.isDown(coflow.Host(h)) && c.hosts[h].muted == 0 && (c.memberLinks == nil || c.memberLinks[h][index]) {
			count++
		}
	}
	return count
}

// watchReach lets the production judge decide whether the leader should hand over.
func (l *leader) watchReach() {
	c := l.c
	var judge reach.Tracker
	l.every(reach.Period, func() {
		if c.leader != l {
			return
		}
		var others []reach.Count
		for _, index := range c.healthy() {
			if index != l.member {
				others = append(others, reach.Count{Member: strconv.Itoa(index), Hosts: c.hostsHeard(index)})
			}
		}
		if heir, err := strconv.Atoi(judge.Successor(c.now, c.hostsHeard(l.member), others)); err == nil {
			c.handOver(l, heir)
		}
	})
}

func (c *control) handOver(l *leader, heir int) {
	c.noteHandover()
	l.unreached = true
	l.transfer(heir)
}

// noteHandover puts the beginning or the end of a handover on the record.
func (c *control) noteHandover() {
	c.history.AddFault(record.Fault{Name: string(fault.CutLeaderAgents), Effect: record.LeaderLost, Start: c.now, End: c.now})
}
