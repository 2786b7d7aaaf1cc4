package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/host"
	"github.com/shufflefair/shufflefair/internal/sched/lane"
)

// This file and tenure.go stand in for package inplace, whose figures these are.
const (
	sweepPeriod   = 10 * time.Millisecond
	settledRest   = 200 * time.Millisecond // It is also how often TCP tries a segment that is held back.
	unsettledRest = 100 * time.Millisecond
	heartbeat     = 100 * time.Millisecond
	reopenPeriod  = 100 * time.Millisecond
	busyFor       = 2 * lane.FloorWindow
	busyPerSweep  = 64
	pausedAfter   = 2500 * time.Millisecond
)

// firstLaneFlow is the lowest ID under which a core knows a flow in place.
const firstLaneFlow = coflow.FirstTunnelFlow | coflow.FirstTunnelFlow>>1

// A claim is what an agent keeps of a socket. Only the mark outlives the agent.
type claim struct {
	mark    coflow.FlowID
	counted *host.Connection // nil until this agent has taken the socket up
	holding bool
	flow    *tenure // or nil

	confirmed, ended bool

	marked            coflow.Bytes
	countsAgain       bool
	movedAtVisit      coflow.Bytes
	busyUntil         coflow.Time
	visitAt, reopenAt coflow.Time
	isPrompted        bool
	promptFlags       signalFlags
}

func (m *machine) ticketOf(s *socket) coflow.Ticket { return m.tickets.of(s.key.Coflow) }

// sweep runs the agent's timers and TCP's.
func (m *machine) sweep() {
	k := &m.kernel
	k.sockets = slices.DeleteFunc(k.sockets, func(s *socket) bool { return s.ended })
	k.use.Connections, k.use.Credit, k.wereBusy, k.busy = 0, 0, k.busy, 0
	for _, s := range k.sockets {
		m.probeShutWindow(s)
		switch {
		case m.now < s.visitAt:
		case m.running():
			m.visit(s)
		case s.program == awaitingClaim && m.core == nil && m.now >= m.downSince+agentTimeout:
			m.closeSocket(s)
		case !s.gone && s.written > s.moved:
			s.visitAt = m.now + settledRest
			m.pump(s, 0)
			m.transmit(s)
			m.probeWindow(s)
		}
		m.noteFloorUse(s)
	}
	if m.running() {
		m.renewHeartbeat()
		m.fundFloor()
	}
	m.after(sweepPeriod, m.sweep)
}

func (m *machine) renewHeartbeat() {
	k := &m.kernel
	if k.expires < m.local {
		m.fundFloor()
	}
	k.connections = max(len(k.sockets), 1)
	k.floor = m.core.Kernel.Floor()
	if len(k.sockets) > 0 {
		k.setup = m.core.Setup()
	}
	k.expires = m.local + heartbeat
}

// visit leaves a connection to the floor for as long as its other agent is absent.
func (m *machine) visit(s *socket) {
	l, hasMoved := &m.links[s.peer], s.moved > s.movedAtVisit
	s.visitAt, s.movedAtVisit = m.now+settledRest, s.moved
	silence := m.core.Silence(m.local, s.peer)
	switch absent := s.paired && !s.gone && (silence > pausedAfter || !l.stands()); {
	case absent:
		if s.floorFrom == 0 {
			s.floorFrom, s.busyUntil = m.local, m.now+busyFor
		}
		s.visitAt = m.now + unsettledRest
		if hasMoved {
			s.busyUntil = m.now + busyFor
			m.core.Coflows.MovedAtFloor(m.local, m.ticketOf(s))
		}
		if hasMoved {
			s.visitAt = m.now + sweepPeriod
		} else if m.now < s.busyUntil {
			s.visitAt = m.now + min(sweepPeriod*coflow.Time(1+m.kernel.wereBusy/busyPerSweep), unsettledRest)
		}
		m.prompt(s, 0)
		if max(s.ready, s.written) > s.moved {
			m.prompt(s, ping)
		}
		if !s.inBand && s.side == coflow.Ingress {
			m.readSocket(s) // This advertises its window.
		}
	case s.floorFrom != 0:
		s.floorFrom = 0
		m.prompt(s, 0)
	}
	m.probeWindow(s)
	m.reconcile(s)
}

// prompt has the kernel pump a connection after this step.
func (m *machine) prompt(s *socket, flags signalFlags) {
	s.promptFlags |= flags
	if !s.isPrompted {
		s.isPrompted = true
		m.kernel.prompted = append(m.kernel.prompted, s)
	}
}

func (m *machine) deliverPrompts() {
	for _, s := range m.kernel.prompted {
		if !s.gone {
			m.pump(s, s.promptFlags)
			m.keepProbing(s)
			m.transmit(s)
		}
		s.isPrompted, s.promptFlags = false, 0
	}
	m.kernel.prompted = m.kernel.prompted[:0]
}

// collect tells the core what the kernel has done.
func (m *machine) collect() {
	k := &m.kernel
	for i := 0; i < len(k.changed); i++ {
		s := k.changed[i]
		if s.flow == nil || s.program != transferring {
			m.reconcile(s)
		} else {
			s.flow.lookIfChanged()
		}
		s.changed = false
	}
	k.changed = k.changed[:0]
}

// reconcile brings a socket's flow up to date with it.
func (m *machine) reconcile(s *socket) {
	if s.flow == nil && s.side == coflow.Egress && !s.gone {
		m.openLane(s)
	}
	if s.side == coflow.Egress && s.counted != nil && !s.ended {
		m.count(s, false)
	}
	if s.gone {
		m.endClaim(s)
	} else if s.flow != nil {
		s.flow.follow()
	}
}

func (m *machine) takeUp(s *socket) {
	s.floor.tenant, s.floor.hasTenant = m.ticketOf(s).Tenant, true
	if s.counted == nil {
		s.holding = m.core.Connections.Hold(m.local, m.ticketOf(s)) == nil
		s.counted = m.core.Connections.Open(m.local, m.ticketOf(s))
	}
}

// openLane opens a flow for the bytes that a socket has not sent.
func (m *machine) openLane(s *socket) {
	if m.now < s.reopenAt {
		s.visitAt = min(s.visitAt, s.reopenAt)
		return
	}
	s.reopenAt = m.now + reopenPeriod
	m.takeUp(s)
	if s.mark == 0 {
		s.mark = m.core.Counts.NewNumber(m.local, m.ticketOf(s))
	}
	key := coflow.FlowKey{Coflow: s.key.Coflow, Flow: firstLaneFlow | coflow.FlowID(m.dice.Uint64())}
	out, err := m.core.Sender.Open(m.local, m.ticketOf(s), key, s.peer, 0, fmt.Sprintf("%d %d %d", s.key.Flow, s.mark, s.moved))
	if err != nil {
		m.laneFailed(s, err)
		return
	}
	s.flow = &tenure{machine: m, socket: s, out: out, from: s.moved, origin: s.moved}
	out.Owner = s.flow
	m.core.Sender.SendOn(out, s.flow)
	m.prompt(s, 0)
}

// laneFailed gives a connection up, unless another flow is worth trying.
func (m *machine) laneFailed(s *socket, err error) {
	lateLoss := s.program == succeeded && errors.Is(err, host.ErrPeerLost)
	if s.program == awaitingClaim || lateLoss || errors.Is(err, host.ErrCoflowEnded) || errors.Is(err, host.ErrNotSealed) {
		m.closeSocket(s)
	}
}

// answerClaim lets a sending program begin.
func (m *machine) answerClaim(s *socket) {
	if s.program != awaitingClaim {
		return
	}
	s.program, s.paired = transferring, true
	m.prompt(s, ping)
	m.core.Connections.Begin(m.local, s.counted)
	m.tellDriver(s.key, tunnelOpened)
	m.app.Opened(s.key, s.peer)
	s.writer.size, s.writer.socket = s.size, s
	m.after(1, func() { m.startWriter(s.writer) })
}

// acceptLane gives an offered flow its socket.
func (m *machine) acceptLane(in *host.Inbound) {
	key, t := coflow.FlowKey{Coflow: in.Key.Coflow}, &tenure{machine: m, in: in}
	var mark coflow.FlowID
	_, err := fmt.Sscanf(in.Header, "%d %d %d", &key.Flow, &mark, &t.from)
	s := m.kernel.accepted[key]
	if s != nil && err == nil {
		_, err = m.core.Receiver.Attach(m.local, m.ticketOf(s), in.Key, 0, lane.Unlimited)
	}
	if s == nil || err != nil {
		m.core.Receiver.Abort(m.local, in, "it has no socket")
		return
	}
	m.takeUp(s)
	m.dropFlow(s)
	s.mark, s.flow, t.socket, t.origin, in.Owner = mark, t, s, s.moved, t
	m.core.Receiver.ReceiveOn(m.local, in, t)
	t.countAnnounced()
	m.prompt(s, 0)
	if s.program == awaitingClaim {
		s.paired = true
		m.prompt(s, ping)
		m.startReader(s)
	}
}

func (m *machine) dropFlow(s *socket) {
	if t := s.flow; t != nil && t.out != nil {
		m.core.Sender.Abort(m.local, t.out, "its connection has ended")
	} else if t != nil {
		m.core.Receiver.Abort(m.local, t.in, "its connection has ended, or has a newer flow")
	}
	s.flow = nil
}

// count is for a socket that this host has opened. Those only send.
func (m *machine) count(s *socket, final bool) {
	n := s.moved - s.marked
	if s.countsAgain {
		m.core.Counts.MayBeUnnamed(m.local, m.ticketOf(s))
		n = 0
	}
	if s.moved > s.marked || final {
		m.core.Counts.MovedInPlace(m.local, m.ticketOf(s), host.InPlaceMark{Number: s.mark, Side: coflow.Egress, Peer: s.peer, Bytes: s.moved, Final: final}, n)
	}
	s.marked, s.countsAgain = s.moved, false
}

// standIn repeats the sender's count of a socket that receives.
func (m *machine) standIn(s *socket, isLast bool) {
	if arrived := min(s.moved, s.ready); arrived > s.marked || isLast {
		s.marked = arrived
		mark := host.InPlaceMark{Number: s.mark, Peer: s.peer, Bytes: arrived, Final: isLast, StandsIn: true}
		m.core.Counts.MovedInPlace(m.local, m.ticketOf(s), mark, 0)
	}
}

// endClaim follows the end of a socket.
func (m *machine) endClaim(s *socket) {
	if s.ended {
		return
	}
	s.ended = true
	if s.side == coflow.Ingress {
		delete(m.kernel.accepted, s.key)
	}
	if s.counted == nil {
		return
	}
	m.dropFlow(s)
	if s.side == coflow.Egress {
		m.count(s, true)
	} else {
		m.standIn(s, true)
	}
	switch {
	case !s.counted.AtStake() || s.confirmed:
	case s.program == succeeded:
		m.core.Connections.Doubt(m.local, m.ticketOf(s), "the other host is gone")
	default:
		m.core.Connections.Lose(m.local, m.ticketOf(s), "a connection was reset")
	}
	m.core.Connections.End(m.local, s.counted)
	if s.holding {
		m.core.Connections.Release(m.local, s.key.Coflow)
	}
}

// restoreClaims has a new agent take over the kernel's sockets.
func (m *machine) restoreClaims() {
	m.kernel.Lend(0, 0, &[lane.Stages]lane.Budget{})
	m.core.Kernel.Use(&m.kernel)
	m.core.Learn(m.local, m.kernel.setup)
	m.renewHeartbeat()
	for _, s := range m.kernel.sockets {
		s.claim, s.terms = claim{mark: s.mark, ended: s.ended, countsAgain: true}, lane.Terms{}
		if s.paired && !s.ended {
			m.takeUp(s)
			if s.side == coflow.Egress {
				m.core.Connections.Begin(m.local, s.counted)
			}
		}
	}
}
