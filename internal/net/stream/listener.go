package stream

import (
	"cmp"
	"context"
	"net"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/bufchain"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// A Listener accepts the flows of one coflow that arrive at this host and have no reader.
type Listener struct {
	base
	explicit bool
	offers   []coflow.FlowKey
}

// Listen starts accepting a coflow's flows. A host has at most one listener for each coflow.
func (s *Session) Listen(ctx context.Context, ticket string, explicit bool) (*Listener, error) {
	l := &Listener{explicit: explicit}
	if err := s.open(ctx, l, Flow{Ticket: ticket}, wire.Fresh); err != nil {
		return nil, err
	}
	return l, nil
}

func (l *Listener) opening() wire.Local { return l.flow.request(wire.OpListen) }

// resend forgets the offers, which their senders will make again.
func (l *Listener) resend() { l.offers = nil }

func (l *Listener) handle(m *wire.Local, _ *bufchain.Chain) {
	l.offers = append(l.offers, m.Key)
	l.changed.Signal()
}

// Accept waits for the next flow. It fails with wire.CoflowEnded once the agent learns that the coflow has ended.
func (l *Listener) Accept() (*Reader, error) {
	l.mu.Lock()
	for len(l.offers) == 0 && !l.over {
		l.changed.Wait()
	}
	if l.over {
		defer l.mu.Unlock()
		return nil, cmp.Or(l.err, net.ErrClosed)
	}
	key := l.offers[0]
	l.offers = l.offers[1:]
	l.mu.Unlock()
	return l.session.receive(l.ctx, Flow{l.flow.Ticket, key.Flow, key.Attempt}, l.explicit, wire.Offered)
}

// Close stops accepting. The readers go on, and flows that were not accepted wait for another.
func (l *Listener) Close() error {
	l.abort(net.ErrClosed)
	return nil
}
