package agent

import (
	"context"
	"time"

	"github.com/shufflefair/shufflefair/internal/agent/handshake"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
	"github.com/shufflefair/shufflefair/internal/sys/priority"
)

// A link dials and shakes hands in one turn, since the peer's time-out runs from the dial on.
const (
	// A peer that is dead, paused or far away keeps the next from starting only for so long.
	dialTurn      = 5 * time.Millisecond
	handshakeTurn = 100 * time.Millisecond
	// Handshakes that are under way share the processors of both ends, whatever their coflows. So only enough run to keep
	// those busy, and the others wait where a small coflow can overtake them.
	handshakesPerThread = 4
)

// A hedgeBackoff spaces out the hedges of all links.
type hedgeBackoff struct {
	next coflow.Time
	gap  time.Duration // the one that ends at next
}

// allow says whether a link may begin a further handshake. If many are slow, then processors are short, here or at the
// peers, and a hedge for each would keep them all from ending. So the gap between an agent's hedges doubles for as long
// as its links go on asking.
func (b *hedgeBackoff) allow(now coflow.Time) bool {
	if now < b.next {
		return false
	}
	if now > b.next+2*b.gap {
		b.gap = 0
	}
	b.gap = min(max(2*b.gap, rehandshakeAfter), handshake.Timeout)
	b.next = now + b.gap
	return true
}

// awaitTurn returns when it is the link's turn, or ctx has ended. The turn lasts until done is called, or at most for
// dialTurn, and again for handshakeTurn. What opens no link needs no turn, and l is then nil.
func (p *peerLinks) awaitTurn(ctx context.Context, l *link) (beginHandshake, done func()) {
	if l == nil {
		return func() {}, func() {}
	}
	t := p.turns.NewTurn()
	p.mu.Lock()
	l.queued = t
	if len(l.early) == 0 {
		t.List(0, 0) // It is only being warmed.
	}
	for i := range l.early {
		t.List(l.early[i].Tenant, l.early[i].Key.Coflow)
	}
	p.mu.Unlock()
	done = t.Await(ctx, dialTurn)

	p.mu.Lock()
	defer p.mu.Unlock()
	if l.queued == t {
		l.queued, l.begunAt = nil, clock.Now()
	}
	return func() {
		t.Extend(handshakeTurn)
		p.mu.Lock()
		defer p.mu.Unlock()
		l.begunAt = clock.Now()
	}, done
}

// AwaitTunnelTurn returns when a program may be given the port for one new connection, or ctx has ended. The turn lasts until
// done is called, which should be when the exit has answered.
//
// That handshake costs more than a link's. Hundreds at once would share the processor, and all end as late as the last, while
// their programs had long since written. See journal/decisions/overload.md.
func (a *Agent) AwaitTunnelTurn(ctx context.Context, ticket coflow.Ticket) (done func()) {
	priority.WantSpareThread()
	t := a.tunnelTurns.NewTurn()
	t.List(ticket.Tenant, ticket.Coflow)
	return t.Await(ctx, handshakeTurn)
}
