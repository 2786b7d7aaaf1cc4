package sim

import (
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/policy"
)

// guaranteedPart is what a switch's port gives each later tier that waits, as docs/operations.md asks of operators.
const guaranteedPart = 0.1

// switchQueues are those of a rack's port that serves packets by their DSCP. TCP would put a connection's packets back into
// order, so here one waits for any that is ahead of it.
type switchQueues struct {
	waiting [policy.Tiers][]*event
	earned  [policy.Tiers]float64 // bytes that may pass the earlier tiers
	busy    bool
}

func (q *switchQueues) add(e *event) {
	tier := slices.Index(coflow.UsualDSCP[:], e.dscp) + 1
	for other, ahead := range q.waiting {
		if other > tier && slices.ContainsFunc(ahead, e.sharesConnection) {
			tier = other
		}
	}
	q.waiting[tier] = append(q.waiting[tier], e)
}

// wouldOvertake reports whether a queue's first packet has one of its own connection ahead of it, in an earlier queue.
func (q *switchQueues) wouldOvertake(tier int) bool {
	return slices.ContainsFunc(q.waiting[:tier], func(earlier []*event) bool { return slices.ContainsFunc(earlier, q.waiting[tier][0].sharesConnection) })
}

// take returns the next event to leave, or nil.
func (q *switchQueues) take() *event {
	next := -1
	for tier, waiting := range q.waiting {
		if len(waiting) > 0 && (next < 0 || q.earned[tier] > float64(waiting[0].payload()) && !q.wouldOvertake(tier)) {
			next = tier
		}
	}
	if next < 0 {
		return nil
	}
	e := q.waiting[next][0]
	q.waiting[next], q.earned[next] = q.waiting[next][1:], max(q.earned[next]-float64(e.payload()), 0)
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
