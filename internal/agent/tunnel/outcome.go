package tunnel

import (
	"context"
	"errors"

	"github.com/shufflefair/shufflefair/internal/agent"
	"github.com/shufflefair/shufflefair/internal/coflow"
)

// A connection ends clean if both of its flows were acknowledged. One that a program has broken has lost bytes. This file
// decides the rest: where an agent or a link has failed, bytes are lost only if this end can see that, and otherwise in doubt.

// A progress is how many bytes a program has written, and whether it has left any unread.
type progress struct {
	written uint64
	unread  bool // Some are known to wait for it, or it has reset the connection before it was seen to read them.
}

func (s *socket) progress() progress {
	hidden := s.noteTaken()
	own, _ := stateOf(s.conn)
	read := s.taken.Load()
	return progress{written: s.writtenSoFar(), unread: (hidden == nil || own.reset) && read < s.written.Load()}
}

// isCutOff reports whether an error says only that the connection's other agent is out of reach, has stopped or is late.
func isCutOff(err error) bool {
	code := WithCode(err).Code
	return code == PeerUnreachable || code == Stale || errors.Is(err, errPoolClosed)
}

// outcome turns the error that has ended a connection into what its coflow is told. mayBeWhole says whether the client
// could have had all that it was due.
func outcome(err error, mayBeWhole func() bool) error {
	if isUnconfirmed(err) || err != nil && isCutOff(err) && mayBeWhole() {
		return agent.Doubt{Why: err}
	}
	return err
}

// mayBeWhole reports whether the program of a plain tunnel that has been reset had ended its stream, or had read an answer to its end
// and written nothing since. Bytes that the first has left unread prove no loss, since it can still read them after the reset.
func (s *socket) mayBeWhole() bool {
	return s.drained.Load() || s.halfClosed.Load() && s.written.Load() > 0 && !s.atReset.unread && s.atReset.written <= s.answered.Load()
}

// mayBeWhole reports whether a broken binding had taken all that its program wrote.
// A client that has its whole answer looks just like one that waits for more, until it is parked.
func (c *pooled) mayBeWhole(l *binding) bool {
	c.socket.reset()
	last := c.socket.atReset
	if isClosed(l.read) {
		return !l.hasLateBytes(last.written)
	}
	return isClosed(l.mayRead) && last.written <= c.relayed
}

// reportAtExit tells the leader of a connection that its server or a cut has broken. The entrance may never do that.
// A cut proves no loss here, since the server can still read what it has been given.
func (s *Service) reportAtExit(t coflow.Ticket, err error) {
	if err == nil {
		return
	}
	if code := WithCode(err).Code; code == PeerUnreachable || code == TargetFailed {
		s.agent.Break(t, outcome(err, func() bool { return true }))
	}
}

// reportFirst is reportAtExit for a server's failure that is about to end a connection's flows. Only those keep the coflow
// waiting if the entrance has died, so the leader must hear of the loss no later than of their end.
func (s *Service) reportFirst(connection context.Context, t coflow.Ticket, err error) {
	if connection.Err() == nil && WithCode(err).Code == TargetFailed {
		s.reportAtExit(t, err)
	}
}
