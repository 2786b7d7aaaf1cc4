package sim

import (
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/host"
	"github.com/shufflefair/shufflefair/internal/sched/lane"
)

// A tenure is one flow's use of a socket's lane. It implements lane.Lane, and is that flow's Owner.
type tenure struct {
	machine *machine
	socket  *socket
	out     *host.Outbound // One of these two is nil.
	in      *host.Inbound

	from, origin coflow.Bytes // The sender's socket, and this one, had moved so much when the flow came to it.
	seen         lane.State

	// These are a receiver's.
	announced, askedAbout coflow.Bytes
	asked, finished       bool
}

func (t *tenure) sight() lane.State {
	s := t.socket
	state := lane.State{
		Moved: s.moved - t.origin, Ready: s.ready - t.origin, Segment: s.segment,
		Spent: s.spent, Returned: s.returned, Busiest: s.theirBusiest, InBand: s.inBand, FloorUntil: s.floorUntil(),
	}
	if !t.machine.wholeSegments {
		state.Unit = windowUnit
	}
	for stage, limit := range s.limits {
		state.Limits[stage] = limit - t.origin
	}
	if s.side == coflow.Egress {
		state.Own, state.Written = state.Moved, s.buffered()-t.origin
	} else {
		state.Limits[lane.Send] = state.Limits[lane.Credit]
	}
	return state
}

func (t *tenure) Look() lane.State {
	state := t.sight()
	t.socket.spent, t.socket.returned = 0, 0
	t.seen = state
	t.seen.Spent, t.seen.Returned = 0, 0
	return state
}

func (t *tenure) DateGrants(dates []lane.Dated, _ coflow.Bytes) []lane.Dated {
	dates, t.socket.grants = append(dates, t.socket.grants...), t.socket.grants[:0]
	return dates
}

func (t *tenure) Raise(stage lane.Stage, from, to coflow.Bytes) bool {
	t.machine.prompt(t.socket, 0)
	unmoved := t.socket.limits[stage] == t.origin+from
	if unmoved {
		t.machine.raise(t.socket, stage, t.origin+to)
	}
	return unmoved
}

func (t *tenure) Return(to coflow.Bytes) coflow.Bytes {
	s := t.socket
	t.machine.prompt(s, 0)
	granted := s.limits[lane.Send]
	s.epoch++
	s.limits[lane.Ask] = max(s.limits[lane.Ask], s.limits[lane.Credit])
	for stage, limit := range s.limits {
		s.limits[stage] = min(limit, t.origin+to)
	}
	return granted - s.limits[lane.Send]
}

func (t *tenure) SetTerms(terms lane.Terms) {
	if terms.Favour.To > 0 {
		terms.Favour.To += t.origin
	}
	if s := t.socket; terms.Minimum && !s.terms.Minimum && s.acked == s.moved && s.written > s.moved {
		t.machine.prompt(s, 0)
	}
	t.socket.terms, t.socket.busiest = terms, max(t.socket.busiest, terms.Busiest)
}

func (t *tenure) Signal() string { return t.socket.compose().encode() }

func (t *tenure) Hear(text string) (isNews bool) {
	isNews = t.machine.hearSignal(t.socket, decodeSignal(text))
	if isNews && t.socket.inBand {
		t.machine.prompt(t.socket, ping)
	}
	return isNews
}

// Met implements host.MeetListener.
func (t *tenure) Met() { t.machine.later(func() { t.machine.answerClaim(t.socket) }) }

func (t *tenure) lookIfChanged() {
	switch m := t.machine; {
	case t.seen == t.sight():
	case t.out != nil:
		m.core.Sender.LookOut(m.local, t.out)
	default:
		m.core.Receiver.LookIn(m.local, t.in)
	}
}

// follow tells the core all that has become of the flow's socket and program.
func (t *tenure) follow() {
	m, s := t.machine, t.socket
	t.lookIfChanged()
	if t.out != nil {
		if s.program == succeeded {
			m.core.Sender.FinishLane(m.local, t.out, s.size-t.from)
		}
		return
	}
	m.standIn(s, false)
	if t.asked && s.taken == s.moved {
		t.asked = false
		m.core.Receiver.Answered(m.local, t.in, t.askedAbout)
	} else if t.asked {
		s.visitAt = min(s.visitAt, m.now+unsettledRest)
	}
	if t.finished && s.program == succeeded {
		m.core.Receiver.Confirm(m.local, t.in)
	}
}

func (t *tenure) countAnnounced() {
	if n := t.in.Announced() - t.announced; n > 0 {
		t.announced += n
		t.machine.core.Counts.AddReceived(t.in, n)
		t.machine.standIn(t.socket, false)
	}
}

// An inPlaceShell is the machine's host.Shell, with the flows in place turned aside.
type inPlaceShell struct{ *machine }

// update defers a change to a flow, and drops it if its socket has another by then.
func (m inPlaceShell) update(t *tenure, change func(*socket)) {
	m.later(func() {
		if t.socket.flow == t {
			change(t.socket)
			m.reconcile(t.socket)
		}
	})
}

func (m inPlaceShell) SendEnded(out *host.Outbound, err error) {
	t, inPlace := out.Owner.(*tenure)
	if !inPlace {
		m.machine.SendEnded(out, err)
		return
	}
	m.update(t, func(s *socket) {
		s.flow, s.confirmed = nil, err == nil
		if s.confirmed {
			m.closeSocket(s)
		} else {
			m.laneFailed(s, err)
		}
	})
}

func (m inPlaceShell) Offered(in *host.Inbound) {
	if in.Key.Flow < firstLaneFlow {
		m.machine.Offered(in)
		return
	}
	in.Owner = offer{}
	m.later(func() {
		if in.Owner == (offer{}) {
			m.acceptLane(in)
		}
	})
}

// An offer is the Owner of a flow in place that waits for its socket.
type offer struct{}

func (m inPlaceShell) Ask(in *host.Inbound) {
	if t, inPlace := in.Owner.(*tenure); inPlace {
		m.update(t, func(*socket) { t.asked, t.askedAbout = true, in.Arrived() })
	} else {
		m.machine.Ask(in)
	}
}

func (m inPlaceShell) Finished(in *host.Inbound, size coflow.Bytes) {
	if t, inPlace := in.Owner.(*tenure); inPlace {
		m.update(t, func(*socket) { t.finished = true })
	} else {
		m.machine.Finished(in, size)
	}
}

func (m inPlaceShell) ReceiveEnded(in *host.Inbound, err error) {
	switch t := in.Owner.(type) {
	case *tenure:
		m.update(t, func(s *socket) { s.flow = nil })
	case offer:
		in.Owner = nil
	default:
		m.machine.ReceiveEnded(in, err)
	}
}

func (m inPlaceShell) Ended(id coflow.ID, state coflow.State) {
	m.machine.Ended(id, state)
	for _, s := range m.kernel.sockets {
		if s.key.Coflow == id && !state.Finished() {
			m.closeSocket(s)
		}
	}
}
