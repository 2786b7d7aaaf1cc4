package stream

import (
	"cmp"
	"context"
	"net"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/bufchain"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// A Listener accepts the flows of one coflow that arrive at this host and have never had a reader.
type Listener struct {
	base
	explicit bool
	offers   []*offer // oldest first
	// known has the flows that wait in offers, and nil for those that have a reader. Agents may offer a flow many times.
	known map[coflow.FlowKey]*offer
}

// An offer is a flow that waits for a reader.
type offer struct {
	key    coflow.FlowKey
	sender string
	writer coflow.Writer
}

// Listen starts accepting a coflow's flows. A host has at most one listener for each coflow.
func (s *Session) Listen(ctx context.Context, ticket string, explicit bool) (*Listener, error) {
	l := &Listener{explicit: explicit, known: map[coflow.FlowKey]*offer{}}
	if err := s.open(ctx, l, Flow{Ticket: ticket}, wire.Fresh); err != nil {
		return nil, err
	}
	return l, nil
}

func (l *Listener) opening() wire.Local { return l.flow.request(wire.OpListen) }

// resend forgets the offers, which their senders will make again.
func (l *Listener) resend() {
	for o := l.nextOffer(); o != nil; o = l.nextOffer() {
		delete(l.known, o.key)
	}
}

func (l *Listener) handle(m *wire.Local, _ *bufchain.Chain) {
	if _, known := l.known[m.Key]; m.Op == wire.OpClaimed {
		l.known[m.Key] = nil
	} else if !known {
		o := &offer{m.Key, m.Peer, m.Writer()}
		l.known[m.Key] = o
		l.offers = append(l.offers, o)
		l.changed.Signal()
	}
}

// nextOffer removes the oldest offer that no other reader has claimed. It returns nil if there is none.
func (l *Listener) nextOffer() *offer {
	for len(l.offers) > 0 {
		o := l.offers[0]
		l.offers = l.offers[1:]
		if l.known[o.key] == o {
			l.known[o.key] = nil
			return o
		}
	}
	return nil
}

// Accept waits for the next flow. It fails with wire.CoflowEnded once the coflow has ended and takes no more retries.
func (l *Listener) Accept() (*Reader, error) {
	o, err := l.awaitOffer()
	if err != nil {
		return nil, err
	}
	r := &Reader{explicit: l.explicit, sender: o.sender, writer: o.writer}
	return l.session.receive(l.ctx, r, Flow{l.flow.Ticket, o.key.Flow, o.key.Attempt}, wire.Offered)
}

func (l *Listener) awaitOffer() (*offer, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for !l.over {
		if o := l.nextOffer(); o != nil {
			return o, nil
		}
		l.changed.Wait()
	}
	return nil, cmp.Or(l.err, net.ErrClosed)
}

// Close stops accepting. The readers go on, and flows that were not accepted wait for another.
func (l *Listener) Close() error {
	l.abort(net.ErrClosed)
	return nil
}
