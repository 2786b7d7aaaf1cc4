package history

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

const (
	// maxSearches keeps searches from taking the cores that scheduling needs, and bounds the threads that a dead disk can hold.
	maxSearches = 2
	// A search goes on to no further segment after searchFor, and leaves the rest to the next page.
	searchFor = 500 * time.Millisecond
	// GiveUpAfter is how long a search waits for the disk.
	GiveUpAfter = 3 * time.Second
)

// A Page is part of the answer to a query.
type Page struct {
	Records []*Record // the last to begin first
	Next    Place     // zero if there are no more
	Gaps    []Gap     // of the whole query, oldest first
	Expired bool      // The first gap begins with records that are older than the store keeps.
	IsCut   bool      // The first gap has records that did not fit.
	Problem error     // why some of the store could not be read, or nil

	longest coflow.Time // No coflow in the store took longer.
}

// Search returns up to so many records from below a place. It answers from memory if the disk does not.
func (s *Store) Search(ctx context.Context, q Query, below Place, limit int, own Unwritten) Page {
	ctx, cancel := context.WithTimeout(ctx, GiveUpAfter)
	defer cancel()
	select {
	case <-s.loaded:
	case <-ctx.Done():
	}
	now, asked := s.Now(), q.Since
	q.Since = max(q.Since, now-s.KeepFor)
	if q.Until != 0 && q.Until < q.Since { // With no start it asks about all that is kept, unless its end is before that.
		asked = max(asked, 1)
	}
	if q.Owner != nil {
		q.Tenant = cmp.Or(q.Tenant, q.Owner.Name)
	}
	v := s.view()
	inMemory := search{Query: q, below: cmp.Or(below, Place{math.MaxInt64, 0}), limit: limit, own: own.last}
	for _, p := range append(v.queue, &Parcel{Records: own.Records}) {
		for _, r := range p.Records {
			inMemory.offer(r)
		}
	}
	inMemory.trim()

	found := make(chan search, 1)
	select {
	case s.searching <- struct{}{}:
		go func(all search, segments []viewed) {
			defer func() { <-s.searching }()
			all.records = slices.Clone(all.records)
			all.segments(ctx, s, segments)
			found <- all
		}(inMemory, v.segments)
	case <-ctx.Done():
	}
	result := inMemory
	select {
	case result = <-found:
	case <-ctx.Done():
		result.problem = ctx.Err()
	}

	page := Page{Records: slices.DeleteFunc(result.records, isEmptied), Next: result.next, Problem: result.problem}
	for _, seg := range v.segments {
		page.longest = max(page.longest, seg.longest)
	}
	v.segments = result.whole
	page.Gaps = gapsOf(v.spans(), own.last, q.Since, now)
	page.Expired = asked != 0 && asked < q.Since
	if page.Expired {
		page.Gaps = withGap(page.Gaps, asked, q.Since)
	}
	return page
}

// All returns up to so many of the newest records that a query matches, from as many pages as there is time for. Any others make a gap.
func (s *Store) All(ctx context.Context, q Query, limit int, own Unwritten) Page {
	began := time.Now()
	page := s.Search(ctx, q, Place{}, limit, own)
	for len(page.Records) < limit && page.Next != (Place{}) && page.Problem == nil && time.Since(began) < GiveUpAfter/2 {
		before := page.Records
		page = s.Search(ctx, q, page.Next, limit-len(before), own)
		page.Records = append(before, page.Records...)
	}
	page.IsCut = page.Next != (Place{})
	if page.IsCut { // One that began before the cut may have ended at any time since.
		page.Gaps = withGap(page.Gaps, max(q.Since, s.Now()-s.KeepFor), min(coflow.Time(page.Next.BeganAt)+page.longest, s.Now()))
	}
	return page
}

// A search gathers the highest records below a place.
type search struct {
	Query
	below Place
	limit int
	own   span // What follows it in its stream was unwritten when the search began.

	records []*Record
	next    Place    // Records from below it are left for the next page.
	whole   []viewed // the segments that have not failed it
	problem error
}

func (s *search) offer(r *Record) (matches bool) {
	isLater := r.Stamp >= int64(s.own.until) && s.own.until != 0 && s.own.hasStamp(r.Stamp)
	matches = !isLater && placeOf(r).compare(s.below) < 0 && s.Matches(r)
	if matches && placeOf(r).compare(s.next) >= 0 {
		s.records = append(s.records, r)
	}
	return matches
}

func (s *search) trim() {
	s.records = inOrder(s.records)
	if len(s.records) > s.limit {
		s.records = s.records[:s.limit]
		s.next = placeOf(s.records[s.limit-1])
	}
}

// segments takes those first whose records began last, so a full page spares it the rest.
func (s *search) segments(ctx context.Context, store *Store, all []viewed) {
	all = slices.SortedFunc(slices.Values(all), func(a, b viewed) int { return cmp.Compare(b.lastBegan, a.lastBegan) })
	began := time.Now()
	for _, seg := range all {
		top := Place{int64(seg.lastBegan) + 1, 0}
		if time.Since(began) > searchFor && top.compare(s.below) < 0 && top.compare(s.next) > 0 && seg.lastEnded >= s.Since {
			s.records, s.next = slices.DeleteFunc(s.records, func(r *Record) bool { return placeOf(r).compare(top) < 0 }), top
		}
		from := max(s.Since-seg.longest, coflow.Time(s.next.BeganAt), seg.firstBegan)
		to := min(cmp.Or(s.Until, math.MaxInt64), coflow.Time(s.below.BeganAt), seg.lastBegan)
		if from <= to && seg.lastEnded >= s.Since {
			err := store.use(ctx, seg.of, func(f *file, sealed bool) error { return s.file(ctx, f, sealed, from, to) })
			s.trim()
			if err != nil {
				s.problem = err
				continue
			}
		}
		s.whole = append(s.whole, seg)
	}
}

// file searches the records of one file that began between two times.
func (s *search) file(ctx context.Context, f *file, sealed bool, from, to coflow.Time) error {
	statement, arguments := "began BETWEEN ? AND ? AND ended >= ?", []int64{int64(from), int64(to), int64(s.Since)}
	index := "by_began"
	narrow := func(column string, value int64) {
		statement, arguments, index = statement+" AND "+column+" = ?", append(arguments, value), "by_"+column
	}
	if s.Tenant != "" {
		narrow("tenant", keyOf(s.Tenant))
	}
	if len(s.States) > 0 && !slices.ContainsFunc(s.States, func(state coflow.State) bool { return state.Finished() || state == coflow.Unknown }) {
		statement, index = statement+" AND failure != 0", "by_failure"
		if len(s.States) == 1 {
			statement, arguments = statement+" AND failure = ?", append(arguments, int64(s.States[0]))
		}
	}
	if s.ID != 0 {
		narrow("id", int64(s.ID))
	}
	run := func(index, statement string, arguments []int64) error {
		if !sealed {
			index = "by_began"
		}
		matched, last := map[Place]bool{}, int64(0) // A coflow may have several records.
		return f.eachRecord(ctx, "SELECT body FROM records INDEXED BY "+index+" WHERE "+statement+" ORDER BY began DESC", func(r *Record) bool {
			if len(matched) > s.limit && r.BeganAt != last {
				return false
			}
			if s.offer(r) {
				matched[placeOf(r)], last = true, r.BeganAt
			}
			return true
		}, arguments...)
	}
	keys := s.keys()
	if len(keys) == 0 || s.ID != 0 {
		return run(index, statement, arguments)
	}
	if !sealed { // One pass will do for all.
		var either []string
		for _, k := range keys {
			either, arguments = append(either, k.column+" = ?"), append(arguments, k.value)
		}
		return run(index, statement+" AND ("+strings.Join(either, " OR ")+")", arguments)
	}
	for _, k := range keys {
		if err := run("by_"+k.column, statement+" AND "+k.column+" = ?", append(slices.Clip(arguments), k.value)); err != nil {
			return err
		}
	}
	return nil
}

type key struct {
	column string
	value  int64
}

// keys returns the values of which a record must have one, to have the query's name or application.
func (q *Query) keys() []key {
	path := cmp.Or(q.Name, strings.TrimSuffix(q.Application, "/"))
	parts := partsOf(path)
	switch slashes := strings.Count(path, "/"); {
	case path == "":
		return nil
	case slashes >= 2:
		return []key{{"part3", keyOf(runOf(parts))}}
	case slashes == 1:
		return []key{{"part2", keyOf(parts[1])}}
	case q.Name != "":
		return []key{{"part1", keyOf(path)}}
	}
	asRun := runOf([3]string{"spark", "", path})
	return slices.Compact([]key{{"part1", keyOf(path)}, {"part2", keyOf(path)}, {"part3", keyOf(path)}, {"part3", keyOf(asRun)}})
}
