package coflow

import (
	"slices"
	"sort"
)

// A FlowRange is the IDs from First up to, and not including, End.
type FlowRange struct{ First, End FlowID }

// A FlowSet is a set of flows, as sorted ranges that neither touch nor are empty. Jobs number their flows densely, so
// a seal's stays small however wide the coflow is.
type FlowSet []FlowRange

// FirstFlows is the set of flows 0 to n-1.
func FirstFlows(n int) FlowSet {
	if n <= 0 {
		return nil
	}
	return FlowSet{{0, FlowID(n)}}
}

// SetOf is the set of some flows. It sorts them first, since only the end of a set is cheap to add to.
func SetOf(ids []FlowID) (s FlowSet) {
	slices.Sort(ids)
	for _, id := range ids {
		s.Add(id)
	}
	return s
}

// Valid reports whether a set that came from outside keeps the type's invariant and names no tunnel's flow.
func (s FlowSet) Valid() bool {
	for i, r := range s {
		if r.First >= r.End || r.End > FirstTunnelFlow || i > 0 && r.First <= s[i-1].End {
			return false
		}
	}
	return true
}

// Len counts the flows.
func (s FlowSet) Len() (n uint64) {
	for _, r := range s {
		n += uint64(r.End - r.First)
	}
	return n
}

// Has reports whether id is in the set.
func (s FlowSet) Has(id FlowID) bool {
	i := sort.Search(len(s), func(i int) bool { return s[i].End > id })
	return i < len(s) && s[i].First <= id
}

// Add puts id into the set.
func (s *FlowSet) Add(id FlowID) { s.AddRange(FlowRange{id, id + 1}) }

// AddRange puts a range into the set.
func (s *FlowSet) AddRange(r FlowRange) {
	if r.First >= r.End {
		return
	}
	set := *s
	from := sort.Search(len(set), func(i int) bool { return set[i].End >= r.First })
	to := from
	for ; to < len(set) && set[to].First <= r.End; to++ {
		r = FlowRange{min(r.First, set[to].First), max(r.End, set[to].End)}
	}
	*s = slices.Replace(set, from, to, r)
}

// Union returns the flows that are in either set, in one pass.
func (s FlowSet) Union(other FlowSet) FlowSet {
	if len(other) == 0 {
		return s
	}
	return appendUnion(make(FlowSet, 0, len(s)+len(other)), s, other)
}

// AddSet is Union in place.
func (s *FlowSet) AddSet(other FlowSet) {
	moved := slices.Insert(*s, 0, other...) // The union then never overtakes what it has yet to read.
	*s = appendUnion(moved[:0], moved[len(other):], other)
}

// Overlaps reports whether any flow is in both sets.
func (s FlowSet) Overlaps(other FlowSet) bool {
	for len(s) > 0 && len(other) > 0 {
		switch {
		case s[0].End <= other[0].First:
			s = s[1:]
		case other[0].End <= s[0].First:
			other = other[1:]
		default:
			return true
		}
	}
	return false
}

func appendUnion(all, s, other FlowSet) FlowSet {
	for len(s)+len(other) > 0 {
		if len(s) == 0 || len(other) > 0 && other[0].First < s[0].First {
			s, other = other, s
		}
		if last := len(all) - 1; last >= 0 && s[0].First <= all[last].End {
			all[last].End = max(all[last].End, s[0].End)
		} else {
			all = append(all, s[0])
		}
		s = s[1:]
	}
	return all
}
