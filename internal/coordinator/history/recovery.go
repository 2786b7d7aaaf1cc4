package history

import (
	"context"
	"iter"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// The registry remembers an ended coflow for some minutes. So a new leader can make the records again that its predecessors never
// made or never passed on, however many of them have failed in a row.

// maxRecovered bounds that work, which falls into the busiest seconds of a term.
const maxRecovered = 50_000

// An Ending is a coflow that the registry remembers.
type Ending struct {
	ID     coflow.ID
	Tenant coflow.Tenant
	At     coflow.Time
}

// Lacks returns the coflows that ended in one of the store's gaps, and that are in none of its records and sums.
func (s *Store) Lacks(ctx context.Context, endings iter.Seq[Ending], own Unwritten) (ids []coflow.ID) {
	now := s.Now()
	gaps := s.Search(ctx, Query{Until: 1}, Place{}, 1, own).Gaps // It reads no file.
	var inGaps []Ending
	since := now
	for e := range endings {
		if isInGap(gaps, e.At) && e.At >= now-s.KeepFor && len(inGaps) < maxRecovered {
			inGaps, since = append(inGaps, e), min(since, e.At)
		}
	}
	if len(inGaps) == 0 {
		return nil
	}
	has := holdingsOf(s.All(ctx, Query{Since: since}, maxRecovered, Unwritten{last: own.last}).Records)
	for _, e := range inGaps {
		if has.byID[uint64(e.ID)].in == nil && !has.mayHaveUnlisted(e.Tenant, e.At) {
			ids = append(ids, e.ID)
		}
	}
	return ids
}
