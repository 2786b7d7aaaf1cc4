package sim

import (
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/lab/raftsim"
	"github.com/shufflefair/shufflefair/internal/lab/record"
)

// schedule puts a fault on the agendas of the nodes that it strikes, and on the record.
func (c *control) schedule(f fault.Fault, machines []*machine) {
	start := warmUp + f.Start
	end := min(warmUp+f.End(), coflow.Never)
	note := record.Fault{Name: string(f.Kind), Start: start, End: end}
	switch {
	case f.Kind == fault.BreakLinks:
		for _, m := range machines {
			m.breakAgain(start, end)
		}
	case f.Kind == fault.HalveUplink:
		c.halveUplink(f.Target, start, end)
		note.Rack = f.Target
	case f.Kind.OnAgent():
		m := machines[f.Target]
		m.agenda.add(start, func() { m.applyFault(f, 1) })
		m.agenda.add(end, func() { m.applyFault(f, -1) })
		c.agenda.add(start, func() { c.noticeHostFault(f, 1) })
		c.agenda.add(end, func() { c.noticeHostFault(f, -1) })
		note.Hosts = []coflow.Host{m.id}
		if f.Kind.StopsAgent() {
			m.confirmed = map[coflow.ID][]*sink{}
		}
		if f.Kind == fault.RewindAgent && c.DiskAge > 0 {
			m.agenda.add(max(start-c.DiskAge, warmUp), func() { m.oldDisks[f] = m.diskAfterKill() })
		}
	default:
		var old raftsim.Disk
		if f.Kind == fault.RewindMember {
			c.agenda.add(max(start-fault.RewindBy, 0), func() { old = c.members[f.Target%len(c.members)].CopyDisk() })
		}
		c.agenda.add(start, func() {
			led := c.led()
			quorum := c.quorum()
			c.agenda.add(end, c.startFault(f, old))
			// Losing the majority during an election leaves agents without a leader just as well.
			if led && !c.led() || quorum && !c.quorum() {
				c.history.AddFault(record.Fault{Name: note.Name, Effect: record.LeaderLost, Start: start, End: c.leaderlessUntil(end)})
			}
		})
	}
	for _, note.Effect = range f.Kind.Effects() {
		c.history.AddFault(note)
	}
}

// leaderlessUntil extends the end of a fault that has just cost the cluster its leader. A member that is down then
// takes no part until it has heard from all the others.
func (c *control) leaderlessUntil(end coflow.Time) coflow.Time {
	if slices.ContainsFunc(c.members, func(m member) bool { return !m.Running() }) {
		for _, m := range c.members {
			end = max(end, m.outUntil)
		}
	}
	return end
}

// noticeHostFault is the part that the jobs and the operator play when a fault of a host starts (1) or ends (-1).
func (c *control) noticeHostFault(f fault.Fault, change int) {
	h := &c.hosts[f.Target]
	h.harmed = h.harmed || f.CostsTasks()
	h.interrupted = h.interrupted || f.Kind.KillsHost() || f.Kind.StopsAgent() || f.Kind == fault.PauseAgent
	if f.Kind.KillsHost() || f.Kind.StopsAgent() {
		c.loseHomes(coflow.Host(f.Target))
	}
	switch {
	case f.Kind.KillsHost():
		h.off += change
	case f.Kind.StopsAgent() || f.Kind == fault.PauseAgent:
		h.agentless += change
	case f.Kind == fault.CutAgent || f.Kind == fault.MuteAgent:
		h.muted += change
	case f.Kind == fault.LowerCapacity:
		h.lowered += change
		c.change(record.Capacity, f.Target)
	}
}

// breakAgain resets the machine's links at a time, and then periodically until the end.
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

// applyFault starts (1) or ends (-1) a fault of the host.
func (m *machine) applyFault(f fault.Fault, change int) {
	switch f.Kind {
	case fault.KillAgent, fault.RestartAgent, fault.WipeAgent, fault.RewindAgent, fault.KillHost, fault.RebootHost:
		if change > 0 {
			m.goDown(f)
		} else {
			m.comeUp(f.Kind)
		}
	case fault.LowerCapacity:
		m.lowered += change
		m.noteCapacity()
	case fault.RetryHere:
		m.retryHere += change
	case fault.RetryElsewhere:
		m.retryElsewhere += change
	case fault.PauseAgent:
		m.paused += change
		if m.paused == 0 {
			m.resume()
		}
	case fault.CutAgent:
		m.mute = m.mute + change
		m.deaf = m.deaf + change
	case fault.MuteAgent:
		m.mute += change
	case fault.DeafenAgent:
		m.deaf += change
	}
}

// startFault starts a fault of the coordinators, and returns what ends it. The disk is the one that it leaves, if any.
func (c *control) startFault(f fault.Fault, old raftsim.Disk) (undo func()) {
	l := c.leader
	switch {
	case f.Kind == fault.LagPlanner:
		c.lagging++
		return func() { c.lagging-- }
	case f.Kind == fault.Tunnels:
		c.tunnelFaults++
		return func() { c.tunnelFaults-- }
	case f.Kind == fault.LateRequests:
		return c.delayRequests()
	case f.Kind == fault.KillCoordinators:
		var undos []func()
		for i := range c.members {
			undos = append(undos, c.startMemberFault(i, f, old))
		}
		return func() {
			for _, undo := range undos {
				undo()
			}
		}
	case f.Kind.OnLeader() && l == nil:
		return func() {}
	case f.Kind == fault.CutLeaderAgents:
		return c.isolate(l.member)
	case f.Kind.OnLeader():
		return c.startMemberFault(l.member, f, old)
	}
	return c.startMemberFault(f.Target%len(c.members), f, old)
}
