package audit

import (
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/record"
)

// Only the job's word completes a coflow of connections. So this file checks three things: that no answer says complete or
// delivered before the word, that the load gave the word only when it was true, and that unverified is never said in its place.

// isForConnections reports whether a coflow was registered with entrances, or has had a connection all the same.
func (s *coflowRecord) isForConnections() bool {
	return s.hasEntrances() || slices.ContainsFunc(s.flows, func(f flow) bool { return f.isTunnel() })
}

func (s *coflowRecord) hasEntrances() bool {
	return slices.ContainsFunc(s.calls, func(c record.Call) bool { return c.Entrances })
}

// checkWord finds a coflow of connections that was shown complete or delivered without the word, and a word that was not true.
func (m *merge) checkWord(s *coflowRecord, t *tally) {
	word := s.word()
	arrived := firstSeen(s.calls, func(state coflow.State) bool { return state == coflow.Complete })
	for _, c := range s.calls {
		if c.Delivered {
			arrived = min(arrived, c.End)
		}
	}
	if arrived != coflow.Never && word.Start > arrived+m.clockError && s.isForConnections() {
		t.breach(arrived, "coflow %d is for connections, and was shown complete or delivered before its job had given the receivers' word", s.id)
	}
	if word.Start == coflow.Never {
		return
	}
	m.checkAcknowledged(s, word, word.Start, "vouched for", t)
	by := word.Start + m.clockError
	for i := range s.flows {
		f := &s.flows[i]
		if f.isTunnel() && f.out != nil && f.out.opened+m.clockError < word.Start && f.wholeAt() > by && !s.madeUpFor(f, by) {
			t.breach(word.Start, "coflow %d was vouched for before its connection from host %d to host %d had delivered its %d bytes", s.id, f.src, f.dst, f.out.ready.total)
			return
		}
	}
}

// madeUpFor reports whether a connection has broken, and a later one had delivered at least as much by some time. A record
// does not say which connection replaces which.
func (s *coflowRecord) madeUpFor(broken *flow, by coflow.Time) bool {
	return !broken.out.clean && slices.ContainsFunc(s.flows, func(f flow) bool {
		return f.isTunnel() && f.wholeAt() <= by && f.out.opened > broken.out.opened && f.taken() >= broken.out.ready.total
	})
}

// checkUnverified finds a coflow that ended unverified, and should have ended otherwise or later.
func (m *merge) checkUnverified(s *coflowRecord, t *tally) {
	shown := firstSeen(s.calls, func(state coflow.State) bool { return state == coflow.Unverified })
	if shown == coflow.Never {
		return
	}
	wordless := s.firstSeal(func(c record.Call) bool { return !c.Received })
	switch {
	case !s.hasEntrances():
		t.breach(shown, "coflow %d is unverified, though it was registered for streams", s.id)
		return
	case s.tookSeal(func(c record.Call) bool { return c.Received }):
		if !m.outwaitedSilence(s, shown) {
			t.breach(shown, "coflow %d is unverified, though its job gave the receivers' word", s.id)
		}
		return
	case wordless.Start > shown+m.clockError && !m.wasAbandoned(s, shown):
		t.breach(shown, "coflow %d is unverified, though its job had not sealed it without the word", s.id)
		return
	}
	// The leader must know what hosts in contact had seen by this time.
	known := max(min(wordless.Start, shown), lastSeenLive(s.calls)-rollbackLimit) - m.clockError
	accepted := s.firstSeal(func(c record.Call) bool { return c.AcceptBroken }).Start != coflow.Never
	for i := range s.flows {
		f := &s.flows[i]
		if !f.isTunnel() || f.out == nil || f.taken() == 0 || f.in.taken.first() >= known || !m.wasHeard(f, span{f.out.opened, shown}) {
			continue
		}
		switch {
		case f.in.taken.last() > shown+m.clockError:
			t.breach(shown, "coflow %d was shown unverified while its connection from host %d to host %d was still delivering", s.id, f.src, f.dst)
			return
		case !accepted && f.taken() < f.out.ready.total && max(f.out.failedAt(), f.in.failedAt()) < known:
			t.breach(shown, "coflow %d is unverified and not failed, though its connection from host %d to host %d had lost bytes", s.id, f.src, f.dst)
			return
		}
	}
}

// wasHeard reports whether both of a flow's agents ran and had a leader all through a span.
func (m *merge) wasHeard(f *flow, through span) bool {
	machine, _ := m.stalls.of(f)
	return !m.outOfContact(f).overlaps(through) && !machine.overlaps(through)
}
