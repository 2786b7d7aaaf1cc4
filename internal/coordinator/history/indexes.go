package history

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// A key picks a stretch of the index by_ and its column's name. All but the ID's are in order of the records' beginnings.
type key struct {
	column string
	value  int64
}

// anyFailure picks all of its index, which has only the failures.
var anyFailure = key{column: "failure"}

func (k key) condition() (string, []int64) {
	if k == anyFailure {
		return " AND failure != 0", nil
	}
	return " AND " + k.column + " = ?", []int64{k.value}
}

// file searches the records of one file that began between two times.
func (s *search) file(ctx context.Context, f *file, seg viewed, from, to coflow.Time) error {
	statement, arguments := "began BETWEEN ? AND ? AND ended >= ?", []int64{int64(from), int64(to), int64(s.Since)}
	best, tenant := key{column: "began"}, key{"tenant", keyOf(s.Tenant)}
	narrow := func(k key) {
		condition, values := k.condition()
		statement, arguments, best = statement+condition, append(arguments, values...), k
	}
	if s.Tenant != "" {
		narrow(tenant)
	}
	if len(s.States) > 0 && !slices.ContainsFunc(s.States, func(state coflow.State) bool { return state.Finished() || state == coflow.Unknown }) {
		narrow(anyFailure)
		if len(s.States) == 1 {
			statement, arguments = statement+" AND failure = ?", append(arguments, int64(s.States[0]))
		}
	}
	if s.ID != 0 {
		narrow(key{"id", int64(s.ID)})
	}
	run := func(by key, statement string, arguments []int64) (err error) {
		if !seg.sealed {
			by.column = "began"
		} else if s.Tenant != "" && s.ID == 0 && by != tenant { // A tenant must not have to pass over the others' records.
			var records int64
			by, records, err = f.shorter(by, tenant, from, to)
			if err != nil || records == 0 {
				return err
			}
		}
		matched, last := map[Place]bool{}, int64(0) // A coflow may have several records.
		return f.eachRecord(ctx, "SELECT body FROM records INDEXED BY by_"+by.column+" WHERE "+statement+" ORDER BY began DESC", func(r *Record) bool {
			if len(matched) > s.limit && r.BeganAt != last {
				return false
			}
			if s.sees(seg, r) && s.offer(r) {
				matched[placeOf(r)], last = true, r.BeganAt
			}
			return true
		}, arguments...)
	}
	keys := s.keys()
	if len(keys) == 0 || s.ID != 0 {
		return run(best, statement, arguments)
	}
	if !seg.sealed { // One pass will do for all.
		var either []string
		for _, k := range keys {
			either, arguments = append(either, k.column+" = ?"), append(arguments, k.value)
		}
		return run(best, statement+" AND ("+strings.Join(either, " OR ")+")", arguments)
	}
	for _, k := range keys {
		condition, values := k.condition()
		if err := run(k, statement+condition, slices.Concat(arguments, values)); err != nil {
			return err
		}
	}
	return nil
}

// shorter returns the key that has fewer records between two times, or about as few, and how many. It reads only the indexes, and
// of each no more than some times the shorter's length.
func (f *file) shorter(a, b key, from, to coflow.Time) (_ key, records int64, _ error) {
	const firstLook, growth = 64, 4
	for most := int64(firstLook); ; most *= growth {
		for _, k := range []key{a, b} {
			condition, values := k.condition()
			err := f.each("SELECT count(*) FROM (SELECT 1 FROM records INDEXED BY by_"+k.column+" WHERE began BETWEEN ? AND ?"+condition+" LIMIT ?)",
				func(s *sqlite3.Stmt) bool { records = s.ColumnInt64(0); return false }, slices.Concat([]int64{int64(from), int64(to)}, values, []int64{most})...)
			if err != nil || records < most {
				return k, records, err
			}
		}
	}
}

// keys returns the values of which a record must have one, to have the query's name or application, or to hide such coflows.
func (q *Query) keys() (all []key) {
	path := cmp.Or(q.Name, strings.TrimSuffix(q.Application, "/"))
	parts := partsOf(path)
	switch slashes := strings.Count(path, "/"); {
	case path == "":
		return nil
	case slashes >= 2:
		all = []key{{"part3", keyOf(runOf(parts))}}
	case slashes == 1:
		all = []key{{"part2", keyOf(parts[1])}}
	case q.Name != "":
		all = []key{{"part1", keyOf(path)}}
	default:
		asRun := runOf([3]string{"spark", "", path})
		all = []key{{"part1", keyOf(path)}, {"part2", keyOf(path)}, {"part2", keyOf(asSparkName(path))}, {"part3", keyOf(path)}, {"part3", keyOf(asRun)}}
	}
	if q.Name == "" {
		all = append(all, key{"part3", keyOf(Others)})
	}
	return slices.Compact(all)
}
