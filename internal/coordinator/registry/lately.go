package registry

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// LastToEnd returns the coflows that ended within some time of the last one, as of the search's beginning.
func (s *Search) LastToEnd(within time.Duration) (ids []coflow.ID) {
	var last coflow.Time
	var noCutoff coflow.Arrival
	for _, ended := range s.archives {
		for packed := range ended.backward(&noCutoff) {
			last = max(last, unpackEnded(ended.tenant, packed).EndedAt)
			break
		}
	}
	for _, ended := range s.archives {
		for packed := range ended.backward(&noCutoff) {
			c := unpackEnded(ended.tenant, packed)
			if c.EndedAt < last-within {
				break
			}
			ids = append(ids, c.ID)
		}
	}
	return ids
}

// ApplicationOf returns the application under which the ledger has a registered coflow.
func ApplicationOf(name string) string { return applicationOf(name) }
