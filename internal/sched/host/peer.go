package host

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// This file has what a shell tells its host of the network.

// Receive takes a peer's message. If that is Data and is accepted, Receive returns the flow, whose reader gets the payload.
func (h *Host) Receive(now coflow.Time, peer coflow.Host, m *wire.Message) *Inbound {
	h.gates[coflow.Ingress].Overhead(now, wire.PeerHeader)
	switch {
	case !m.Kind.FromSender():
		h.Sender.hear(now, peer, m)
	case m.Kind == wire.Inquire: // A receiver sends that as a sender would, on its own link, since the flow's is gone.
		h.Receiver.hearPeer(now, peer, m)
		h.Sender.hearInquiry(now, peer, m.Key)
	default:
		in := h.Receiver.hear(now, peer, m)
		h.Sender.hearTwin(now, peer, m)
		return in
	}
	return nil
}

// LinkDown says that the link to a peer (Egress) or from it (Ingress) is gone. Nothing more may be delivered from it.
func (h *Host) LinkDown(now coflow.Time, peer coflow.Host, side coflow.Side) {
	h.net.peer(peer).LinkDown(now)
	h.reporter.losePeer(now, peer)
	if side == coflow.Egress {
		h.Sender.linkDown(now, peer)
	} else {
		h.Receiver.linkDown(now, peer)
	}
}

// Silence is for how long a peer has owed an answer.
func (h *Host) Silence(now coflow.Time, peer coflow.Host) time.Duration {
	return h.net.peer(peer).Silence(now)
}

// HeardAt is when a peer's last message came, or 0 if none has.
func (h *Host) HeardAt(peer coflow.Host) coflow.Time { return h.net.peer(peer).HeardAt() }

// LearnRacks takes the cluster's hosts, of which it needs only the numbers, the racks and the uplinks.
func (h *Host) LearnRacks(hosts []wire.HostEntry) { h.net.learnRacks(h.config.Host, hosts) }

// LinkSamplePeriod is how often a shell should call LinkCarried.
const LinkSamplePeriod = 250 * time.Millisecond

// LinkCarried gives the host its link's byte counters, by side. They count everyone's traffic.
func (h *Host) LinkCarried(now coflow.Time, link [2]coflow.Bytes) {
	h.net.paths.Outside.Sample(now, link, h.movedBySide(), h.terms.Capacity())
}

func (h *Host) movedBySide() [2]coflow.Bytes {
	return [2]coflow.Bytes{coflow.Egress: h.Sender.sched.moved, coflow.Ingress: h.Receiver.sched.moved}
}
