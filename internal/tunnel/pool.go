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

	"github.com/shufflefair/shufflefair/internal/door"
	"github.com/shufflefair/shufflefair/internal/stream"
	"github.com/shufflefair/shufflefair/internal/wire"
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
	control  net.Conn
	owner    uint32
	life     context.Context
	serving  sync.WaitGroup
	telling  sync.Mutex
	claiming chan struct{} // has an element for each claim that awaits its answer

	// The service's lock guards these. A pool with members is bounded by their quotas, and one with none by the door.
	members map[uint64]*member
	pass    *door.Pass
}

// A member is a pooled connection at its entrance.
type member struct {
	pooled
	to     string     // the target's host, by the cluster's name for it
	orders chan Order // the latest move or park that has not been obeyed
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
	p := &pool{Service: s, control: control, owner: owner, pass: door.PassOf(r), members: map[uint64]*member{}}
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
			err = p.obey(o)
		}
		if err != nil {
			p.tell(Event{Kind: Broken, ID: o.ID, Error: *blame(err)})
		}
	}
	end(&Error{ClientFailed, "its pool has closed"})
	p.serving.Wait()
	p.pass.Leave()
}

// tell hangs up on an owner that does not read, since a missed event would leave it waiting.
func (p *pool) tell(e Event) {
	p.telling.Lock()
	defer p.telling.Unlock()
	p.control.SetWriteDeadline(time.Now().Add(time.Minute))
	if json.NewEncoder(p.control).Encode(e) != nil {
		p.control.Close()
	}
}

func (p *pool) obey(o Order) error {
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
	m := &member{orders: make(chan Order, 1)}
	if m.slot, err = p.reserve(ticket.Tenant, entering); err != nil {
		return err
	}
	m.ctx, m.cancel = context.WithCancelCause(p.life)
	p.mu.Lock()
	p.members[o.ID] = m
	p.pass.Leave()
	p.mu.Unlock()
	p.serving.Go(func() {
		m.cancel(p.carry(m, o))
		p.mu.Lock()
		delete(p.members, o.ID)
		delete(p.bound[m.to], m)
		m.slot.releaseLocked()
		if len(p.members) == 0 {
			p.pass = p.door.Enter(p.control)
		}
		p.mu.Unlock()
		p.tell(Event{Kind: Broken, ID: o.ID, Error: *blame(p.count(context.Cause(m.ctx)))})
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
			event = Event{Kind: Broken, ID: o.ID, Error: *blame(err)}
		}
		p.tell(event)
	})
}

// carry serves a connection from its opening until something ends it.
func (p *pool) carry(m *member, o Order) (err error) {
	if m.to, err = p.names.resolve(m.ctx, o.Host, p.agent.Hosts()); err != nil {
		return err
	}
	p.mu.Lock()
	if p.bound[m.to] == nil {
		p.bound[m.to] = map[*member]bool{}
	}
	p.bound[m.to][m] = true
	p.mu.Unlock()

	way, err := p.departHolding(m, header{verb: keep, port: o.Port, ticket: o.Ticket})
	if err != nil {
		return err
	}
	back, err := way.establish(o.patience())
	if err == nil {
		m.socket, err = p.accept(m, o.ID)
	}
	if err != nil {
		p.arrive(way)
		return err
	}
	context.AfterFunc(m.ctx, func() { m.socket.conn.Close() })
	current := p.startLeg(m, way, func() (*stream.Reader, error) { return back, nil })

	// At most two legs are open: one that is closing, and one that follows it.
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
		next, err := p.departHolding(m, header{verb: follow, after: way.key.Flow, ticket: o.Ticket})
		if err != nil {
			return err
		}
		patience := o.patience()
		closing, way = current.over, next
		current = p.startLeg(m, next, func() (*stream.Reader, error) { return next.awaitAnswer(patience) })
	}
	return nil
}

// departHolding opens a leg's way out, and holds its coflow open until arrive.
func (p *pool) departHolding(m *member, h header) (*passage, error) {
	ticket, err := p.checkTicket(h.ticket)
	if err != nil {
		return nil, err
	}
	if _, err := p.agent.Hold(h.ticket); err != nil {
		return nil, err
	}
	way, err := p.depart(m.ctx, m.cancel, ticket.Coflow, m.to, h)
	if err != nil {
		p.agent.Release(ticket.Coflow)
	}
	return way, err
}

func (p *pool) arrive(way *passage) {
	way.forget()
	p.agent.Release(way.key.Coflow)
}

func (p *pool) startLeg(m *member, way *passage, back func() (*stream.Reader, error)) *leg {
	p.mu.Lock()
	l := m.nextLegLocked()
	p.mu.Unlock()
	p.serving.Go(func() {
		m.travel(l, back, way.out)
		p.arrive(way)
	})
	return l
}

// accept gives the owner a port, and waits for its one connection. Other users are turned away.
func (p *pool) accept(m *member, id uint64) (*socket, error) {
	listener, err := p.listenLocally(0)
	if err != nil {
		return nil, err
	}
	defer listener.Close()
	defer context.AfterFunc(m.ctx, func() { listener.Close() })()
	local := listener.Addr().(*net.TCPAddr)
	p.tell(Event{Kind: Listening, ID: id, Host: local.IP.String(), Port: local.Port})
	for {
		conn, err := listener.AcceptTCP()
		if err != nil {
			return nil, &Error{AgentFull, err.Error()}
		}
		if err = checkUser(conn, p.owner); err == nil {
			return &socket{conn: conn, fault: ClientFailed}, nil
		}
		p.door.Refuse("refused a connection to a tunnel", conn.RemoteAddr().String(), p.count(err))
		conn.Close()
		p.tell(Event{Kind: Refused, ID: id, From: conn.RemoteAddr().String(), Error: *blame(err)})
	}
}

// Unreachable breaks the pooled connections to a host at once, so that their owners need not wait out a time-out to
// choose what to do. Other tunnels cannot be opened again, and so sit out a cut for as long as they can.
func (s observer) Unreachable(host string, why error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.undialled[host] = time.Now()
	for m := range s.bound[host] {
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
	suspect := time.Since(s.undialled[h.Name]) < suspectFor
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
	delete(s.undialled, h.Name)
	return false
}
