package tunnel

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/netip"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shufflefair/shufflefair/internal/agent"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/budget"
	"github.com/shufflefair/shufflefair/internal/net/connlimit"
	"github.com/shufflefair/shufflefair/internal/net/stream"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// PoolProtocol is what a request to /v1/pool asks to be upgraded to: a line of JSON for each Order, and one for each Event.
const PoolProtocol = "shufflefair-pool"

// An Op is a kind of Order.
type Op string

// The ops.
const (
	OpOpen  Op = "open"  // a connection in the ticket's coflow. The answer is Listening, once the target has accepted it
	OpMove  Op = "move"  // the connection's next bytes belong to the ticket's coflow
	OpPark  Op = "park"  // it belongs to no coflow and carries nothing, until it is moved
	OpClose Op = "close" // it is reset
	OpClaim Op = "claim" // a connection that the owner has made itself, as with /v1/claim. The answer is Claimed or Broken
)

// An Order concerns one connection of a pool. Whatever ends the connection, or refuses an order for it, makes it Broken.
type Order struct {
	Op     Op             `json:"op"`
	ID     uint64         `json:"id"` // the owner's number for the connection, from 1 up
	Ticket string         `json:"ticket,omitempty"`
	Host   string         `json:"host,omitempty"`
	Port   uint16         `json:"port,omitempty"`
	Local  netip.AddrPort `json:"local,omitzero"`  // with OpClaim
	Remote netip.AddrPort `json:"remote,omitzero"` // with OpClaim
	// Written, with OpMove and OpPark, is how many bytes the program has written to the connection since it was opened.
	// The order applies from there on. Without it, the agent asks the kernel when it reads the order.
	Written *uint64 `json:"written,omitempty"`
	// PatienceMs is how long the far agent may take to answer, if that is less than the usual 10 s.
	PatienceMs uint32 `json:"patience_ms,omitempty"`
}

func (o Order) patience() time.Duration {
	return min(cmp.Or(time.Duration(o.PatienceMs)*time.Millisecond, handshakeTimeout), handshakeTimeout)
}

// A pool is one program's connections, which it keeps warm and hands from coflow to coflow. They end with the pool.
type pool struct {
	*Service
	control   *net.TCPConn
	orders    *orderReader
	owner     uint32
	life      context.Context
	serving   sync.WaitGroup
	notifying sync.Mutex
	claiming  chan struct{} // has an element for each claim that is being made
	hungUp    atomic.Bool

	admitting     context.Context // ends when the agent hangs up
	stopAdmitting context.CancelFunc

	// Only the goroutine that applies orders uses these.
	tenants    map[coflow.Tenant]coflow.Ticket // for each, the last with which the pool has opened a connection
	badTickets map[[sha256.Size]byte]error

	// The service's lock guards these. A pool with members is bounded by their quotas,
	// and an empty pool by the connection limiter.
	members     map[uint64]*pooledEntrance
	limiterSlot *connlimit.Slot
}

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
	// A tenant may have about half of backlogSize of answers that its pools owe, and as many moves that wait. It can always
	// have backlogReserve.
	backlogSize, backlogReserve = 8192, 256
	// usualBindings are one that is closing, and one that follows it.
	usualBindings = 2
	// maxClaiming bounds the claims that a pool makes at once.
	maxClaiming = 256
	// closingGrace is how long a connection that its owner has closed may take to finish its bindings. If its programs have
	// read all that was sent, that takes a round trip, and its coflow has then lost nothing.
	closingGrace = time.Second
	// closingWork is what each other connection that is closing adds to that, up to maxClosingWork. It is over ten times what
	// closing one takes on a busy machine.
	closingWork, maxClosingWork = 5 * time.Millisecond, 10 * time.Second
	// movedGrace is how long a connection that has been moved keeps its program waiting for a far agent that cannot be dialled.
	movedGrace = 5 * time.Second
	// parkGrace is how long an owner has to park a connection whose far agent cannot be dialled, from its last read or write.
	parkGrace = time.Second
)

func (s *Service) servePool(w http.ResponseWriter, r *http.Request) {
	if r.Header.Get("Upgrade") != PoolProtocol {
		refuse(w, &Error{BadRequest, "send the header 'Upgrade: " + PoolProtocol + "', as docs/tunnels.md describes"})
		return
	}
	caller, _ := netip.ParseAddrPort(r.RemoteAddr)
	owner, err := userOf(caller, s.address.AddrPort())
	if err != nil {
		refuse(w, &Error{BadRequest, err.Error()})
		return
	}
	control, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return
	}
	p := &pool{Service: s, control: control.(*net.TCPConn), owner: owner, limiterSlot: connlimit.SlotOf(r), members: map[uint64]*pooledEntrance{}}
	p.claiming = make(chan struct{}, maxClaiming)
	p.tenants, p.badTickets = map[coflow.Tenant]coflow.Ticket{}, map[[sha256.Size]byte]error{}
	p.admitting, p.stopAdmitting = context.WithCancel(s.ctx)
	early, _ := buffered.Peek(buffered.Reader.Buffered())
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
	p.control.SetDeadline(time.Time{})
	spare := context.AfterFunc(p.ctx, func() { p.hangUp(context.Cause(p.ctx)) })
	io.WriteString(p.control, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: "+PoolProtocol+"\r\n\r\n")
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
	lines := bufio.NewScanner(orders)
	lines.Buffer(nil, maxRequest)
	for lines.Scan() {
		var o Order
		err := decodeStrictly(lines.Bytes(), &o)
		if err == nil {
			err = p.apply(o)
		}
		if err != nil {
			p.notify(Event{Kind: Broken, ID: o.ID, Error: *withCode(err)})
		}
	}
	return lines.Err()
}

// notify hangs up on an owner that does not read, since a missed event would leave it waiting.
func (p *pool) notify(e Event) {
	p.notifying.Lock()
	defer p.notifying.Unlock()
	p.control.SetWriteDeadline(time.Now().Add(time.Minute))
	if !p.hungUp.Load() && errors.Is(json.NewEncoder(p.control).Encode(e), os.ErrDeadlineExceeded) {
		p.hangUp(&Error{ClientFailed, "its pool's owner reads no events"})
	}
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
	switch {
	case o.Op == OpOpen && m == nil && o.ID != 0:
		return p.open(o)
	case o.Op == OpClaim && m == nil && o.Local.IsValid() && o.Remote.IsValid():
		return p.claimSoon(o)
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
	q.gracesBegun++
	earlier := q.gracesOver
	time.AfterFunc(closingGrace, func() {
		mu.Lock()
		q.gracesOver++
		others := q.gracesBegun - earlier - 1
		mu.Unlock()
		if m.ctx.Err() == nil && (client == nil || !client.progress().unread) {
			clock.Pause(m.ctx, min(time.Duration(others)*closingWork, maxClosingWork))
		}
		m.cancel(why)
	})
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

func (p *pool) claimSoon(o Order) error {
	if err := p.inPlace.Unavailable(); err != nil {
		return withClaimCode(err)
	}
	claim := Claim{Ticket: o.Ticket, Local: o.Local, Remote: o.Remote, Host: o.Host}
	_, owed, err := p.admit(o)
	if err != nil && p.admitting.Err() == nil { // The owner will hear of the refusal, and take the connection for unclaimed.
		p.inPlace.Releaser(claim.tuple(), p.owner)()
	}
	if err != nil {
		return err
	}
	p.serving.Go(func() {
		defer owed.Release()
		p.claiming <- struct{}{}
		err := p.claim(p.life, claim, p.owner)
		<-p.claiming
		event := Event{Kind: Claimed, ID: o.ID}
		if err != nil {
			event = Event{Kind: Broken, ID: o.ID, Error: *withCode(err)}
		}
		p.notify(event)
	})
	return nil
}

func (p *pool) open(o Order) error {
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
	if _, err := p.agent.HoldForOrder(o.Ticket); err != nil {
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
	p.tenants[ticket.Tenant] = ticket
	p.limiterSlot.Release()
	p.startBindingLocked(m, ticket, counted, nil, func(l *binding) (*flowPair, answer, error) { return p.dial(m, l, o, counted) })
	p.serving.Go(func() {
		defer owed.Release()
		select {
		case <-m.onAbandon:
			p.dismiss(o.ID)
			p.notify(Event{Kind: Broken, ID: o.ID, Error: *withCode(p.count(m.abandoned.Load().why))})
			p.awaitEnd(m)
			p.forget(m)
		case <-m.ctx.Done():
			why := p.awaitEnd(m)
			owed.Set(1)
			p.dismiss(o.ID)
			p.forget(m)
			p.notify(Event{Kind: Broken, ID: o.ID, Error: *withCode(p.count(why))})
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
		_, err = p.agent.HoldForOrder(o.Ticket)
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
	if _, own := p.tenants[ticket.Tenant]; own {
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
		if err != nil && withCode(err).Code == CoflowClosed { // That may be another coflow than this binding's.
			err = fmt.Errorf("its pooled connection was reset for one of the coflows that it was carrying: %w", err)
		}
		counted.End(err)
	})
}

// noteAnswer lists a connection under the forward flow by which its exit now knows it.
func (p *pool) noteAnswer(m *pooledEntrance, key coflow.FlowKey) {
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.answered, m.answered.Flow)
	m.answered = key
	p.answered[key.Flow] = m
}

var errNoClient = errors.New("its server had written, and no client of the pool connected")

// dial opens a connection's first binding, and waits for its program to connect.
func (p *pool) dial(m *pooledEntrance, l *binding, o Order, counted *agent.Connection) (_ *flowPair, _ answer, err error) {
	m.to, err = p.names.resolve(m.ctx, o.Host, p.agent.Hosts())
	if err != nil {
		return nil, nil, err
	}
	p.mu.Lock()
	if p.pooledEntrances[m.to] == nil {
		p.pooledEntrances[m.to] = map[*pooledEntrance]bool{}
	}
	p.pooledEntrances[m.to][m] = true
	p.mu.Unlock()

	pair, err := p.openFlow(m, l, header{verb: keep, port: o.Port, ticket: o.Ticket})
	if err != nil {
		return nil, nil, err
	}
	m.opened = pair.key
	back, err := pair.awaitAnswer(o.patience())
	if err == nil {
		if err = p.accept(m, o.ID, counted); err != nil {
			p.noteAnswer(m, pair.key)
			counted.End(endUnused(m.ctx, pair.out, back))
		}
	} else if !strings.HasSuffix(err.Error(), serverSilent) {
		counted.End(doubtUnused(err))
	}
	if err != nil {
		m.cancel(err)
		pair.forget()
		return nil, nil, err
	}
	return pair, func() (*stream.Reader, error) { return back, nil }, nil
}

// endUnused ends the first binding of a connection that has had no client, as a park would. That shows whether its server has written.
func endUnused(ctx context.Context, out *stream.Writer, back *stream.Reader) error {
	sent := make(chan error, 1)
	go func() { sent <- out.Close() }()
	_, err := back.Read(make([]byte, 1))
	if back.HasHadBytes() {
		return errNoClient
	}
	if err == io.EOF {
		err = cmp.Or(back.Confirm(ctx), <-sent)
	}
	if err != nil {
		return doubtUnused(err)
	}
	return nil
}

func doubtUnused(why error) error {
	return agent.Doubt{Why: fmt.Errorf("a pool's open ended with no client, and its server may have written: %w", why)}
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

// awaitEnd returns why a connection has ended, once its bindings have too. It tells the exit, which may be parked.
func (p *pool) awaitEnd(m *pooledEntrance) error {
	<-m.ctx.Done()
	p.mu.Lock()
	m.slot.unparkLocked() // With the lock taken once, no move can be about to add a binding.
	p.mu.Unlock()
	m.carrying.Wait()
	why := withCode(context.Cause(m.ctx))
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

// accept gives the owner a port, and waits for its one connection. Other users are turned away.
func (p *pool) accept(m *pooledEntrance, id uint64, counted *agent.Connection) error {
	port, err := p.listenLocally(0, &p.owner)
	if err != nil {
		return err
	}
	port.counted = counted.Accept()
	p.notify(Event{Kind: Listening, ID: id, Host: port.address().IP.String(), Port: port.address().Port})
	refuse := func(conn *net.TCPConn, why error) {
		p.limiter.Refuse("refused a connection to a tunnel", conn.RemoteAddr().String(), p.count(why))
		conn.Close()
		if losesBytes(why) {
			counted.Accept().End(why)
		}
		p.notify(Event{Kind: Refused, ID: id, From: conn.RemoteAddr().String(), Error: *withCode(why)})
	}
	for {
		conn, err := port.accept(m.listening)
		if err != nil {
			if port.stopTaking() {
				counted.Accept().End(err)
			}
			port.close()
			port.counted.End(port.doubt())
			return cmp.Or(context.Cause(m.listening), error(&Error{AgentFull, err.Error()}))
		}
		if err = port.admit(conn); err != nil {
			refuse(conn, err)
			continue
		}
		port.stopTaking()
		m.carrying.Go(func() { // The connection need not wait for the census.
			port.resetRest(refuse)
			port.counted.End(port.doubt())
		})
		socket := newSocket(conn, ClientFailed, m.slot.intake)
		context.AfterFunc(m.ctx, socket.reset)
		p.mu.Lock()
		defer p.mu.Unlock()
		m.socket = socket
		return nil
	}
}

// Unreachable breaks the pooled connections to a host soon, so that their owners need not wait out a time-out to
// choose what to do. Other tunnels cannot be opened again, and so sit out a cut for as long as they can.
//
// So does a pooled connection whose program is not waiting for it, since a reset would fail its coflow: one that is
// delivering its last bytes after a park, or has bytes that are still unread. Each failed dial looks at it again.
// One that is delivering them after a move has a program that waits, and so is spared only for movedGrace.
func (s observer) Unreachable(host string, why error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.dialFailedAt[host] = time.Now()
	message := fmt.Sprintf("the agent of %s cannot be reached: %v", host, why)
	inUse := map[*pooledEntrance]*binding{}
	for m := range s.pooledEntrances[host] {
		switch {
		case m.slot.parking != nil: // It has lost nothing, and the agent may be back before it is wanted.
			m.cancel(&Error{Stale, message})
		case m.socket == nil:
			m.cancel(&Error{PeerUnreachable, message})
		case m.last.current.Err() != nil || m.isWatched:
		case m.open > 1 && m.last.cutAt.IsZero():
			m.last.cutAt = time.Now()
		case m.open == 1 || time.Since(m.last.cutAt) > movedGrace-parkGrace:
			m.isWatched = true
			inUse[m] = m.last
		}
	}
	if len(inUse) > 0 {
		s.spawn(func() { s.breakIfWaiting(host, inUse, &Error{PeerUnreachable, message}) })
	}
}

// breakIfWaiting fails those bindings whose programs neither read, write nor park for parkGrace, while a host stays out of
// reach. A program that has its whole answer looks just like one that waits for more, until it parks.
func (s *Service) breakIfWaiting(host string, inUse map[*pooledEntrance]*binding, why error) {
	defer func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		for m := range inUse {
			m.isWatched = false
		}
	}()
	before := map[*pooledEntrance]progress{}
	for m := range inUse {
		before[m] = m.socket.progress()
	}
	if !clock.Pause(s.ctx, parkGrace) {
		return
	}
	reading, cancel := context.WithTimeout(s.ctx, parkGrace) // The agent may have stood still, with a park unread.
	defer cancel()
	for m, last := range inUse {
		now := m.socket.progress()
		m.orders.catchUp(reading)
		if !now.unread && now == before[m] && last.current.Err() == nil && !s.agent.IsLinkedTo(host) {
			m.fail(last, why)
		}
	}
}

// A failed dial makes a host suspect for suspectFor. Flows that wait for its agent dial more often than that.
const suspectFor, secondDial = 2 * time.Second, 250 * time.Millisecond

// isDown dials a suspect host's agent once more, since it may have come back a moment ago.
func (s *Service) isDown(ctx context.Context, h wire.HostEntry) bool {
	s.mu.Lock()
	suspect := time.Since(s.dialFailedAt[h.Name]) < suspectFor
	s.mu.Unlock()
	if !suspect {
		return false
	}
	conn, err := (&net.Dialer{Timeout: secondDial}).DialContext(ctx, "tcp", h.Address)
	if err != nil {
		return true
	}
	conn.Close()
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.dialFailedAt, h.Name)
	return false
}
