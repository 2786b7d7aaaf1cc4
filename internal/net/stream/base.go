package stream

import (
	"context"
	"sync"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/budget"
	"github.com/shufflefair/shufflefair/internal/net/bufchain"
	"github.com/shufflefair/shufflefair/internal/net/sock"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// A Flow names one attempt at one flow of the coflow that Ticket is for.
type Flow struct {
	Ticket  string
	ID      coflow.FlowID
	Attempt uint32
}

func (f Flow) key(id coflow.ID) coflow.FlowKey {
	return coflow.FlowKey{Coflow: id, Flow: f.ID, Attempt: f.Attempt}
}

func (f Flow) request(op wire.Op) wire.Local {
	return wire.Local{Op: op, Ticket: f.Ticket, Key: f.key(0)}
}

// base is what all streams have in common.
type base struct {
	session *Session
	number  uint64
	flow    Flow
	ctx     context.Context // of its whole life

	mu           sync.Mutex
	changed      sync.Cond
	conn         *sock.Conn     // on which the stream was last started; what goes to a broken one is sent again on the next
	how          wire.Start     // how it was started there
	startedAt    int64          // where its opening message is among conn's bytes
	queued       bool           // conn needs a Flush
	unwatch      func() bool    // stops watching ctx
	bytes        bufchain.Chain // a writer's unacknowledged bytes, or a reader's unread ones
	claim        *budget.Claim  // for a writer's bytes, if the session has a budget
	confirmed    bool           // a reader's application has taken the last byte, which cannot be undone
	missingSince time.Time      // when the flow's other end went missing, or zero
	gaveUp       bool           // this end has aborted the flow
	over         bool           // the stream has ended
	err          error          // why it has; nil for success
}

func (b *base) common() *base { return b }

// Flow names the stream's flow.
func (b *base) Flow() Flow { return b.flow }

// Wait returns once the flow is over, with its failure if it had one.
func (b *base) Wait() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	for !b.over {
		b.changed.Wait()
	}
	return b.err
}

// Abort fails the flow at both ends, unless it is finished. The other end is told the reason.
func (b *base) Abort(reason string) { b.abort(&Error{wire.Aborted, reason}) }

func (b *base) abort(err error) {
	b.mu.Lock()
	defer b.unlock()
	b.giveUp(err)
}

// giveUp ends the stream here and tells the agent, whose OpClosed then removes it from the session.
func (b *base) giveUp(err error) {
	if !b.over && !b.confirmed {
		b.send(wire.Local{Op: wire.OpAbort, Text: err.Error()}, nil)
		b.gaveUp = true
		b.finish(err)
	}
}

// startOn introduces the stream on conn, which may be nil. It counts as resumed only if an agent may have heard of it.
func (b *base) startOn(conn *sock.Conn, e endpoint) {
	if b.conn != nil && b.conn.Written() > b.startedAt {
		b.how = wire.Resumed
	}
	b.conn = conn
	b.changed.Broadcast()
	if conn == nil {
		return
	}
	b.startedAt = conn.Queued()
	m := e.opening()
	m.Start = b.how
	b.send(m, nil)
	if b.over { // Its abort may not have left the host, and the other end would wait.
		b.send(wire.Local{Op: wire.OpAbort, Text: b.err.Error()}, nil)
	} else {
		e.resend()
	}
}

// noteMissing takes an OpMissing.
func (b *base) noteMissing(m *wire.Local) {
	b.missingSince = time.Time{}
	if m.Bytes > 0 {
		b.missingSince = time.Now().Add(-time.Duration(m.Bytes) * time.Millisecond)
	}
}

// repeatMissing tells a new agent how long the flow's other end had been missing when the last agent was lost. Nobody
// knows where that end has been since.
func (b *base) repeatMissing(agentLostAt time.Time) {
	if !b.missingSince.IsZero() && !b.over && !b.confirmed {
		gone := max(agentLostAt.Sub(b.missingSince), 0)
		b.missingSince = time.Now().Add(-gone)
		b.send(wire.Local{Op: wire.OpMissing, Bytes: coflow.Bytes(gone.Milliseconds())}, nil)
	}
}

func (b *base) finish(err error) {
	if !b.over {
		b.over = true
		b.err = err
		b.unwatch()
		b.bytes.Reset()
		b.charge()
		b.changed.Broadcast()
	}
}

// send queues m for the agent, and empties payload.
func (b *base) send(m wire.Local, payload *bufchain.Chain) {
	if b.conn == nil {
		return
	}
	var space [256]byte
	m.Stream = b.number
	m.Protocol = b.conn.Protocol
	b.conn.Queue(m.AppendFrame(space[:0], payload), payload)
	b.queued = true
}

// unlock releases the stream, and sends what it has queued.
func (b *base) unlock() {
	conn := b.conn
	queued := b.queued
	b.queued = false
	b.mu.Unlock()
	if queued {
		conn.Flush()
	}
}
