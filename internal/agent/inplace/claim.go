package inplace

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/agent/inplace/clamp"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/host"
)

const (
	// answerTimeout is how long a claim waits for the other host's agent. Opening a flow needs no turn at a gate.
	answerTimeout = 3 * time.Second
	// handshakeTimeout is how long a claim waits for the server's socket to exist. It allows for one lost SYN-ACK.
	handshakeTimeout = 2 * time.Second
	inquiryPeriod    = time.Second
)

// A membership says to which coflow a claim belongs. If it has no ticket, an agent has made the claim for a connection that
// nobody claimed, and it belongs to a tenant's standing coflow.
type membership struct {
	Ticket string        `json:",omitempty"`
	Tenant coflow.Tenant `json:",omitempty"`
	Weight float64       `json:",omitempty"`
}

func (m membership) isUnclaimed() bool { return m.Ticket == "" }

func (m membership) read(readTicket func(string) (coflow.Ticket, error)) (coflow.Ticket, error) {
	switch {
	case !m.isUnclaimed():
		return readTicket(m.Ticket)
	case m.Weight > 0:
		return coflow.StandingTicket(m.Tenant, m.Weight), nil
	}
	return coflow.Ticket{}, errors.New("it has neither a ticket nor a tenant")
}

// claimTerms are what the kernel keeps of a claim, for the next agent.
type claimTerms struct {
	membership
	Serial uint64 // The serial rises with each claim on one connection.
	Peer   coflow.Host
	Ours   bool // The claim was made on this host.
	User   uint32
}

// A claim is one coflow's use of a connection. It is current until it is released or replaced, or the socket ends. It is
// then closed, and lasts until its bytes have been granted and read.
type claim struct {
	claimTerms
	ticket  coflow.Ticket
	conn    *connection
	closed  bool
	holding bool // The claim keeps its coflow from completing, even while it has no flow.
	counted *host.Connection
	noteKey uint32 // The kernel keeps the claim under this key. It is 0 if the kernel does not.
	// awaitsInbound is true until the program has read the other host's bytes, or the claim is aborted.
	awaitsInbound bool
	// excused is true if nothing depends on the program's reading: it has released the claim, or the coflow has ended.
	excused  bool
	sender   *sender
	receiver *receiver

	beganAt   coflow.Time
	inquireAt coflow.Time

	answered chan struct{} // The channel is closed once the other agent has accepted or refused.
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
			cl.abort(errors.New("the other host's agent does not answer"))
			cl.conn.update()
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
	defer c.update()
	switch cl := c.current(); {
	case cl == nil:
	case !cl.Ours:
		return nil, fmt.Errorf("%w: its other end has claimed it", ErrNotOwner)
	case !cl.isUnclaimed() && cl.ticket.Coflow == ticket.Coflow:
		return cl, nil
	}
	terms := claimTerms{membership: membership{Ticket: r.Ticket}, Serial: c.nextSerial(), Peer: r.Peer, Ours: true, User: r.User}
	return c.begin(terms, ticket)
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
			cl.excused = cl.excused || cl.isOf(user)
		}
		c.update()
		return nil
	})
}

// add gives the connection a closed claim with no flows.
func (c *connection) add(t claimTerms, ticket coflow.Ticket) (*claim, error) {
	s := c.service
	if s.claims[ticket.Tenant] >= maxPerTenant {
		return nil, fmt.Errorf("%w: the tenant has %d on %s; close some connections", ErrFull, maxPerTenant, s.node.Self.Name)
	}
	s.claims[ticket.Tenant]++
	cl := &claim{claimTerms: t, ticket: ticket, conn: c, closed: true, awaitsInbound: true, answered: make(chan struct{})}
	cl.excused = ticket.Coflow.Standing()
	cl.holding = s.locked.Core().Hold(s.locked.Now(), ticket) == nil // After a seal its flows hold the coflow.
	cl.counted = s.locked.Core().BeginInPlace(s.locked.Now(), ticket)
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
func (c *connection) begin(t claimTerms, ticket coflow.Ticket) (*claim, error) {
	if c.mustReset {
		return nil, fmt.Errorf("%w with its coflow", ErrBroken)
	}
	// A claim's bytes must not wait behind a debt of the lowest queue, so that is written off.
	if old := c.current(); old != nil && old.isUnclaimed() {
		old.abort(nil)
	} else if old != nil {
		old.close()
	}
	cl, err := c.add(t, ticket)
	if err != nil {
		return nil, err
	}
	cl.closed = false
	err = cl.save()
	if err != nil {
		err = fmt.Errorf("%w: %w", ErrUnavailable, err)
		cl.abort(err)
		return nil, err
	}
	cl.sender = &sender{claim: cl, awaits: true}
	c.serial = t.Serial
	if t.isUnclaimed() {
		c.ShutTrickle()
		c.writeOffAdvance()
		c.advance = advance{tenant: c.service.advanceOf(t.Tenant), quietAt: c.State().Sent}
	}
	if c.mode != clamp.Watched {
		c.LimitSending(c.limit())
		c.inject(widenSendWindow)
	}
	return cl, nil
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
	if cl.ticket.Coflow.Standing() { // That coflow never completes, so no later agent has to wait for these bytes.
		cl.unsave()
	} else if cl.noteKey != 0 {
		_ = cl.save() // If the note stays as it was, the other agent tells the next one that the claim is closed.
	}
	cl.conn.Refresh()
	if cl.sender != nil {
		cl.sender.drain(cl.conn.State())
	}
}

// abort ends a claim at once, with its flows.
func (cl *claim) abort(why error) {
	c := cl.conn
	if why != nil && !cl.closed && cl.isAnswered() && c.interception == notIntercepted && !errors.Is(why, ErrBroken) {
		c.reportEscape(why)
	}
	if why == nil {
		why = ErrBroken
	}
	cl.close()
	cl.answer(why)
	cl.awaitsInbound = false
	if cl.sender != nil {
		cl.sender.abort(why)
	}
	if cl.isUnclaimed() && c.current() == nil {
		c.writeOffAdvance()
		prepaid := max(c.granted.Since(c.State().Sent), 0) // The next claim must count its first bytes too.
		c.granted = c.granted.Plus(-prepaid)
		c.requested = c.requested.Plus(-prepaid)
	}
	if cl.receiver != nil {
		cl.receiver.abort(why)
	}
}

// finishIfDone confirms the claim's inbound flow if it can, and reports whether the claim is over.
func (cl *claim) finishIfDone(st clamp.State) bool {
	if cl.receiver != nil {
		cl.receiver.confirm(st)
	}
	if !cl.closed || cl.sender != nil || cl.receiver != nil || cl.awaitsInbound {
		return false
	}
	if leavesUnread(st) && !cl.excused {
		return false
	}
	s := cl.conn.service
	cl.answer(ErrBroken)
	cl.unsave()
	s.claims[cl.ticket.Tenant]--
	s.locked.Core().EndConnection(s.locked.Now(), cl.counted)
	if cl.holding {
		s.locked.Core().Release(s.locked.Now(), cl.ticket.Coflow)
	}
	return true
}

// leavesUnread reports whether the peer has sent its last byte, and the program has not read it. That holds a claim's
// coflow even when the other host has lost the claim. If the program has closed its socket, the peer's may have seen no
// error, so only the coflow's time-out can tell the job.
func leavesUnread(st clamp.State) bool {
	if st.Has(clamp.Reset | clamp.Gone) {
		return st.Has(clamp.Discarded)
	}
	return st.Has(clamp.FinSeen) && st.Received.Since(st.Read) > 0
}

// inquire opens an empty flow if a closed claim has long been waiting for the end of its inbound one. The other agent may
// have lost the claim in a restart, and would never say so unasked.
func (cl *claim) inquire(now coflow.Time) {
	switch {
	case !cl.closed || cl.sender != nil || !cl.awaitsInbound || cl.awaitsReader():
		cl.inquireAt = now + inquiryPeriod
	case now >= cl.inquireAt:
		cl.sender = &sender{claim: cl, stage: finished, awaits: true}
	}
}

// renewGoals renews the points that a claim waits for, since sequence numbers may have wrapped while the agent stood still.
func (cl *claim) renewGoals(st clamp.State) {
	if cl.sender != nil && cl.sender.stage == draining {
		cl.sender.until = st.Written
	}
	if cl.awaitsReader() {
		cl.receiver.until = st.Received
	}
}

func (cl *claim) holdsWindow() bool { return !cl.closed || cl.sender != nil && !cl.sender.isGranted() }

func (cl *claim) awaitsReader() bool { return cl.receiver != nil && cl.receiver.finishedAt != 0 }
