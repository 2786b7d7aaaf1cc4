package stream

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/sock"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// A new agent is told of every flow that has been confirmed, and a million of those take seconds. No stream waits for them.
// Only one confirmation concerns a stream, that of its own flow, and that one is sent out of turn.

// Confirmations are repeated in turns, at about the rate at which an agent can take them. Faster, they would fill the socket,
// and a running flow's next message would wait behind all that it holds.
const confirmationsPerTurn, turnGap = 512, time.Millisecond

// confirmations are those of the coflows that have not ended.
type confirmations map[coflow.ID]confirmedFlows

type confirmedFlows struct {
	inOrder []confirmation
	index   map[coflow.FlowKey]int // into inOrder
}

func (all confirmations) add(id coflow.ID, c confirmation) {
	flows, known := all[id]
	if !known {
		flows.index = map[coflow.FlowKey]int{}
	}
	flows.index[c.flow.key(id)] = len(flows.inOrder)
	flows.inOrder = append(flows.inOrder, c)
	all[id] = flows
}

// A repetition is what a new agent has yet to be told.
type repetition struct{ coflows []untoldFlows }

type untoldFlows struct {
	coflow coflow.ID
	flows  []confirmation
}

// resume tells a new agent everything.
func (s *Session) resume(conn *sock.Conn) {
	s.conn = conn
	for _, ends := range s.aborted {
		for _, e := range ends {
			s.streams[e.common().number] = e
		}
	}
	clear(s.aborted)
	// A reader that has met no writer may be the second of its flow. A listener must not be offered a flow that has a reader.
	var unmet, listeners []endpoint
	for _, e := range s.streams {
		if _, listens := e.(*Listener); listens {
			listeners = append(listeners, e)
		} else if r, isReader := e.(*Reader); isReader && !r.hasMet() {
			unmet = append(unmet, e)
		} else {
			s.restart(e)
		}
	}
	for _, e := range unmet {
		s.repeatAheadOf(e.common().flow)
		s.restart(e)
	}
	rest := new(repetition)
	for id, flows := range s.confirmed {
		rest.coflows = append(rest.coflows, untoldFlows{id, flows.inOrder})
	}
	s.repeating = rest
	s.repeat(confirmationsPerTurn)
	for _, e := range listeners {
		s.restart(e)
	}
	conn.Flush()
	if s.repeating != nil {
		s.running.Go(func() { s.repeatInTurns(conn, rest) })
	}
}

func (s *Session) restart(e endpoint) {
	b := e.common()
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.how == wire.Offered { // The offer was an earlier agent's.
		b.how = wire.Resumed
	}
	b.startOn(s.conn, e)
	b.repeatMissing(s.lostAt)
}

// repeatInTurns goes on until a repetition is done, or its connection is lost.
func (s *Session) repeatInTurns(conn *sock.Conn, rest *repetition) {
	for more := true; more; {
		conn.WaitFor(conn.Queued())
		time.Sleep(turnGap)
		s.mu.Lock()
		more = s.repeating == rest
		if more {
			s.repeat(confirmationsPerTurn)
		}
		s.mu.Unlock()
	}
}

// repeat sends up to so many confirmations. The caller holds the lock.
func (s *Session) repeat(most int) {
	rest := s.repeating
	if rest == nil {
		return
	}
	defer s.conn.Flush()
	for ; len(rest.coflows) > 0; rest.coflows = rest.coflows[1:] {
		for c := &rest.coflows[0]; len(c.flows) > 0; c.flows = c.flows[1:] {
			if most == 0 {
				return
			}
			most--
			s.queueConfirmation(c.coflow, c.flows[0])
		}
	}
	s.repeating = nil
}

// repeatAheadOf lets the agent refuse the reader that follows, if its flow has been confirmed.
func (s *Session) repeatAheadOf(flow Flow) {
	if ticket, err := trust.ReadTicket(flow.Ticket); err == nil { // Otherwise the agent refuses the ticket.
		s.repeatNow(flow.key(ticket.Coflow))
	}
}

// repeatNow queues a flow's confirmation, and reports whether it has one.
func (s *Session) repeatNow(key coflow.FlowKey) bool {
	flows := s.confirmed[key.Coflow]
	at, confirmed := flows.index[key]
	if confirmed {
		s.queueConfirmation(key.Coflow, flows.inOrder[at])
	}
	return confirmed
}

func (s *Session) queueConfirmation(id coflow.ID, c confirmation) {
	m := c.request()
	m.Key.Coflow, m.Protocol = id, s.conn.Protocol
	s.conn.Queue(m.AppendFrame(nil, nil), nil)
}
