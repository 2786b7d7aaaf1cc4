package history

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"
	"google.golang.org/protobuf/proto"
)

// The leader under which a coflow ends writes it once, in a record or in a sum. Anything that any leader writes of it afterwards is
// late: a record that is made again, a count that has risen, a name. A late record states what the log says, and never a difference.
// Each search joins all that it finds of one coflow. The join does not depend on order or repeats, so a coflow is in exactly one
// record or sum of an answer, whatever its leaders knew of each other and whenever their parcels come.

// isCorrection reports whether a record only has the risen counts of some summed coflows. It is in no answer itself.
func isCorrection(r *Record) bool { return r.Late && r.Id == 0 }

// isAdopted reports whether a coflow has the name that a leader gives a provisional ticket whose home it has not heard.
func isAdopted(r *Record) bool {
	return strings.HasPrefix(r.Name, "ticket-") && strings.TrimRight(r.Name, "+") == fmt.Sprint("ticket-", r.Id)
}

// isLookedUp reports whether a search must find a record by its coflows' IDs, since the query may match only their other records.
func isLookedUp(r *Record) bool { return r.Late || isAdopted(r) }

// join returns what two records of one coflow say together. It changes neither.
func join(a, b *Record) *Record {
	// A leader knows all of the log that the earlier ones knew.
	newer := cmp.Or(compareFlags(a.Late, b.Late), cmp.Compare(a.Stamp, b.Stamp))
	choose := func(order int) *Record {
		if order >= 0 {
			return a
		}
		return b
	}
	timed := choose(cmp.Or(compareFlags(b.Recovered, a.Recovered), cmp.Compare(a.Waited, b.Waited), cmp.Compare(a.Alone, b.Alone), -newer))
	counted := choose(cmp.Or(cmp.Compare(a.Bytes, b.Bytes), newer))
	named := choose(cmp.Or(compareFlags(isAdopted(b), isAdopted(a)), newer))
	if timed == counted && timed == named && timed == choose(newer) {
		return timed
	}
	r := proto.CloneOf(timed)
	r.Name, r.Application, r.Job, r.Bytes, r.BytesAreLowerBound = named.Name, named.Application, named.Job, counted.Bytes, counted.BytesAreLowerBound
	r.Late, r.Stamp = a.Late || b.Late, choose(newer).Stamp
	return r
}

func compareFlags(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	}
	return -1
}

// lateFacts are what has been written of some coflows after their first record or sum.
type lateFacts struct {
	records map[uint64][]*Record
	bytes   map[uint64]int64 // the highest in any correction
}

func (l *lateFacts) add(r *Record) {
	if l.records == nil {
		l.records, l.bytes = map[uint64][]*Record{}, map[uint64]int64{}
	}
	if r.Id != 0 {
		l.records[r.Id] = append(l.records[r.Id], r)
	}
	for m := range membersOf(r) {
		l.bytes[m.id] = max(l.bytes[m.id], m.bytes)
	}
}

// apply returns a record or a sum as it is now, or nil if no coflow is left in it.
func (l *lateFacts) apply(r *Record) *Record {
	switch {
	case l.records == nil || r.Inferred:
		return r
	case r.Id == 0:
		return l.applyToSum(r)
	}
	for _, other := range l.records[r.Id] {
		if placeOf(other) == placeOf(r) {
			r = join(r, other)
		}
	}
	if l.bytes[r.Id] > r.Bytes {
		r = proto.CloneOf(r)
		r.Bytes = l.bytes[r.Id]
	}
	return r
}

// applyToSum leaves the waits of those that go in the sum, since it does not list those.
func (l *lateFacts) applyToSum(sum *Record) *Record {
	var staying []member
	var gone Sum
	var rise int64
	for m := range membersOf(sum) {
		if own := l.records[m.id]; own != nil {
			gone.Add(own[0])
			rise -= m.bytes
		} else {
			staying = append(staying, member{m.id, max(m.bytes, l.bytes[m.id])})
			rise += max(l.bytes[m.id]-m.bytes, 0)
		}
	}
	if gone.Coflows == 0 && rise == 0 {
		return sum
	} else if len(staying) == 0 {
		return nil
	}
	sum = proto.CloneOf(sum)
	setMembers(sum, staying)
	sum.Summed, sum.Bytes, sum.Queued = uint32(len(staying)), sum.Bytes+rise, max(sum.Queued-int64(gone.Queued), 0)
	sum.SummedTime = max(sum.SummedTime-int64(gone.Took), sum.Queued+sum.Alone+sum.Waited)
	return sum
}

// An idRange has both its ends.
type idRange struct{ first, last uint64 }

func (r idRange) with(id uint64) idRange {
	return idRange{min(cmp.Or(r.first, math.MaxUint64), id), max(r.last, id)}
}

func (r idRange) overlaps(other idRange) bool { return r.first <= other.last && other.first <= r.last }

// rangesOf returns ranges that have the IDs of all registered coflows in some records, in order and apart.
func rangesOf(records []*Record) (all []idRange) {
	var each []idRange
	for _, r := range records {
		var ids idRange
		for m := range coflowsOf(r) {
			ids = ids.with(m.id)
		}
		if ids.last != 0 {
			each = append(each, ids)
		}
	}
	slices.SortFunc(each, func(a, b idRange) int { return cmp.Compare(a.first, b.first) })
	for _, ids := range each {
		if last := len(all) - 1; last >= 0 && ids.first <= all[last].last+1 {
			all[last] = all[last].with(ids.last)
		} else {
			all = append(all, ids)
		}
	}
	return all
}

// eachLookedUp visits the file's records that isLookedUp accepts and that speak of some IDs. A tenant's name narrows those down.
func (f *file) eachLookedUp(ctx context.Context, ranges []idRange, tenant string, visit func(*Record)) error {
	defer f.SetInterrupt(f.SetInterrupt(ctx))
	find, _, err := f.Prepare("SELECT DISTINCT stamp FROM late WHERE id BETWEEN ?1 AND ?2 AND (?3 = 0 OR tenant = ?3)")
	if err != nil {
		return err
	}
	defer find.Close()
	stamps := map[int64]bool{}
	for _, ids := range ranges {
		if err := eachRow(find, func(s *sqlite3.Stmt) bool { stamps[s.ColumnInt64(0)] = true; return true }, int64(ids.first), int64(ids.last), keyOf(tenant)); err != nil {
			return err
		}
	}
	read, _, err := f.Prepare("SELECT body FROM records WHERE stamp = ?")
	if err != nil {
		return err
	}
	defer read.Close()
	for stamp := range stamps {
		if err := eachBody(read, func(r *Record) bool { visit(r); return true }, stamp); err != nil {
			return err
		}
	}
	return nil
}
