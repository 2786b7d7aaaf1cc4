package host

import (
	"cmp"
	"maps"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/gate"
	"github.com/shufflefair/shufflefair/internal/wire"
)

// probation is how long a peer stays in doubt once it is well again. The promises excuse a second after a fault, and
// in that time they owe the whole slice to the flows between other hosts.
const probation = 700 * time.Millisecond

const (
	// A path is slow once its round trips have all been over slowTrip for slowFor. That leaves room for a frame's time on
	// the wire, and for a hiccup of the machine.
	slowTrip = longestPath + 4*time.Millisecond
	slowFor  = 150 * time.Millisecond
	// Beyond hopelessTrip it is no better than a broken one. If a host's own queue has made it so, paying the slice would
	// lengthen that queue until no coflow made progress.
	hopelessTrip = 250 * time.Millisecond
)

// doubts decide what part of the slice a peer's flows have.
type doubts struct {
	fitful suspects // say so themselves
	slow   suspects // their flows are guests
	gone   suspects // have lost a link, fallen silent or become hopelessly slow; their flows have no part
}

func newDoubts() doubts {
	return doubts{newSuspects(0), newSuspects(slowTrip), newSuspects(hopelessTrip)}
}

func (d *doubts) presence(peer coflow.Host) gate.Presence {
	switch {
	case d.gone.has(peer):
		return gate.Absent
	case d.slow.has(peer):
		return gate.Guest
	case d.fitful.has(peer):
		return gate.Fitful
	}
	return gate.Present
}

func (d *doubts) time(now coflow.Time, peer coflow.Host, trip time.Duration) {
	d.slow.time(now, peer, trip)
	d.gone.time(now, peer, trip)
}

// overdue says that a peer should have spoken so long ago, and reports whether it is now taken for gone.
func (d *doubts) overdue(peer coflow.Host, by time.Duration) (gone bool) {
	if by > slowTrip {
		d.slow.raise(peer)
	}
	if gone = by > hopelessTrip; gone {
		d.gone.raise(peer)
	}
	return gone
}

func (d *doubts) heard(now coflow.Time, peer coflow.Host, flags wire.Flags) {
	if flags&wire.Fitful != 0 {
		d.fitful.raise(peer)
	}
	d.fitful.heard(now, peer)
	d.slow.heard(now, peer)
	d.gone.heard(now, peer)
}

// review ends probations, and reports whether any flow may have to be placed again.
func (d *doubts) review(now coflow.Time) (changed bool) {
	changed = d.fitful.review(now)
	changed = d.slow.review(now) || changed
	return d.gone.review(now) || changed
}

// suspects are the peers under one doubt, and until when.
type suspects struct {
	until   map[coflow.Host]coflow.Time
	limit   time.Duration
	late    map[coflow.Host]span // the first and last of a row of round trips over the limit
	changed bool                 // since the last review
}

type span struct{ from, to coflow.Time }

func newSuspects(limit time.Duration) suspects {
	return suspects{until: map[coflow.Host]coflow.Time{}, limit: limit, late: map[coflow.Host]span{}}
}

func (s *suspects) has(peer coflow.Host) bool { return len(s.until) > 0 && s.until[peer] != 0 }

func (s *suspects) raise(peer coflow.Host) {
	s.changed = s.changed || !s.has(peer)
	s.until[peer] = coflow.Never
}

func (s *suspects) time(now coflow.Time, peer coflow.Host, trip time.Duration) {
	if trip > s.limit {
		s.late[peer] = span{cmp.Or(s.late[peer].from, now), now}
	} else if len(s.late) > 0 {
		delete(s.late, peer)
	}
}

func (s *suspects) heard(now coflow.Time, peer coflow.Host) {
	if len(s.late) > 0 && s.late[peer].to-s.late[peer].from >= slowFor {
		s.raise(peer)
	} else if len(s.until) > 0 && s.until[peer] == coflow.Never {
		s.until[peer] = now + probation
	}
}

func (s *suspects) review(now coflow.Time) (changed bool) {
	maps.DeleteFunc(s.late, func(_ coflow.Host, x span) bool { return now-x.to > time.Second })
	before := len(s.until)
	maps.DeleteFunc(s.until, func(_ coflow.Host, until coflow.Time) bool { return until <= now })
	changed, s.changed = s.changed || len(s.until) < before, false
	return changed
}

// A host runs in fits once it has been stopped for fitLength so many times, each within betweenFits of the last. Its peers
// could not tell, since most of its messages are prompt.
const (
	fitLength   = 10 * time.Millisecond
	leastFits   = 4
	betweenFits = 300 * time.Millisecond
	// One stop of over longFit is a fault by itself, and so is the second after it.
	longFit = 100 * time.Millisecond
)

type fits struct {
	inARow int
	last   coflow.Time
}

// woke says how late a timer has rung.
func (f *fits) woke(now coflow.Time, late time.Duration) {
	if late < fitLength {
		return
	}
	if now-late-f.last > betweenFits {
		f.inARow = 0
	}
	if f.inARow, f.last = f.inARow+1, now; late > longFit {
		f.inARow = leastFits
	}
}

func (f *fits) flag(now coflow.Time) wire.Flags {
	if f.inARow >= leastFits && now-f.last <= betweenFits {
		return wire.Fitful
	}
	return 0
}
