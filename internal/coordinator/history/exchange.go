package history

import (
	"cmp"
	"context"
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	storev1 "github.com/shufflefair/shufflefair/proto/shufflefair/store/v1"
)

// A member tells another which spans it has, and gets the newest parcel that it lacks. Nothing else is needed to follow a leader,
// to catch up after an outage, to fill a new member, or to replace a damaged file.

// MaxParcel bounds the records of a parcel that is made for another member.
const MaxParcel = 2000

// maxGiving bounds the parcels in the making, and so the threads that a dead disk can hold.
const maxGiving = 4

// A Pull asks for a parcel.
type Pull = storev1.HistoryPull

// Wanted returns what to ask another member for, or nil while the store could not take it.
func (s *Store) Wanted() *Pull {
	v, stats := s.view(), s.Stats()
	if !v.isLoaded || stats.Queued > maxQueued/2 || stats.Problem == nil && stats.Queued > 2*MaxParcel {
		return nil
	}
	floor := s.Now() - s.KeepFor
	if oldest, found := v.oldest(); found && (v.size() > s.MaxBytes/10*8 || v.squeezed) { // It would only drop older ones again.
		floor = max(floor, oldest.lastStamp())
	}
	pull := &Pull{Floor: int64(floor)}
	for _, sp := range v.spans() {
		if sp.until > floor {
			pull.Has = append(pull.Has, sp.stored())
		}
	}
	return pull
}

// Give returns the newest parcel that a member lacks. If there is none, it has no span.
func (s *Store) Give(ctx context.Context, pull *Pull) (*Parcel, error) {
	select {
	case s.giving <- struct{}{}:
		defer func() { <-s.giving }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	var has []span
	for _, sp := range pull.Has {
		has = append(has, spanOf(sp))
	}
	has = joined(has)
	var lacked span
	newest := func(sp span) (isNewest bool) {
		parts := sp.without(has)
		if len(parts) == 0 || parts[len(parts)-1].until <= max(lacked.until, coflow.Time(pull.Floor)) {
			return false
		}
		lacked = parts[len(parts)-1]
		return true
	}
	v := s.view()
	v.segments = slices.DeleteFunc(v.segments, viewed.isThinned)
	var from *segment
	for _, seg := range v.segments {
		for _, sp := range seg.spans {
			if newest(sp) {
				from = seg.of
			}
		}
	}
	for _, sp := range (view{queue: v.queue}).spans() {
		if newest(sp) {
			from = nil
		}
	}
	if lacked.isEmpty() {
		return new(Parcel), nil
	}

	var records []*Record
	var taken int
	take := func(r *Record) bool {
		if lacked.holds(r.Stamp) {
			records, taken = append(records, r), taken+weightOf(r)
		}
		return taken <= MaxParcel
	}
	if from == nil {
		for _, p := range v.queue {
			if p.Span.Stream == lacked.stream {
				records = append(records, slices.DeleteFunc(slices.Clone(p.Records), func(r *Record) bool { return !lacked.holds(r.Stamp) })...)
			}
		}
	} else if err := s.use(ctx, from, func(f *file, _ bool) error {
		return f.eachRecord(ctx, "SELECT body FROM records WHERE stamp >= ? AND stamp < ? ORDER BY stamp DESC", take, int64(lacked.since), int64(lacked.until))
	}); err != nil {
		return nil, err
	}
	slices.SortFunc(records, func(a, b *Record) int { return cmp.Compare(a.Stamp, b.Stamp) })
	for excess := weightOf(records...) - MaxParcel; excess > 0 && len(records) > 1; {
		excess, records = excess-weightOf(records[0]), records[1:]
		lacked.since = coflow.Time(records[0].Stamp)
	}
	has = joined(has, []span{lacked})
	more := slices.ContainsFunc(v.spans(), func(sp span) bool {
		sp.since = max(sp.since, coflow.Time(pull.Floor))
		return len(sp.without(has)) > 0
	})
	return &Parcel{Span: lacked.stored(), Records: records, More: more}, nil
}
