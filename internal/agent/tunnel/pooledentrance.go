package tunnel

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shufflefair/shufflefair/internal/agent"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/budget"
	"github.com/shufflefair/shufflefair/internal/net/stream"
)

// A pooledEntrance is a pooled connection at its entrance.
type pooledEntrance struct {
	pooled
	to        string         // the target's host, by the cluster's name for it
	carrying  sync.WaitGroup // its bindings
	isWatched bool           // breakIfWaiting has it; the service's lock guards this
	inGrace   bool           // close has set its timer

	listening     context.Context // ends when no client may connect any more
	stopListening context.CancelCauseFunc

	// A binding opens its flow only once the one before has been answered, so that the exit gets them in order.
	lastAnswer       <-chan struct{} // closed when the newest binding has been answered, or has failed
	opened, answered coflow.FlowKey  // the last forward flows of each kind
	interrupted      atomic.Bool     // a binding has failed after it was answered
}

const (
	// closingGrace is how long a connection that its owner has closed may take to finish its bindings. If its programs have
	// read all that was sent, that takes a round trip, and its coflow has then lost nothing.
	closingGrace = time.Second
)

// An answer waits for a binding's reverse flow.
type answer func() (*stream.Reader, error)

// startBindingLocked takes over a hold on the ticket's coflow, and carries a binding whose forward flow open will open.
func (p *pool) startBindingLocked(
	m *pooledEntrance, ticket coflow.Ticket, counted *agent.Connection, waiting *budget.Claim, open func(*binding) (*flowPair, answer, error),
) {
	l := m.nextBindingLocked()
	mayOpen, answered := m.lastAnswer, make(chan struct{})
	m.lastAnswer = answered
	m.carrying.Go(func() {
		defer waiting.Release()
		defer m.finishBinding(l)
		defer p.agent.Release(ticket.Coflow)
		if mayOpen != nil {
			<-mayOpen
		}
		pair, back, err := open(l)
		if err != nil {
			m.fail(l, err)
			if m.socket == nil { // No client has connected, and dial has counted what the server may have written.
				err = nil
			}
			close(answered)
			counted.End(err)
			return
		}
		defer pair.forget()
		m.opened = pair.key
		var in *stream.Reader
		err = m.carryBinding(l, func() (_ *stream.Reader, err error) {
			defer close(answered)
			in, err = back()
			if m.breakOn(l, err) == nil {
				p.noteAnswer(m, pair.key)
			}
			return in, err
		}, pair.out)
		if in != nil && err != nil && !isUnconfirmed(err) {
			m.interrupted.Store(true)
		}
		err = outcome(err, func() bool { return m.mayBeWhole(l) })
		if err != nil && WithCode(err).Code == CoflowClosed { // That may be another coflow than this binding's.
			err = fmt.Errorf("its pooled connection was reset for one of the coflows that it was carrying: %w", err)
		}
		counted.End(err)
	})
}

// follow opens a later binding.
func (p *pool) follow(m *pooledEntrance, l *binding, o Order) (*flowPair, answer, error) {
	if err := context.Cause(m.ctx); err != nil {
		return nil, nil, err
	}
	pair, err := p.openFlow(m, l, header{verb: follow, after: m.answered.Flow, ticket: o.Ticket})
	return pair, func() (*stream.Reader, error) { return pair.awaitAnswer(o.patience()) }, err
}

func (p *pool) openFlow(m *pooledEntrance, l *binding, h header) (*flowPair, error) {
	ticket, err := p.checkTicket(h.ticket)
	if err != nil {
		return nil, err
	}
	return p.openForward(m.ctx, m.breaker(l), ticket.Coflow, m.to, h)
}

// noteAnswer lists a connection under the forward flow by which its exit now knows it.
func (p *pool) noteAnswer(m *pooledEntrance, key coflow.FlowKey) {
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.answered, m.answered.Flow)
	m.answered = key
	p.answered[key.Flow] = m
}

// release ends the connection's last binding at its owner's word.
func (m *pooledEntrance) release(offset *uint64) {
	l := m.last
	m.endBinding(l, offset)
	if !l.unasked.Load() {
		return
	}
	if offset != nil {
		l.releasedAt.CompareAndSwap(nil, offset)
	} else if written := m.writtenSoFar(); !l.resetting.Load() && m.ctx.Err() == nil {
		l.releasedAt.CompareAndSwap(nil, &written)
	}
}

// close resets the connection, as soon as its bindings are over or else after closingGrace. Unless the owner has released
// the last binding, the client may write under it until then.
func (m *pooledEntrance) close(why error) {
	m.closeAfterBindings(why)
	m.stopListening(why)
	if m.last.current.Err() == nil {
		m.last.unasked.Store(true)
		m.endBinding(m.last, nil)
	}
	if m.ctx.Err() == nil && !m.inGrace {
		m.inGrace = true
		m.cancelAfterGrace(why)
	}
}

// cancelAfterGrace allows for the agents' own work, which grows with the number of the tenant's connections that are closing
// at once. A client that has left bytes unread is not waiting for that work, and gets only closingGrace.
func (m *pooledEntrance) cancelAfterGrace(why error) {
	mu := &m.slot.service.mu
	mu.Lock()
	defer mu.Unlock()
	q, client := m.slot.quota, m.socket
	if q == nil { // It has just ended.
		return
	}
	c := &q.closings
	c.begun.Add(1)
	earlier := c.over()
	unwatch := context.AfterFunc(m.ctx, func() { c.finished.Add(1) })
	time.AfterFunc(closingGrace, func() {
		if m.ctx.Err() == nil && (client == nil || !client.progress().unread) {
			c.awaitBacklog(m.ctx, c.begun.Load()-earlier-1)
		}
		if unwatch() {
			c.givenUp.Add(1)
		}
		m.cancel(why)
	})
}

// awaitEnd returns why a connection has ended, once its bindings have too. It tells the exit, which may be parked.
func (p *pool) awaitEnd(m *pooledEntrance) error {
	<-m.ctx.Done()
	p.mu.Lock()
	m.slot.unparkLocked() // With the lock taken once, no move can be about to add a binding.
	p.mu.Unlock()
	m.carrying.Wait()
	why := WithCode(context.Cause(m.ctx))
	if why.Code == Stale && m.interrupted.Load() { // The server may have had a request.
		why = &Error{PeerUnreachable, "the connection's other end has gone"}
	}
	// An agent that is stopping may have left a binding to the leader, and the server may yet read its last bytes.
	mayBeLeft := p.ctx.Err() != nil && why.Code == PeerUnreachable && m.abandoned.Load() == nil
	if !mayBeLeft && m.answered.Flow != 0 {
		for _, key := range slices.Compact([]coflow.FlowKey{m.answered, m.opened}) {
			p.agent.HangUp(key, m.to)
		}
	}
	return why
}
