package agent

import (
	"fmt"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/host"
	"github.com/shufflefair/shufflefair/internal/rope"
	"github.com/shufflefair/shufflefair/internal/wire"
)

// Received bytes wait in the client, and not here. These bound how many, and how many wait here for a client that has
// stopped altogether.
const (
	clientRoom    coflow.Bytes = 256 << 20 // shared by a client's flows
	inProcessRoom coflow.Bytes = 48 << 20
	leastRoom     coflow.Bytes = 16 << 10

	maxCongestion    = 16 << 20 // for one client
	maxAllCongestion = 64 << 20
	leastCongestion  = 32 << 10
)

// A sink is a flow's receiving end.
type sink struct {
	address
	ticket coflow.Ticket
	in     *host.Inbound

	delivered coflow.Bytes // to the client's connection
	held      coflow.Bytes // by the client
	read      coflow.Bytes // by the application, when last reported
	room      coflow.Bytes // how far ahead of the application the flow may run
	limit     coflow.Bytes
	reach     coflow.Bytes // the limit while its client is not crowded
	unread    coflow.Bytes // its part of the session's count
	stride    coflow.Bytes // how much the client reads between reports
	finished  bool         // the client has been told where the flow ends
	unproven  bool         // it began at an offset for which its client had no receipt, so it gets none and its size does not count
}

func (a *Agent) openSink(at address, ticket coflow.Ticket, m *wire.Local) error {
	if m.Bytes > m.Offset {
		return misplaced(m)
	}
	if waiting := a.offers[at.key.Coflow][at.key] != nil; !waiting && m.Start == wire.Offered {
		return fmt.Errorf("%w: %v was withdrawn, or went to another reader, before it was accepted", wire.Aborted, at.key)
	} else if !waiting && m.Start == wire.Fresh && !at.session.inProcess {
		if err := a.directory.checkDrained(a.Host()); err != nil {
			return err
		}
	}
	place, err := a.placeFlow(ticket.Tenant, coflow.Ingress)
	if err != nil {
		return err
	}
	k := &sink{address: at, ticket: ticket, delivered: m.Offset, unproven: a.receipts.proven(at.key, m) != m.Offset}
	k.advance(m)
	in, err := a.core.Attach(a.now, ticket, at.key, k.held, k.allowed())
	if err != nil {
		k.setUnread(0)
		place.Release()
		return err
	}
	a.keepPlace(in, place)
	if !k.unproven {
		a.core.Proven(in)
	}
	a.withdrawOffer(at.key)
	k.in, in.Owner, at.session.ends[at.number] = in, k, k
	a.core.Recognize(a.now, in, m.Writer())
	return nil
}

// advance takes in the reader's position. A flow's reach starts at no less than a window of credit, and grows as the
// application shows that it reads. Its room is the part of that which it has even in a crowded client. That never falls
// below the stride that the client was last told, or the client could read it all and say nothing.
func (k *sink) advance(m *wire.Local) {
	_, capacity := k.session.agent.core.Terms()
	full, read := min(max(capacity.Over(5*time.Millisecond), 1<<20), 16<<20), m.Offset-m.Bytes
	reach := min(full, max(full/4, capacity.Over(2*time.Millisecond))+2*read)
	k.room = max(min(reach, k.session.room()/coflow.Bytes(len(k.session.ends)+1)), k.stride, leastRoom)
	k.held, k.limit, k.reach = m.Offset, max(k.limit, read+k.room, m.Offset), read+reach
	k.read = read
	k.count()
}

func (s *session) room() coflow.Bytes {
	if s.inProcess {
		return inProcessRoom
	}
	return clientRoom
}

// count leaves out the last stride, which the application may have read without a word. Thousands of those would keep a
// client crowded for good.
func (k *sink) count() { k.setUnread(max(k.delivered-k.read-k.stride, 0)) }

// setUnread keeps the count of what waits in the client. Flows are served one at a time, so an equal part of the room
// would not fill the port. While little waits, each may have its full reach.
func (k *sink) setUnread(n coflow.Bytes) {
	s := k.session
	s.unread, k.unread = s.unread+n-k.unread, n
	if crowded := s.unread > s.room()/4 || s.crowded && s.unread > s.room()/8; crowded != s.crowded {
		s.crowded = crowded
		s.agent.later(s.updateSinks)
	}
}

func (k *sink) allowed() coflow.Bytes {
	switch {
	case k.session.congested:
		return k.delivered
	case k.session.crowded:
		return k.limit
	}
	return max(k.limit, k.reach)
}

func (k *sink) update() {
	a := k.session.agent
	a.core.Taken(a.now, k.in, k.held, k.allowed())
}

func (k *sink) handle(m *wire.Local, _ *rope.Rope) error {
	switch a := k.session.agent; {
	case (m.Op == wire.OpTaken || m.Op == wire.OpReading) && m.Bytes <= m.Offset && k.held <= m.Offset && m.Offset <= k.delivered:
		k.advance(m)
		if k.update(); m.Op == wire.OpReading {
			a.core.Answered(a.now, k.in, k.read)
		}
	case m.Op == wire.OpConfirm && k.unproven:
		a.core.Reconfirm(a.now, k.ticket, k.key, 0, k.in.Writer)
	case m.Op == wire.OpConfirm && k.finished:
		a.core.Confirm(a.now, k.in)
	case m.Op == wire.OpConfirm: // the client had the flow's end from an earlier agent
		a.core.Reconfirm(a.now, k.ticket, k.key, k.held, k.in.Writer)
	default:
		return misplaced(m)
	}
	return nil
}

// deliver passes bytes on, at once unless their sender has more in hand.
func (k *sink) deliver(payload *rope.Rope, more bool) {
	n := coflow.Bytes(payload.Len())
	if n == 0 {
		return
	}
	k.stride = min(k.room/4, maxStride)
	s, m := k.session, wire.Local{Op: wire.OpData, Offset: k.delivered, Bytes: k.stride}
	m.SetWriter(k.in.Writer)
	k.delivered += n
	if !k.unproven {
		m.Receipt = s.agent.receipts.issue(k.key, k.delivered)
	}
	k.count()
	queue := s.agent.queue
	if more {
		queue = s.agent.queueUnhurried
	}
	waiting := k.tellBy(queue, m, payload)
	s.track(k.in, n)
	if waiting > leastCongestion && !s.congested && waiting > s.congestionLimit() {
		s.setCongested(true)
		s.agent.running.Go(func() {
			s.conn.Flush()
			s.conn.Wait()
			s.agent.enter()
			defer s.agent.settle()
			s.setCongested(false)
		})
	}
}

func (s *session) setCongested(congested bool) {
	s.congested = congested
	s.updateSinks()
}

func (s *session) updateSinks() {
	for _, e := range s.ends {
		if k, ok := e.(*sink); ok {
			k.update()
		}
	}
}

func (k *sink) finish(size coflow.Bytes) {
	k.finished = true
	m := wire.Local{Op: wire.OpEnd, Offset: size}
	m.SetWriter(k.in.Writer)
	k.tell(m, nil)
}

func (k *sink) abort(reason string) {
	a := k.session.agent
	a.core.AbortReceive(a.now, k.in, reason)
}

func (k *sink) ended(err error) {
	k.setUnread(0)
	k.session.agent.counts.count(coflow.Ingress, err)
	if k.close(err); err == nil {
		k.session.confirmed[k.key.Coflow] += k.in.Provable()
	} else {
		k.session.track(k.in, 0)
	}
}

// A listener tells a client of the flows of one coflow that arrive with no reader.
type listener struct{ address }

func (a *Agent) openListener(at address) error {
	id := at.key.Coflow
	if a.listeners[id] != nil {
		return fmt.Errorf("%w: coflow %d has a listener on this host already", wire.Duplicate, id)
	}
	l := &listener{at}
	a.listeners[id], at.session.ends[at.number] = l, l
	for key := range a.offers[id] {
		if key.Flow < coflow.FirstTunnelFlow {
			l.offer(key)
		}
	}
	return nil
}

func (l *listener) offer(key coflow.FlowKey) { l.tell(wire.Local{Op: wire.OpOffer, Key: key}, nil) }

func (l *listener) handle(m *wire.Local, _ *rope.Rope) error { return misplaced(m) }

func (l *listener) abort(string) { l.end(wire.Aborted) }

func (l *listener) end(err error) {
	delete(l.session.agent.listeners, l.key.Coflow)
	l.close(err)
}
