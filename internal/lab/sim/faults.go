package sim

import (
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/lab/record"
)

// schedule puts a fault on the agendas of the nodes that it strikes.
func (c *control) schedule(f fault.Fault, machines []*machine) {
	start, end := warmUp+f.Start, min(warmUp+f.End(), coflow.Never)
	note := record.Fault{Name: string(f.Kind), Start: start, End: end}
	switch {
	case f.Kind == fault.BreakLinks:
		for _, m := range machines {
			m.breakAgain(start, end)
		}
		note.Effect = record.PathBroken
	case f.Kind.OnAgent():
		m := machines[f.Target]
		m.agenda.add(start, func() { m.suffer(f.Kind, 1) })
		m.agenda.add(end, func() { m.suffer(f.Kind, -1) })
		note.Effect, note.Hosts = record.AgentCut, []coflow.Host{m.id}
		if f.Kind == fault.KillAgent {
			note.Effect, m.confirmed = record.AgentKilled, map[coflow.ID][]*sink{}
		} else if f.Kind == fault.PauseAgent {
			note.Effect = record.AgentPaused
		}
	default:
		c.agenda.add(start, func() {
			led, quorum := c.leader != nil, c.quorum()
			c.agenda.add(end, c.suffer(f))
			// Losing the majority during an election leaves agents without a leader just as well.
			if note.Effect = record.LeaderLost; led && c.leader == nil || quorum && !c.quorum() {
				c.history.AddFault(note)
			}
		})
		note.Effect = record.Coordinators
	}
	c.history.AddFault(note)
}

func (m *machine) breakAgain(at, end coflow.Time) {
	m.agenda.add(at, func() {
		if m.running() {
			m.breakLinks()
		}
		if at+fault.BreakEvery < end {
			m.breakAgain(at+fault.BreakEvery, end)
		}
	})
}

// suffer starts (1) or ends (-1) a fault of the agent.
func (m *machine) suffer(kind fault.Kind, change int) {
	switch kind {
	case fault.KillAgent:
		if m.dead += change; m.dead == 0 {
			m.start()
		} else if m.core != nil {
			m.kill()
		}
	case fault.PauseAgent:
		if m.paused += change; m.paused == 0 {
			m.resume()
		}
	case fault.CutAgent:
		m.mute, m.deaf = m.mute+change, m.deaf+change
	case fault.MuteAgent:
		m.mute += change
	case fault.DeafenAgent:
		m.deaf += change
	}
}

// suffer starts a fault of the coordinators, and returns what ends it.
func (c *control) suffer(f fault.Fault) (undo func()) {
	l, struck := c.leader, []int{f.Target % len(c.members)}
	switch {
	case f.Kind == fault.LagPlanner:
		c.lagging++
		return func() { c.lagging-- }
	case f.Kind == fault.SlowDisk:
		c.members[struck[0]].slow++
		return func() { c.members[struck[0]].slow-- }
	case f.Kind == fault.KillCoordinators:
		struck = struck[:0]
		for i := range c.members {
			struck = append(struck, i)
		}
	case f.Kind.OnLeader() && l == nil:
		return func() {}
	case f.Kind.OnLeader():
		struck[0] = l.member
	}
	for _, i := range struck {
		c.members[i].out++
		if l != nil && l.member == i {
			l.frozen = f.Kind == fault.PauseLeader
			l.gone = !f.Kind.OnLeader() || f.Kind == fault.KillLeader
		}
	}
	c.reconsider()
	return func() {
		for _, i := range struck {
			c.members[i].out--
		}
		if f.Kind == fault.PauseLeader { // it wakes believing that it still leads
			l.frozen = false
			c.after(deposedFor, func() { l.gone = true })
		}
		c.reconsider()
	}
}
