package host

import (
	"cmp"
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/gate"
	"github.com/shufflefair/shufflefair/internal/sched/health"
	"github.com/shufflefair/shufflefair/internal/sched/trace"
)

// A receiver gives credit to the best flow that asks, at the port's rate and up to creditWindow. The window is also the
// congestion control: a host or a path that is slower than its port slows the credit down, and queues no more than that.

// outstandingCredit is credit that a flow has been given, and has neither used nor returned. For creditTTL it counts
// against the port, and after that against its sender. Invariant: live + expired == flow.credit.
type outstandingCredit struct {
	live, expired coflow.Bytes
	late          coflow.Bytes // expired, until it is lateCreditTTL old, and then 0
	inWindow      coflow.Bytes // what live counts for against the port's window; see windowCharge
	path          gate.Path    // as inWindow was counted
	recalled      bool         // the flow's sender has been asked to return it, and has had none since
	listed        bool         // the flow is in receiver.credited
}

// giveCredit gives credit to the best flows for as long as the port has room, and returns when it will have room again.
func (h *Host) giveCredit(now coflow.Time) coflow.Time {
	g := h.gates[coflow.Ingress]
	g.PassOverNone()
	for f := g.First(gate.NeedGrant); f != nil; f = g.First(gate.NeedGrant) {
		in := f.Owner.(*Inbound)
		if in.lane != nil {
			if opens := h.creditLane(now, in); opens > now {
				return opens
			}
			continue
		}
		granted := in.offset + in.credit
		probe := f.Probed()
		if h.congested(in.peer) && !probe { // More credit would only lengthen the queue that the sender's is stuck in.
			in.peer.withheld = true
			g.SetWaiting(f, gate.NeedGrant, false)
			if granted == 0 { // The flow's Open may have been as slow, which leaves its first byte no time to spare.
				h.probe(now, in)
			}
			continue
		}
		n := min(in.ready, in.limit, granted+g.Quota(f)) - granted
		if !probe {
			n = min(n, in.want-granted)
		}
		if !probe && h.observing && h.allCredit >= maxSharedCredit {
			n = min(n, minSharedWindow)
		}
		if !probe && h.windowLacks(in, n) {
			if !f.Congested() {
				return coflow.Never // Only credit that is used, returned or expires makes room.
			}
			g.PassOver(f.Path())
			continue
		}
		if opens := h.opensAt(now, &in.flow, n); opens > now {
			return opens
		}
		h.grantCredit(now, in, n)
	}
	return coflow.Never
}

// congested reports whether the credit that a sender holds is queueing on its way here, or more would expire on its
// long way than the port can keep room for.
func (h *Host) congested(p *peer) bool {
	if !h.observing {
		distant := p.RTT.Smoothed > maxRTT+creditTTL && !h.queues[coflow.Ingress].Flooded // A flood has its own bound.
		return p.expired > 0 || distant && h.live+h.late >= h.gateTerms.Capacity.Over(distantCredit)
	}
	window := min(h.peerWindow(), max(maxPeerWindow/coflow.Bytes(max(h.creditedPeers, 1)), minSharedWindow))
	if h.allCredit >= maxSharedCredit { // Those that came first were given wider windows.
		window = minSharedWindow
	}
	if p.withheld { // Putting its flows back takes a look at all flows, so it waits for room for several frames.
		return p.credit > window/2
	}
	return p.credit >= window
}

// peerWindow is the most credit that one sender may hold from an observing host.
func (h *Host) peerWindow() coflow.Bytes {
	return min(max(h.terms.Capacity.Over(health.PromisedRTT), minPeerWindow), maxPeerWindow)
}

// windowLacks reports whether the port's window has no room for n more bytes of a flow's credit.
func (h *Host) windowLacks(in *Inbound, n coflow.Bytes) bool {
	g, used := h.gates[coflow.Ingress], h.inWindow[in.gated.Path()]
	if in.gated.IsBottlenecked() { // All the receivers' windows can stand in that uplink's queue at once.
		return used > 0 && used+n > g.ScaleToPath(&in.gated, h.gateTerms.Capacity.Over(creditWindow))
	}
	return used > 0 && used+n > h.creditLimit(g.Class(&in.gated), h.isUnbraked(&in.flow))
}

// creditLimit is the most that may be in the port's window once a flow of a class has had its credit.
func (h *Host) creditLimit(class gate.Class, unbraked bool) coflow.Bytes {
	g := h.gates[coflow.Ingress]
	window := creditWindow + 2*g.Stretch() // One long frame is on its way while the next is granted.
	if class != gate.BulkClass {
		window += urgentCredit + g.Stretch()
	}
	return h.gateTerms.Capacity.Over(h.windowFor(coflow.Ingress, class, unbraked, window))
}

// recallCredit asks for the credit that large coflows have not used yet, to make way for a small one. It skips lanes and
// slow paths, on which that would come too late.
func (h *Host) recallCredit(now coflow.Time) {
	for _, in := range h.credited {
		if in.live > 0 && in.lane == nil && !in.recalled && in.gated.Queue() >= recallFrom && !in.gated.InSlice() && in.peer.RTT.Smoothed < creditHold {
			in.recalled = true
			m := h.receiverState(in, wire.Ack)
			m.Flags |= wire.Recall
			h.transmit(now, in.Peer, in.peer, m, nil)
		}
	}
}

// grantCredit sends a flow n bytes of credit, for which the port has room.
func (h *Host) grantCredit(now coflow.Time, in *Inbound, n coflow.Bytes) {
	probe := in.gated.Probed()
	if class := h.gates[coflow.Ingress].Class(&in.gated); class >= gate.TopClass && class < gate.TopClass+quickQueues {
		h.recallCredit(now)
	}
	in.recalled = false
	if !probe && !in.gated.InSlice() && now-in.askedAt > staleAsk+h.gates[coflow.Ingress].Stretch() {
		in.want = in.offset + in.credit + n // Its sender has turned to other flows, and would not use a whole window.
	}
	h.traceBytes(now, trace.Granted, coflow.Ingress, &in.flow, 0, n)
	h.grant(now, &in.flow, n)
	h.watchCredit(now, in)
	in.credit += n
	in.stalled = false
	in.peer.Await(now)
	h.countCredit(now, in, in.live+n)
	m := h.receiverState(in, wire.Credit)
	m.Bytes = n
	if probe {
		m.Flags |= wire.Probe
	} else {
		in.askedAt = now
	}
	h.transmit(now, in.Peer, in.peer, m, nil)
	h.refreshInbound(now, in)
}

// watchCredit comes before a flow gets live credit, which may expire.
func (h *Host) watchCredit(now coflow.Time, in *Inbound) {
	if in.live == 0 {
		in.creditAt = now
		h.nextExpiry = min(h.nextExpiry, h.expiry(in))
	}
	if !in.listed {
		in.listed = true
		h.credited = append(h.credited, in)
	}
}

// expiry is when a flow's live credit expires.
func (h *Host) expiry(in *Inbound) coflow.Time {
	return in.creditAt + h.expectedRTT(&in.flow) + creditTTL
}

func (h *Host) expireCredit(now coflow.Time) {
	h.nextExpiry = coflow.Never
	h.credited = slices.DeleteFunc(h.credited, func(in *Inbound) bool {
		if now >= h.expiry(in) {
			h.countCredit(now, in, 0)
			h.repeatCredit(now, in)
		}
		in.listed = in.live > 0
		if in.listed {
			h.nextExpiry = min(h.nextExpiry, h.expiry(in))
		}
		return !in.listed
	})
}

// countCredit must follow every change of a flow's credit. It takes so much of that for live and the rest for expired,
// and updates the sums of the port and the peer.
func (h *Host) countCredit(now coflow.Time, in *Inbound, live coflow.Bytes) {
	was := in.outstandingCredit
	p := in.peer
	in.live = live
	in.expired = in.credit - live
	in.inWindow = h.windowCharge(&in.flow, live, creditWindow)
	in.late = 0
	if now-in.creditAt < lateCreditTTL {
		in.late = in.expired
	}
	h.live += in.live - was.live
	h.late += in.late - was.late
	p.late += in.late - was.late
	in.path = in.gated.Path()
	h.inWindow[was.path] -= was.inWindow
	h.inWindow[in.path] += in.inWindow
	if in.lane == nil { // A lane has a connection of its own, so its trouble says little of the others.
		p.expired += in.expired - was.expired
	}
	hadCredit := p.credit > 0
	h.allCredit += in.credit - was.live - was.expired
	p.credit += in.credit - was.live - was.expired
	if hasCredit := p.credit > 0; hasCredit && !hadCredit {
		h.creditedPeers++
	} else if hadCredit && !hasCredit {
		h.creditedPeers--
	}
	if p.withheld && !h.congested(p) && !h.hoards(p) {
		p.withheld = false
		for _, other := range h.inbound.all {
			if other.peer == p {
				h.refreshInbound(now, other)
			}
		}
	}
}

// writeOff gives up on a flow's credit. Its sender may have used it, so the port counts it as if the bytes had come.
func (h *Host) writeOff(now coflow.Time, in *Inbound) {
	if in.credit > 0 {
		h.gates[coflow.Ingress].Arrived(now, in.live+in.late)
		in.credit = 0
		h.countCredit(now, in, 0)
	}
}

// advertiseAll tells senders what this port has reserved, except where the credit that is about to follow will.
func (h *Host) advertiseAll(now coflow.Time, flows []*gate.Flow) {
	slices.SortStableFunc(flows, func(a, b *gate.Flow) int { return cmp.Compare(a.Owner.(*Inbound).Peer, b.Owner.(*Inbound).Peer) })
	for _, f := range flows {
		in := f.Owner.(*Inbound)
		if f.Unmatched() {
			in.peer.Await(now)
		}
		if in.lane != nil && f.Unmatched() { // No message with bytes will answer.
			m := h.receiverState(in, wire.Ack)
			m.Flags |= wire.Ping
			h.transmit(now, in.Peer, in.peer, m, nil)
		} else if in.lane != nil || f.Unmatched() || !f.InSlice() || in.want <= in.offset+in.credit {
			h.reply(now, in, wire.Ack)
		}
	}
}
