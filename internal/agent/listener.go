package agent

import (
	"fmt"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/bufchain"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// A listener tells a client of the flows of one coflow that arrive with no reader.
type listener struct{ streamAddress }

func (a *Agent) openListener(at streamAddress) error {
	id := at.key.Coflow
	if a.listeners[id] != nil {
		return fmt.Errorf("%w: coflow %d has a listener on this host already", wire.Duplicate, id)
	}
	l := &listener{at}
	a.listeners[id] = l
	at.session.ends[at.number] = l
	for key := range a.offers[id] {
		if key.Flow < coflow.FirstTunnelFlow {
			l.offer(key)
		}
	}
	return nil
}

func (l *listener) offer(key coflow.FlowKey) { l.send(wire.Local{Op: wire.OpOffer, Key: key}, nil) }

func (l *listener) handle(m *wire.Local, _ *bufchain.Chain) error { return errUnexpected(m) }

func (l *listener) abort(string) { l.end(wire.Aborted) }

func (l *listener) end(err error) {
	delete(l.session.agent.listeners, l.key.Coflow)
	l.close(err)
}
