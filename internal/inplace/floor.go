package inplace

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/agent"
	"github.com/shufflefair/shufflefair/internal/clamp"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/host"
)

// While an agent is absent, its kernel holds each connection to a floor in both directions, which protects that host's
// ports. The other host's ports are protected by its own agent, which stands in for the absent one: it opens a flow to
// itself, through both of its gates, and lets the connection send and receive only what that flow is granted.

const (
	// The kernel may pay 200 ms of the floor at once, so any 100 ms can hold three times its rate. These two keep that
	// within twice the slice for a flow, and within half of a port.
	floorOfSlice = 2.0 / 3
	widestSlice  = 0.25

	// unheldFloor is the floor of a host that observes. 200 ms of it must stay well within TCP's sequence numbers.
	unheldFloor = 25_000 * coflow.Mbps

	// A stand-in asks for this much of the floor at a time.
	standInStep = 2 * sweepPeriod
	// Granted bytes have arrived this long after their announcement.
	arrivalTime = 50 * time.Millisecond
	// The kernel lets this much pass a limit, to keep TCP from backing off.
	trickle coflow.Rate = 16384
)

// arrivals tell when bytes come that no agent has announced. The sender's agent then stands still, with its links up.
type arrivals struct {
	announcedAt coflow.Time
	expected    clamp.Seq
}

func (a *arrivals) expect(now coflow.Time, st clamp.State) {
	a.announcedAt = now
	a.expected = st.Received
}

// unannounced is called once in each sweep.
func (a *arrivals) unannounced(now coflow.Time, st clamp.State) int {
	if now < a.announcedAt+arrivalTime {
		a.expected = st.Received
	}
	a.expected = clamp.Earlier(a.expected.Plus(int(trickle.Over(sweepPeriod))), st.Received)
	return st.Received.Since(a.expected)
}

// A standIn is the agent.Valve of a flow from this host to itself.
type standIn struct {
	conn           *connection
	ticket         coflow.Ticket
	out            *host.Outbound // It is nil until the connection has bytes to move.
	back           *host.Inbound  // This is the same flow's other end.
	ready, granted coflow.Bytes
	dueAt          coflow.Time
	receiveLimit   clamp.Seq
	unlinked       bool // No credit can come from the other agent, so this one grants what is sent too.
}

// keepFloor stands in for the connection's other agent for as long as that is absent.
func (c *connection) keepFloor(st clamp.State) {
	s := c.service
	cl := c.claims[len(c.claims)-1]
	unlinked := cl.isAnswered() && !s.locked.Linked(cl.Peer) || cl.isOverdue()
	tolerated := 2 * c.Standing()
	if cl.isUnclaimed() {
		tolerated += s.credit() // What is lent arrives before its grant.
	}
	overrun := c.arrivals.unannounced(s.locked.Now(), st) > tolerated
	switch in := c.standIn; {
	case in != nil && in.unlinked && !unlinked:
		c.arrivals.expect(s.locked.Now(), st)
		c.dismissStandIn()
	case in != nil:
		in.unlinked = unlinked
		in.ask(st, cl.ticket)
	case unlinked || overrun:
		c.standIn = &standIn{conn: c, unlinked: unlinked, receiveLimit: st.Received.Plus(c.Standing())}
		c.LimitReceiving(c.standIn.receiveLimit)
		s.stats.AtFloor++
	}
}

func (c *connection) dismissStandIn() {
	if c.standIn != nil {
		c.standIn.stop()
		c.standIn = nil
		c.service.stats.AtFloor--
	}
}

// stop aborts both ends of the flow, since the link between them can break and lose the news.
func (in *standIn) stop() {
	const reason = "its connection no longer needs a stand-in"
	locked := in.conn.service.locked
	if in.out != nil {
		locked.Core().AbortSend(locked.Now(), in.out, reason)
	}
	if in.back != nil {
		locked.Core().AbortReceive(locked.Now(), in.back, reason)
	}
}

func (in *standIn) step() int {
	return max(int(in.conn.service.floor.Over(standInStep)), in.conn.Standing())
}

// needs returns how much of a step the connection could use in each direction.
func (in *standIn) needs(st clamp.State) (toSend, toReceive int) {
	c := in.conn
	if in.unlinked {
		toSend = min(max(clamp.Earlier(st.Written, st.Edge).Since(c.paid), 0), in.step())
	}
	room := in.receiveLimit.Since(st.Received)
	if room < c.Standing() {
		toReceive = in.step()
	}
	return toSend, toReceive
}

func (in *standIn) ask(st clamp.State, ticket coflow.Ticket) {
	s := in.conn.service
	core, now := s.locked.Core(), s.locked.Now()
	n := coflow.Bytes(max(in.needs(st)))
	if n == 0 || now < in.dueAt || in.granted < in.ready {
		return
	}
	in.dueAt = max(in.dueAt, now-sweepPeriod) + s.floor.Time(n)
	if in.out == nil {
		out, err := core.Open(now, ticket, newKey(ticket), s.node.Self.Number, 0, agent.InPlaceHeader)
		if err != nil {
			return
		}
		out.Owner = in
		out.Uncounted = true
		in.out = out
		in.ticket = ticket
		s.standIns[out.Key] = in
	}
	in.ready += n
	core.Supply(now, in.out, in.ready, false)
}

func (in *standIn) accept(key coflow.FlowKey) {
	locked := in.conn.service.locked
	back, err := locked.Accept(in.ticket, key, boundless, unread{})
	if err != nil {
		locked.Refuse(key, err.Error())
		return
	}
	in.back = back
}

// Granted counts for both directions, since the flow has passed both ports.
func (in *standIn) Granted(upTo coflow.Bytes) {
	c := in.conn
	if c.standIn != in || upTo <= in.granted {
		return
	}
	n := int(upTo - in.granted)
	in.granted = upTo
	st := c.State()
	toSend, _ := in.needs(st)
	if toSend > 0 {
		c.billed = c.billed.Plus(min(n, toSend))
		c.pay(min(n, toSend))
	}
	room := max(in.receiveLimit.Since(st.Received), 0)
	in.receiveLimit = st.Received.Plus(min(room+n, in.step()+c.Standing()))
	c.LimitReceiving(in.receiveLimit)
	c.nudge(advertise)
}

func (in *standIn) Rewound() {
	if locked := in.conn.service.locked; in.out != nil {
		locked.Core().Supply(locked.Now(), in.out, in.ready, false)
	}
}

func (in *standIn) Ended(error) {
	delete(in.conn.service.standIns, in.out.Key)
	in.out = nil
	in.ready = 0
	in.granted = 0
}

// unread is the agent.Meter of a stand-in's flow. Those bytes are only room on the ports, and count as delivered nowhere.
type unread struct{}

func (unread) Announced(coflow.Bytes) {}
func (unread) Finished()              {}
func (unread) Ended(error)            {}
