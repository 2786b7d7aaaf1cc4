package consensus

import (
	"encoding/binary"
	"fmt"
	"hash/fnv"
	"slices"
	"strings"

	"go.etcd.io/raft/v3/raftpb"
)

// Members that all start with empty disks form the cluster anew, and a disk of the earlier life may come back afterwards.
// Both logs begin at genesis, so a position names different entries in each. Nothing tells which of them is wanted: the
// later life may be an accident. So each log has an Origin, and logs of different origins are never compared or copied.
// To one life, a member of another is one that has lost its disk. The life that a majority holds goes on, and the other
// members wait for an operator with their disks unchanged. Only a log that holds nothing is given up, when another life's leader calls.

// An Origin names the formation from which a log descends. A member without a log has none, which is zero.
type Origin uint64

// unnamed is the origin of the logs that earlier builds began.
const unnamed Origin = 1

func (o Origin) String() string { return fmt.Sprintf("%016x", uint64(o)) }

// Differs reports whether both are origins of logs, and not the same.
func (o Origin) Differs(other Origin) bool { return o != 0 && other != 0 && o != other }

func (n *Node) origin() Origin {
	if n.log.last == (Position{}) {
		return 0
	}
	return max(n.log.snapshot.Origin, unnamed)
}

// newOrigin is the same on each member that forms the cluster, since each has just heard from the same runs of all of them.
func (n *Node) newOrigin() Origin {
	hash := fnv.New64a()
	for _, m := range n.cfg.Members {
		incarnation := n.cfg.Incarnation
		if a := answerOf(n.guard.answers, m.Name); a != nil {
			incarnation = a.Incarnation
		}
		_, _ = hash.Write(binary.BigEndian.AppendUint64(nil, incarnation)) // A hash never fails.
	}
	return max(Origin(hash.Sum64()), unnamed+1)
}

// chooseOrigin returns the life in which a member may take part, or an error if the answers leave that in doubt.
// A member with a log has no choice but its own.
func (n *Node) chooseOrigin(self Answer, heard []Answer) (Origin, error) {
	all := append(slices.Clone(heard), self)
	origins := originsOf(all)
	switch {
	case len(origins) == 0:
		return 0, nil
	case len(origins) == 1:
		return origins[0], nil
	case self.Origin == 0 && newestOf(self, heard).Last == genesis: // A restart has split one formation, and no log holds anything.
		return slices.Min(origins), nil
	case self.Origin == 0:
		origins = slices.DeleteFunc(origins, func(o Origin) bool { return !prevails(o, all) })
		if len(origins) == 1 {
			return origins[0], nil
		}
	case n.cfg.TrustDisk || n.refounded || prevails(self.Origin, all):
		return self.Origin, nil
	}
	return 0, errLives(all)
}

func originsOf(all []Answer) (origins []Origin) {
	for _, a := range all {
		if a.Origin != 0 && !slices.Contains(origins, a.Origin) {
			origins = append(origins, a.Origin)
		}
	}
	return origins
}

func holdersOf(origin Origin, all []Answer) []Answer {
	return slices.DeleteFunc(slices.Clone(all), func(a Answer) bool { return a.Origin != origin })
}

// prevails reports whether a majority of a life's voters hold its log, and outnumber those who hold a rival's, or
// are that rival's voters and have not answered. A cluster that shares no member with it is no rival, except of a lone
// member, which any cluster may have outgrown.
func prevails(origin Origin, all []Answer) bool {
	voters := newestOf(Answer{}, holdersOf(origin, all)).Members
	var holders, rivals int
	var silent []Member
	for _, a := range all {
		shares := slices.ContainsFunc(voters, func(v Member) bool { return v.Name == a.Name || Includes(a.Members, v.Name) })
		if a.Origin == origin && Includes(voters, a.Name) {
			holders++
		} else if a.Origin.Differs(origin) && (shares || len(voters) == 1) {
			rivals++
			silent = Merge(silent, slices.DeleteFunc(slices.Clone(a.Members), func(m Member) bool { return answerOf(all, m.Name) != nil }))
		}
	}
	rivals += len(silent)
	return rivals == 0 || holders >= Majority(len(voters)) && holders > rivals
}

// within returns the answers as one life sees them: a member of another has an empty disk. But if that other life is in
// service, as after a restore, its member counts as silent, so that no second cluster starts beside it. So does one whose
// roster leaves this member out, if that life could go on at any time.
func within(origin Origin, self string, heard []Answer) (seen []Answer) {
	for _, a := range heard {
		if !a.Origin.Differs(origin) {
			seen = append(seen, a)
		} else if !a.Refounded && a.Leader == "" && (!a.CaughtUp || len(a.Members) > 1) && (Includes(a.Members, self) || !mayGoOn(a, heard)) {
			seen = append(seen, Answer{Status: Status{Member: a.Member}, Asked: a.Asked, Incarnation: a.Incarnation})
		}
	}
	return seen
}

// mayGoOn reports whether a majority of a member's voters are not known to hold another life than its own.
func mayGoOn(a Answer, heard []Answer) bool {
	free := slices.DeleteFunc(slices.Clone(a.Members), func(v Member) bool {
		other := answerOf(heard, v.Name)
		return other != nil && other.Origin.Differs(a.Origin)
	})
	return len(free) >= Majority(len(a.Members))
}

func errLives(all []Answer) error {
	var lives []string
	for _, origin := range originsOf(all) {
		var holders []Member
		for _, a := range holdersOf(origin, all) {
			holders = append(holders, a.Member)
		}
		lives = append(lives, fmt.Sprintf("life %v on %s", origin, Names(Merge(holders))))
	}
	slices.Sort(lives)
	return fmt.Errorf("the data directories are of different lives of the cluster (%s): choose one, stop the members of the other, "+
		"and move their data directories aside or put the right ones back", strings.Join(lives, "; "))
}

// receiveForeign takes a message from another life, which must not reach the log.
func (n *Node) receiveForeign(from *peer, m Message) {
	from.foreign, from.foreignAt = m.Origin, n.now
	switch {
	case m.Inquiry != nil:
		n.answer(from, m)
	case n.guard != nil && m.Copy == nil:
		n.receiveGuarded(m)
	case n.raft != nil && m.Raft != nil:
		if err := n.checkRival(m); err != nil {
			n.Disown(err)
		}
	}
	if m.Raft.GetType() == raftpb.MsgHeartbeat && n.holdsNothing() {
		n.dropLog()
	}
}

// holdsNothing reports whether the disk is just as a formation left it: without an entry, and without a vote, since no
// election is for the first term. Nobody can have relied on such a disk.
func (n *Node) holdsNothing() bool {
	idle := n.halted == nil && n.log.next == nil && n.log.writing == nil
	return idle && n.log.last == genesis && n.log.state.Term == genesis.Term
}

// dropLog goes on as a member that has just started with an empty disk. The log that it copies then replaces the one on disk.
func (n *Node) dropLog() {
	n.log = storage{}
	n.log.load(Disk{})
	n.applied, n.trusted, n.memoRoster = 0, false, Roster{}
	n.raft, n.election, n.loneStart = nil, election{}, nil
	n.guard = newGuard(n.now, n.cfg.Members, n.memo.Voters)
}

// checkForeigners explains why a running member has no leader, if members of another life have called lately.
func (n *Node) checkForeigners() error {
	if n.raft == nil || n.Leader().Name != "" {
		return nil
	}
	all := []Answer{{Status: Status{Member: n.cfg.Self, Origin: n.origin()}}}
	for _, p := range n.peers {
		if p.foreign != 0 && n.now <= p.foreignAt+answerLife {
			all = append(all, Answer{Status: Status{Member: p.Member, Origin: p.foreign}})
		}
	}
	if len(all) == 1 {
		return nil
	}
	return errLives(all)
}
