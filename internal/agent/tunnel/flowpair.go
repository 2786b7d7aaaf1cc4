package tunnel

import (
	"context"
	"time"

	"github.com/shufflefair/shufflefair/internal/agent"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/stream"
)

// A flowPair is a forward flow that has left this host, and the reverse flow that answers it.
type flowPair struct {
	service   *Service
	ctx       context.Context // the connection's
	cancel    context.CancelCauseFunc
	key       coflow.FlowKey
	ticket    string
	to        string
	out       *stream.Writer
	reverseID coflow.FlowID // set under the service's lock, before known is closed
	known     chan struct{}
}

// openForward opens a forward flow. The caller must forget the flow pair once it is over.
func (s *Service) openForward(ctx context.Context, cancel context.CancelCauseFunc, id coflow.ID, to string, h header) (_ *flowPair, err error) {
	key := coflow.FlowKey{Coflow: id, Flow: newFlowID()}
	p := &flowPair{service: s, ctx: ctx, cancel: cancel, key: key, ticket: h.ticket, to: to, known: make(chan struct{})}
	s.mu.Lock()
	s.flowPairs[key] = p
	if id.Standing() {
		s.unregistered++
	}
	s.mu.Unlock()
	p.out, err = s.session.Send(ctx, stream.Flow{Ticket: h.ticket, ID: key.Flow}, to, h.String())
	if err != nil {
		p.forget()
		return nil, err
	}
	watch(p.out, cancel)
	return p, nil
}

// forget also refuses a reverse flow that came too late to be read, which would otherwise keep its coflow open.
func (p *flowPair) forget() {
	p.service.mu.Lock()
	delete(p.service.flowPairs, p.key)
	reverseID := p.reverseID
	p.service.mu.Unlock()
	if reverseID != 0 && p.ctx.Err() != nil {
		p.service.agent.Refuse(coflow.FlowKey{Coflow: p.key.Coflow, Flow: reverseID}, "the tunnel's entrance is gone")
	}
}

// answered reports whether a flow is this flow pair's reverse flow. A second one means that the exit has lost the first.
func (p *flowPair) answered(reverseID coflow.FlowID, from string) bool {
	switch {
	case from != p.to:
		return false
	case p.reverseID == 0:
		p.reverseID = reverseID
		close(p.known)
	case p.reverseID != reverseID:
		p.cancel(&Error{PeerUnreachable, "the agent of " + p.to + " has restarted"})
	}
	return p.reverseID == reverseID
}

// awaitAnswer returns the reverse flow. A patience under handshakeTimeout is its caller's own deadline, and so holds
// even for a far agent that is still heard.
func (p *flowPair) awaitAnswer(patience time.Duration) (*stream.Reader, error) {
	limit := agent.LongestAnswer
	if patience < handshakeTimeout {
		limit = patience
	}
	ctx, cancel := context.WithTimeout(p.ctx, limit)
	defer cancel()
	peer, _ := p.service.agent.HostNamed(p.to) // The flow to a host that has been removed fails by itself.
	if !p.service.agent.AwaitAnswer(ctx, peer.Host, p.known, patience) {
		if p.ctx.Err() != nil {
			return nil, context.Cause(p.ctx)
		}
		return nil, &Error{PeerUnreachable, "the agent of " + p.to + " does not answer"}
	}
	in, err := p.service.session.Receive(p.ctx, stream.Flow{Ticket: p.ticket, ID: p.reverseID}, true)
	if err != nil {
		return nil, err
	}
	watch(in, p.cancel)
	return in, nil
}
