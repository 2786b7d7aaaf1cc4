package tunnel

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/budget"
	"github.com/shufflefair/shufflefair/internal/net/connlimit"
	"github.com/shufflefair/shufflefair/internal/net/sock"
)

// A pool is one program's connections, which it keeps warm and hands from coflow to coflow. They end with the pool.
type pool struct {
	*Service
	control  *net.TCPConn
	orders   *orderReader
	owner    Claimant
	life     context.Context
	serving  sync.WaitGroup
	events   lineWriter
	batch    claimBatch
	claiming chan struct{} // has an element for each claim that is being made
	hungUp   atomic.Bool

	admitting     context.Context // ends when the agent hangs up
	stopAdmitting context.CancelFunc

	// Only the goroutine that applies orders uses these.
	tenants    map[coflow.Tenant]bool // those for which the pool has opened a connection
	badTickets map[[sha256.Size]byte]*badTicket

	// The service's lock guards these. A pool with members is bounded by their quotas,
	// and an empty pool by the connection limiter.
	members     map[uint64]*pooledEntrance
	limiterSlot *connlimit.Slot
}

const (
	// A tenant may have about half of backlogSize of answers that its pools owe, and as many moves that wait. It can always
	// have backlogReserve.
	backlogSize, backlogReserve = 8192, 256
	// usualBindings are one that is closing, and one that follows it.
	usualBindings = 2
	// maxClaiming bounds the claims that a pool makes at once.
	maxClaiming = 256
	// ordersPerTurn is how many orders a pool applies before it lets other goroutines run. The runtime alone would give each
	// busy pool 10 ms, and every step of a lease or a report would wait for all of them.
	ordersPerTurn = 16
)

// ServePool takes over a connection on which a user gives orders, the first of which may have been read already.
// The slot is the connection's in Limiter.
func (s *Service) ServePool(control *net.TCPConn, early []byte, owner Claimant, slot *connlimit.Slot) {
	p := &pool{Service: s, control: control, owner: owner, limiterSlot: slot, members: map[uint64]*pooledEntrance{}}
	p.events.write = p.writeEvents
	p.claiming = make(chan struct{}, maxClaiming)
	p.tenants, p.badTickets = map[coflow.Tenant]bool{}, map[[sha256.Size]byte]*badTicket{}
	p.admitting, p.stopAdmitting = context.WithCancel(s.ctx)
	p.orders = newOrderReader(p.control)
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.spawn(func() { p.serve(io.MultiReader(bytes.NewReader(early), p.orders)) }) {
		control.Close()
	}
}

func (p *pool) serve(orders io.Reader) {
	var end context.CancelCauseFunc
	p.life, end = context.WithCancelCause(p.ctx)
	spare := context.AfterFunc(p.ctx, func() { p.hangUp(context.Cause(p.ctx)) })
	for p.applyAll(orders) == bufio.ErrTooLong {
		p.hangUp(&Error{ClientFailed, "its pool's owner has sent a line that is too long"})
	}
	spare()
	p.stopAdmitting()
	p.control.Close()
	p.mu.Lock()
	delete(p.pools, p)
	members := slices.Collect(maps.Values(p.members))
	p.mu.Unlock()
	for _, m := range members {
		m.close(errPoolClosed)
	}
	p.orders.finish()
	end(errPoolClosed)
	p.serving.Wait()
	p.limiterSlot.Release()
}

func (p *pool) applyAll(orders io.Reader) error {
	lines := bufio.NewScanner(batchingReader{orders, p})
	defer p.applyBatch()
	lines.Buffer(nil, MaxRequest)
	for n := 1; lines.Scan(); n++ {
		if n%ordersPerTurn == 0 {
			p.applyBatch()
			runtime.Gosched()
		}
		if p.hungUp.Load() && !mayOutliveHangUp(lines.Bytes()) {
			continue
		}
		var o Order
		err := Decode(lines.Bytes(), &o)
		if err == nil {
			err = p.apply(o)
		}
		p.refuse(o, err)
	}
	return lines.Err()
}

// mayOutliveHangUp is false for a line that could only be refused, to an owner who no longer hears. The sockets can hold
// megabytes of those, and the agent's stop waits for them. An escape could spell any order.
func mayOutliveHangUp(line []byte) bool {
	return slices.ContainsFunc([]Op{OpMove, OpPark, OpClose, OpRelease, `\`}, func(op Op) bool { return bytes.Contains(line, []byte(op)) })
}

// notify ignores a failure, which ends the pool anyway.
func (p *pool) notify(e Event) {
	if !p.hungUp.Load() {
		_ = p.events.send(e)
	}
}

// writeEvents hangs up on an owner that does not read, since a missed event would leave it waiting.
func (p *pool) writeEvents(lines []byte) error {
	p.control.SetWriteDeadline(time.Now().Add(time.Minute))
	if p.hungUp.Load() {
		return errPoolClosed
	}
	_, err := sock.Direct(p.control).Write(lines)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		p.hangUp(&Error{ClientFailed, "its pool's owner reads no events"})
	}
	return err
}

// hangUp ends the pool once the orders that have been sent are read. A move among them may stand for bytes that are lost.
// The connections are reset first, so that no write can follow a later move. No order waits for anything from then on.
func (p *pool) hangUp(why error) {
	p.hungUp.Store(true)
	p.stopAdmitting()
	p.control.SetWriteDeadline(time.Unix(1, 0))
	var sockets []*socket
	p.mu.Lock()
	for _, m := range p.members {
		m.cancel(why)
		if m.socket != nil {
			sockets = append(sockets, m.socket)
		}
	}
	p.mu.Unlock()
	for _, s := range sockets {
		s.reset()
	}
	p.orders.stop()
}

func (p *pool) apply(o Order) error {
	p.mu.Lock()
	m := p.members[o.ID]
	p.mu.Unlock()
	if (o.Op == OpClaim || o.Op == OpRelease) && m == nil && o.Local.IsValid() && o.Remote.IsValid() {
		return p.gather(o)
	}
	p.applyBatch()
	switch {
	case o.Op == OpOpen && m == nil && o.ID != 0:
		return p.open(o)
	case o.Op != OpMove && o.Op != OpPark && o.Op != OpClose:
		refusal := &Error{BadRequest, fmt.Sprintf("cannot %.20q connection %d: open a new id above 0, and then move, park or close it", o.Op, o.ID)}
		if m == nil {
			return refusal
		}
		m.close(refusal)
	case o.Op == OpMove:
		if err := p.move(m, o); err != nil && m != nil {
			m.close(err)
		}
	case m == nil: // It has ended, and the owner is about to read so.
	case o.Op == OpClose:
		m.release(nil)
		m.close(&Error{ClientFailed, closedByProgram})
	default:
		m.release(o.Written)
	}
	return nil
}

var errPoolClosed = &Error{ClientFailed, "its pool has closed"}

// admit checks an order that starts a goroutine. While the tenant is owed too many answers, further orders stay unread.
func (p *pool) admit(o Order) (coflow.Ticket, *budget.Claim, error) {
	if p.hungUp.Load() {
		return coflow.Ticket{}, nil, errPoolClosed
	}
	ticket, err := p.checkOrder(o)
	if err != nil {
		return ticket, nil, err
	}
	if len(o.Host) > maxHostName {
		return ticket, nil, errLongHostName
	}
	owed := new(p.answers.Claim(ticket.Tenant))
	return ticket, owed, owed.Await(p.admitting, 1)
}

func (p *pool) open(o Order) error {
	if p.owner.Pod != nil {
		return ErrInPod
	}
	ticket, owed, err := p.admit(o)
	if err != nil {
		return err
	}
	owed.Release() // The quota counts the connection until it ends.
	if o.Port == 0 {
		return errNoPort
	}
	m := &pooledEntrance{pooled: pooled{orders: p.orders, onAbandon: make(chan struct{})}}
	m.slot, err = p.reserve(ticket.Tenant, entering)
	if err != nil {
		return err
	}
	if _, err := p.agent.Hold(o.Ticket); err != nil {
		m.slot.release()
		return p.count(err)
	}
	counted := p.agent.BeginConnection(ticket)
	m.ctx, m.cancel = context.WithCancelCause(p.ctx)
	m.listening, m.stopListening = context.WithCancelCause(m.ctx)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.members[o.ID] = m
	p.pools[p] = true
	if err := p.agent.CheckMembership(); err != nil { // Revoked may have just missed this connection.
		m.cancel(err)
	}
	p.tenants[ticket.Tenant] = true
	p.limiterSlot.Release()
	p.startBindingLocked(m, ticket, counted, nil, func(l *binding) (*flowPair, answer, error) { return p.dial(m, l, o, counted) })
	p.serving.Go(func() {
		defer owed.Release()
		select {
		case <-m.onAbandon:
			p.dismiss(o.ID)
			p.notify(Event{Kind: Broken, ID: o.ID, Error: *WithCode(p.count(m.abandoned.Load().why))})
			p.awaitEnd(m)
			p.forget(m)
		case <-m.ctx.Done():
			why := p.awaitEnd(m)
			owed.Set(1)
			p.dismiss(o.ID)
			p.forget(m)
			p.notify(Event{Kind: Broken, ID: o.ID, Error: *WithCode(p.count(why))})
		}
	})
	return nil
}

// move ends a connection's binding, and starts the next. The connection is nil if it has ended.
func (p *pool) move(m *pooledEntrance, o Order) error {
	if m != nil {
		m.release(o.Written)
	}
	ticket, err := p.checkOrder(o)
	if err == nil {
		_, err = p.agent.HoldRunning(o.Ticket) // Its program waits for no answer, so a seal may have overtaken the order.
	}
	if err != nil {
		p.refuseMove(o, err)
		return err
	}
	counted := p.agent.BeginConnection(ticket)
	if m == nil { // Its owner does not know that yet, and may have written.
		counted.End(errors.New("a pooled connection was moved to it, and had ended already"))
		p.agent.Release(ticket.Coflow)
		return nil
	}
	var waiting *budget.Claim
	if p.tenants[ticket.Tenant] {
		waiting, err = p.roomForMove(m, ticket.Tenant)
	} else {
		err = &Error{Stale, "the ticket is of a tenant for which this pool has opened no connection: open one with it"}
	}
	p.mu.Lock()
	if err = cmp.Or(err, context.Cause(m.ctx)); err == nil {
		p.startBindingLocked(m, ticket, counted, waiting, func(l *binding) (*flowPair, answer, error) { return p.follow(m, l, o) })
	}
	p.mu.Unlock()
	if err != nil {
		waiting.Release()
		counted.End(err)
		p.agent.Release(ticket.Coflow)
	}
	return err
}

// roomForMove leaves further orders unread while the tenant has too many moves that wait for earlier bindings.
func (p *pool) roomForMove(m *pooledEntrance, tenant coflow.Tenant) (*budget.Claim, error) {
	p.mu.Lock()
	open := m.open
	p.mu.Unlock()
	if open < usualBindings {
		return nil, nil
	}
	full := &Error{AgentFull, "too many of the tenant's moves wait for programs to read: read what was sent before moving on"}
	ctx, cancel := context.WithTimeoutCause(m.ctx, handshakeTimeout, full)
	defer cancel()
	waiting := new(p.moves.Claim(tenant))
	return waiting, waiting.Await(ctx, 1)
}

// dismiss frees a connection's ID.
func (p *pool) dismiss(id uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.members, id)
	if len(p.members) == 0 {
		p.limiterSlot = p.limiter.AdmitFrom(p.control, p.owner)
	}
}

func (p *pool) forget(m *pooledEntrance) {
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.pooledEntrances[m.to], m)
	delete(p.answered, m.answered.Flow)
	m.slot.releaseLocked()
}
