package consensus

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// A member moves by being removed and added again under its name, so that Raft's quorums overlap as in any other change.
// The process at its former address may still run, or start again, and one at its next address runs before it is added.
// Raft's messages go to the roster's address, and reach neither. But the guard knows members by name, so it must tell them apart.

// displacedBy returns the addresses at which the newest roster lists a member, if the answer is from some other process
// with that name. An answer is the member's own if it comes from such an address, or from a disk that lists it there too.
func displacedBy(a Answer, all []Answer) (addresses []string) {
	foreign := func(other Answer) bool { return other.Origin.Differs(a.Origin) }
	all = slices.DeleteFunc(slices.Clone(all), foreign)
	newest := newestOf(a, all)
	if a.Latest.Index == newest.Latest.Index {
		return nil
	}
	for _, other := range all {
		// The first roster is each member's own configuration, so its addresses may be written differently on each.
		if other.Last != newest.Last && (other.Latest.Index != genesis.Index || newest.Latest.Index != genesis.Index) {
			continue
		}
		m, listed := Find(other.Latest.Everyone(), a.Name)
		if !listed || m.Address == a.Address || slices.Contains(a.Latest.Everyone(), m) {
			return nil
		}
		addresses = append(addresses, m.Address)
	}
	return addresses
}

// mayBeCopy reports whether an answer comes from an address at which the newest roster does not have that member.
// No disk shows whether it was moved there, or copied from a member that ran on. Only a leader, which calls the roster's
// addresses, or an operator can vouch for such a process.
func mayBeCopy(a Answer, all []Answer) bool {
	if a.Leader != "" || a.Trusted {
		return false
	}
	all = slices.DeleteFunc(slices.Clone(all), func(other Answer) bool { return other.Origin.Differs(a.Origin) || other.Last == Position{} })
	newest := newestOf(a, all)
	var listed []Member
	for _, other := range all {
		if other.Latest.Index == newest.Latest.Index { // Each may have its own way to write an address.
			listed = Merge(listed, other.Members, other.Latest.Everyone())
		}
	}
	return Includes(listed, a.Name) && !slices.Contains(listed, a.Member)
}

// takeAnswer keeps an answer unless it is from a process that may know nothing of what the member has acknowledged.
func (n *Node) takeAnswer(m Message) {
	g := n.guard
	all := append(slices.Clone(g.answers), n.describe(), *m.Answer)
	ignored := func(a Answer) bool { return displacedBy(a, all) != nil || mayBeCopy(a, all) }
	g.answers = slices.DeleteFunc(g.answers, ignored)
	switch a := *m.Answer; {
	case !ignored(a):
		g.take(n.now, m)
	case displacedBy(a, all) == nil && a.Last != Position{}:
		g.copies.take(n.now, m)
	}
}

// explainCopies adds to the reason for a wait that a silent member seems to have moved, if one does.
func (n *Node) explainCopies(waiting error) error {
	g := n.guard
	for _, a := range g.copies.heard(n.now, g.began-1) {
		if answerOf(g.heard(n.now, g.began-1), a.Name) == nil {
			return fmt.Errorf("%w; the log does not have %s at %s, so the process there may run on a copy of its disk: start %[2]s at its former address, "+
				"or, if it has not run there since the disk was taken, restart it at the new one with --trust-disk", waiting, a.Name, a.Address)
		}
	}
	return waiting
}

// checkDisplaced keeps a displaced process from copying the log, after which it would pass for the member.
// An address at which it has been called is its own, whatever its configuration says.
func (n *Node) checkDisplaced(self Answer, heard []Answer) error {
	called := func(address string) bool { return n.guard.calledAt[address] }
	if addresses := displacedBy(self, heard); addresses != nil && !slices.ContainsFunc(addresses, called) {
		return fmt.Errorf("the cluster has %s at %s: stop this process, or move the member here with 'shufflefair member add %s %s'",
			self.Name, addresses[0], self.Name, self.Address)
	}
	return nil
}

// mayHaveMoved reports whether an answer must also go to the address that its asker gives, because this member may have
// missed its move. A leader is believed. A candidate may be a displaced process, so it must show a roster that is later than this member's.
func (n *Node) mayHaveMoved(asker *peer, answer raftpb.MessageType) bool {
	switch answer {
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		return true
	case raftpb.MsgVoteResp, raftpb.MsgPreVoteResp:
		return asker.listed > n.log.roster.Index
	}
	return false
}

// listed returns the index of the latest roster if that has this process as a voter, and otherwise 0.
func (n *Node) listed() uint64 {
	if slices.Contains(n.log.latest.Voters, n.cfg.Self) {
		return n.log.latest.Index
	}
	return 0
}
