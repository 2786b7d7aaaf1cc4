package inplace

import (
	"errors"
	"fmt"
	"time"

	"github.com/shufflefair/shufflefair/internal/agent/inplace/clamp"
	"github.com/shufflefair/shufflefair/internal/agent/tunnel/deaths"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// This file has the other host's side of a claim: an agent learns of it from the header of a flow.

// longestOffers is how long a step may have lasted for a further offer to be taken in it. Each may cost the check of a signature.
const longestOffers = time.Millisecond

// Offered implements agent.InPlace. It answers in the same step if it can, and else checks the ticket without the agent's lock.
func (s *Service) Offered(key coflow.FlowKey, from coflow.Host, text string) {
	o := offer{key: key, from: from}
	o.header, o.malformed = decodeHeader([]byte(text))
	if isClosed(s.running) && clock.Now() < s.locked.Now()+longestOffers {
		s.checkTicket(&o)
		s.answerOffer(o)
		return
	}
	s.offers.Go(func() {
		if o.Ours && !o.Established && !o.Reserved && !o.Promised && !key.Coflow.Standing() && !s.awaitPrograms() {
			s.agent.WithLock(func() { s.locked.Refuse(key, encodeRefusal(obstruction{s.node.Self.Name, errLoading})) })
			return
		}
		<-s.running
		s.checkTicket(&o)
		s.agent.WithLock(func() { s.answerOffer(o) })
	})
}

// An offer is a flow that the other host has opened.
type offer struct {
	key  coflow.FlowKey
	from coflow.Host
	header
	ticket               coflow.Ticket
	malformed, badTicket error
}

func (s *Service) checkTicket(o *offer) {
	o.ticket, o.badTicket = o.read(func(text string) (coflow.Ticket, error) { return s.node.Trust.CheckTicket(text, time.Now()) })
	if o.badTicket == nil && o.ticket.Coflow != o.key.Coflow {
		o.badTicket = errors.New("the ticket is for another coflow")
	}
}

func (s *Service) answerOffer(o offer) {
	err := errors.Join(s.unavailable, o.malformed)
	if o.malformed == nil && !o.Ours && !o.key.Coflow.Standing() && o.Judge != s.identity {
		err = fmt.Errorf("%s %w", s.node.Self.Name, errForgotten)
	}
	if s.unavailable != nil && s.node.EncryptPayload { // This host can reset nothing itself.
		err = errors.Join(s.refuseClearText(), err)
	}
	if err == nil && s.locked.IsOffered(o.key) {
		err = s.accept(o.key, o.from, o.header, o.ticket, o.badTicket)
	}
	if fate := s.cutOff[claimName{o.Tuple.Mirror(), o.Serial, o.from}]; err != nil && fate != nil {
		err = fmt.Errorf("%w; %w", err, fate)
	}
	if err != nil {
		s.locked.Refuse(o.key, encodeRefusal(err))
	}
}

var errLoading = errors.New("its kernel is still loading the programs; use a tunnel")

// awaitPrograms reports whether they load while a new claim still waits for its answer.
func (s *Service) awaitPrograms() bool {
	const answerTakes = time.Second
	select {
	case <-s.loaded:
		return true
	case <-time.After(max(time.Until(s.openedAt.Add(loadTimeout)), answerTimeout) - answerTakes):
		return false
	}
}

// accept takes a flow that the other host has opened. A claim that is known already outlives its ticket.
func (s *Service) accept(key coflow.FlowKey, from coflow.Host, h header, ticket coflow.Ticket, badTicket error) error {
	tuple := h.Tuple.Mirror()
	cl := s.byName[claimName{tuple, h.Serial, from}]
	if h.Asks {
		return s.answerQuestion(cl)
	}
	if cl == nil {
		port := tuple.Local.Port()
		switch judged := !key.Coflow.Standing(); {
		case judged && !h.Ours:
			return fmt.Errorf("%w: its claim is over on %s", ErrBroken, s.node.Self.Name)
		case judged && h.Established:
			return fmt.Errorf("%s has lost its bytes, or its record of them, as after a reboot", s.node.Self.Name)
		case badTicket != nil:
			return badTicket
		}
		if err := s.checkClearText(h.membership, h.Tuple); err != nil {
			return err
		}
		if h.Ours && !s.node.TunnelPorts.Contains(port) && !s.node.InPlace.UnclaimedPorts.Contains(port) && port != s.node.InPlace.Probe() {
			return fmt.Errorf("%w: %s takes no claims on port %d; ask the operator to add it to tunnel_ports", ErrPort, s.node.Self.Name, port)
		}
		if !h.Ours {
			tuple = s.kernel.Untranslated(tuple)
		}
		c, err := s.adoptLabelled(tuple, h)
		if err != nil {
			return err
		}
		cl, err = c.acceptClaim(h, from, ticket)
		if err != nil {
			c.update()
			return err
		}
	}
	defer cl.conn.update()
	if h.CutShort != "" && !cl.Released {
		cl.doubt(h.CutShort)
	}
	if h.Closed && h.Ours {
		cl.close()
	}
	if h.Awaits && cl.sender == nil { // An empty flow tells the other host that nothing more will come.
		cl.sender = &sender{claim: cl, stage: finished}
	}
	return cl.receive(key, h)
}

// acceptClaim takes in a claim of which this host has no record.
func (c *connection) acceptClaim(h header, from coflow.Host, ticket coflow.Ticket) (*claim, error) {
	t := claimTerms{membership: h.membership, Serial: h.Serial, Peer: from, Ours: !h.Ours, Judge: h.Judge, Promised: h.Promised, Label: h.Label}
	t.NeedsWitness = h.Reserved && !deaths.ShutInOrder(c.Namespace(), c.Local, c.Tuple.Peer)
	if outer := h.Tuple.Mirror(); outer != c.Tuple {
		t.Outer = outer
	}
	isNew := h.Ours && (!h.Closed || h.Promised && !h.Established) && h.Serial > c.serial
	if cl := c.current(); isNew && (cl != nil && cl.Ours || c.State().Has(clamp.Intercepted)) { // Only one host may count.
		return nil, fmt.Errorf("%w: its other end has claimed it", ErrNotOwner)
	}
	if isNew {
		defer c.takeLabel(h.Label)
		if h.Promised && c.serial == 0 {
			c.ShareKey(h.Key)
		}
		t.Proposal = c.propose(h)
		if h.FormerMark == 0 { // This host would repeat that watermark under another sink.
			t.Upload = h.Upload
		}
		cl, err := c.begin(t, ticket)
		if err == nil {
			cl.putOffFlowBack(h)
		}
		return cl, err
	}
	if err := c.service.checkRoom(ticket.Tenant, t.membership); err != nil {
		return nil, err
	}
	return c.add(t, ticket), nil // The claim is over, but its last bytes must still be read.
}
