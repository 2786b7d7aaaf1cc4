package audit

import (
	"cmp"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/record"
)

const (
	// noticeWithin is how long a cluster in good health may take to notice what has happened. It is well over a failover
	// and well under the minute of the time-outs, so that whatever waits for one of those is caught.
	noticeWithin = 15 * time.Second
	// inFlight is how long before a coflow is seen to fail its bytes must have stopped, if it failed for being still.
	inFlight = 5 * time.Second
)

// checkEnding checks the parts of complete_after_ack that only long faults, tunnels and retries put to the test.
func (m *merge) checkEnding(s *coflowRecord, t *tally) {
	if len(s.flows) == 0 || s.horizon != coflow.Never || m.clockError == anySkew {
		return
	}
	seal := slices.IndexFunc(s.calls, func(c record.Call) bool { return c.Op == record.Seal && c.Result != record.Refused })
	if seal >= 0 {
		m.checkNothingDelivers(s, s.calls[seal], t)
		m.checkDeliveredTunnels(s, s.calls[seal], t)
		m.checkNothingLost(s, s.calls[seal], t)
		m.checkEndsPromptly(s, t)
	}
	m.checkFailureHasCause(s, t)
	m.checkDoubtHasCause(s, t)
}

// checkNothingDelivers finds a coflow that was shown complete while a tunnel from before its seal was still under way.
func (m *merge) checkNothingDelivers(s *coflowRecord, seal record.Call, t *tally) {
	complete := firstSeen(s.calls, func(state coflow.State) bool { return state == coflow.Complete })
	for i := 0; i < len(s.flows) && complete != coflow.Never; i++ {
		f := &s.flows[i]
		if f.isTunnel() && f.out != nil && f.in != nil && f.out.opened+m.clockError < seal.Start && f.underWay(complete+m.clockError) {
			t.breach(complete, "coflow %d was shown complete while its tunnel from host %d to host %d was still delivering", s.id, f.src, f.dst)
			return
		}
	}
}

// firstDelivered is when a job first heard that the coflow is delivered, or coflow.Never.
func (s *coflowRecord) firstDelivered() coflow.Time {
	first := coflow.Never
	for _, c := range s.calls {
		if c.Delivered {
			first = min(first, c.End)
		}
	}
	return first
}

// checkDeliveredTunnels finds a tunnel from before the seal that was still under way when its coflow was shown delivered.
func (m *merge) checkDeliveredTunnels(s *coflowRecord, seal record.Call, t *tally) {
	delivered := s.firstDelivered()
	for i := 0; i < len(s.flows) && delivered != coflow.Never; i++ {
		f := &s.flows[i]
		if f.isTunnel() && f.out != nil && f.in != nil && f.out.opened+m.clockError < seal.Start && f.underWay(delivered+m.clockError) {
			t.breach(delivered, "coflow %d was shown delivered while its tunnel from host %d to host %d was still delivering", s.id, f.src, f.dst)
			return
		}
	}
}

// checkNothingLost finds a complete or delivered coflow with a tunnel that carried some of its bytes, and never delivered all.
func (m *merge) checkNothingLost(s *coflowRecord, seal record.Call, t *tally) {
	complete := min(s.firstDelivered(), firstSeen(s.calls, func(state coflow.State) bool { return state == coflow.Complete }))
	for i := range s.flows {
		f := &s.flows[i]
		if complete == coflow.Never || !f.isTunnel() || f.out == nil || f.out.opened+m.clockError >= seal.Start {
			continue
		}
		if (f.taken() > 0 || f.out.sent.total > 0) && f.taken() < f.out.ready.total {
			t.breach(complete, "coflow %d was shown complete or delivered, and its tunnel from host %d to host %d delivered only %d of %d bytes",
				s.id, f.src, f.dst, f.taken(), f.out.ready.total)
			return
		}
	}
}

// underWay reports whether a flow delivered bytes after a time, or still lacked some then and had both of its ends.
func (f *flow) underWay(at coflow.Time) bool {
	return f.in.taken.last() > at || min(f.out.ended, f.in.ended, f.wholeAt()) > at
}

// checkEndsPromptly finds a sealed coflow that went on waiting after all of its flows had ended well, though its own
// hosts and the coordinators were in good health, and no fault had destroyed the evidence.
func (m *merge) checkEndsPromptly(s *coflowRecord, t *tally) {
	done := coflow.Never
	waited := lastSeenLive(s.calls)
	for _, c := range s.calls {
		if c.Op == record.Seal && c.Result == record.Answered && s.arrivedAt(c) != coflow.Never {
			done = min(done, c.End)
		}
		if c.Op == record.Wait && c.Result == record.Answered && c.End-c.Start > noticeWithin {
			waited = max(waited, c.End)
		}
	}
	for i := range s.flows {
		if f := &s.flows[i]; f.out != nil && f.in != nil {
			done = max(done, f.out.ended, f.in.ended)
		} else {
			return
		}
	}
	if waited-done < noticeWithin || m.harmed(s, waited) {
		return
	}
	trouble := m.troubleOf(s.flows, record.AgentKilled, record.AgentPaused, record.AgentCut, record.PathBroken, record.Coordinators)
	if calm := m.longestCalm(span{done, waited}, trouble); calm.to-calm.from > noticeWithin {
		t.breach(calm.from, "coflow %d was sealed and all its flows had ended, but it was still active %v later", s.id, calm.to-calm.from)
	}
}

// checkFailureHasCause finds a healthy coflow that was failed. A failure has a cause if a fault has harmed one of its
// hosts or broken one of its connections, or if no leader could have seen it move
// for as long as the system waits for a job.
func (m *merge) checkFailureHasCause(s *coflowRecord, t *tally) {
	failed := firstSeen(s.calls, func(state coflow.State) bool { return state == coflow.Failed })
	if failed == coflow.Never || m.run.Policy != coflow.Default.String() || m.brokeConnection(s, failed) || m.exitGaveUp(s, failed) {
		return
	}
	var moving []span
	began := s.calls[0].Start
	for i := range s.flows {
		if f := &s.flows[i]; f.in != nil {
			began = min(began, f.in.opened) // It may have had a provisional ticket.
			moving = append(moving, m.seenToMove(f)...)
		}
	}
	still := spans{{began, failed}}.minus(union(moving))
	lasted := func(d time.Duration, by coflow.Time) bool {
		return slices.ContainsFunc(still, func(x span) bool { return x.to-x.from >= d && x.to >= by })
	}
	abandoned := lasted(cmp.Or(m.run.Idle, defaultIdle)-inFlight, always)
	if !abandoned && !(m.harmed(s, failed) && lasted(rollbackLimit, failed-inFlight)) {
		i := slices.IndexFunc(s.calls, func(c record.Call) bool { return c.State == coflow.Failed })
		t.breach(failed, "coflow %d was failed, though it was moving or nothing had harmed it: %s", s.id, s.calls[i].Reason)
	}
}

// brokeConnection reports whether, before a time, a fault had broken one of a coflow's connections or hidden its fate.
func (m *merge) brokeConnection(s *coflowRecord, before coflow.Time) bool {
	for i := range s.flows {
		f := &s.flows[i]
		if !f.isTunnel() || f.out == nil {
			continue
		}
		broke := !f.out.clean && f.out.ended <= before+m.clockError
		for j := range m.faults {
			fault := &m.faults[j]
			if !touches(fault, f) || fault.Start > before+m.clockError || fault.End < f.out.opened-m.clockError {
				continue
			}
			died := fault.Effect == record.AgentKilled || fault.Effect == record.HostKilled || fault.Effect == record.DiskLost
			if fault.Start <= f.out.ended+rollbackLimit && (broke || died) {
				return true
			}
		}
	}
	return false
}

// exitGaveUp reports whether, before a time, a connection had broken at its exit while its entrance's agent had long stood still.
// The program at that entrance learns nothing of it.
func (m *merge) exitGaveUp(s *coflowRecord, before coflow.Time) bool {
	return slices.ContainsFunc(s.flows, func(f flow) bool {
		if !f.isTunnel() || f.out == nil || f.in == nil || f.in.clean || f.in.ended > before+m.clockError {
			return false
		}
		return slices.ContainsFunc(m.under(&flow{src: f.src, dst: f.src}, record.AgentPaused), func(x span) bool {
			return x.from+record.LongOutage <= f.in.ended && f.in.ended <= x.to
		})
	})
}

// checkDoubtHasCause finds a coflow that ended unverified although it had only streams, or no fault had touched its hosts.
func (m *merge) checkDoubtHasCause(s *coflowRecord, t *tally) {
	i := slices.IndexFunc(s.calls, func(c record.Call) bool { return c.State == coflow.Unverified })
	if i < 0 {
		return
	}
	shown := s.calls[i]
	life := span{s.askedAt, shown.End}
	var home *coflow.Host
	for _, c := range s.calls {
		home = cmp.Or(home, c.Home)
	}
	unheard := func(f flow) bool {
		return f.isTunnel() && f.out != nil && (m.restartedDuring(f.src, home, life) || m.silentUntilIdle(f.src, life) ||
			m.exitFellSilent(&f, life) || m.wasGivenUp(f.src, span{f.out.opened, min(f.out.ended, life.to) + recovery}, life))
	}
	hasConnection := slices.ContainsFunc(s.flows, func(f flow) bool { return f.isTunnel() })
	namedUnheard := func(c record.Call) bool {
		return hasConnection && c.Entrance != nil && (m.restartedDuring(*c.Entrance, home, life) || m.silentUntilIdle(*c.Entrance, life))
	}
	if !m.brokeConnection(s, shown.End) && !slices.ContainsFunc(s.flows, unheard) && !slices.ContainsFunc(s.calls, namedUnheard) {
		t.breach(shown.End, "coflow %d is unverified, though no fault had touched a connection of it or an entrance: %s", s.id, shown.Reason)
	}
}

// silentUntilIdle reports whether a host was out of the leader's reach for an idle time-out within a span.
func (m *merge) silentUntilIdle(host coflow.Host, life span) bool {
	away := m.under(&flow{src: host, dst: host}, record.AgentPaused, record.AgentCut)
	return slices.ContainsFunc(away, func(x span) bool {
		return min(x.to, life.to)-max(x.from, life.from) >= cmp.Or(m.run.Idle, defaultIdle)-inFlight
	})
}

// exitFellSilent reports whether a connection's exit was silent for an idle time-out before it could tell a leader of the connection's end.
func (m *merge) exitFellSilent(f *flow, life span) bool {
	if f.in == nil {
		return false
	}
	untold := span{f.in.opened, min(m.reportedBy(f.dst, f.in.ended), life.to)}
	return m.wasGivenUp(f.dst, untold, life) || m.silentUntilIdle(f.dst, untold)
}

// wasGivenUp reports whether an agent was paused while a connection needed it, and for so long that the other agent gave it up.
// A connection in place can end well all the same.
func (m *merge) wasGivenUp(host coflow.Host, needed, life span) bool {
	return slices.ContainsFunc(m.under(&flow{src: host, dst: host}, record.AgentPaused), func(x span) bool {
		return x.from < needed.to && needed.from < x.to && min(x.to, life.to)-x.from >= record.LongOutage
	})
}

// reportedBy returns when a leader must have heard of what happened on a host at some time.
func (m *merge) reportedBy(host coflow.Host, at coflow.Time) coflow.Time {
	return m.clearOf(host, at, recovery, record.AgentKilled, record.AgentPaused, record.AgentCut, record.LeaderLost, record.LeaderIsolated)
}

// restartedDuring reports whether a host's agent has died within a span, or so shortly before that no leader need have heard the next.
// For a provisional ticket, the home that signed it must have heard that from a leader too.
func (m *merge) restartedDuring(host coflow.Host, home *coflow.Host, life span) bool {
	life = life.grow(m.clockError)
	return slices.ContainsFunc(m.faults, func(fault record.Fault) bool {
		if fault.Effect != record.AgentKilled || !among(fault.Hosts, host) || fault.Start > life.to {
			return false
		}
		heardBy := m.reportedBy(host, m.nextStart(host, fault))
		if home != nil { // With no fault of the home, this adds nothing.
			heardBy = m.clearOf(*home, heardBy-recovery, recovery, record.AgentPaused, record.AgentCut, record.LeaderLost, record.RequestsLate)
		}
		return heardBy >= life.from
	})
}

// nextStart returns when a host's first agent after a fault has started, or the fault's end if the record shows no later start.
func (m *merge) nextStart(host coflow.Host, fault record.Fault) coflow.Time {
	starts := m.digests[host].starts
	if i, _ := slices.BinarySearch(starts, fault.Start+1); i < len(starts) {
		return max(starts[i], fault.End)
	}
	return fault.End
}

// clearOf returns when, counting from a time, a host has first been free of some faults for a span.
func (m *merge) clearOf(host coflow.Host, from coflow.Time, span time.Duration, effects ...record.Effect) coflow.Time {
	for _, next := range m.faults { // They are in order of their starts.
		if (len(next.Hosts) == 0 || among(next.Hosts, host)) && slices.Contains(effects, next.Effect) && next.Start-span <= from {
			from = max(from, next.End)
		}
	}
	return min(from, coflow.Never-span) + span
}

// seenToMove is when a flow delivered bytes while both of its agents had a leader to tell.
func (m *merge) seenToMove(f *flow) spans {
	var moving spans
	for mark := range f.in.taken.marks() {
		moving.push(mark.span)
	}
	return moving.minus(m.outOfContact(f))
}

// harmed reports whether, before a time, a fault may have destroyed a flow of a coflow or the evidence that one arrived.
func (m *merge) harmed(s *coflowRecord, before coflow.Time) bool {
	for i := range m.faults {
		fault := &m.faults[i]
		if fault.Start > before || fault.End < s.calls[0].Start {
			continue
		}
		absent := fault.Effect == record.AgentKilled || fault.Effect == record.AgentPaused
		lasting := fault.Effect == record.HostKilled || fault.Effect == record.DiskLost || absent && min(fault.End, before)-fault.Start >= record.LongOutage
		for j := range s.flows {
			if f := &s.flows[j]; touches(fault, f) && (lasting || fault.Effect == record.AgentKilled && f.isTunnel()) {
				return true
			}
		}
	}
	return false
}

// checkOrphaned finds a writer that was left waiting after its reader had died with its host, and the host was back.
func (m *merge) checkOrphaned(f *flow, t *tally) {
	if f.out == nil || f.taken() == 0 || f.in.clean || m.clockError == anySkew {
		return
	}
	// The news of a reader reaches the writer through the writer's agent, which must live long enough to pass it on.
	first := f.in.taken.first()
	if m.under(&flow{src: f.src, dst: f.src}, record.AgentKilled, record.AgentPaused).overlaps(span{first, first + rollbackLimit}) {
		return
	}
	for _, fault := range m.faults {
		died := fault.Effect == record.HostKilled && among(fault.Hosts, f.dst) && fault.Start <= f.in.ended+m.clockError && f.in.ended <= fault.End
		waited := span{fault.End, min(f.out.ended, m.length)}
		if !died || waited.to-waited.from <= noticeWithin {
			continue
		}
		trouble := m.troubleOf([]flow{*f}, record.AgentKilled, record.AgentPaused, record.PathBroken)
		if calm := m.longestCalm(waited, trouble); calm.to-calm.from > noticeWithin {
			t.breach(fault.End, "the reader of %v died with host %d, and its sender on host %d still waited %v after that was back",
				f.key, f.dst, f.src, waited.to-waited.from)
		}
	}
}

// troubleOf is when any of the flows was under a stall or a fault with one of the effects. A leader that reaches no
// agent is trouble only until it should have handed over.
func (m *merge) troubleOf(flows []flow, effects ...record.Effect) spans {
	var all []span
	for _, fault := range m.faults {
		if fault.Effect == record.LeaderIsolated {
			all = append(all, span{fault.Start, min(fault.End, fault.Start+noticeWithin)})
		}
	}
	for i := range flows {
		machine, path := m.stalls.of(&flows[i])
		all = append(all, slices.Concat(m.under(&flows[i], effects...), machine, path)...)
	}
	return union(all)
}

// longestCalm returns the longest part of a span that is free of trouble.
func (m *merge) longestCalm(within span, trouble spans) (longest span) {
	for _, calm := range (spans{within.grow(-m.clockError)}).minus(trouble) {
		if calm.to-calm.from > longest.to-longest.from {
			longest = calm
		}
	}
	return longest
}

// readerLeft reports whether a flow's reader may have gone together with its agent, and taken its receipts with it.
func (m *merge) readerLeft(f *flow) bool {
	return slices.ContainsFunc(m.faults, func(fault record.Fault) bool {
		gaveUp := fault.Effect == record.AgentKilled && fault.End-fault.Start >= record.LongOutage
		gone := gaveUp || fault.Effect == record.HostKilled || fault.Effect == record.TasksExited
		return gone && among(fault.Hosts, f.dst) && fault.End >= f.in.ended && f.taken() > 0
	})
}

func (f *flow) isTunnel() bool { return f.key.Flow >= coflow.FirstTunnelFlow }

// hiddenTunnel reports whether a flow is a real program's connection. The gates know it by another ID, and carry a few
// bytes of their own beside it.
func (m *merge) hiddenTunnel(f *flow) bool {
	return f.isTunnel() && f.out != nil && f.out.sent.total == 0 && m.run.Kind != record.Simulated
}
