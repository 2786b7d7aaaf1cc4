package agent

import (
	"context"
	"runtime"
	"sync"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// A handshake costs about a millisecond of processor time. A thousand at once would all be slow enough to be hedged, and
// the hedges would keep them from ever ending. The same goes for the dials before them. So a link takes one turn to dial,
// and another to shake hands. Tenants get the turns in rotation, and so do each tenant's coflows, so that neither a wide
// coflow nor a crowd of narrow ones holds up the others.
const (
	turnsPerThread = 32
	// A peer that is dead, paused or far away keeps the next from starting only for so long.
	dialTurn      = 20 * time.Millisecond
	handshakeTurn = 100 * time.Millisecond
)

// A turn is one attempt's leave to dial, or to begin its handshake.
type turn struct {
	granted chan struct{}
	over    bool // It has been granted, or its attempt has left.
}

// handshakeTurns is guarded by the agent's lock.
type handshakeTurns struct {
	taken    int
	tenants  map[coflow.Tenant]*tenantTurns
	rotation []coflow.Tenant // the keys of tenants

	nextHedge coflow.Time
	hedgeGap  time.Duration // the one that ends at nextHedge
}

type tenantTurns struct {
	waiting  map[coflow.ID][]*turn // A turn is listed for each coflow that waits for its link.
	rotation []coflow.ID           // the keys of waiting
}

func (ts *handshakeTurns) list(t *turn, tenant coflow.Tenant, id coflow.ID) {
	if ts.tenants == nil {
		ts.tenants = map[coflow.Tenant]*tenantTurns{}
	}
	own := ts.tenants[tenant]
	if own == nil {
		own = &tenantTurns{waiting: map[coflow.ID][]*turn{}}
		ts.tenants[tenant] = own
		ts.rotation = append(ts.rotation, tenant)
	}
	queue := own.waiting[id]
	if len(queue) == 0 {
		own.rotation = append(own.rotation, id)
	}
	if len(queue) == 0 || queue[len(queue)-1] != t {
		own.waiting[id] = append(queue, t)
	}
}

// next takes a turn off the list of the coflow that is next.
func (own *tenantTurns) next() *turn {
	id := own.rotation[0]
	own.rotation = own.rotation[1:]
	queue := own.waiting[id]
	if len(queue) > 1 {
		own.waiting[id] = queue[1:]
		own.rotation = append(own.rotation, id)
	} else {
		delete(own.waiting, id)
	}
	return queue[0]
}

// grant deals out the turns that are free.
func (ts *handshakeTurns) grant() {
	for ts.taken < turnsPerThread*runtime.GOMAXPROCS(0) && len(ts.rotation) > 0 {
		tenant := ts.rotation[0]
		ts.rotation = ts.rotation[1:]
		own := ts.tenants[tenant]
		if t := own.next(); !t.over {
			t.over = true
			ts.taken++
			close(t.granted)
		}
		if len(own.rotation) > 0 {
			ts.rotation = append(ts.rotation, tenant)
		} else {
			delete(ts.tenants, tenant)
		}
	}
}

// mayHedge says whether a link may begin a further handshake. If many are slow, then processors are short, here or at the
// peers, and a hedge for each would keep them all from ending. So the gap between an agent's hedges doubles for as long
// as its links go on asking.
func (ts *handshakeTurns) mayHedge(now coflow.Time) bool {
	if now < ts.nextHedge {
		return false
	}
	if now > ts.nextHedge+2*ts.hedgeGap {
		ts.hedgeGap = 0
	}
	ts.hedgeGap = min(max(2*ts.hedgeGap, rehandshakeAfter), handshakeTimeout)
	ts.nextHedge = now + ts.hedgeGap
	return true
}

// awaitTurn returns when it is the link's turn, or ctx has ended. The turn lasts until done is called, or at most for
// length. What opens no link needs no turn, and l is then nil.
func (a *Agent) awaitTurn(ctx context.Context, l *link, length time.Duration) (done func()) {
	if l == nil {
		return func() {}
	}
	t := &turn{granted: make(chan struct{})}
	a.mu.Lock()
	l.queued = t
	if len(l.early) == 0 {
		a.turns.list(t, 0, 0) // It is only being warmed.
	}
	for i := range l.early {
		a.turns.list(t, l.early[i].Tenant, l.early[i].Key.Coflow)
	}
	a.turns.grant()
	a.mu.Unlock()
	t.await(ctx)

	a.mu.Lock()
	defer a.mu.Unlock()
	if l.queued == t {
		l.queued, l.begunAt = nil, clock.Now()
	}
	return a.holdTurn(&a.turns, t, length)
}

// AwaitTunnelTurn returns when a program may be given the port for one new connection, or ctx has ended. The turn lasts until
// done is called, which should be when the exit has answered.
//
// That handshake costs more than a link's. Hundreds at once would share the processor, and all end as late as the last, while
// their programs had long since written. See journal/decisions/overload.md.
func (a *Agent) AwaitTunnelTurn(ctx context.Context, ticket coflow.Ticket) (done func()) {
	t := &turn{granted: make(chan struct{})}
	a.mu.Lock()
	a.tunnelTurns.list(t, ticket.Tenant, ticket.Coflow)
	a.tunnelTurns.grant()
	a.mu.Unlock()
	t.await(ctx)

	a.mu.Lock()
	defer a.mu.Unlock()
	return a.holdTurn(&a.tunnelTurns, t, handshakeTurn)
}

func (t *turn) await(ctx context.Context) {
	select {
	case <-t.granted:
	case <-ctx.Done():
	}
}

// holdTurn ends a turn after length, or when done is called. It withdraws one that has not been granted.
func (a *Agent) holdTurn(ts *handshakeTurns, t *turn, length time.Duration) (done func()) {
	if !t.over {
		t.over = true
		return func() {}
	}
	free := sync.OnceFunc(func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		ts.taken--
		ts.grant()
	})
	overdue := time.AfterFunc(length, free)
	return func() {
		overdue.Stop()
		free()
	}
}
