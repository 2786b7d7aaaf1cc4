package agent

import (
	"fmt"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/bufchain"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/host"
)

// retryWait is how long a listener outlasts its coflow's completion, and the last retry after that. It is the time
// within which the two ends of such a retry must open.
const retryWait = 5 * time.Second

// offers are the inbound flows that have no reader.
type offers map[coflow.ID]map[coflow.FlowKey]*host.Inbound

func (o offers) has(key coflow.FlowKey) bool { return o[key.Coflow][key] != nil }

func (o offers) add(in *host.Inbound) {
	id := in.Key.Coflow
	if o[id] == nil {
		o[id] = map[coflow.FlowKey]*host.Inbound{}
	}
	o[id][in.Key] = in
}

func (o offers) remove(key coflow.FlowKey) {
	delete(o[key.Coflow], key)
	if len(o[key.Coflow]) == 0 {
		delete(o, key.Coflow)
	}
}

// A listener tells a client of the flows of one coflow that arrive with no reader.
type listener struct {
	streamAddress
	closing *time.Timer // set once the coflow is complete
}

func (a *Agent) openListener(at streamAddress, ticket coflow.Ticket) error {
	id := at.key.Coflow
	if a.listeners[id] != nil {
		return fmt.Errorf("%w: coflow %d has a listener on this host already", wire.Duplicate, id)
	}
	l := &listener{streamAddress: at}
	a.listeners[id] = l
	at.session.ends[at.number] = l
	for in := range a.core.Receiver.Readers(id) {
		l.tellClaimed(in)
	}
	for _, in := range a.offers[id] {
		l.offer(in)
	}
	if state := a.core.Coflows.Watch(a.now, ticket); state.Ended() {
		l.coflowEnded(state)
	}
	return nil
}

// offer leaves out a flow that has had a reader, which alone may go on with it.
func (l *listener) offer(in *host.Inbound) {
	if in.Key.Flow >= coflow.FirstTunnelFlow || in.HadReader() {
		return
	}
	m := wire.Local{Op: wire.OpOffer, Key: in.Key, Peer: l.session.agent.directory.Host(in.Peer).Name}
	m.SetWriter(in.Writer)
	l.send(m, nil)
	if l.closing != nil {
		l.closeLater()
	}
}

// tellClaimed keeps the client from accepting a flow that a reader has asked for by name. That holds for an offer that
// has been made already, and for one that a later agent makes before that reader is back.
func (l *listener) tellClaimed(in *host.Inbound) {
	if in.Key.Flow < coflow.FirstTunnelFlow {
		l.send(wire.Local{Op: wire.OpClaimed, Key: in.Key}, nil)
	}
}

func (l *listener) coflowEnded(state coflow.State) {
	if state.Finished() {
		l.closeLater()
	} else {
		l.endWith(state)
	}
}

func (l *listener) closeLater() {
	if l.closing != nil {
		l.closing.Stop()
	}
	a := l.session.agent
	var timer *time.Timer
	timer = time.AfterFunc(retryWait, func() {
		a.WithLock(func() {
			if l.closing == timer && a.listeners[l.key.Coflow] == l {
				l.endWith(coflow.Complete)
			}
		})
	})
	l.closing = timer
}

func (l *listener) endWith(state coflow.State) {
	l.end(fmt.Errorf("%w: coflow %d is %v", wire.CoflowEnded, l.key.Coflow, state))
}

func (l *listener) handle(m *wire.Local, _ *bufchain.Chain) error { return errUnexpected(m) }

func (l *listener) abort(string) { l.end(wire.Aborted) }

func (l *listener) end(err error) {
	if l.closing != nil {
		l.closing.Stop()
	}
	delete(l.session.agent.listeners, l.key.Coflow)
	l.close(err)
}
