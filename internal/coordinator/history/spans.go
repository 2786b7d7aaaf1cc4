package history

import (
	"cmp"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	storev1 "github.com/shufflefair/shufflefair/proto/shufflefair/store/v1"
)

// ToldWithin is how far the time that Scribe.Write is given may be past the end of a coflow that it has yet to be told of.
const ToldWithin = 4 * time.Second

// recordedWithin follows from that: a stream has all its leader's coflows that ended so long before its last stamp. A second is
// left for the stamps of one parcel.
const recordedWithin = sumPeriod + ToldWithin + time.Second

// A span stands for all the records of one stream whose stamps are from since, and before until.
type span struct {
	stream       uint64
	since, until coflow.Time
}

func spanOf(s *storev1.HistorySpan) span {
	return span{s.GetStream(), coflow.Time(s.GetSince()), coflow.Time(s.GetUntil())}
}

func (s span) stored() *storev1.HistorySpan {
	return &storev1.HistorySpan{Stream: s.stream, Since: int64(s.since), Until: int64(s.until)}
}

func (s span) isEmpty() bool { return s.since >= s.until }

// hasStamp reports whether the span's stream could give a stamp.
func (s span) hasStamp(stamp int64) bool { return uint64(stamp)%stampStep == s.stream%stampStep }

func (s span) holds(stamp int64) bool {
	return int64(s.since) <= stamp && stamp < int64(s.until) && s.hasStamp(stamp)
}

// joined returns the fewest spans that cover the same, in order of stream and time.
func joined(spans ...[]span) (all []span) {
	sorted := slices.Concat(spans...)
	slices.SortFunc(sorted, func(a, b span) int { return cmp.Or(cmp.Compare(a.stream, b.stream), cmp.Compare(a.since, b.since)) })
	for _, s := range sorted {
		if last := len(all) - 1; last >= 0 && all[last].stream == s.stream && s.since <= all[last].until {
			all[last].until = max(all[last].until, s.until)
		} else if !s.isEmpty() {
			all = append(all, s)
		}
	}
	return all
}

// without returns the parts of a span that are in none of some joined ones, oldest first.
func (s span) without(others []span) (parts []span) {
	first, _ := slices.BinarySearchFunc(others, s, func(o, s span) int { return cmp.Or(cmp.Compare(o.stream, s.stream), cmp.Compare(o.until, s.since)) })
	for _, o := range others[first:] {
		if o.stream != s.stream || o.since >= s.until {
			break
		}
		if o.since > s.since {
			parts = append(parts, span{s.stream, s.since, o.since})
		}
		s.since = max(s.since, o.until)
	}
	if !s.isEmpty() {
		parts = append(parts, s)
	}
	return parts
}

// A Gap is a period in which coflows may have ended whose records an answer lacks.
type Gap struct{ Since, Until coflow.Time }

// gapsOf returns the gaps that joined spans leave between two times. The newest end of a span lacks what its leader had yet to
// record, unless that is the leader which is asked: current is its last span. No other stream has those coflows, so none covers
// that end, whatever the two leaders' clocks said.
func gapsOf(spans []span, current span, since, now coflow.Time) (gaps []Gap) {
	var covered []span
	for _, s := range spans {
		switch {
		case s.stream == current.stream && s.until >= current.until:
			covered = append(covered, span{0, s.since, now})
		case s.until <= now+time.Minute: // A clock that was far ahead must not hide later gaps.
			covered = append(covered, span{0, s.since, s.until})
			gaps = append(gaps, Gap{max(s.until-recordedWithin, s.since, since), min(s.until, now)})
		}
	}
	for _, s := range (span{0, since, now}).without(joined(covered)) {
		gaps = append(gaps, Gap{s.since, s.until})
	}
	return joinGaps(gaps)
}

// joinGaps returns the fewest gaps that cover the same, oldest first.
func joinGaps(gaps []Gap) (all []Gap) {
	var spans []span
	for _, g := range gaps {
		spans = append(spans, span{0, g.Since, g.Until})
	}
	for _, s := range joined(spans) {
		all = append(all, Gap{s.since, s.until})
	}
	return all
}

// isInGap takes joined gaps.
func isInGap(gaps []Gap, at coflow.Time) bool {
	i, _ := slices.BinarySearchFunc(gaps, at, func(g Gap, at coflow.Time) int { return cmp.Compare(g.Until, at) })
	return i < len(gaps) && gaps[i].Since <= at
}
