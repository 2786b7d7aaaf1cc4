package registry

import (
	"iter"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// Lately yields each tenant's ended coflows as of the search's beginning, the last to end first, and up to so many of each.
func (s *Search) Lately(most int) iter.Seq[Coflow] {
	return func(yield func(Coflow) bool) {
		var noCutoff coflow.Arrival
		for _, ended := range s.archives {
			left := most
			for packed := range ended.backward(&noCutoff) {
				left--
				if left < 0 {
					break
				}
				if !yield(unpackEnded(ended.tenant, packed).Coflow) {
					return
				}
			}
		}
	}
}

// ApplicationOf returns the application under which the ledger has a registered coflow.
func ApplicationOf(name string) string { return applicationOf(name) }
