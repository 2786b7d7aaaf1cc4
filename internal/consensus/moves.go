package consensus

import (
	"fmt"
	"slices"
)

// A member moves by being removed and added again under its name, so that Raft's quorums overlap as in any other change.
// The process at its former address may still run, or start again, and one at its next address runs before it is added.
// Raft's messages go to the roster's address, and reach neither. But the guard knows members by name, so it must tell them apart.

// displacedBy returns the address at which the newest of the logs lists a member, if the answer is from some other process
// with that name. An answer is the member's own if it comes from that address, or from a disk that lists it there too.
func displacedBy(a Answer, all []Answer) (address string, displaced bool) {
	foreign := func(other Answer) bool { return other.Origin.Differs(a.Origin) }
	newest := newestOf(a, slices.DeleteFunc(slices.Clone(all), foreign)).Latest
	m, listed := Find(newest.Everyone(), a.Name)
	// The first roster is each member's own configuration, so its addresses may be written differently on each.
	agrees := a.Latest.Index == newest.Index || slices.Contains(a.Latest.Everyone(), m)
	return m.Address, listed && a.Address != m.Address && !agrees
}

// takeAnswer keeps an answer unless it is from a displaced process, which knows nothing of what the member has acknowledged.
func (n *Node) takeAnswer(m Message) {
	g := n.guard
	all := append(slices.Clone(g.answers), n.describe(), *m.Answer)
	displaced := func(a Answer) bool { _, is := displacedBy(a, all); return is }
	g.answers = slices.DeleteFunc(g.answers, displaced)
	if !displaced(*m.Answer) {
		g.take(n.now, m)
	}
}

// checkDisplaced keeps a displaced process from copying the log, after which it would pass for the member.
// An address at which it has been called is its own, whatever its configuration says.
func (n *Node) checkDisplaced(self Answer, heard []Answer) error {
	if address, displaced := displacedBy(self, heard); displaced && !n.guard.calledAt[address] {
		return fmt.Errorf("the cluster has %s at %s: stop this process, or move the member here with 'shufflefair member add %s %s'",
			self.Name, address, self.Name, self.Address)
	}
	return nil
}
