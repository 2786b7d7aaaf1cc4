package host

import (
	"cmp"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/gate"
	"github.com/shufflefair/shufflefair/internal/wire"
)

// The flows of a faulty host or of a long path do not count when the slice is divided, and no one tells a gate which
// those are. It has two witnesses: the round trips that it times, and what each peer admits of its own stops.

const (
	slowTrip = longestPath + 4*time.Millisecond
	// A peer that has owed an answer for this long is taken for gone.
	silence = 250 * time.Millisecond
	// excuse is how long after a fault the promises still owe the whole slice to the flows between other hosts.
	excuse = time.Second
	// probation is how long a doubt outlasts its evidence. That comes only with messages, so a recovery is seen late.
	probation = 700 * time.Millisecond
)

// signs say to what presence a peer sinks once all its round trips have been over a limit for long enough.
// That takes longer near a healthy path's limit, which queues often cross for a while.
var signs = [...]struct {
	presence       gate.Presence
	limit, lasting time.Duration
}{
	{gate.Suspect, longestPath, 500 * time.Millisecond},
	{gate.Guest, longestPath + 1500*time.Microsecond, 500 * time.Millisecond}, // with room for a frame and two wake-ups
	{gate.Guest, slowTrip, 150 * time.Millisecond},
}

// doubts decide what part of the slice a peer's flows have. Healthy peers have no entry.
type doubts map[coflow.Host]*doubt

type doubt struct {
	admits gate.Presence                              // in its last message
	until  [gate.Present]coflow.Time                  // it has no better than each presence; Never while it is silent
	late   [len(signs)]struct{ from, to coflow.Time } // the row of round trips over each limit
}

func (d doubts) of(peer coflow.Host) *doubt {
	if d[peer] == nil {
		d[peer] = &doubt{admits: gate.Present}
	}
	return d[peer]
}

func (d doubts) presence(peer coflow.Host) gate.Presence {
	x := d[peer]
	if x == nil {
		return gate.Present
	}
	for p := range x.admits {
		if x.until[p] != 0 {
			return p
		}
	}
	return x.admits
}

// presence is the part that a backlogged flow has. A strained host times its paths too seldom to keep a doubt alive,
// and would pay in full whichever few flows were out of doubt just then.
func (h *Host) presence(now coflow.Time, f *flow) gate.Presence {
	if f.resting {
		return gate.Absent
	}
	presence := h.doubts.presence(f.Peer)
	if f.slow && h.strain.severe(now) {
		return min(presence, gate.Guest)
	}
	return presence
}

// time takes a round trip to a peer.
func (d doubts) time(now coflow.Time, peer coflow.Host, trip time.Duration) {
	if trip <= longestPath && d[peer] == nil {
		return
	}
	x := d.of(peer)
	for i, sign := range signs {
		if row := &x.late[i]; trip <= sign.limit {
			row.from, row.to = 0, 0
		} else if row.from, row.to = cmp.Or(row.from, now), now; now-row.from >= sign.lasting {
			x.until[sign.presence] = now + probation
		}
	}
}

// overdue says that a peer should have spoken so long ago, and reports whether it is now taken for gone.
func (d doubts) overdue(peer coflow.Host, by time.Duration) (gone bool) {
	if gone = by > silence; gone {
		d.lost(peer)
	} else if by > slowTrip {
		d.of(peer).until[gate.Guest] = coflow.Never
	}
	return gone
}

// unheard says that a peer would have been called on by now, if it had not asked to be spared.
func (d doubts) unheard(peer coflow.Host) { d.of(peer).until[gate.Suspect] = coflow.Never }

// lost takes a peer for gone, until it is heard again.
func (d doubts) lost(peer coflow.Host) { d.of(peer).until[gate.Absent] = coflow.Never }

// heard takes any message from a peer. A doubt that was to last while it was silent becomes a probation.
func (d doubts) heard(now coflow.Time, peer coflow.Host, flags wire.Flags) {
	admits := gate.Present
	switch {
	case flags&wire.Fitful != 0:
		admits = gate.Guest
	case flags&wire.Noisy != 0:
		admits = gate.Suspect
	case d[peer] == nil:
		return
	}
	x := d.of(peer)
	x.admits = admits
	for p, until := range x.until {
		x.until[p] = min(until, now+probation)
	}
}

// review ends probations, and forgets round trips that have had no sequel.
func (d doubts) review(now coflow.Time) {
	for peer, x := range d {
		for p, until := range x.until {
			if until <= now {
				x.until[p] = 0
			}
		}
		if now-x.late[0].to > excuse {
			clear(x.late[:])
		}
		if *x == (doubt{admits: gate.Present}) {
			delete(d, peer)
		}
	}
}
