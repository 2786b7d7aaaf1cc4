package host

import (
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/wire"
)

// A packet costs a slow host as much as some kilobytes of payload do, however little is in it, and the brake holds only
// payload. With thousands of flows waiting, their messages could take all of the host and leave nothing for the promises.
// So on a path that queues, messages without payload gather and leave together: the longer the queue, the fewer packets.

const (
	// A message waits for half of what its path's queue has over the tolerated one, and for at most longestGather.
	longestGather = 40 * time.Millisecond
	farGather     = 10 * time.Millisecond // to a peer that is far
	// A small coflow's messages take the queue for this many times shorter, and stop waiting as soon as it has gone.
	expressQueue = 8
	// So many messages are worth a packet of their own.
	fullBundle = 512
)

// A post is the way out for all of a host's messages.
type post struct {
	headers    coflow.Bytes // sent since the last step
	admits     wire.Flags   // of its stops, in each message
	bundles    map[link]*bundle
	gathering  []*bundle // the same, in an order that does not differ between runs
	nextBundle coflow.Time
}

// A link is named by its peer, and by the side that its flows have on this host.
type link struct {
	peer coflow.Host
	side coflow.Side
}

func (f *flow) link() link { return link{f.Peer, f.side} }

// A bundle is the messages that wait for a link.
type bundle struct {
	link
	messages []wire.Message
	leaves   coflow.Time
}

// mail sends a message without payload about a flow, as soon as that is worth it.
func (h *Host) mail(now coflow.Time, f *flow, m *wire.Message) {
	usual, latest := h.strain.queueTo(now, f.Peer)
	queue, l := usual, f.link()
	if f.lane.Express() {
		queue = min(usual, latest) / expressQueue
	}
	if queue <= tolerated {
		h.dispatch(now, l, m, nil)
		return
	}
	b := h.bundles[l]
	if b == nil {
		b = &bundle{link: l, leaves: coflow.Never}
		h.bundles[l], h.gathering = b, append(h.gathering, b)
	}
	b.leaves = min(b.leaves, now+h.patience(f, m, queue))
	h.nextBundle = min(h.nextBundle, b.leaves)
	if b.messages = append(b.messages, *m); len(b.messages) == fullBundle {
		h.sendBundle(now, b)
	}
}

// patience is how long a message may wait behind a queue.
func (h *Host) patience(f *flow, m *wire.Message, queue time.Duration) time.Duration {
	switch {
	case m.Kind == wire.Open || m.Flags&wire.Starving != 0: // progress waits for these
		return 0
	case h.strain.far(f.Peer):
		return min((queue-tolerated)/2, farGather)
	}
	return min((queue-tolerated)/2, longestGather)
}

// dispatch sends a message at once, behind any that wait for its link.
func (h *Host) dispatch(now coflow.Time, l link, m *wire.Message, out *Outbound) {
	if b := h.bundles[l]; b != nil {
		h.sendBundle(now, b)
	}
	h.transmit(l.peer, m, out)
}

// sendBundles sends those that are due, and returns when the next is.
func (h *Host) sendBundles(now coflow.Time) coflow.Time {
	if now < h.nextBundle {
		return h.nextBundle
	}
	h.nextBundle = coflow.Never
	h.gathering = slices.DeleteFunc(h.gathering, func(b *bundle) bool {
		if b.leaves > now {
			h.nextBundle = min(h.nextBundle, b.leaves)
			return false
		}
		h.sendBundle(now, b)
		delete(h.bundles, b.link)
		return true
	})
	return h.nextBundle
}

// sendBundle keeps the wait out of the stamps, or it would pass for the path's and make the next wait longer.
func (h *Host) sendBundle(now coflow.Time, b *bundle) {
	clock := wire.StampAt(now)
	for i := range b.messages {
		m := &b.messages[i]
		if m.Echo != 0 {
			m.Echo += clock - m.Clock
		}
		m.Clock = clock
		h.transmit(b.peer, m, nil)
	}
	b.messages = b.messages[:0]
}

// loseBundle is for a link that has broken. What waited for it would be out of place on the next.
func (h *Host) loseBundle(l link) {
	if b := h.bundles[l]; b != nil {
		b.messages = nil
	}
}

func (h *Host) transmit(peer coflow.Host, m *wire.Message, out *Outbound) {
	h.headers += wire.PeerHeader
	m.Flags |= h.admits
	h.shell.Send(peer, m, out)
}
