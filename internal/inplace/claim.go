package inplace

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/shufflefair/shufflefair/internal/clamp"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/trust"
)

const (
	// answerTimeout is how long a claim waits for the other host's agent. Opening a flow needs no turn at a gate.
	answerTimeout = 3 * time.Second
	inquiryPeriod = time.Second
)

// A warrant says to which coflow a claim belongs. If it has no ticket, an agent has made the claim for a connection that
// nobody claimed, and it belongs to a tenant's standing coflow.
type warrant struct {
	Ticket string        `json:",omitempty"`
	Tenant coflow.Tenant `json:",omitempty"`
	Weight float64       `json:",omitempty"`
}

func (w warrant) isUnclaimed() bool { return w.Ticket == "" }

func (w warrant) read(readTicket func(string) (coflow.Ticket, error)) (coflow.Ticket, error) {
	switch {
	case !w.isUnclaimed():
		return readTicket(w.Ticket)
	case w.Weight > 0:
		return coflow.StandingTicket(w.Tenant, w.Weight), nil
	}
	return coflow.Ticket{}, errors.New("it has neither a ticket nor a tenant")
}

// terms are what the kernel keeps of a current claim, for the next agent.
type terms struct {
	warrant
	Serial uint64 // It rises with each claim on one connection.
	Peer   coflow.Host
	Ours   bool // It was made on this host.
	User   uint32
}

// A claim is one coflow's use of a connection. It is current until it is released or replaced, or the socket ends. It is
// then closed, and lasts until its bytes have been paid for and read.
type claim struct {
	terms
	ticket   coflow.Ticket
	conn     *connection
	closed   bool
	holding  bool // It keeps its coflow from completing, even while it has no flow.
	sender   *sender
	receiver *receiver

	beganAt   coflow.Time
	inquireAt coflow.Time

	answered chan struct{} // It is closed once the other agent has accepted or refused.
	refusal  error
}

// A Request asks for a claim. Its maker has checked that the user owns the socket.
type Request struct {
	Ticket string
	Tuple  clamp.Tuple
	Peer   coflow.Host
	User   uint32
}

// Claim puts a connection into a coflow, and returns once both agents hold it. It closes any earlier claim.
func (s *Service) Claim(ctx context.Context, r Request) error {
	if s.unavailable != nil {
		return s.unavailable
	}
	<-s.running
	ticket, err := s.agent.Hold(r.Ticket)
	if err != nil {
		return err
	}
	defer s.agent.Release(ticket.Coflow)
	var cl *claim
	err = s.withLock(func() (err error) {
		cl, err = s.claim(r, ticket)
		return err
	})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	select {
	case <-cl.answered:
		return cl.refusal
	case <-ctx.Done():
	}
	return s.withLock(func() error {
		if !cl.isAnswered() {
			cl.dissolve(errors.New("the other host's agent does not answer"))
			cl.conn.tend()
		}
		return cl.refusal
	})
}

func (s *Service) withLock(f func() error) error {
	err := errors.New("the agent is stopping")
	s.agent.WithLock(func() { err = f() })
	return err
}

func (s *Service) claim(r Request, ticket coflow.Ticket) (*claim, error) {
	c, err := s.adopt(r.Tuple)
	if err != nil {
		return nil, err
	}
	defer c.tend()
	if cl := c.current(); cl != nil && !cl.Ours {
		return nil, fmt.Errorf("%w: its other end has claimed it", ErrNotOwner)
	} else if cl != nil && !cl.isUnclaimed() && cl.ticket.Coflow == ticket.Coflow {
		return cl, nil
	}
	return c.begin(terms{warrant: warrant{Ticket: r.Ticket}, Serial: c.nextSerial(), Peer: r.Peer, Ours: true, User: r.User}, ticket)
}

// nextSerial uses the clock, because this host may have forgotten the connection while the other has not.
func (c *connection) nextSerial() uint64 { return max(c.serial+1, uint64(time.Now().UnixNano())) }

// Release closes a connection's claim, if it has one. The connection runs on as one that was never claimed.
func (s *Service) Release(t clamp.Tuple, user uint32) error {
	return s.withLock(func() error {
		c := s.byTuple[t]
		if c == nil || c.current() != nil && c.current().isUnclaimed() {
			return nil
		}
		if slices.ContainsFunc(c.claims, func(cl *claim) bool { return !cl.closed && !cl.isOf(user) }) {
			return fmt.Errorf("%w: user %d has not claimed it", ErrNotOwner, user)
		}
		for _, cl := range c.claims {
			cl.close()
			if cl.receiver != nil && cl.isOf(user) {
				cl.receiver.vouched = true
			}
		}
		c.tend()
		return nil
	})
}

// add gives the connection a closed claim with no flows.
func (c *connection) add(t terms, ticket coflow.Ticket) (*claim, error) {
	s := c.service
	if s.claims[ticket.Tenant] >= maxPerTenant {
		return nil, fmt.Errorf("%w: the tenant has %d on %s; close some connections", ErrFull, maxPerTenant, s.node.Self.Name)
	}
	s.claims[ticket.Tenant]++
	cl := &claim{terms: t, ticket: ticket, conn: c, closed: true, answered: make(chan struct{})}
	cl.beganAt = s.locked.Now()
	cl.inquireAt = cl.beganAt + inquiryPeriod
	at := len(c.claims)
	if c.current() != nil {
		at--
	}
	c.claims = slices.Insert(c.claims, at, cl)
	return cl, nil
}

// begin makes a new claim the current one.
func (c *connection) begin(t terms, ticket coflow.Ticket) (*claim, error) {
	if c.doomed {
		return nil, fmt.Errorf("%w with its coflow", ErrBroken)
	}
	// A claim's bytes must not wait behind a debt of the lowest queue, so that is written off.
	if old := c.current(); old != nil && old.isUnclaimed() {
		old.dissolve(nil)
	} else if old != nil {
		old.close()
	}
	cl, err := c.add(t, ticket)
	if err != nil {
		return nil, err
	}
	locked := c.service.locked
	note, _ := json.Marshal(t) // Strings and numbers cannot fail.
	err = c.SetNote(note)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	cl.closed = false
	cl.holding = t.Ours && locked.Core().Hold(locked.Now(), ticket) == nil // After a seal its flows hold the coflow.
	cl.sender = &sender{claim: cl, awaits: true}
	c.serial = t.Serial
	if t.isUnclaimed() {
		c.ShutTrickle()
		c.writeOffLoan()
		c.loan = loan{account: c.service.accountOf(t.Tenant), quietAt: c.State().Sent}
	}
	if c.mode != clamp.Watched {
		c.LimitSending(c.limit())
		c.nudge(widen)
	}
	return cl, nil
}

// restoreClaim makes current again what an earlier agent had noted. The kernel goes on holding the connection.
func (c *connection) restoreClaim() {
	var t terms
	if json.Unmarshal(c.Note(), &t) != nil {
		return
	}
	c.paid = c.State().Sent
	c.billed = c.paid
	ticket, err := t.read(trust.ReadTicket)
	var cl *claim
	if err == nil {
		cl, err = c.begin(t, ticket)
	}
	if err != nil {
		c.reportEscape(err)
		return
	}
	cl.answer(nil)
	c.mode = clamp.Sending
	c.SetMode(c.mode)
	if c.catch == opening {
		c.catch = caught
	}
}

func (cl *claim) isOf(user uint32) bool { return cl.Ours && cl.User == user }

func (cl *claim) isAnswered() bool {
	select {
	case <-cl.answered:
		return true
	default:
		return false
	}
}

func (cl *claim) answer(refusal error) {
	if !cl.isAnswered() {
		cl.refusal = refusal
		close(cl.answered)
	}
}

// close leaves the claim the bytes that have been written so far.
func (cl *claim) close() {
	if cl.closed {
		return
	}
	cl.closed = true
	if s := cl.conn.service; !cl.Ours && s.node.InPlace.UnclaimedPorts.Contains(cl.conn.Local.Port()) {
		cl.conn.heldUntil = s.locked.Now() + overdueAfter
	}
	cl.conn.SetNote(nil)
	cl.conn.Refresh()
	if cl.sender != nil {
		cl.sender.drain(cl.conn.State())
	}
	if cl.holding {
		locked := cl.conn.service.locked
		locked.Core().Release(locked.Now(), cl.ticket.Coflow)
	}
}

// dissolve ends a claim at once, with its flows.
func (cl *claim) dissolve(why error) {
	c := cl.conn
	if why != nil && !cl.closed && cl.isAnswered() && c.catch == free && !errors.Is(why, ErrBroken) {
		c.reportEscape(why)
	}
	if why == nil {
		why = ErrBroken
	}
	cl.close()
	cl.answer(why)
	if cl.sender != nil {
		cl.sender.abort(why)
	}
	if cl.isUnclaimed() && c.current() == nil {
		c.writeOffLoan()
		prepaid := max(c.paid.Since(c.State().Sent), 0) // The next claim must count its first bytes too.
		c.paid = c.paid.Plus(-prepaid)
		c.billed = c.billed.Plus(-prepaid)
	}
	if cl.receiver != nil {
		cl.receiver.abort(why)
	}
}

// settle confirms the claim's inbound flow if it can, and reports whether the claim is over.
func (cl *claim) settle(st clamp.State) bool {
	if cl.receiver != nil {
		cl.receiver.confirm(st)
	}
	over := cl.closed && cl.sender == nil && cl.receiver == nil
	if over {
		cl.answer(ErrBroken)
		cl.conn.service.claims[cl.ticket.Tenant]--
	}
	return over
}

// inquire opens an empty flow if a closed claim has long been waiting for the end of its inbound one. The kernel keeps
// only current claims, so the other agent may have lost this one in a restart, and would never say so unasked.
func (cl *claim) inquire(now coflow.Time) {
	switch {
	case !cl.closed || cl.sender != nil || cl.receiver == nil || cl.awaitsReader():
		cl.inquireAt = now + inquiryPeriod
	case now >= cl.inquireAt:
		cl.sender = &sender{claim: cl, stage: finished, awaits: true}
	}
}

// catchUp renews the points that a claim waits for, since sequence numbers may have wrapped while the agent stood still.
func (cl *claim) catchUp(st clamp.State) {
	if cl.sender != nil && cl.sender.stage == draining {
		cl.sender.until = st.Written
	}
	if cl.awaitsReader() {
		cl.receiver.until = st.Received
	}
}

func (cl *claim) holdsWindow() bool { return !cl.closed || cl.sender != nil && !cl.sender.isPaid() }

func (cl *claim) awaitsReader() bool { return cl.receiver != nil && cl.receiver.finishedAt != 0 }

// A header opens a claim's flow.
type header struct {
	warrant
	Serial uint64
	Tuple  clamp.Tuple // This is the sending host's view.
	Ours   bool        // The claim was made on the sending host.
	Closed bool
	Awaits bool // The sending host expects a flow in return.
}

// Offered implements agent.InPlace. A ticket's signature is checked without the agent's lock.
func (s *Service) Offered(key coflow.FlowKey, from coflow.Host, text string) {
	if standIn := s.standIns[key]; standIn != nil {
		standIn.accept(key)
		return
	}
	s.offers.Go(func() {
		<-s.running
		var h header
		malformed := json.Unmarshal([]byte(text), &h)
		ticket, badTicket := h.read(func(text string) (coflow.Ticket, error) { return s.node.Trust.CheckTicket(text, time.Now()) })
		if badTicket == nil && ticket.Coflow != key.Coflow {
			badTicket = errors.New("the ticket is for another coflow")
		}
		s.agent.WithLock(func() {
			err := errors.Join(s.unavailable, malformed)
			if err == nil && s.locked.IsOffered(key) {
				err = s.accept(key, from, h, ticket, badTicket)
			}
			if err != nil {
				s.locked.Refuse(key, refusalMark+err.Error())
			}
		})
	})
}

// accept takes a flow that the other host has opened. A claim that is known already outlives its ticket.
func (s *Service) accept(key coflow.FlowKey, from coflow.Host, h header, ticket coflow.Ticket, badTicket error) error {
	tuple := h.Tuple.Mirror()
	cl := s.find(tuple, h.Serial, from)
	if cl == nil {
		port := tuple.Local.Port()
		if badTicket != nil {
			return badTicket
		}
		if h.Ours && !s.node.TunnelPorts.Contains(port) && !s.node.InPlace.UnclaimedPorts.Contains(port) && port != s.node.InPlace.Probe() {
			return fmt.Errorf("%w: %s takes no claims on port %d; ask the operator to add it to tunnel_ports", ErrPort, s.node.Self.Name, port)
		}
		c, err := s.adopt(tuple)
		if err != nil {
			return err
		}
		cl, err = c.learn(h, from, ticket)
		if err != nil {
			c.tend()
			return err
		}
	}
	defer cl.conn.tend()
	if h.Closed && h.Ours {
		cl.close()
	}
	if h.Awaits && cl.closed && cl.sender == nil { // An empty flow tells the other host that nothing more will come.
		cl.sender = &sender{claim: cl, stage: finished}
	}
	return cl.receive(key)
}

func (s *Service) find(t clamp.Tuple, serial uint64, peer coflow.Host) *claim {
	c := s.byTuple[t]
	if c == nil {
		return nil
	}
	i := slices.IndexFunc(c.claims, func(cl *claim) bool { return cl.Serial == serial && cl.Peer == peer })
	if i < 0 {
		return nil
	}
	return c.claims[i]
}

// learn takes in a claim of which this host has no record.
func (c *connection) learn(h header, from coflow.Host, ticket coflow.Ticket) (*claim, error) {
	t := terms{warrant: h.warrant, Serial: h.Serial, Peer: from, Ours: !h.Ours}
	isNew := h.Ours && !h.Closed && h.Serial > c.serial
	if cl := c.current(); isNew && cl != nil && cl.Ours {
		return nil, fmt.Errorf("%w: its other end has claimed it", ErrNotOwner)
	}
	if isNew {
		return c.begin(t, ticket)
	}
	return c.add(t, ticket) // The claim is over, but its last bytes must still be read.
}

// refusalMark starts the reason of an abort after which the other host must not open its flow again.
const refusalMark = "the claim is void: "

// A refusal is the other host's reason, which it could send only as text.
type refusal string

func (r refusal) Error() string { return string(r) }

func (r refusal) Is(cause error) bool { return strings.HasPrefix(string(r), cause.Error()) }

// refusalIn returns the other host's refusal, or nil if that is not why a flow ended.
func refusalIn(err error) error {
	_, reason, found := strings.Cut(err.Error(), refusalMark)
	if !found {
		return nil
	}
	return refusal(reason)
}
