package sim

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/host"
	"github.com/shufflefair/shufflefair/internal/sched/lane"
	"github.com/shufflefair/shufflefair/internal/sched/trace"
)

// With Config.InPlace, each flow has a TCP connection of its own, which the production core schedules as a lane. This file
// models that connection, and lane.h in package clamp. The agent hears of a packet only when the kernel wakes it, or in a sweep.
//
// The model is of scheduling. Its TCP loses nothing and has no congestion window, its kernels pay no floor, and its flows
// are counted and acknowledged as streams are. Tunnels share the ports with it.

const (
	segment     coflow.Bytes = 2048
	sweepPeriod              = 10 * time.Millisecond
)

// A signal goes from one end of a connection to the other. A receiver's has TCP's ACK and window too.
type signal struct {
	from                coflow.Side
	epoch               int
	ready, limit        coflow.Bytes // The limit is the author's ask or its credit.
	acked, edge, gossip coflow.Bytes
}

// A socket is one end of a connection. It implements lane.Lane.
type socket struct {
	lane.State
	machine *machine
	side    coflow.Side
	key     coflow.FlowKey
	peer    coflow.Host
	source  *source // One of these two is set.
	sink    *sink

	terms       lane.Terms
	epoch       int
	acked, edge coflow.Bytes
	told        signal
	listed      bool // among the kernel's changed
}

func (m *machine) isInPlace(key coflow.FlowKey) bool { return m.InPlace && !isTunnel(key) }

func (m *machine) newSocket(side coflow.Side, key coflow.FlowKey, peer coflow.Host) *socket {
	s := &socket{State: lane.State{Segment: segment, InBand: true}, machine: m, side: side, key: key, peer: peer}
	if m.kernel.sockets[side] == nil {
		m.kernel.sockets[side] = map[coflow.FlowKey]*socket{}
	}
	m.kernel.sockets[side][key] = s
	return s
}

func (s *socket) close() {
	if s != nil && s.machine.kernel.sockets[s.side][s.key] == s {
		delete(s.machine.kernel.sockets[s.side], s.key)
	}
}

// trace tells the audit what happens when it happens. The core learns of it only later.
func (s *socket) trace(kind trace.Kind, offset, n coflow.Bytes) {
	m := s.machine
	m.sink.Trace(&trace.Event{At: m.local, Kind: kind, Side: s.side, Peer: s.peer, Flow: s.key, Offset: offset, Bytes: n})
}

// withoutLanes is the sink for a core whose sockets trace for themselves.
type withoutLanes struct{ trace.Sink }

func (w withoutLanes) Trace(e *trace.Event) {
	if e.Bytes == 0 || isTunnel(e.Flow) {
		w.Sink.Trace(e)
	}
}

func (s *socket) Look() lane.State {
	state := s.State
	state.Own = s.Moved
	s.Spent, s.Returned = 0, 0
	return state
}

func (s *socket) Raise(stage lane.Stage, from, to coflow.Bytes) bool {
	if s.Limits[stage] != from {
		return false
	}
	s.raise(stage, to)
	s.prompt()
	return true
}

func (s *socket) raise(stage lane.Stage, to coflow.Bytes) {
	if stage != lane.Ask {
		s.trace(trace.Granted, 0, to-max(s.Limits[stage], s.Moved))
	}
	s.Limits[stage] = to
}

func (s *socket) Return(to coflow.Bytes) coflow.Bytes {
	was := s.Limits
	for stage := range was {
		s.Limits[stage] = min(was[stage], to)
	}
	s.Limits[lane.Ask] = max(s.Limits[lane.Ask], s.Limits[lane.Credit])
	s.epoch++
	s.prompt()
	return was[lane.Send] - s.Limits[lane.Send]
}

func (s *socket) SetTerms(t lane.Terms) { s.terms = t }

// No signal is lost, so one that is relayed has no news.
func (s *socket) Signal() string { return "signal" }
func (s *socket) Hear(string)    {}

// prompt has the kernel look at the socket once the agent's step is over.
func (s *socket) prompt() { s.machine.prompted = append(s.machine.prompted, s) }

// pump does all that a packet of the connection would prompt.
func (s *socket) pump() {
	m := s.machine
	if m.kernel.sockets[s.side][s.key] != s {
		return
	}
	news := signal{from: s.side, epoch: s.epoch}
	if s.side == coflow.Ingress {
		s.serve(lane.Credit, s.Limits[lane.Ask])
		news.limit, news.acked, news.edge = s.Limits[lane.Credit], s.Moved, m.readLimit(s.sink)
	} else {
		s.source.supplied = min(s.source.written, s.Moved+m.buffer())
		s.Ready = min(s.source.supplied, s.edge)
		allowed := s.Moved + s.terms.Window
		if !s.terms.Urgent {
			allowed = min(allowed, max(s.Limits[lane.Credit], s.Moved)+max(m.kernel.budgets[lane.Ask].Frame[0], segment))
		}
		s.serve(lane.Ask, allowed)
		s.serve(lane.Send, s.Limits[lane.Credit])
		s.send()
		news.ready, news.limit = s.Ready, s.Limits[lane.Ask]
	}
	if news != s.told && (s.sink != nil || s.edge > 0) {
		s.told, news.gossip = news, s.terms.Busiest
		e := m.post(s.peer, m.now, packetInPlace, 0)
		e.message.Key, e.body, e.arrived = s.key, news, true
	}
	if !s.listed {
		s.listed = true
		m.kernel.changed = append(m.kernel.changed, s)
	}
}

func (s *socket) serve(stage lane.Stage, allowed coflow.Bytes) {
	k := &s.machine.kernel
	from, to := max(s.Limits[stage], s.Moved), min(s.Ready+s.terms.Standing, allowed)
	if unused := from - s.Moved; s.terms.Window == 0 || to <= from || stage == lane.Ask && 4*(to-from) < unused && unused >= segment {
		return
	}
	if n := k.spend(s.machine.local, s, stage, to-from); n > 0 {
		from += n
		s.raise(stage, from)
		if stage != lane.Ask {
			s.Spent += n
		}
	}
	k.rung = k.rung || min(s.Ready, to) > from && from-s.Moved < segment && outranks(s.terms.Rank, k.budgets[stage].Bar)
}

// send sends at least a segment, or all that is ready.
func (s *socket) send() {
	m := s.machine
	n := min(s.Limits[lane.Send], s.Ready) - s.Moved
	if n <= 0 || n < segment && s.Moved+n < s.Ready {
		return
	}
	s.trace(trace.Sent, s.Moved, n)
	m.egressFree = max(m.egressFree, m.now) + m.Workload.Link.Time(n)
	data := wire.Message{Key: s.key, Kind: wire.Data, Offset: s.Moved, Bytes: n}
	l := &m.links[s.peer]
	l.sentTill = max(l.sentTill, m.egressFree, m.processor.pass(m.now, s.peer, &data))
	m.post(s.peer, l.sentTill, packetInPlace, 0).message = data
	s.Moved += n
	m.kernel.passed(coflow.Egress, n)
}

// takePacket needs no agent.
func (m *machine) takePacket(e *event) {
	news, isSignal := e.body.(signal)
	side := coflow.Ingress
	if isSignal && news.from == coflow.Ingress {
		side = coflow.Egress
	}
	s := m.kernel.sockets[side][e.message.Key]
	switch {
	case s == nil || s.peer != coflow.Host(e.from):
		return
	case isSignal:
		s.hear(news)
	default:
		inOrder := e.message.Offset == s.Moved
		s.trace(trace.Received, s.Moved, e.message.Bytes)
		s.Moved += e.message.Bytes
		s.sink.held = s.Moved
		m.delivered += e.message.Bytes
		m.kernel.passed(coflow.Ingress, e.message.Bytes)
		m.take(s.sink, inOrder)
	}
	s.pump()
}

func (s *socket) hear(news signal) {
	s.Busiest = news.gossip
	if s.side == coflow.Egress {
		s.acked, s.edge = news.acked, max(s.edge, news.edge)
		if news.epoch == s.epoch {
			s.Limits[lane.Credit] = max(s.Limits[lane.Credit], news.limit)
		}
		s.machine.kernel.rung = s.machine.kernel.rung || s.acked == s.source.size
		return
	}
	s.Ready, s.Limits[lane.Ask] = news.ready, news.limit
	if returned := s.Limits[lane.Credit] - news.limit; news.epoch != s.epoch && returned > 0 {
		s.trace(trace.Returned, 0, returned)
		s.Returned += returned
		s.Limits[lane.Credit] = news.limit
	}
	s.epoch = news.epoch
}

// sendInPlace gives a source's new flow its connection.
func (m *machine) sendInPlace(s *source) {
	if s.socket == nil {
		s.socket = m.newSocket(coflow.Egress, s.key, s.spec.Dst)
		s.socket.source = s
	}
	s.socket.Spent = 0
	m.core.SendOn(s.out, s.socket)
}

// receiveInPlace gives a sink's new flow its connection.
func (m *machine) receiveInPlace(s *sink) {
	if s.socket == nil {
		s.socket = m.newSocket(coflow.Ingress, s.key, s.sender)
		s.socket.sink = s
	}
	s.socket.Spent, s.socket.Returned = 0, 0
	m.core.ReceiveOn(m.local, s.in, s.socket)
	s.socket.prompt()
}

// collect has the core look at the lanes that have changed.
func (m *machine) collect() {
	k := &m.kernel
	k.rung = false
	for _, s := range k.changed {
		s.listed = false
		switch source, sink := s.source, s.sink; {
		case sink != nil && sink.in != nil:
			m.lookIn(sink.in)
		case source == nil || source.out == nil || source.over:
		case source.doomed && s.Moved == source.size:
			m.core.AbortSend(m.local, source.out, "the task failed")
		case s.acked == source.size && source.written == source.size && !source.doomed:
			m.core.FinishLane(m.local, source.out, source.size)
		default:
			m.core.LookOut(m.local, source.out)
		}
	}
	k.changed = k.changed[:0]
}

func (m *machine) lookIn(in *host.Inbound) {
	m.core.LookIn(m.local, in)
	s := in.Owner.(*sink)
	m.core.Count(in, s.held-s.counted)
	s.counted = s.held
}

// deliverPrompts reports whether the kernel wants the agent to step again.
func (m *machine) deliverPrompts() bool {
	for _, s := range m.prompted {
		s.pump()
	}
	m.prompted = m.prompted[:0]
	return m.kernel.rung
}
