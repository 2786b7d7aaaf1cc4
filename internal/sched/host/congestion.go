package host

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/health"
)

// A receiver finds out which of its senders' paths are congested (package health), and tells those senders. Flows on such
// paths wait aside at both gates, where large coflows yield to the delay (package gate), and have windows of their own.

// congestion is what a host knows of the queues between its peers and itself.
type congestion struct {
	health.Congestion
	pingedAt coflow.Time
	pingGap  time.Duration // drawn at random, or the hosts behind one queue would all take their turns together
}

// hearPath takes any message from a peer.
func (h *Host) hearPath(now coflow.Time, p *peer, m *wire.Message) {
	p.toldCongestedUntil = 0
	if m.Flags&wire.Congested != 0 {
		p.toldCongestedUntil = now + health.CongestionMemory
	}
	if h.observing || !h.terms.Rules.Promises() {
		return
	}
	var own time.Duration
	if m.Kind == wire.Data {
		own = h.terms.Capacity.Time(m.Bytes)
	}
	if delay, counts := h.congestion.Hear(now, &p.Peer, own); counts {
		h.gates[coflow.Ingress].PathDelayed(now, delay)
	}
}

// watchPath follows any change to a flow that is at its gate.
func (h *Host) watchPath(now coflow.Time, f *flow) {
	congested := false
	if f.peer != nil && f.side == coflow.Egress {
		congested = now < f.peer.toldCongestedUntil
	} else if f.peer != nil {
		congested = h.congestion.Delays(now, &f.peer.Peer)
	}
	if f.gated.Joined() {
		h.gates[f.side].SetCongested(&f.gated, congested)
	}
}

// pingCongested keeps the samples coming while flows yield, and returns when it next may have to.
func (h *Host) pingCongested(now coflow.Time) coflow.Time {
	f, c := h.gates[coflow.Ingress].FirstCongested(), &h.congestion
	if f == nil || !h.gates[coflow.Ingress].Yields(f) {
		return coflow.Never
	}
	if due := max(c.SampledAt(), c.pingedAt) + c.pingGap; now < due {
		return due
	}
	in := f.Owner.(*Inbound)
	if in.peer.Silence(now) < creditTTL { // A peer that does not answer is left to the review.
		in.peer.Await(now)
		m := h.receiverState(in, wire.Ack)
		m.Flags |= wire.Ping
		h.transmit(now, in.Peer, in.peer, m, nil)
	}
	gap := h.gates[coflow.Ingress].SampleGap(f)
	c.pingedAt, c.pingGap = now, gap/2+time.Duration(h.jitter.Int64N(int64(gap)))
	return now + c.pingGap
}

// A windowUse is how much is taken of a port's two windows: that of the flows on congested paths, and that of the others.
type windowUse struct{ congested, others coflow.Bytes }

func (u *windowUse) of(congested bool) *coflow.Bytes {
	if congested {
		return &u.congested
	}
	return &u.others
}
