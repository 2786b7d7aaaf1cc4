package tunnel

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"time"

	"github.com/shufflefair/shufflefair/internal/net/connlimit"
	"github.com/shufflefair/shufflefair/internal/net/stream"
	"github.com/shufflefair/shufflefair/internal/net/wire"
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
	// PatienceMs is how long the far agent may take to answer, if that is less than the usual 10 s.
	PatienceMs uint32 `json:"patience_ms,omitempty"`
}

func (o Order) patience() time.Duration {
	return min(cmp.Or(time.Duration(o.PatienceMs)*time.Millisecond, handshakeTimeout), handshakeTimeout)
}

// A pool is one program's connections, which it keeps warm and hands from coflow to coflow. They end with the pool.
type pool struct {
	*Service
	control   net.Conn
	owner     uint32
	life      context.Context
	serving   sync.WaitGroup
	notifying sync.Mutex
	claiming  chan struct{} // has an element for each claim that awaits its answer

	// The service's lock guards these. A pool with members is bounded by their quotas,
	// and an empty pool by the connection limiter.
	members     map[uint64]*pooledEntrance
	limiterSlot *connlimit.Slot
}

// A pooledEntrance is a pooled connection at its entrance.
type pooledEntrance struct {
	pooled
	to     string     // the target's host, by the cluster's name for it
	orders chan Order // the latest move or park that has not been applied
}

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
	p := &pool{Service: s, control: control, owner: owner, limiterSlot: connlimit.SlotOf(r), members: map[uint64]*pooledEntrance{}}
	p.claiming = make(chan struct{}, maxClaiming)
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.spawn(func() { p.serve(buffered) }) {
		control.Close()
	}
}

func (p *pool) serve(orders io.Reader) {
	var end context.CancelCauseFunc
	p.life, end = context.WithCancelCause(p.ctx)
	context.AfterFunc(p.life, func() { p.control.Close() })
	p.control.SetDeadline(time.Time{})
	io.WriteString(p.control, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: "+PoolProtocol+"\r\n\r\n")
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
	end(&Error{ClientFailed, "its pool has closed"})
	p.serving.Wait()
	p.limiterSlot.Release()
}

// notify hangs up on an owner that does not read, since a missed event would leave it waiting.
func (p *pool) notify(e Event) {
	p.notifying.Lock()
	defer p.notifying.Unlock()
	p.control.SetWriteDeadline(time.Now().Add(time.Minute))
	if json.NewEncoder(p.control).Encode(e) != nil {
		p.control.Close()
	}
}

func (p *pool) apply(o Order) error {
	p.mu.Lock()
	m := p.members[o.ID]
	p.mu.Unlock()
	switch {
	case o.Op == OpOpen && m == nil && o.ID != 0:
		return p.open(o)
	case o.Op == OpClaim && m == nil && o.Local.IsValid() && o.Remote.IsValid():
		p.claimSoon(o)
	case o.Op != OpMove && o.Op != OpPark && o.Op != OpClose:
		refusal := &Error{BadRequest, fmt.Sprintf("cannot %q connection %d: open a new id above 0, and then move, park or close it", o.Op, o.ID)}
		if m == nil {
			return refusal
		}
		m.cancel(refusal)
	case m == nil: // It has ended, and the owner is about to read so.
	case o.Op == OpClose:
		m.cancel(&Error{ClientFailed, "it closed the connection"})
	default:
		select {
		case <-m.orders:
		default:
		}
		m.orders <- o
	}
	return nil
}

func (p *pool) open(o Order) error {
	ticket, err := p.checkTicket(o.Ticket)
	if err != nil {
		return err
	}
	if o.Port == 0 {
		return errNoPort
	}
	m := &pooledEntrance{orders: make(chan Order, 1)}
	m.slot, err = p.reserve(ticket.Tenant, entering)
	if err != nil {
		return err
	}
	m.ctx, m.cancel = context.WithCancelCause(p.life)
	p.mu.Lock()
	p.members[o.ID] = m
	p.limiterSlot.Release()
	p.mu.Unlock()
	p.serving.Go(func() {
		m.cancel(p.carry(m, o))
		p.mu.Lock()
		delete(p.members, o.ID)
		delete(p.pooledEntrances[m.to], m)
		m.slot.releaseLocked()
		if len(p.members) == 0 {
			p.limiterSlot = p.limiter.Admit(p.control)
		}
		p.mu.Unlock()
		p.notify(Event{Kind: Broken, ID: o.ID, Error: *withCode(p.count(context.Cause(m.ctx)))})
	})
	return nil
}

// maxClaiming bounds a pool's claims that await an answer. Further orders stay unread meanwhile.
const maxClaiming = 256

func (p *pool) claimSoon(o Order) {
	p.claiming <- struct{}{}
	p.serving.Go(func() {
		defer func() { <-p.claiming }()
		event := Event{Kind: Claimed, ID: o.ID}
		if err := p.claim(p.life, Claim{Ticket: o.Ticket, Local: o.Local, Remote: o.Remote, Host: o.Host}, p.owner); err != nil {
			event = Event{Kind: Broken, ID: o.ID, Error: *withCode(err)}
		}
		p.notify(event)
	})
}

// carry serves a connection from its opening until something ends it.
func (p *pool) carry(m *pooledEntrance, o Order) (err error) {
	m.to, err = p.names.resolve(m.ctx, o.Host, p.agent.Hosts())
	if err != nil {
		return err
	}
	p.mu.Lock()
	if p.pooledEntrances[m.to] == nil {
		p.pooledEntrances[m.to] = map[*pooledEntrance]bool{}
	}
	p.pooledEntrances[m.to][m] = true
	p.mu.Unlock()

	pair, err := p.openAndHold(m, header{verb: keep, port: o.Port, ticket: o.Ticket})
	if err != nil {
		return err
	}
	back, err := pair.awaitAnswer(o.patience())
	if err == nil {
		m.socket, err = p.accept(m, o.ID)
	}
	if err != nil {
		p.closeAndRelease(pair)
		return err
	}
	context.AfterFunc(m.ctx, func() { m.socket.conn.Close() })
	current := p.startBinding(m, pair, func() (*stream.Reader, error) { return back, nil })

	// At most two bindings are open: one that is closing, and one that follows it.
	for closing := (<-chan struct{})(nil); m.await(closing) == nil; {
		select {
		case <-m.ctx.Done():
			return nil
		case o = <-m.orders:
		}
		if o.Op == OpPark {
			current.end()
			continue
		}
		next, err := p.openAndHold(m, header{verb: follow, after: pair.key.Flow, ticket: o.Ticket})
		if err != nil {
			return err
		}
		patience := o.patience()
		closing = current.over
		pair = next
		current = p.startBinding(m, next, func() (*stream.Reader, error) { return next.awaitAnswer(patience) })
	}
	return nil
}

// openAndHold opens a binding's forward flow, and holds its coflow open until closeAndRelease.
func (p *pool) openAndHold(m *pooledEntrance, h header) (*flowPair, error) {
	ticket, err := p.checkTicket(h.ticket)
	if err != nil {
		return nil, err
	}
	if _, err := p.agent.Hold(h.ticket); err != nil {
		return nil, err
	}
	pair, err := p.openForward(m.ctx, m.cancel, ticket.Coflow, m.to, h)
	if err != nil {
		p.agent.Release(ticket.Coflow)
	}
	return pair, err
}

func (p *pool) closeAndRelease(pair *flowPair) {
	pair.forget()
	p.agent.Release(pair.key.Coflow)
}

func (p *pool) startBinding(m *pooledEntrance, pair *flowPair, back func() (*stream.Reader, error)) *binding {
	p.mu.Lock()
	l := m.nextBindingLocked()
	p.mu.Unlock()
	p.serving.Go(func() {
		m.carryBinding(l, back, pair.out)
		p.closeAndRelease(pair)
	})
	return l
}

// accept gives the owner a port, and waits for its one connection. Other users are turned away.
func (p *pool) accept(m *pooledEntrance, id uint64) (*socket, error) {
	listener, err := p.listenLocally(0)
	if err != nil {
		return nil, err
	}
	defer listener.Close()
	defer context.AfterFunc(m.ctx, func() { listener.Close() })()
	local := listener.Addr().(*net.TCPAddr)
	p.notify(Event{Kind: Listening, ID: id, Host: local.IP.String(), Port: local.Port})
	for {
		conn, err := listener.AcceptTCP()
		if err != nil {
			return nil, &Error{AgentFull, err.Error()}
		}
		if err = checkUser(conn, p.owner); err == nil {
			return newSocket(conn, ClientFailed), nil
		}
		p.limiter.Refuse("refused a connection to a tunnel", conn.RemoteAddr().String(), p.count(err))
		conn.Close()
		p.notify(Event{Kind: Refused, ID: id, From: conn.RemoteAddr().String(), Error: *withCode(err)})
	}
}

// Unreachable breaks the pooled connections to a host at once, so that their owners need not wait out a time-out to
// choose what to do. Other tunnels cannot be opened again, and so sit out a cut for as long as they can.
func (s observer) Unreachable(host string, why error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.dialFailedAt[host] = time.Now()
	for m := range s.pooledEntrances[host] {
		code := PeerUnreachable
		if m.slot.parking != nil {
			code = Stale // It has lost nothing, and the agent may be back before it is wanted.
		}
		m.cancel(&Error{code, fmt.Sprintf("the agent of %s cannot be reached: %v", host, why)})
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
