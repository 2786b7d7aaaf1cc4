package host

import (
	"cmp"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// Gates grant only payload. The messages that open and abort flows, and the headers around a few bytes, queue ahead of
// everybody's payload on a link all the same. So a meter keeps them to meteredShare of the port. It is a token bucket
// that only a flood empties. Tenants then take turns, and so do each tenant's paths.
type meter struct {
	paidAt        coflow.Time // when the bucket will be full again
	notices       rota[coflow.Tenant, rota[path, []notice]]
	abortsWaiting map[coflow.Tenant]int // not counting repeats
	allWaiting    int
}

// A path is one coflow's way to one peer. The flows to a dead peer are opened again and again, and must not hold up others.
type path struct {
	coflow coflow.ID
	peer   coflow.Host
}

// A notice waits for its turn. It has one of its fields.
type notice struct {
	open    *Outbound
	trickle *Outbound // See holdTrickle.
	abort   *senderAbort
}

// A rota gives its keys turns.
type rota[K comparable, V any] struct {
	order []K
	byKey map[K]*V
}

// of finds or adds a key's value.
func (r *rota[K, V]) of(key K) *V {
	if r.byKey == nil {
		r.byKey = map[K]*V{}
	}
	if r.byKey[key] == nil {
		r.byKey[key] = new(V)
		r.order = append(r.order, key)
	}
	return r.byKey[key]
}

// serve gives the next key its turn, and drops it unless it wants another. It reports whether any key is left.
func (r *rota[K, V]) serve(turn func(*V) (again bool)) bool {
	key := r.order[0]
	r.order = r.order[1:]
	if turn(r.byKey[key]) {
		r.order = append(r.order, key)
	} else {
		delete(r.byKey, key)
	}
	return len(r.order) > 0
}

func (h *Host) spend(now coflow.Time, bytes int) {
	h.paidAt = max(h.paidAt, now) + (h.gateTerms.Capacity * meteredShare).Time(coflow.Bytes(bytes))
}

// spendSpare pays for a message and reports true, if the bucket is half full and nothing waits for it.
func (h *Host) spendSpare(now coflow.Time, bytes int) bool {
	if len(h.notices.order) > 0 || h.paidAt-now > meteredBurst/2 {
		return false
	}
	h.spend(now, bytes)
	return true
}

// sendOpen opens a flow now, or has it back off until its turn.
func (h *Host) sendOpen(now coflow.Time, out *Outbound) {
	if h.spendSpare(now, wire.PeerHeader+len(out.header)) {
		h.sendState(now, out, wire.Ask, 0)
		return
	}
	out.dropCredit()
	out.phase = backingOff
	out.reopenAt = coflow.Never
	h.refreshOutbound(now, out)
	out.meteredAt = now
	if !out.hasNotice {
		out.hasNotice = true
		h.queueNotice(out.coflow, out.Peer, notice{open: out})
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
	case out.phase == resumed && out.backlogged && out.readerState != resting && out.peer.Silence(now) < probeAfter:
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
func (h *Host) openStalled(now coflow.Time) {
	for _, c := range h.coflows {
		if out := c.nextToOpen; out != nil && out.atMeter() && now-c.couldSendAt >= probeAfter {
			c.couldSendAt = now
			out.phase = needsOpen
			h.sendState(now, out, wire.Ask, 0)
			h.refreshOutbound(now, out)
		}
		c.nextToOpen = nil
	}
}

// holdTrickle reports whether a flow's new bytes are so few that they must wait for a turn, in which more may come.
func (h *Host) holdTrickle(now coflow.Time, out *Outbound, upTo coflow.Bytes, fin bool) bool {
	out.heldUpTo = 0
	asked := out.asked()
	if fin || upTo <= out.ready || out.ready > asked || upTo-asked >= minUnmetered {
		return false
	}
	if !out.trickling {
		if h.spendSpare(now, trickleCost) {
			return false
		}
		out.trickling = true
		h.queueNotice(out.coflow, out.Peer, notice{trickle: out})
	}
	out.heldUpTo = upTo
	return true
}

func (h *Host) queueAbort(a *senderAbort) {
	a.sentAt = coflow.Never
	h.countWaiting(a, 1)
	h.queueNotice(a.coflow, a.peer, notice{abort: a})
}

func (h *Host) queueNotice(c *hostCoflow, peer coflow.Host, n notice) {
	queue := h.notices.of(c.ticket.Tenant).of(path{c.id, peer})
	*queue = append(*queue, n)
}

func (h *Host) countWaiting(a *senderAbort, n int) {
	if h.abortsWaiting == nil {
		h.abortsWaiting = map[coflow.Tenant]int{}
	}
	if !a.repeat {
		h.abortsWaiting[a.coflow.ticket.Tenant] += n
		h.allWaiting += n
	}
}

// tooManyAborts reports whether a tenant may open no flow until more of its aborts have left. That bounds their queue.
func (h *Host) tooManyAborts(tenant coflow.Tenant) bool {
	return h.abortsWaiting[tenant] >= max(abortsPool-h.allWaiting, abortsReserve)
}

// sendNotices sends what waits, for as long as the meter has room.
func (h *Host) sendNotices(now coflow.Time) {
	for len(h.notices.order) > 0 && h.paidAt-now < meteredBurst {
		h.notices.serve(func(paths *rota[path, []notice]) bool {
			return paths.serve(func(queue *[]notice) bool {
				n := (*queue)[0]
				(*queue)[0] = notice{}
				*queue = (*queue)[1:]
				h.sendNotice(now, n)
				return len(*queue) > 0
			})
		})
	}
}

// nextNotice is when sendNotices will have enough to do again.
func (h *Host) nextNotice(now coflow.Time) coflow.Time {
	if len(h.notices.order) == 0 {
		return coflow.Never
	}
	return max(h.paidAt-meteredBurst, now) + time.Millisecond
}

func (h *Host) sendNotice(now coflow.Time, n notice) {
	if a := n.abort; a != nil {
		a.sentAt = now
		h.countWaiting(a, -1)
		if a.coflow.state == coflow.Forgotten { // Another life of the cluster may use its ID.
			return
		}
		h.spend(now, wire.PeerHeader+len(a.err.Error()))
		h.transmitAbort(now, a.peer, wire.AbortSend, a.key, a.coflow.ticket.Tenant, a.err)
	} else if out := n.trickle; out != nil {
		out.trickling = false
		if !out.ended && out.heldUpTo > 0 {
			h.spend(now, trickleCost)
			h.supply(now, out, out.heldUpTo, false)
		}
	} else {
		out := n.open
		out.hasNotice = false
		if out.atMeter() {
			out.phase = needsOpen
			h.spend(now, wire.PeerHeader+len(out.header))
			h.sendState(now, out, wire.Ask, 0)
			h.refreshOutbound(now, out)
		}
	}
}
