package inplace

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/agent"
	"github.com/shufflefair/shufflefair/internal/agent/inplace/clamp"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/host"
)

// While an agent is absent, its kernel holds each connection to a floor in both directions, which protects that host's
// ports. The other host's ports are protected by its own agent. That agent opens a floor flow, which leads from its host to
// itself through both gates, and lets the connection send and receive only what the floor flow is granted.

const (
	// The kernel may pay 200 ms of the floor at once, so any 100 ms can hold three times its rate. These two constants keep that
	// within twice the slice for a flow, and within half of a port.
	floorOfSlice = 2.0 / 3
	widestSlice  = 0.25

	// unheldFloor is the floor of a host that observes. 200 ms of it must stay well within TCP's sequence numbers.
	unheldFloor = 25_000 * coflow.Mbps

	// A floor flow asks for this much of the floor at a time.
	floorStep = 2 * sweepPeriod
	// An agent that has restarted links up first, and takes its connections back from the kernel within this time.
	takeOverTime = 300 * time.Millisecond
	// An agent that has owed an answer for this long is paused. One that is merely slow must keep control of its port.
	pausedAfter = 2500 * time.Millisecond
	// Granted bytes have arrived this long after their announcement.
	arrivalTime = 50 * time.Millisecond
	// Grants that were left unused can still arrive later than that, by TCP's probes, at up to this rate.
	trickle coflow.Rate = 16384
)

// arrivals detect bytes that no agent has announced. Such bytes mean that the sender's agent is paused with its links up,
// and that its kernel pays the floor.
type arrivals struct {
	announcedAt, checkedAt coflow.Time
	expected               clamp.Seq
}

func (a *arrivals) expect(now coflow.Time, st clamp.State) {
	a.announcedAt = now
	a.expected = st.Received
}

// unannounced returns how many bytes have come beyond the announcements and the trickle.
func (a *arrivals) unannounced(now coflow.Time, st clamp.State) int {
	if now < a.announcedAt+arrivalTime {
		a.expected = st.Received
	}
	a.expected = clamp.Earlier(a.expected.Plus(int(trickle.Over(now-max(a.checkedAt, a.announcedAt)))), st.Received)
	a.checkedAt = now
	return st.Received.Since(a.expected)
}

// A floorFlow is the agent.Valve of a flow from this host to itself.
type floorFlow struct {
	conn           *connection
	ticket         coflow.Ticket
	out            *host.Outbound // This end is nil until the connection has bytes to move.
	back           *host.Inbound  // This is the same flow's other end.
	ready, granted coflow.Bytes
	dueAt          coflow.Time
	leaveAt        coflow.Time // The other agent has come back, and holds the connection by this time. It is 0 otherwise.
	receiveLimit   clamp.Seq
	unlinked       bool // No credit can come from the other agent, so this one grants what is sent too.
}

// keepFloor runs a floor flow for as long as the connection's other agent is absent.
func (c *connection) keepFloor(st clamp.State) {
	s := c.service
	cl := c.claims[len(c.claims)-1]
	paused := s.locked.Core().Silence(s.locked.Now(), cl.Peer) > pausedAfter
	unlinked := cl.isAnswered() && (paused || !s.locked.Linked(cl.Peer)) || cl.isOverdue()
	tolerated := 2 * c.RequestWindow()
	if cl.isUnclaimed() {
		tolerated += shortMessage // A head start arrives before its grant.
	}
	overrun := c.arrivals.unannounced(s.locked.Now(), st) > tolerated &&
		c.countWire()[coflow.Ingress] > 0 // A slow sender uses its grants late.
	switch f := c.floorFlow; {
	case f != nil && !unlinked && f.leaveAt != 0 && s.locked.Now() >= f.leaveAt:
		c.arrivals.expect(s.locked.Now(), st)
		c.stopFloorFlow()
	case f != nil:
		if unlinked {
			f.leaveAt = 0
		} else if f.unlinked {
			f.leaveAt = s.locked.Now() + takeOverTime
		}
		f.unlinked = unlinked
		f.ask(st, cl.ticket)
	case unlinked || overrun:
		c.floorFlow = &floorFlow{conn: c, unlinked: unlinked, receiveLimit: st.Received.Plus(c.RequestWindow())}
		c.LimitReceiving(c.floorFlow.receiveLimit)
		s.stats.AtFloor++
	}
}

func (c *connection) stopFloorFlow() {
	if c.floorFlow != nil {
		c.floorFlow.stop()
		c.floorFlow = nil
		c.restartWireCount()
		c.service.stats.AtFloor--
	}
}

// stop aborts both ends of the flow, since the link between them can break and lose the news.
func (f *floorFlow) stop() {
	const reason = "its connection no longer needs a floor flow"
	locked := f.conn.service.locked
	if f.out != nil {
		locked.Core().AbortSend(locked.Now(), f.out, reason)
	}
	if f.back != nil {
		locked.Core().AbortReceive(locked.Now(), f.back, reason)
	}
}

func (f *floorFlow) step() int {
	return max(int(f.conn.service.floor.Over(floorStep)), f.conn.RequestWindow())
}

// needs returns how much of a step the connection could use in each direction.
func (f *floorFlow) needs(st clamp.State) (toSend, toReceive int) {
	c := f.conn
	if f.unlinked {
		// If the path is cut, TCP uses no grant. More of them would pile up, and all leave when the path heals.
		reach := clamp.Earlier(clamp.Earlier(st.Written, st.Edge), st.Sent.Plus(f.step()))
		toSend = max(min(reach.Since(c.granted), f.step()), 0)
	}
	room := f.receiveLimit.Since(st.Received)
	if room < c.RequestWindow() {
		toReceive = f.step()
	}
	return toSend, toReceive
}

func (f *floorFlow) ask(st clamp.State, ticket coflow.Ticket) {
	s := f.conn.service
	core := s.locked.Core()
	now := s.locked.Now()
	n := coflow.Bytes(max(f.needs(st)))
	if n == 0 || now < f.dueAt || f.granted < f.ready {
		return
	}
	f.dueAt = max(f.dueAt, now-sweepPeriod) + s.floor.Time(n)
	if f.out == nil {
		out, err := core.Open(now, ticket, newKey(ticket), s.node.Self.Number, 0, agent.InPlaceHeader)
		if err != nil {
			return
		}
		out.Owner = f
		out.Metered = true
		out.Uncounted = true
		f.out = out
		f.ticket = ticket
		s.floorFlows[out.Key] = f
	}
	f.ready += n
	core.Supply(now, f.out, f.ready, false)
}

func (f *floorFlow) accept(key coflow.FlowKey) {
	locked := f.conn.service.locked
	back, err := locked.Accept(f.ticket, key, unlimited, floorMeter{f})
	if err != nil {
		locked.Refuse(key, err.Error())
		return
	}
	f.back = back
}

// Granted counts for both directions, since the flow has passed both ports.
func (f *floorFlow) Granted(upTo coflow.Bytes) {
	c := f.conn
	if c.floorFlow != f || upTo <= f.granted {
		return
	}
	n := int(upTo - f.granted)
	f.granted = upTo
	st := c.State()
	toSend, _ := f.needs(st)
	if toSend > 0 {
		c.requested = c.requested.Plus(min(n, toSend))
		c.grant(min(n, toSend))
	}
	room := max(f.receiveLimit.Since(st.Received), 0)
	f.receiveLimit = st.Received.Plus(min(room+n, f.step()+c.RequestWindow()))
	c.LimitReceiving(f.receiveLimit)
	c.inject(advertiseReceiveWindow)
}

func (f *floorFlow) Rewound() {
	if locked := f.conn.service.locked; f.out != nil {
		locked.Core().Supply(locked.Now(), f.out, f.ready, false)
	}
}

func (f *floorFlow) Ended(error) {
	delete(f.conn.service.floorFlows, f.out.Key)
	f.out = nil
	f.ready = 0
	f.granted = 0
}

// A floorMeter is the agent.Meter of a floor flow. Those bytes are only room on the ports, and count as delivered nowhere.
type floorMeter struct{ flow *floorFlow }

func (floorMeter) Announced(coflow.Bytes) {}
func (floorMeter) Finished()              {}
func (floorMeter) Ended(error)            {}

func (m floorMeter) Asked() {
	locked := m.flow.conn.service.locked
	locked.Core().Answered(locked.Now(), m.flow.back, m.flow.granted)
}
