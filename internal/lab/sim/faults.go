package sim

import (
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/lab/record"
	"github.com/shufflefair/shufflefair/internal/registry"
)

// schedule puts a fault on the agendas of the nodes that it strikes, and on the record.
func (c *control) schedule(f fault.Fault, machines []*machine) {
	start, end := warmUp+f.Start, min(warmUp+f.End(), coflow.Never)
	note := record.Fault{Name: string(f.Kind), Start: start, End: end}
	switch {
	case f.Kind == fault.BreakLinks:
		for _, m := range machines {
			m.breakAgain(start, end)
		}
	case f.Kind.OnAgent():
		m := machines[f.Target]
		m.agenda.add(start, func() { m.suffer(f, 1) })
		m.agenda.add(end, func() { m.suffer(f, -1) })
		c.agenda.add(start, func() { c.notice(f, 1) })
		c.agenda.add(end, func() { c.notice(f, -1) })
		note.Hosts = []coflow.Host{m.id}
		if f.Kind.StopsAgent() {
			m.confirmed = map[coflow.ID][]*sink{}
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
	}
	for _, note.Effect = range f.Kind.Effects() {
		c.history.AddFault(note)
	}
}

// notice is the part that the jobs and the operator play when a fault of a host starts (1) or ends (-1).
func (c *control) notice(f fault.Fault, change int) {
	h := &c.hosts[f.Target]
	h.harmed = h.harmed || f.CostsTasks()
	switch {
	case f.Kind.KillsHost():
		h.off += change
	case f.Kind.StopsAgent() || f.Kind == fault.PauseAgent:
		h.agentless += change
	case f.Kind == fault.CutAgent || f.Kind == fault.MuteAgent:
		h.muted += change
	case f.Kind == fault.LowerCapacity:
		h.lowered += change
		c.setCapacity(coflow.Host(f.Target))
	}
}

// setCapacity changes a host's capacity as an operator would, and tries again until a leader has committed that.
func (c *control) setCapacity(id coflow.Host) {
	c.whenLed(func() {
		setup := c.registry.Setup()
		host, _ := setup.Host(id)
		host.Capacity = fault.Capacity(c.Workload.Link, c.hosts[id].lowered)
		c.leader.propose(registry.Configure{Revision: setup.Revision, Hosts: []registry.Host{host}}, func(_ registry.Coflow, err error) {
			if err != nil {
				c.after(c.hop, func() { c.setCapacity(id) })
			}
		})
	})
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

// suffer starts (1) or ends (-1) a fault of the host.
func (m *machine) suffer(f fault.Fault, change int) {
	switch f.Kind {
	case fault.KillAgent, fault.RestartAgent, fault.WipeAgent, fault.RewindAgent, fault.KillHost, fault.RebootHost:
		if change > 0 {
			m.goDown(f)
		} else {
			m.comeUp(f.Kind)
		}
	case fault.LowerCapacity:
		m.lowered += change
		m.app.CapacitySet(fault.Capacity(m.Workload.Link, m.lowered))
	case fault.RetryHere:
		m.retryHere += change
	case fault.RetryElsewhere:
		m.retryElsewhere += change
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
	case f.Kind == fault.Tunnels:
		c.tunnelling++
		return func() { c.tunnelling-- }
	case f.Kind == fault.LateRequests:
		return c.delayRequests()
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
	case f.Kind == fault.CutLeaderAgents:
		return c.isolate(l.member)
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
