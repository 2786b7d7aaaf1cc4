package coflow

import (
	"cmp"
	"slices"
)

// An Attempt is one try at sending a flow. The first has the number 0.
type Attempt struct {
	Flow   FlowID
	Number uint32
}

// NamedAttempts are those that a seal names, sorted by flow. For each of their flows, only that attempt or a later one will do.
// Any attempt will do for the other flows, so no first attempt is listed.
type NamedAttempts []Attempt

// AttemptsOf takes the least attempt for each flow.
func AttemptsOf[F ~uint64](least map[F]uint32) (a NamedAttempts) {
	for flow, number := range least {
		if number > 0 {
			a = append(a, Attempt{FlowID(flow), number})
		}
	}
	slices.SortFunc(a, func(x, y Attempt) int { return cmp.Compare(x.Flow, y.Flow) })
	return a
}

// Valid reports whether a list that came from outside keeps the type's invariant.
func (a NamedAttempts) Valid() bool {
	for i, named := range a {
		if named.Number == 0 || i > 0 && named.Flow <= a[i-1].Flow {
			return false
		}
	}
	return true
}
