package host

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/gate"
	"github.com/shufflefair/shufflefair/internal/sched/health"
	"github.com/shufflefair/shufflefair/internal/sched/policy"
)

// A peer is another host: its health, and the credit that it has from this one.
type peer struct {
	health.Peer

	path       gate.Path   // on which its flows wait, while that is congested
	bottleneck coflow.Rate // the slowest uplink between the two hosts, or 0

	toldCongestedUntil coflow.Time               // It has said that the path to it is congested.
	tierUntil          [policy.Tiers]coflow.Time // see markLink
	lostAt             coflow.Time               // when the link to it was last lost

	credit   coflow.Bytes // the sum over its flows to this host
	expired  coflow.Bytes // the part of credit that has expired
	late     coflow.Bytes // the part of the receiver's late credit that is this peer's
	withheld bool         // some of its flows have been refused credit, and must be refreshed once it is no longer congested
}

// peer finds or adds a peer.
func (h *Host) peer(id coflow.Host) *peer {
	p := h.peers[id]
	if p == nil {
		p = &peer{}
		h.rack.locate(id, p)
		h.peers[id] = p
	}
	return p
}

// Silence is for how long a peer has owed an answer.
func (h *Host) Silence(now coflow.Time, peer coflow.Host) time.Duration {
	return h.peer(peer).Silence(now)
}

// Receive takes a peer's message. If that is Data and is accepted, Receive returns the flow, whose reader gets the payload.
func (h *Host) Receive(now coflow.Time, peer coflow.Host, m *wire.Message) *Inbound {
	h.gates[coflow.Ingress].Overhead(now, wire.PeerHeader)
	p := h.peer(peer)
	if m.Kind.FromSender() {
		p.Hear(now, m, &h.queues[coflow.Ingress])
		h.hearPath(now, p, m)
		return h.hearSender(now, peer, m)
	}
	p.Hear(now, m, &h.queues[coflow.Egress])
	h.hearPath(now, p, m)
	h.hearReceiver(now, peer, m)
	return nil
}

// LinkDown says that the link to a peer (Egress) or from it (Ingress) is gone. Nothing more may be delivered from it.
func (h *Host) LinkDown(now coflow.Time, peer coflow.Host, side coflow.Side) {
	h.peer(peer).LinkDown(now)
	marksAreDue := h.counts.LosePeer(peer)
	if marksAreDue {
		h.reportBy(h.pace.Urgent(now + reportGap))
	}
	if side == coflow.Egress {
		h.lostReceiver(now, peer)
	} else {
		h.lostSender(now, peer)
	}
}

// transmit is the way out for all of a host's messages to its peers.
func (h *Host) transmit(now coflow.Time, to coflow.Host, p *peer, m *wire.Message, out *Outbound) {
	m.Flags |= h.pauses.Flags(now)
	if h.outside.shared() {
		m.Flags |= wire.Shared
	}
	if h.isDelayed(now, p) {
		m.Flags |= wire.Congested
	}
	if h.uplinks.AreEvident(now, coflow.Egress) || h.uplinks.AreEvident(now, coflow.Ingress) {
		m.Flags |= wire.SeesUplinks
	}
	p.Stamp(now, m)
	h.headers += coflow.Bytes(m.Size())
	h.shell.Send(to, m, out)
}
