package sim

import (
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/policy"
)

// guaranteedPart is what a switch's port gives each later tier that waits, as docs/operations.md asks of operators.
const guaranteedPart = 0.1

// switchQueues are those of a rack's port that serves packets by their DSCP. TCP would put a connection's packets back into
// order, so here one waits for any that is ahead of it. It does so in its own queue, and holds up no other connection.
type switchQueues struct {
	waiting  [policy.Tiers][]*queuedPacket
	earned   [policy.Tiers]float64 // bytes that may pass the earlier tiers
	arrivals uint64
	busy     bool
}

type queuedPacket struct {
	*event
	arrival uint64
	blocked bool
	next    *queuedPacket // of its connection
}

func (q *switchQueues) add(e *event) {
	var last *queuedPacket
	for _, waiting := range q.waiting {
		for _, p := range waiting {
			if e.sharesConnection(p.event) && (last == nil || p.arrival > last.arrival) {
				last = p
			}
		}
	}
	q.arrivals++
	p := &queuedPacket{event: e, arrival: q.arrivals, blocked: last != nil}
	if last != nil {
		last.next = p
	}
	tier := slices.Index(coflow.UsualDSCP[:], e.dscp) + 1
	q.waiting[tier] = append(q.waiting[tier], p)
}

// take returns the next event to leave, or nil.
func (q *switchQueues) take() *event {
	next, place := -1, 0
	for tier, waiting := range q.waiting {
		first := slices.IndexFunc(waiting, func(p *queuedPacket) bool { return !p.blocked })
		if first >= 0 && (next < 0 || q.earned[tier] > float64(waiting[first].payload())) {
			next, place = tier, first
		}
	}
	if next < 0 {
		return nil
	}
	p := q.waiting[next][place]
	if p.next != nil {
		p.next.blocked = false
	}
	e := p.event
	q.waiting[next], q.earned[next] = slices.Delete(q.waiting[next], place, place+1), max(q.earned[next]-float64(e.payload()), 0)
	if len(q.waiting[next]) == 0 {
		q.earned[next] = 0
	}
	for later := next + 1; later < len(q.waiting); later++ {
		if len(q.waiting[later]) > 0 {
			q.earned[later] += guaranteedPart * float64(e.payload())
		}
	}
	return e
}

func (e *event) sharesConnection(other *event) bool {
	if e.from != other.from || e.bound != other.bound || (e.kind == tcpSegment) != (other.kind == tcpSegment) {
		return false
	}
	if e.kind == tcpSegment {
		return e.body.(*tcpPacket).to == other.body.(*tcpPacket).to
	}
	return e.isFromDialer() == other.isFromDialer()
}

func (e *event) isFromDialer() bool {
	return e.kind == dialerGone || e.kind == peerMessage && e.message.Kind.FromSender()
}

// enqueue takes an event that has come to its own rack's up port, or to the other's down port.
func (f *fabric) enqueue(e *event, side coflow.Side) {
	u := f.uplinkOf(e, side)
	u.queues[side].add(e)
	if !u.queues[side].busy {
		f.serve(e.at, u, side)
	}
}

func (f *fabric) serve(now coflow.Time, u *uplink, side coflow.Side) {
	e := u.queues[side].take()
	u.queues[side].busy = e != nil
	if e == nil {
		return
	}
	e.at = now
	f.cross(e, side)
	through := e.at
	f.agenda.add(through, func() {
		if side == coflow.Egress {
			f.enqueue(e, coflow.Ingress)
		} else {
			f.descend(e)
		}
		f.serve(through, u, side)
	})
}

// MarkLink implements host.Marker.
func (m *machine) MarkLink(peer coflow.Host, dscp uint8) { m.links[peer].dscp = dscp }
