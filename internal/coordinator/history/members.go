package history

import (
	"cmp"
	"iter"
	"slices"
)

// A sum lists each of its registered coflows with the bytes that it has put in. So any reader can tell that a coflow is in it,
// and can take exactly that coflow out again.

const (
	// maxMembers keeps a sum to some kilobytes. Further coflows begin another.
	maxMembers = 1024
	// So many members take about as much memory as a record does.
	membersPerRecord = 32
)

type member struct {
	id    uint64
	bytes int64
}

// membersOf yields a sum's members in order of ID.
func membersOf(r *Record) iter.Seq[member] {
	return func(yield func(member) bool) {
		var id uint64
		for i := range min(len(r.MemberSteps), len(r.MemberBytes)) {
			id += r.MemberSteps[i]
			if !yield(member{id, r.MemberBytes[i]}) {
				return
			}
		}
	}
}

// setMembers sorts the list that it is given.
func setMembers(r *Record, members []member) {
	slices.SortFunc(members, func(a, b member) int { return cmp.Compare(a.id, b.id) })
	r.MemberSteps, r.MemberBytes = nil, nil
	var last uint64
	for _, m := range members {
		r.MemberSteps, r.MemberBytes, last = append(r.MemberSteps, m.id-last), append(r.MemberBytes, m.bytes), m.id
	}
}

// coflowsOf yields the registered coflows of which a record or a sum speaks.
func coflowsOf(r *Record) iter.Seq[member] {
	if r.Id == 0 || r.Inferred {
		return membersOf(r)
	}
	return func(yield func(member) bool) { yield(member{r.Id, r.Bytes}) }
}

// isUnlisted reports whether a sum is from a release that did not list members.
func isUnlisted(r *Record) bool { return r.Summed > 0 && !r.Inferred && len(r.MemberSteps) == 0 }

// weightOf is what a record counts for, where records are bounded for the memory that they take.
func weightOf(records ...*Record) (weight int) {
	for _, r := range records {
		weight += 1 + len(r.MemberSteps)/membersPerRecord
	}
	return weight
}
