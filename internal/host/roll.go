package host

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/gate"
)

// The slice is divided among the flows whose other ends are well, so a host must hear from each peer now and then.
// It calls on a quiet one by rescuing one of their flows.

const (
	// A host that is strained calls and is called this seldom. Its peers suspect it meanwhile.
	strainedQuiet = 3 * time.Second
	// sendersTurn is how much later a sender calls, since the receiver's call takes a message less.
	sendersTurn = 2 * gate.ReviewPeriod
	// No flow goes for longer without a byte, or its programs might give up on it.
	longestIdle = 10 * time.Second
)

// callRoll gives up on the pleas that are overdue, and then calls once on each peer that has been quiet on this side.
func callRoll[F end](h *Host, now coflow.Time, flows []F) {
	clear(h.roll)
	for _, f := range flows {
		switch f := f.common(); {
		case f.awaitedAt != 0:
			h.roll[f.Peer] = now
			if late := now - f.awaitedAt; !f.silent && late >= gate.ReviewPeriod/2 && h.doubts.overdue(f.Peer, late-2*h.strain.queue(now)) {
				f.silent = true
				h.place(now, f)
			}
		case f.backlogged:
			h.roll[f.Peer] = max(h.roll[f.Peer], f.heardAt)
		}
	}
	for _, f := range flows {
		if f := f.common(); f.backlogged && !f.resting && !f.pleading && h.isDueACall(now, f) {
			h.roll[f.Peer] = now
			h.rescue(now, f)
		}
	}
}

// isDueACall also comes to suspect a peer that is spared a call because it is strained.
func (h *Host) isDueACall(now coflow.Time, f *flow) bool {
	unheard := now - max(f.movedAt, h.roll[f.Peer])
	if f.side == coflow.Egress {
		unheard -= sendersTurn
	}
	switch {
	case now-f.movedAt >= longestIdle && f.minded():
		return true
	case unheard < h.gates[f.side].Grace()+3*gate.ReviewPeriod/2:
		return false
	case h.strain.severe(now): // then it is this host that is spared
	case f.strained:
		h.doubts.unheard(f.Peer)
	default:
		return true
	}
	return unheard >= strainedQuiet
}

func (h *Host) place(now coflow.Time, f *flow) {
	switch f := f.lane.Flow.(type) {
	case *Outbound:
		h.placeOutbound(now, f)
	case *Inbound:
		h.placeInbound(now, f)
	}
}
