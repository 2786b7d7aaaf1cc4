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
	offers   []*offer // of first attempts, oldest first
	retries  []*offer // likewise, of later attempts
	hasRetry bool     // One of those has a reader that Accept has not returned.
	retry    *Reader  // that reader, once its retry has begun
	// known has the flows that wait in offers or retries, and nil for those that have a reader. Agents may offer a flow many times.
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
	l.offers, l.retries = append(l.offers, l.retries...), nil
	for o := l.nextOffer(&l.offers); o != nil; o = l.nextOffer(&l.offers) {
		delete(l.known, o.key)
	}
}

func (l *Listener) handle(m *wire.Local, _ *bufchain.Chain) {
	if _, known := l.known[m.Key]; m.Op == wire.OpClaimed {
		l.known[m.Key] = nil
	} else if !known {
		o := &offer{m.Key, m.Peer, m.Writer()}
		l.known[m.Key] = o
		if o.key.IsRetry() {
			l.retries = append(l.retries, o)
		} else {
			l.offers = append(l.offers, o)
		}
		l.changed.Signal()
	}
}

// nextOffer removes the oldest offer that no other reader has claimed. It returns nil if there is none.
func (l *Listener) nextOffer(queue *[]*offer) *offer {
	for len(*queue) > 0 {
		o := (*queue)[0]
		*queue = (*queue)[1:]
		if l.known[o.key] == o {
			l.known[o.key] = nil
			return o
		}
	}
	return nil
}

// Accept waits for the next flow. It fails with wire.CoflowEnded once the coflow has ended and takes no more retries.
func (l *Listener) Accept() (*Reader, error) {
	retry, o, err := l.awaitFlow()
	if o == nil {
		return retry, err
	}
	return l.receive(o)
}

func (l *Listener) receive(o *offer) (*Reader, error) {
	r := &Reader{explicit: l.explicit, sender: o.sender, writer: o.writer}
	return l.session.receive(l.ctx, r, Flow{l.flow.Ticket, o.key.Flow, o.key.Attempt}, wire.Offered)
}

// awaitFlow returns a retry that has begun, or else an offer of a first attempt.
func (l *Listener) awaitFlow() (*Reader, *offer, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for !l.over {
		if r := l.retry; r != nil {
			l.retry, l.hasRetry = nil, false
			l.changed.Broadcast()
			return r, nil, nil
		}
		if o := l.nextOffer(&l.offers); o != nil {
			return nil, o, nil
		}
		if !l.hasRetry {
			if o := l.nextOffer(&l.retries); o != nil {
				l.hasRetry = true
				go l.receiveRetry(o)
			}
		}
		l.changed.Wait()
	}
	return nil, nil, cmp.Or(l.err, net.ErrClosed)
}

// receiveRetry runs apart from Accept, since a retry waits for a leader and first attempts must not.
func (l *Listener) receiveRetry(o *offer) {
	r, err := l.receive(o)
	l.mu.Lock()
	wanted := err == nil && !l.over
	l.hasRetry = wanted
	if wanted {
		l.retry = r
	}
	l.changed.Broadcast()
	l.mu.Unlock()
	if err == nil && !wanted {
		r.Close()
	}
}

// Close stops accepting. The readers go on, and flows that were not accepted wait for another. Only a retry for which
// Accept has been waiting is aborted.
func (l *Listener) Close() error {
	l.abort(net.ErrClosed)
	l.mu.Lock()
	retry := l.retry
	l.mu.Unlock()
	if retry != nil {
		retry.Close()
	}
	return nil
}
