package tunnel

import (
	"context"
	"encoding/binary"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/stream"
)

// A passage is a way out that has left this host, and the way back that answers it.
type passage struct {
	service *Service
	ctx     context.Context // the connection's
	cancel  context.CancelCauseFunc
	key     coflow.FlowKey
	ticket  string
	to      string
	out     *stream.Writer
	wayBack coflow.FlowID // set under the service's lock, before known is closed
	known   chan struct{}
}

// depart opens a way out. The caller must forget the passage once it is over.
func (s *Service) depart(ctx context.Context, cancel context.CancelCauseFunc, id coflow.ID, to string, h header) (_ *passage, err error) {
	key := coflow.FlowKey{Coflow: id, Flow: newFlowID()}
	p := &passage{service: s, ctx: ctx, cancel: cancel, key: key, ticket: h.ticket, to: to, known: make(chan struct{})}
	s.mu.Lock()
	s.outward[key] = p
	if id.Standing() {
		s.unregistered++
	}
	s.mu.Unlock()
	if p.out, err = s.session.Send(ctx, stream.Flow{Ticket: h.ticket, ID: key.Flow}, to, h.String()); err != nil {
		p.forget()
		return nil, err
	}
	watch(p.out, cancel)
	return p, nil
}

// forget also refuses a way back that came too late to be read, which would otherwise keep its coflow open.
func (p *passage) forget() {
	p.service.mu.Lock()
	delete(p.service.outward, p.key)
	wayBack := p.wayBack
	p.service.mu.Unlock()
	if wayBack != 0 && p.ctx.Err() != nil {
		p.service.agent.Refuse(coflow.FlowKey{Coflow: p.key.Coflow, Flow: wayBack}, "the tunnel's entrance is gone")
	}
}

// answered reports whether a flow is this passage's way back. A second one means that the exit has lost the first.
func (p *passage) answered(wayBack coflow.FlowID, from string) bool {
	switch {
	case from != p.to:
		return false
	case p.wayBack == 0:
		p.wayBack = wayBack
		close(p.known)
	case p.wayBack != wayBack:
		p.cancel(&Error{PeerUnreachable, "the agent of " + p.to + " has restarted"})
	}
	return p.wayBack == wayBack
}

// awaitAnswer returns the way back.
func (p *passage) awaitAnswer(patience time.Duration) (*stream.Reader, error) {
	select {
	case <-p.known:
	case <-p.ctx.Done():
		return nil, context.Cause(p.ctx)
	case <-time.After(patience):
		return nil, &Error{PeerUnreachable, "the agent of " + p.to + " does not answer"}
	}
	in, err := p.service.session.Receive(p.ctx, stream.Flow{Ticket: p.ticket, ID: p.wayBack}, true)
	if err != nil {
		return nil, err
	}
	watch(in, p.cancel)
	return in, nil
}

// establish returns a new connection's way back, and echoes its ID to tie the bytes that follow to the exit's dial.
func (p *passage) establish(patience time.Duration) (*stream.Reader, error) {
	in, err := p.awaitAnswer(patience)
	if err != nil {
		return nil, err
	}
	return in, binary.Write(p.out, binary.BigEndian, p.wayBack)
}
