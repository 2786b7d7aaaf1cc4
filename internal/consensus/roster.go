package consensus

import (
	"cmp"
	"hash/fnv"
	"slices"
	"strings"
)

// Member names a coordinator, and the address at which the others dial it.
type Member struct {
	Name    string `json:"name"`
	Address string `json:"address"`
}

// A Roster is the members of a cluster, sorted by name. Learners receive the log, and do not vote.
type Roster struct {
	Index            uint64 // of the entry that last changed it
	Voters, Learners []Member
}

// Everyone returns the voters and the learners.
func (r Roster) Everyone() []Member { return Merge(r.Voters, r.Learners) }

// Suffrage says whether a Change makes a member a voter or a learner, or removes it.
type Suffrage uint8

// These values are stored on disk.
const (
	Removed Suffrage = iota
	Learner
	Voter
)

// A Change sets one member's address and suffrage.
type Change struct {
	Member
	Suffrage Suffrage
}

// after returns the roster that follows from an entry with a change.
func (r Roster) after(e Entry) Roster {
	changed := func(m Member) bool { return m.Name == e.Change.Name }
	next := Roster{
		Index:    e.Index,
		Voters:   slices.DeleteFunc(slices.Clone(r.Voters), changed),
		Learners: slices.DeleteFunc(slices.Clone(r.Learners), changed),
	}
	switch e.Change.Suffrage {
	case Voter:
		next.Voters = Merge(next.Voters, []Member{e.Change.Member})
	case Learner:
		next.Learners = Merge(next.Learners, []Member{e.Change.Member})
	}
	return next
}

// RaftID is the library's name for a member. Being a hash, it needs no agreement. It avoids zero and the highest
// numbers, which the library reserves.
func RaftID(name string) uint64 {
	hash := fnv.New64a()
	_, _ = hash.Write([]byte(name)) // A hash never fails.
	return hash.Sum64()>>2 + 1
}

// Majority returns how many of so many voters are a quorum.
func Majority(voters int) int { return voters/2 + 1 }

// Merge returns the members in any of the lists, sorted and each once.
func Merge(lists ...[]Member) []Member {
	all := slices.Concat(lists...)
	slices.SortFunc(all, func(a, b Member) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Address, b.Address))
	})
	return slices.Compact(all)
}

// Find looks a member up by name.
func Find(members []Member, name string) (Member, bool) {
	i := slices.IndexFunc(members, func(m Member) bool { return m.Name == name })
	if i < 0 {
		return Member{}, false
	}
	return members[i], true
}

// Includes reports whether one of the members has the name.
func Includes(members []Member, name string) bool {
	_, found := Find(members, name)
	return found
}

// Names lists members' names, for a message.
func Names(members []Member) string {
	all := make([]string, len(members))
	for i, m := range members {
		all[i] = m.Name
	}
	return strings.Join(all, ", ")
}
