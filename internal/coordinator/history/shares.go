package history

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/ncruces/go-sqlite3"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// A full store makes room at the cost of the tenants that take most of it, so no flood pushes the others' week out. Their oldest
// file is written anew without their records. It keeps its spans, and says whose records of which time it lacks.
//
// Such a thinned file is given to no other member, which would take it for the whole of its spans.

const (
	// Sealing makes the first table, which files of release 0.4.0 lack. Only a thinned file has the second.
	sharesSchema  = `CREATE TABLE shares AS SELECT tenant, sum(length(body)) AS bytes FROM records GROUP BY tenant;`
	droppedSchema = `CREATE TABLE dropped (tenant INTEGER PRIMARY KEY, since INTEGER, until INTEGER)`
)

// A tenantKey is keyOf a tenant's name.
type tenantKey = int64

// shares are what a sealed file has of each tenant.
type shares struct {
	bytes   map[tenantKey]int64 // nil if it does not say
	dropped map[tenantKey]Gap   // nil unless it is thinned
}

func (s shares) isThinned() bool { return s.dropped != nil }

// mayHave reports whether the file may have records of a tenant. The empty name stands for any.
func (s shares) mayHave(tenant string) bool {
	return tenant == "" || s.bytes == nil || s.bytes[keyOf(tenant)] > 0
}

// lacks returns the times of the dropped records that a query might have matched.
func (s shares) lacks(q *Query) (gaps []Gap) {
	for tenant, g := range s.dropped {
		if q.Tenant == "" || keyOf(q.Tenant) == tenant {
			gaps = append(gaps, Gap{max(g.Since, q.Since), g.Until})
		}
	}
	return joinGaps(gaps)
}

func (s shares) noteDropped(tenant tenantKey, g Gap) {
	was := cmp.Or(s.dropped[tenant], g)
	s.dropped[tenant] = Gap{min(was.Since, g.Since), max(was.Until, g.Until)}
}

func (f *file) shares(tables []string) (s shares, err error) {
	if slices.Contains(tables, "shares") {
		s.bytes = map[tenantKey]int64{}
		err = f.each("SELECT tenant, bytes FROM shares", func(row *sqlite3.Stmt) bool {
			s.bytes[row.ColumnInt64(0)] = row.ColumnInt64(1)
			return true
		})
	}
	if err == nil && slices.Contains(tables, "dropped") {
		s.dropped = map[tenantKey]Gap{}
		err = f.each("SELECT tenant, since, until FROM dropped", func(row *sqlite3.Stmt) bool {
			s.dropped[row.ColumnInt64(0)] = Gap{coflow.Time(row.ColumnInt64(1)), coflow.Time(row.ColumnInt64(2))}
			return true
		})
	}
	return s, err
}

// heaviest returns the tenants that have over half as much as the one with most. So equals give way together, by whole files.
func (v view) heaviest() map[tenantKey]bool {
	totals, most := map[tenantKey]int64{}, int64(0)
	for _, seg := range v.segments {
		for tenant, n := range seg.bytes {
			totals[tenant] += n
			most = max(most, totals[tenant])
		}
	}
	heavy := map[tenantKey]bool{}
	for tenant, n := range totals {
		heavy[tenant] = 2*n > most
	}
	return heavy
}

// makeRoom drops some records. If it cannot thin a file, it drops the oldest.
func (s *Store) makeRoom(v view) {
	byAge := slices.SortedFunc(slices.Values(v.segments), func(a, b viewed) int { return cmp.Compare(a.lastStamp(), b.lastStamp()) })
	heavy := v.heaviest()
	has := func(seg viewed, isHeavy bool) bool {
		return slices.ContainsFunc(slices.Collect(maps.Keys(seg.bytes)), func(tenant tenantKey) bool { return heavy[tenant] == isHeavy })
	}
	if i := slices.IndexFunc(byAge, func(seg viewed) bool { return has(seg, true) }); i >= 0 && has(byAge[0], false) {
		parts := byAge[i : i+1]
		if i > 0 && s.mayTakeIn(byAge[i-1], byAge[i]) {
			parts = byAge[i-1 : i+1]
		}
		if s.thin(parts, heavy) == nil {
			return
		}
	}
	s.drop(byAge[0].of)
}

// mayTakeIn reports whether a thinned file has room for what is left of the next, in size and in time. That keeps the files few.
func (s *Store) mayTakeIn(older, next viewed) bool {
	period := max(s.KeepFor/timeParts, 1)
	return older.isThinned() && older.size < int64(s.segmentSize())/2 && older.lastStamp()/period == next.lastStamp()/period
}

// thin replaces some sealed segments by one without some tenants' records. A crash may leave both, and a search joins their repeats.
func (s *Store) thin(parts []viewed, without map[tenantKey]bool) error {
	ctx, left := context.Background(), shares{dropped: map[tenantKey]Gap{}}
	var kept []*Record
	for _, seg := range parts {
		for tenant, g := range seg.dropped {
			left.noteDropped(tenant, g)
		}
		err := s.use(ctx, seg.of, func(f *file, _ bool) error {
			return f.eachRecord(ctx, "SELECT body FROM records", func(r *Record) bool {
				if tenant := keyOf(r.Tenant); !without[tenant] {
					kept = append(kept, r)
				} else if r.Id == 0 { // A sum does not say when its first coflow ended.
					left.noteDropped(tenant, Gap{coflow.Time(r.BeganAt), coflow.Time(r.EndedAt) + 1})
				} else {
					left.noteDropped(tenant, Gap{coflow.Time(r.EndedAt), coflow.Time(r.EndedAt) + 1})
				}
				return true
			})
		})
		if err != nil {
			return err
		}
	}
	thinned, err := s.addSegment()
	if err != nil {
		return err
	}
	err = s.use(ctx, thinned.of, func(f *file, _ bool) error {
		err := f.Exec(droppedSchema) // It comes before the spans, which would otherwise pass for whole.
		for tenant, g := range left.dropped {
			err = errors.Join(err, f.each("INSERT INTO dropped VALUES (?, ?, ?)", nil, tenant, int64(g.Since), int64(g.Until)))
		}
		if err == nil {
			_, err = f.add(thinned.contents, view{segments: parts}.spans(), kept)
		}
		return err
	})
	if err == nil {
		err = s.seal(thinned.of)
	}
	if err != nil {
		parts = []viewed{thinned}
	}
	for _, seg := range parts {
		s.drop(seg.of)
	}
	return err
}
