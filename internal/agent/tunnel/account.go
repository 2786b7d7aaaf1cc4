package tunnel

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/shufflefair/shufflefair/internal/agent"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/stream"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// A bindingAccount is what one end of a pooled connection knows of a binding whose end the agents could not agree on. It counts
// from the connection's start: what its own program has written, and what it has certainly read.
//
// The entrance gives one only of a binding that has ended, and the exit only of a connection that it has reset. So if the
// two are the same, each program has read all that the other wrote, and the leader can count the binding as finished.
//
// The same holds if the exit has only fixed the binding's last byte, and for a plain tunnel whose programs have both ended
// their streams. The exit keeps such accounts in its ledger, and an entrance that has lost its exit asks the next agent.
// The leader is given the exit's account only of a connection that has broken, so that none counts as finished twice.
type bindingAccount struct{ toServer, toClient uint64 }

// accountPeriod is how often an entrance looks at a binding that has ended, and is not over.
const accountPeriod = 200 * time.Millisecond

// askPatience is how long an entrance waits for the exit to compare their accounts.
const askPatience = 2 * time.Second

// digest is never 0. The binding is named by its forward flow.
func (a bindingAccount) digest(forward coflow.FlowID) uint64 {
	sum := sha256.Sum256(fmt.Append(nil, uint64(forward), a.toServer, a.toClient))
	return binary.BigEndian.Uint64(sum[:]) | 1
}

func (a bindingAccount) ofExit(forward coflow.FlowID) agent.ExitAccount {
	return agent.ExitAccount{Forward: forward, Digest: a.digest(forward)}
}

// accountIfSlow gives the entrance's account whenever the client has caught up with an answer that stands still, until ctx ends.
func (m *pooledEntrance) accountIfSlow(ctx context.Context, l *binding, forward coflow.FlowID, counted *agent.Connection) {
	select {
	case <-l.read:
	case <-ctx.Done():
		return
	}
	s := m.socket
	var given uint64
	for before := s.written.Load(); clock.Pause(ctx, accountPeriod); {
		written := s.written.Load()
		if _, closed := stateOf(s.conn); closed == nil && written == before && s.taken.Load() < written {
			_ = s.noteTaken() // What cannot be seen is not taken.
		}
		if digest := (bindingAccount{l.sent, written}).digest(forward); written == before && s.taken.Load() >= written && digest != given && l.isWhole() {
			counted.GiveAccount(digest)
			given = digest
		}
		before = written
	}
}

// serversAccount returns false if the socket has been closed or reset, since bytes may have gone with it.
func (s *socket) serversAccount() (_ bindingAccount, seen bool) {
	if _, closed := stateOf(s.conn); closed != nil {
		return bindingAccount{}, false
	}
	_ = s.noteTaken() // What cannot be seen is not taken.
	a := bindingAccount{toServer: s.taken.Load(), toClient: s.writtenSoFar()}
	own, closed := stateOf(s.conn)
	return a, closed == nil && !own.reset
}

// closeLookPeriod is how often an agent looks whether a program that has ended its stream has also closed.
const closeLookPeriod = time.Second

// whenDone calls give once the program of a plain tunnel has ended its stream and waits for nothing: when it is seen to have closed,
// and when it has been shown the end of the other's. One that still waits for that end must not be reset while its coflow completes.
func (s *socket) whenDone(ctx context.Context, give func()) {
	if !awaitAll(ctx, s.drained) {
		return
	}
	for ctx.Err() == nil && !isClosed(s.filled) {
		if !s.seenClosed.Load() && s.programHasClosed() {
			s.seenClosed.Store(true)
			give()
		}
		select {
		case <-s.filled:
		case <-ctx.Done():
		case <-time.After(closeLookPeriod):
		}
	}
	if isClosed(s.filled) {
		give()
	}
}

// finalAccount is the exit's account of a plain tunnel, once the server is done.
func (s *socket) finalAccount() bindingAccount { return bindingAccount{s.taken.Load(), s.length} }

// hasTaken reports whether the program is known to have read the first n bytes.
func (s *socket) hasTaken(n uint64) bool {
	if _, closed := stateOf(s.conn); closed == nil && s.taken.Load() < n {
		_ = s.noteTaken() // What cannot be seen is not taken.
	}
	return s.taken.Load() >= n
}

// ifSlow runs f in the background, unless over is called within accountPeriod. That also ends f's context, and reports
// whether it came in time.
func ifSlow(ctx context.Context, f func(context.Context)) (over func() bool) {
	ctx, cancel := context.WithCancel(ctx)
	timer := time.AfterFunc(accountPeriod, func() { f(ctx) })
	return func() bool {
		defer cancel()
		return timer.Stop()
	}
}

// awaitAll reports whether all steps were done by the time that ctx ended.
func awaitAll(ctx context.Context, steps ...<-chan struct{}) bool {
	for _, step := range steps {
		select {
		case <-step:
		case <-ctx.Done():
		}
		if !isClosed(step) {
			return false
		}
	}
	return true
}

// prepareAccount sees to it that the next agent has an account of a binding, once its server has caught up.
func (k *pooledExit) prepareAccount(ctx context.Context, l *binding, forward coflow.FlowID) {
	if unwatch := k.lendWhenStill(ctx, l, forward); unwatch != nil {
		defer unwatch()
	}
	if awaitAll(ctx, l.read, l.taken) && k.socket.taken.Load() >= l.received {
		k.slot.service.agent.KeepAccount(bindingAccount{l.received, l.sent}.ofExit(forward))
	}
}

// lendWhenStill gives the survivor the socket of a binding that may have been parked unheard. Until its last byte is fixed,
// the server may write after any look that this agent takes. The result is nil if that byte is fixed first.
func (k *pooledExit) lendWhenStill(ctx context.Context, l *binding, forward coflow.FlowID) (unwatch func()) {
	s := k.socket
	moved := func() uint64 {
		own, _ := stateOf(s.conn)
		return own.received + s.written.Load()
	}
	raw, _ := s.conn.SyscallConn() // It fails only for a nil connection.
	for before := moved(); unwatch == nil && !isClosed(l.read) && clock.Pause(ctx, accountPeriod); {
		now := moved()
		if now == before {
			s.lent.Store(true)
			unwatch = k.slot.service.agent.WatchServer(forward, raw)
		}
		before = now
	}
	return unwatch
}

// accountOf returns the entrance's account of a binding that has broken, if that had ended and the client has read all that came.
func (m *pooledEntrance) accountOf(l *binding) (_ bindingAccount, done bool) {
	received := m.socket.written.Load()
	if isClosed(l.written) {
		received = l.received
	}
	if !isClosed(l.read) || !m.socket.hasTaken(received) {
		return bindingAccount{}, false
	}
	return bindingAccount{l.sent, received}, true
}

// lostNothing reports whether a binding that has broken had ended, and its programs had read all of it.
func (m *pooledEntrance) lostNothing(l *binding, pair *flowPair, why error) bool {
	if code := withCode(why).Code; code != PeerUnreachable && code != Stale {
		return false
	}
	account, done := m.accountOf(l)
	return done && l.isWhole() && pair.exitAgrees(account)
}

// clientsAccount returns the entrance's account of a plain tunnel, if the client has ended its stream and has read all that came.
// A client that still waits for the end of its answer has none, since it would be reset while its coflow completed.
func (s *socket) clientsAccount() (_ bindingAccount, done bool) {
	if !isClosed(s.drained) || !isClosed(s.filled) && !s.seenClosed.Load() && !s.programHasClosed() {
		return bindingAccount{}, false
	}
	written := s.written.Load()
	return bindingAccount{s.length, written}, s.hasTaken(written)
}

// prepareAccount sees to it that the next agent has an account of a plain tunnel, once its client is done.
func (p *flowPair) prepareAccount(ctx context.Context, s *socket, counted *agent.Connection) {
	s.whenDone(ctx, func() {
		if account, done := s.clientsAccount(); done {
			counted.GiveAccount(account.digest(p.key.Flow))
		}
	})
}

// leaveToLeader is for a connection that has broken after its client was done with it. An agent that is stopping cannot ask the
// exit, so it leaves the connection open with an account, as a kill would. The leader then compares that with the exit's.
func (p *flowPair) leaveToLeader(counted *agent.Connection, a bindingAccount) {
	if p.service.ctx.Err() != nil {
		counted.Leave(a.digest(p.key.Flow))
	}
}

// exitAgrees reports whether the exit's host has the same account as the entrance.
func (p *flowPair) exitAgrees(a bindingAccount) bool {
	ctx, cancel := context.WithTimeout(p.service.ctx, askPatience)
	defer cancel()
	h := header{verb: ask, after: p.key.Flow, ticket: p.ticket, digest: a.digest(p.key.Flow)}
	question, err := p.service.session.Send(ctx, stream.Flow{Ticket: p.ticket, ID: newFlowID()}, p.to, h.String())
	return err == nil && question.Close() == nil
}

// compareAccounts is the other end of exitAgrees.
func (s *Service) compareAccounts(key coflow.FlowKey, h header) error {
	if _, err := s.checkOffer(key, h); err != nil {
		return err
	}
	if !s.agent.HasAccount(agent.ExitAccount{Forward: h.after, Digest: h.digest}) {
		return errors.New("the exit has no such account")
	}
	ctx, cancel := context.WithTimeout(s.ctx, askPatience)
	defer cancel()
	question, err := s.session.Receive(ctx, stream.Flow{Ticket: h.ticket, ID: key.Flow}, true)
	if err != nil {
		return err
	}
	if _, err := question.Read(make([]byte, 1)); err != io.EOF {
		return fmt.Errorf("the question has not ended: %v", err)
	}
	return question.Confirm(ctx)
}
