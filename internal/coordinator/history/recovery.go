package history

import (
	"cmp"
	"context"
	"iter"
	"slices"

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

// Lacks returns the coflows that ended in one of the store's gaps, and of which it has no record. It leaves out those that may be
// in a sum although they matter, since they would count twice.
func (s *Store) Lacks(ctx context.Context, endings iter.Seq[Ending], own Unwritten) (ids []coflow.ID) {
	now := s.Now()
	gaps := s.Search(ctx, Query{Until: 1}, Place{}, 1, own).Gaps // It reads no file.
	var inGaps []Ending
	since := now
	for e := range endings {
		i, _ := slices.BinarySearchFunc(gaps, e.At, func(g Gap, at coflow.Time) int { return cmp.Compare(g.Until, at) })
		if i < len(gaps) && gaps[i].Since <= e.At && e.At >= now-s.KeepFor && len(inGaps) < maxRecovered {
			inGaps, since = append(inGaps, e), min(since, e.At)
		}
	}
	if len(inGaps) == 0 {
		return nil
	}
	has, crowdedUntil := map[coflow.ID]bool{}, map[coflow.Tenant]coflow.Time{}
	for _, r := range s.All(ctx, Query{Since: since}, maxRecovered, Unwritten{last: own.last}).Records {
		for _, id := range append(inDoubt(r), r.Id) {
			has[coflow.ID(id)] = true
		}
		if tenant := coflow.Tenant(r.TenantNumber); r.Crowded {
			crowdedUntil[tenant] = max(crowdedUntil[tenant], coflow.Time(r.EndedAt))
		}
	}
	for _, e := range inGaps {
		if !has[e.ID] && e.At > crowdedUntil[e.Tenant] {
			ids = append(ids, e.ID)
		}
	}
	return ids
}
