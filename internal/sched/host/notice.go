package host

import (
	"cmp"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// A notice is a sender's small message that waits for its turn at the meter (package meter). It has one of its fields.
type notice struct {
	open    *Outbound
	trickle *Outbound // See holdTrickle.
	abort   *senderAbort
}

// sendOpen opens a flow now, or has it back off until its turn.
func (s *Sender) sendOpen(now coflow.Time, out *Outbound) {
	if s.net.meter.SpendSpare(now, wire.PeerHeader+len(out.header)) {
		s.sched.sendState(now, out, wire.Ask, 0)
		return
	}
	out.dropCredit()
	out.phase = backingOff
	out.reopenAt = coflow.Never
	s.sched.refresh(now, out)
	out.meteredAt = now
	if !out.hasNotice {
		out.hasNotice = true
		s.notices.Add(out.Tenant(), out.coflow.id, out.Peer, notice{open: out})
	}
}

// atMeter reports whether a flow waits for its turn to open.
func (out *Outbound) atMeter() bool {
	return !out.ended && out.phase == backingOff && out.reopenAt == coflow.Never
}

// noteIfStalled is called in each review. If a coflow has long had no flow that could move, it chooses the one of those
// at the meter that is likeliest to.
func (out *Outbound) noteIfStalled(now coflow.Time) {
	c := out.coflow
	switch {
	case out.phase == resumed && out.backlogged() && out.readerState != resting && out.peer.Silence(now) < probeAfter:
		c.couldSendAt = now
	case out.atMeter() && len(out.header) < minUnmetered && now-max(out.meteredAt, c.couldSendAt) >= probeAfter:
		if c.nextToOpen == nil || out.opensBefore(now, c.nextToOpen) {
			c.nextToOpen = out
		}
	}
}

// opensBefore prefers a flow that has bytes for a reader, then the healthier peer, and then the longer wait.
func (out *Outbound) opensBefore(now coflow.Time, other *Outbound) bool {
	if out.hasBytesForReader() != other.hasBytesForReader() {
		return out.hasBytesForReader()
	}
	return cmp.Or(cmp.Compare(other.peer.Health(now), out.peer.Health(now)), cmp.Compare(out.meteredAt, other.meteredAt)) < 0
}

func (out *Outbound) hasBytesForReader() bool {
	return out.ready > out.offset && out.readerState != resting
}

// openStalled lets the chosen flows pass the meter. That costs the port about as much as their coflows' probes would if
// the flows were open.
func (s *Sender) openStalled(now coflow.Time) {
	for _, c := range s.coflows.all {
		if out := c.nextToOpen; out != nil && out.atMeter() && now-c.couldSendAt >= probeAfter {
			c.couldSendAt = now
			out.phase = needsOpen
			s.sched.sendState(now, out, wire.Ask, 0)
			s.sched.refresh(now, out)
		}
		c.nextToOpen = nil
	}
}

// holdTrickle reports whether a flow's new bytes are so few that they must wait for a turn, in which more may come.
func (s *Sender) holdTrickle(now coflow.Time, out *Outbound, upTo coflow.Bytes, fin bool) bool {
	out.heldUpTo = 0
	asked := out.asked()
	if fin || upTo <= out.ready || out.ready > asked || upTo-asked >= minUnmetered {
		return false
	}
	if !out.trickling {
		if s.net.meter.SpendSpare(now, trickleCost) {
			return false
		}
		out.trickling = true
		s.notices.Add(out.Tenant(), out.coflow.id, out.Peer, notice{trickle: out})
	}
	out.heldUpTo = upTo
	return true
}

func (s *Sender) sendNotice(now coflow.Time, n notice) {
	if n.abort != nil {
		s.aborts.sendInTurn(now, n.abort)
	} else if out := n.trickle; out != nil {
		out.trickling = false
		if !out.ended && out.heldUpTo > 0 {
			s.net.meter.Spend(now, trickleCost)
			s.supply(now, out, out.heldUpTo, false)
		}
	} else {
		out := n.open
		out.hasNotice = false
		if out.atMeter() {
			out.phase = needsOpen
			s.net.meter.Spend(now, wire.PeerHeader+len(out.header))
			s.sched.sendState(now, out, wire.Ask, 0)
			s.sched.refresh(now, out)
		}
	}
}
