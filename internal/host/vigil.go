package host

import (
	"cmp"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/wire"
)

// Progress is promised to a coflow and not to each of its flows. So a host rescues one flow of a coflow that has been
// still, with a few bytes that go before all else, and the others only if no reader takes those.
// Each flow is minded by one of its ends: the one with more of the coflow's flows, where a rescue speaks for the most.

const (
	// stillness leaves slack for a second try, and for a link that pauses.
	stillness = 300 * time.Millisecond
	// Bytes are watched until they are read once their coflow has had no known read for so long.
	watchAfter = 200 * time.Millisecond
	// A rescue has this long to be read, or so many of the host's round trips: if those are slow, more rescues would slow them.
	firstTry      = 150 * time.Millisecond
	firstTryTrips = 4
	// An end goes on minding a flow for so many reviews after the other has taken over, which may be slow to hear of that.
	handoverReviews = 5
)

// A vigil is what a host knows of a coflow's progress.
type vigil struct {
	readAt    coflow.Time // a reader has taken a byte since, or none of the flows here was waiting then
	rescuedAt coflow.Time // when the first flow was rescued after that, or 0
}

// read notes progress at or after a time.
func (v *vigil) read(since coflow.Time) {
	if since > v.readAt {
		*v = vigil{readAt: since}
	}
}

// minded reports whether it is for this end to rescue the flow. No one does while it has bytes that wait for its reader.
func (f *flow) minded() bool {
	return f.watchedAt == 0 && !f.resting && (f.outnumbers() || f.handover > 0)
}

func (f *flow) outnumbers() bool {
	return f.siblings > f.theirSiblings || f.siblings == f.theirSiblings && f.side == coflow.Ingress
}

// watch is told that bytes pass, and reports whether this host must now hear when they are read.
func (h *Host) watch(now coflow.Time, f *flow) bool {
	if now-f.use.readAt < watchAfter || !f.minded() || !h.terms.Rules.Promises() {
		return false
	}
	f.watchedAt = now
	return true
}

// keepVigil rescues the stillest flow of a coflow that no one has read, and after a while all that this end minds.
func (h *Host) keepVigil(now coflow.Time, u *use) {
	waiting, minded := false, false
	var stillest *flow
	for f := range u.backlog {
		if f.handover = max(f.handover-1, 0); f.outnumbers() {
			f.handover = handoverReviews
		}
		if waiting = true; f.minded() {
			if minded = true; !f.pleading && (stillest == nil || f.movedAt < stillest.movedAt) {
				stillest = f
			}
		}
	}
	switch {
	case !waiting:
		u.read(now)
	case !minded:
		u.rescuedAt = 0
	case u.rescuedAt != 0:
		h.latest.Stall = max(h.latest.Stall, stillness+now-u.rescuedAt)
		if now-u.rescuedAt >= max(firstTry, firstTryTrips*h.strain.queue(now)) {
			for f := range u.backlog {
				if f.minded() && !f.pleading {
					h.rescue(now, f)
				}
			}
		}
	case now-u.readAt >= stillness:
		if u.rescuedAt = now; stillest != nil {
			h.rescue(now, stillest)
		}
	}
}

// backlog yields the coflow's backlogged flows, on both sides.
func (u *use) backlog(yield func(*flow) bool) {
	for side := range u.ports {
		for _, lane := range u.ports[side].member.Lanes() {
			if f := lane.Flow.(end).common(); f.backlogged && !yield(f) {
				return
			}
		}
	}
}

// rescue has a flow pass a few bytes, which its other end is bound to answer.
func (h *Host) rescue(now coflow.Time, f *flow) {
	f.awaited = awaited{cmp.Or(f.awaitedAt, now), true}
	switch f := f.lane.Flow.(type) {
	case *Outbound:
		m := h.compose(now, f, wire.Ask)
		m.Flags |= wire.Starving
		h.mail(now, &f.flow, m)
	case *Inbound:
		h.gates[coflow.Ingress].Rescue(&f.lane)
		f.refused = false
		h.placeInbound(now, f)
	}
}
