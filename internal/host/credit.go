package host

import (
	"cmp"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/trace"
	"github.com/shufflefair/shufflefair/internal/wire"
)

const (
	// The cap on credit that is out, in time of the port. Large coflows stop short of it, so that their idle credit never
	// shuts a small one out.
	urgentCredit = 3 * time.Millisecond
	bulkCredit   = 2500 * time.Microsecond
	// expiry is how long credit may be out before it no longer counts against the cap, so that a sender that is dead,
	// paused or far away cannot pin the port. It is still honoured if the bytes come, so it counts against that sender.
	expiry = 20 * time.Millisecond
)

// A lender keeps count of the credit that a host has out.
type lender struct {
	outstanding coflow.Bytes // what has not expired
	debtors     []*Inbound   // may have such credit
	nextExpiry  coflow.Time
	arrears     map[coflow.Host]*arrears
}

// A loan is a flow's credit, as the lender counts it: against the cap, or once it has expired against its peer.
type loan struct {
	counted, expired coflow.Bytes
	listed           bool // it is among the debtors
	withheld         bool // it waits for its peer's arrears
}

// arrears are a peer's expired credit. Those bytes are in some queue, and more credit would only lengthen it.
type arrears struct {
	bytes   coflow.Bytes
	waiting []*Inbound
}

// giveCredit funds flows for as long as the port has room, and returns when it will have room again.
func (h *Host) giveCredit(now coflow.Time) coflow.Time {
	g := h.gates[coflow.Ingress]
	for {
		lane := g.First(&h.asking)
		if lane == nil {
			return coflow.Never
		}
		in := lane.Flow.(*Inbound)
		granted := in.offset + in.credit
		if !lane.Starving() && h.withhold(in) {
			if granted == 0 { // its first byte must not wait, since its path may just have grown long
				g.Rescue(lane)
			}
			h.placeInbound(now, in)
			continue
		}
		n := min(in.ready, in.limit, granted+g.Quota(lane)) - granted
		if !lane.Behind() && !lane.Starving() {
			n = min(n, in.want-granted)
		}
		if h.outstanding > 0 && h.outstanding+n > h.creditCap(in) {
			return coflow.Never // until some is used, returned or expires
		}
		if opens := max(g.Invites(lane), g.Opens(now, lane, n, h.outstanding)); opens > now {
			return opens
		}
		h.traceBytes(now, trace.Granted, coflow.Ingress, &in.flow, 0, n)
		starving := lane.Starving()
		h.grant(now, &in.flow, n)
		if in.counted == 0 {
			in.creditAt, h.nextExpiry = now, min(h.nextExpiry, now+expiry)
		}
		if !in.listed {
			in.listed, h.debtors = true, append(h.debtors, in)
		}
		in.credit, in.counted, in.stalled = in.credit+n, in.counted+n, false
		h.outstanding += n
		m := h.answer(now, in, wire.Credit)
		if lane.Owed() > granted { // other flows may be going without, so its sender must not be silent
			in.awaitedAt = cmp.Or(in.awaitedAt, now)
		}
		if m.Bytes = n; starving {
			m.Flags |= wire.Starving
		}
		h.mail(now, &in.flow, m)
		h.placeInbound(now, in)
	}
}

// creditCap is the most credit that may be out once a flow has had its grant.
func (h *Host) creditCap(in *Inbound) coflow.Bytes {
	g := h.gates[coflow.Ingress]
	span := bulkCredit + 2*g.Stretch() // one long frame is on its way while the next is granted
	if g.Urgent(&in.lane) {
		span = urgentCredit + 4*g.Stretch()
	}
	// A long path holds credit in flight, and the slice is promised on it too, perhaps to two crowds.
	if in.lane.Behind() || in.lane.Starving() {
		span += time.Duration(float64(min(max(in.trip, h.longestTrip), longestPath)) * 2 * g.Slice())
	}
	return h.terms.Capacity.Over(span)
}

func (h *Host) expireCredit(now coflow.Time) {
	h.nextExpiry = coflow.Never
	h.debtors = slices.DeleteFunc(h.debtors, func(in *Inbound) bool {
		if now >= in.creditAt+expiry {
			h.uncount(now, in, 0)
		}
		if in.listed = in.counted > 0; in.listed {
			h.nextExpiry = min(h.nextExpiry, in.creditAt+expiry)
		}
		return !in.listed
	})
}

// uncount leaves at most so much of a flow's credit counting against the cap, and the rest against its peer.
func (h *Host) uncount(now coflow.Time, in *Inbound, most coflow.Bytes) {
	if in.counted > most {
		h.outstanding -= in.counted - most
		in.counted = most
	}
	if change := in.credit - in.counted - in.expired; change != 0 {
		in.expired += change
		h.addArrears(now, in.Peer, change)
	}
}

// addArrears changes a peer's arrears. Once they have fallen below the least of the caps, the flows that waited try again.
func (h *Host) addArrears(now coflow.Time, peer coflow.Host, change coflow.Bytes) {
	a := h.arrears[peer]
	if a == nil {
		a = &arrears{}
		h.arrears[peer] = a
	}
	if a.bytes += change; a.bytes == 0 {
		delete(h.arrears, peer)
	} else if change > 0 || a.bytes >= h.terms.Capacity.Over(bulkCredit) && !h.strain.far(peer) {
		return
	}
	waiting := a.waiting
	a.waiting = nil
	for _, in := range waiting {
		in.withheld = false
		h.placeInbound(now, in)
	}
}

// withhold reports whether a flow's peer has a whole cap's worth of arrears, and if so has the flow wait for them.
func (h *Host) withhold(in *Inbound) bool {
	a := h.arrears[in.Peer]
	if a == nil || a.bytes < h.creditCap(in) || h.strain.far(in.Peer) {
		return false
	}
	if !in.withheld {
		in.withheld, a.waiting = true, append(a.waiting, in)
	}
	return true
}

// writeOff gives up on a flow's credit. Its sender may have used it, so the port counts it as if the bytes had come.
func (h *Host) writeOff(now coflow.Time, in *Inbound) {
	h.gates[coflow.Ingress].Arrived(now, in.counted)
	if in.withheld {
		a := h.arrears[in.Peer]
		a.waiting = slices.DeleteFunc(a.waiting, func(other *Inbound) bool { return other == in })
	}
	in.credit, in.withheld = 0, false
	h.uncount(now, in, 0)
}
