package history

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

const (
	// maxSearches keeps searches from taking the cores that scheduling needs, and bounds the threads that a dead disk can hold.
	maxSearches = 2
	// A search goes on to no further segment after searchFor, and leaves the rest to the next page.
	searchFor = 500 * time.Millisecond
	// GiveUpAfter is how long a search waits for the disk.
	GiveUpAfter = 3 * time.Second
	// A record that was made again is provisional for at most awaitedFor, since the member with a better one may never return.
	awaitedFor = 20 * time.Second
)

// A Page is part of the answer to a query.
type Page struct {
	Records []*Record // the last to begin first
	Next    Place     // zero if there are no more
	Gaps    []Gap     // of the whole query, oldest first
	Expired bool      // The first gap begins with records that are older than the store keeps.
	IsCut   bool      // The first gap has records that did not fit.
	IsFull  bool      // A gap has records that were dropped for want of room.
	IsMixed bool      // A gap has sums of several runs or applications, which may have coflows of the query's.
	Problem error     // why some of the store could not be read, or nil

	mixed   []Gap       // the times of those sums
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
	var lookedUp []*Record
	for _, p := range append(v.queue, &Parcel{Records: own.Records}) {
		for _, r := range p.Records {
			if !inMemory.isLater(r) {
				inMemory.offer(r)
				if isLookedUp(r) {
					lookedUp = append(lookedUp, r)
				}
			}
		}
	}
	inMemory.trim()

	found := make(chan search, 1)
	select {
	case s.searching <- struct{}{}:
		go func(all search, segments []viewed) {
			defer func() { <-s.searching }()
			all.records, all.mixed = slices.Clone(all.records), slices.Clone(all.mixed)
			all.segments(ctx, s, segments)
			all.lookUp(ctx, s)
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

	for _, r := range lookedUp {
		result.late.add(r)
	}
	page := Page{Next: result.next, Problem: result.problem, mixed: result.mixed, Expired: asked != 0 && asked < q.Since}
	for _, seg := range v.segments {
		page.longest = max(page.longest, seg.longest)
	}
	v.segments = result.whole
	page.Gaps = gapsOf(v.spans(), own.last, max(q.Since, own.FormedAt), now)
	for _, r := range result.records {
		r = result.late.apply(r)
		if r == nil || !q.Matches(r) {
			continue
		}
		if r.Recovered && r.Stamp > int64(max(own.CopiedAt, now-awaitedFor)) && isInGap(page.Gaps, coflow.Time(r.EndedAt)) {
			r = proto.CloneOf(r)
			r.Stamp = 0
		}
		page.Records = append(page.Records, r)
	}
	for _, seg := range v.segments {
		dropped := seg.lacks(&q)
		page.addGaps(dropped...)
		page.IsFull = page.IsFull || len(dropped) > 0
	}
	if page.Expired {
		page.addGaps(Gap{asked, q.Since})
	}
	page.addMixed(nil)
	return page
}

func (p *Page) addGaps(gaps ...Gap) { p.Gaps = joinGaps(append(p.Gaps, gaps...)) }

// addMixed makes gaps of the mixed sums that this page and the ones before have met.
func (p *Page) addMixed(before []Gap) {
	p.mixed = joinGaps(append(p.mixed, before...))
	p.IsMixed = len(p.mixed) > 0
	p.addGaps(p.mixed...)
}

// All returns up to so many of the newest records that a query matches, from as many pages as there is time for. Any others make a gap.
func (s *Store) All(ctx context.Context, q Query, limit int, own Unwritten) Page {
	began := time.Now()
	page := s.Search(ctx, q, Place{}, limit, own)
	for len(page.Records) < limit && page.Next != (Place{}) && page.Problem == nil && time.Since(began) < GiveUpAfter/2 {
		before := page
		page = s.Search(ctx, q, page.Next, limit-len(before.Records), own)
		page.Records = append(before.Records, page.Records...)
		page.addMixed(before.mixed)
	}
	page.IsCut = page.Next != (Place{})
	if page.IsCut { // One that began before the cut may have ended at any time since.
		page.addGaps(Gap{max(q.Since, s.Now()-s.KeepFor), min(coflow.Time(page.Next.BeganAt)+page.longest, s.Now())})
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
	late    lateFacts
	mixed   []Gap
	problem error
}

func (s *search) isLater(r *Record) bool {
	return r.Stamp >= int64(s.own.until) && s.own.until != 0 && s.own.hasStamp(r.Stamp)
}

// sees reports whether a file had a record when the search began. All its readings must agree, or a coflow could leave its sum
// for a record that the search has missed.
func (s *search) sees(in viewed, r *Record) bool {
	return !s.isLater(r) && slices.ContainsFunc(in.spans, func(sp span) bool { return sp.holds(r.Stamp) })
}

func (s *search) offer(r *Record) (matches bool) {
	if placeOf(r).compare(s.below) >= 0 {
		return false
	}
	matches = s.Matches(r)
	if matches && placeOf(r).compare(s.next) >= 0 {
		s.records = append(s.records, r)
	} else if !matches && s.mayBeHiddenIn(r) {
		s.mixed = append(s.mixed, Gap{coflow.Time(r.BeganAt), coflow.Time(r.EndedAt) + 1})
	}
	return matches
}

// lookUp finds what has been written late of the coflows in the records.
func (s *search) lookUp(ctx context.Context, store *Store) {
	all := rangesOf(s.records)
	s.whole = slices.DeleteFunc(s.whole, func(seg viewed) bool {
		ranges := slices.DeleteFunc(slices.Clone(all), func(ids idRange) bool { return !ids.overlaps(seg.late) })
		if len(ranges) == 0 {
			return false
		}
		err := store.use(ctx, seg.of, func(f *file, _ bool) error {
			return f.eachLookedUp(ctx, ranges, s.Tenant, func(r *Record) {
				if s.sees(seg, r) {
					s.late.add(r)
				}
			})
		})
		s.problem = cmp.Or(s.problem, err)
		return err != nil
	})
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
		if from <= to && seg.lastEnded >= s.Since && seg.mayHave(s.Tenant) {
			err := store.use(ctx, seg.of, func(f *file, sealed bool) error { seg.sealed = sealed; return s.file(ctx, f, seg, from, to) })
			s.trim()
			if err != nil {
				s.problem = err
				continue
			}
		}
		s.whole = append(s.whole, seg)
	}
}
