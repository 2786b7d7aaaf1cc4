package stream

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/sock"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// Confirmations are repeated in turns, at about the rate at which an agent can take them. Faster, they would fill the socket,
// and a running flow's next message would wait behind all that it holds.
const confirmationsPerTurn, turnGap = 512, time.Millisecond

// A repetition is what a new agent has yet to be told.
type repetition struct {
	coflows []confirmedFlows
	held    []endpoint // readers and listeners, which must follow the confirmations
}

type confirmedFlows struct {
	coflow coflow.ID
	flows  []confirmation
}

// resume tells a new agent everything. Running flows go first, and move while the confirmations follow, since a million of
// those take seconds. A reader that has met no writer waits for them, since it may be the second of a confirmed flow.
func (s *Session) resume(conn *sock.Conn) {
	s.conn = conn
	for _, ends := range s.aborted {
		for _, e := range ends {
			s.streams[e.common().number] = e
		}
	}
	clear(s.aborted)
	rest := new(repetition)
	for _, e := range s.streams {
		if r, isReader := e.(*Reader); isListener(e) || isReader && !r.hasMet() {
			rest.held = append(rest.held, e)
		} else {
			s.restart(e)
		}
	}
	for id, flows := range s.confirmed {
		rest.coflows = append(rest.coflows, confirmedFlows{id, flows})
	}
	s.repeating = rest
	s.repeat(confirmationsPerTurn)
	if s.repeating != nil {
		s.running.Go(func() { s.repeatInTurns(conn, rest) })
	}
}

func isListener(e endpoint) bool {
	_, listens := e.(*Listener)
	return listens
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

// repeat sends up to so many confirmations, and after the last the streams that have waited. The caller holds the lock.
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
			m := c.flows[0].request()
			m.Key.Coflow, m.Protocol = c.coflow, s.conn.Protocol
			s.conn.Queue(m.AppendFrame(nil, nil), nil)
		}
	}
	s.repeating = nil
	for _, listeners := range [...]bool{false, true} { // They go last, so that none is offered a flow that has a reader.
		for _, e := range rest.held {
			if isListener(e) == listeners {
				s.restart(e)
			}
		}
	}
}
