package audit

import (
	"cmp"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// always is earlier than any time, as coflow.Never is later.
const always = -coflow.Never

// A span is the time from its start up to, and not including, its end.
type span struct{ from, to coflow.Time }

// spans are sorted, and neither touch nor are empty. Operations leave their operands as they were.
type spans []span

// union reorders all, and reuses it.
func union(all []span) spans {
	slices.SortFunc(all, func(a, b span) int { return cmp.Compare(a.from, b.from) })
	s := spans(all[:0])
	for _, next := range all {
		s.push(next)
	}
	return s
}

// push adds a span that starts no earlier than the last one.
func (s *spans) push(next span) {
	n := len(*s)
	switch {
	case next.to <= next.from:
	case n > 0 && next.from <= (*s)[n-1].to:
		(*s)[n-1].to = max((*s)[n-1].to, next.to)
	default:
		*s = append(*s, next)
	}
}

// within is the part of s that lies in w.
func (s spans) within(w span) (part spans) {
	for _, x := range s.touching(w) {
		part.push(span{max(x.from, w.from), min(x.to, w.to)})
	}
	return part
}

// touching returns, whole, the spans that share some time with w.
func (s spans) touching(w span) spans {
	first, _ := slices.BinarySearchFunc(s, w.from+1, func(x span, t coflow.Time) int { return cmp.Compare(x.to, t) })
	end := first
	for end < len(s) && s[end].from < w.to {
		end++
	}
	return s[first:end]
}

func (s spans) overlaps(w span) bool { return len(s.touching(w)) > 0 }

func (s spans) minus(holes spans) spans {
	if len(holes) == 0 {
		return s
	}
	var rest spans
	for _, x := range s {
		for _, hole := range holes.touching(x) {
			rest.push(span{x.from, hole.from})
			x.from = hole.to
		}
		rest.push(x)
	}
	return rest
}

func (s spans) length() (total time.Duration) {
	for _, x := range s {
		total += x.to - x.from
	}
	return total
}

// grow moves both ends outward, or inward if d is negative.
func (x span) grow(d time.Duration) span { return span{x.from - d, x.to + d} }
