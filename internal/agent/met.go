package agent

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// Agents forget their flows when they restart, so each client is told when its flow's other end has come, and tells the
// next agent. A flow whose other end has died with its host then fails, where it would wait for ever as if that end were
// yet to come. And a flow whose reader is slow to return goes to no other.
//
// For the second, the writer must know of the reader before that can have a byte, or the end of an empty flow. It is
// enough that the message is in the writer's socket, which outlives the agent.
//
// Tunnels die with their agent, so nothing waits for them to know. Only their writers are told, since a pool's exit asks.

// readerOf is the number of the reader that has sent m. Those that name none share one, since to a writer 0 means that
// it has met no reader.
func readerOf(m *wire.Local) coflow.Reader { return cmp.Or(m.Reader, math.MaxUint64) }

// An introduction is how far a writer has been told of its reader.
type introduction uint8

const (
	readerUnknown   introduction = iota
	readerQueued                 // OpMet has been queued since the last step
	readerUnwritten              // OpMet waits for room in the socket, and the flow for that
	readerKnown                  // or the writer need not know
)

// Met implements host.MeetListener.
func (s *source) Met() {
	if s.introduction == readerUnknown {
		s.introduction = readerQueued
		s.send(wire.Local{Op: wire.OpMet, Reader: s.out.Reader}, nil)
		s.metAt = s.session.conn.Queued()
		s.session.agent.met = append(s.session.agent.met, s)
	} else if s.session.inProcess {
		s.send(wire.Local{Op: wire.OpMet, Reader: s.out.Reader}, nil)
	}
}

// introduceReaders comes before each step, in which payload may leave. It writes out each OpMet, and holds back the
// flows of those that cannot be written at once.
func (a *Agent) introduceReaders() {
	for _, s := range a.met {
		c := s.session
		c.conn.Flush()
		if s.finishIntroduction() {
			continue
		}
		s.introduction = readerUnwritten
		s.supply()
		c.heldBack = append(c.heldBack, s)
		if len(c.heldBack) == 1 {
			a.running.Go(func() { c.awaitIntroductions(s.metAt) })
		}
	}
	clear(a.met)
	a.met = a.met[:0]
}

// finishIntroduction lets a flow go on and reports true, if its OpMet has been written.
func (s *source) finishIntroduction() bool {
	if s.session.conn.Written() < s.metAt {
		return false
	}
	waited := s.introduction == readerUnwritten || s.size == 0
	s.introduction = readerKnown
	if waited {
		s.supply()
	}
	return true
}

// awaitIntroductions runs until no flow of the session is held back, or its connection has failed. The first of those
// flows waits for so many of the connection's bytes to be written.
func (s *session) awaitIntroductions(next int64) {
	for more := true; more; {
		s.conn.WaitFor(next)
		if s.conn.Written() < next {
			return
		}
		s.agent.lock()
		s.heldBack = slices.DeleteFunc(s.heldBack, (*source).finishIntroduction)
		more = len(s.heldBack) > 0
		if more {
			next = s.heldBack[0].metAt
		}
		s.agent.stepAndUnlock()
	}
}

// Met implements host.MeetListener.
func (k *sink) Met() {
	if !k.senderKnown {
		k.senderKnown = true
		m := wire.Local{Op: wire.OpMet, Peer: k.session.agent.directory.Host(k.in.Peer).Name}
		m.SetWriter(k.in.Writer)
		k.send(m)
	}
}

// Missing implements host.Timekeeper for sources and sinks.
func (at streamAddress) Missing(gone time.Duration) {
	if !at.session.inProcess {
		at.send(wire.Local{Op: wire.OpMissing, Bytes: coflow.Bytes(gone.Milliseconds())}, nil)
	}
}

// missingFor is the time in a client's OpMissing.
func missingFor(m *wire.Local) time.Duration {
	return time.Duration(min(int64(m.Bytes), time.Hour.Milliseconds())) * time.Millisecond
}
