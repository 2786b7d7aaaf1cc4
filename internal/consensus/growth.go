package consensus

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// The guard's proofs ask the voters that the disks name. But the cluster may have grown since an old disk was copied,
// so far that a quorum of those voters is now a minority, all of whose disks may be old. The plainest case is a member
// that was once alone. Only what is kept apart from the disk can show that: the configuration, and the Memo.

// listenFor is how long members that may have been outgrown give the others to call or answer, if nothing says that they must.
const listenFor = ElectionTimeout

// A Memo is what a member has seen of changes of members. It is kept apart from the Disk, so as not to be rolled back with it.
type Memo struct {
	Index  uint64   `json:"index"`            // of the latest roster
	Origin Origin   `json:"origin,omitempty"` // of that roster's log. An index of another life says nothing of which came later.
	Voters []Member `json:"voters"`
	// Removed are the members that this one has seen leave, until a start finds them no longer configured. Nobody waits for them.
	Removed []Member `json:"removed,omitempty"`
}

// reviseMemo returns a new memo if the roster has changed since the last call, and otherwise nil.
func (n *Node) reviseMemo() *Memo {
	was, latest := n.memoRoster, n.log.latest
	if latest.Index == was.Index && latest.Index >= n.memo.Index && !n.memo.Origin.Differs(n.origin()) || n.guard != nil && !n.guard.saving {
		return nil
	}
	n.memoRoster = latest
	if latest.Index == genesis.Index && n.memo.Index == 0 { // The configuration says as much.
		return nil
	}
	removed := slices.DeleteFunc(Merge(n.memo.Removed, was.Voters), func(m Member) bool { return Includes(latest.Voters, m.Name) })
	n.memo = Memo{Index: latest.Index, Origin: n.origin(), Voters: latest.Voters, Removed: removed}
	return new(n.memo)
}

// checkGrowth says why the cluster may have outgrown the newest log among those heard, if it may.
func (n *Node) checkGrowth(self Answer, heard []Answer, h horizon) error {
	g := n.guard
	newest := newestOf(self, heard)
	// A life that has a leader goes on with or without this member, which may join it with an empty disk or on an operator's word:
	// the operator has just refounded that life, or has begun to add this member to it.
	joins := slices.ContainsFunc(heard, func(a Answer) bool {
		invited := a.Latest.Index > self.Latest.Index && Includes(a.Latest.Learners, self.Name)
		return a.CaughtUp && a.Role == Leader && (self.Last == Position{} || a.Refounded || invited)
	})
	if n.memo.Index > newest.Latest.Index || n.memo.Origin.Differs(newest.Origin) && !n.refounded && !joins {
		if err := checkQuorums(self.Name, n.memo.Voters, heard, h.term, g.began); err != nil {
			return err
		}
	}
	voters := newest.Members
	// A change of members takes a majority of the voters. A running one among those would have told of it.
	unsure := slices.DeleteFunc(slices.Clone(voters), func(v Member) bool {
		a := answerOf(heard, v.Name)
		return a != nil && a.CaughtUp
	})
	if len(unsure) < Majority(len(voters)) {
		return nil
	}
	outsiders := n.outsiders(voters)
	alone := len(voters) == 1
	if n.log.state.Vote != Refounded && (alone || 2*Majority(len(voters)) < len(voters)+len(outsiders)) {
		silent := slices.DeleteFunc(outsiders, func(m Member) bool { return m.Name == self.Name || answerOf(heard, m.Name) != nil })
		if len(silent) > 0 {
			return fmt.Errorf("its log names only %s, and the cluster may have grown since: it cannot tell whether its disk is current until it hears from %s",
				Names(voters), Names(silent))
		}
	}
	// The configuration and the memo may be as old as the disk. A leader that has outgrown them all will call.
	if alone && (n.now < g.began+listenFor || len(heard) < len(g.heard(n.now, g.began-1))) {
		return errInquiring
	}
	return nil
}

// outsiders returns the configured members that may have joined the voters since.
func (n *Node) outsiders(voters []Member) []Member {
	return slices.DeleteFunc(slices.Clone(n.cfg.Members), func(m Member) bool {
		return Includes(voters, m.Name) || Includes(n.memo.Removed, m.Name)
	})
}

// MayStartAlone reports whether a member with this one's disk, memo and configuration would start without hearing from another.
func (n *Node) MayStartAlone() bool {
	return isOnlyVoter(n.cfg.Self.Name, n.log.latest) && len(n.outsiders(n.log.latest.Voters)) == 0
}

func isOnlyVoter(name string, r Roster) bool { return len(r.Voters) == 1 && r.Voters[0].Name == name }

// A loneStart is where a member stood when it began a run as the only voter.
type loneStart struct {
	term   uint64
	roster uint64      // its index
	askAt  coflow.Time // when checkCaller may next inquire
}

// checkCaller lets members that have no leader stop one that was wrong to start alone. It asks whoever calls for their
// roster. Only this member could have committed a later one than its own.
func (n *Node) checkCaller(m Message) {
	start := n.loneStart
	switch {
	case start == nil || n.log.latest.Index != start.roster || n.refounded || n.cfg.TrustDisk || m.Origin.Differs(n.origin()):
	case m.Answer != nil && m.Answer.RosterIndex > start.roster:
		n.Disown(fmt.Errorf("%s knows of more members", m.From.Name))
	case m.Answer == nil && n.now >= start.askAt:
		start.askAt = n.now + RetryPeriod
		n.send(m.From, Message{Inquiry: &Inquiry{Asked: n.now}})
	}
}

// checkRival returns an error if a message shows that this member was wrong to start alone. Nobody else can win a later
// term until it adds a voter. It must not follow such a leader, who would take what it has committed alone for the cluster's entries.
func (n *Node) checkRival(m Message) error {
	start := n.loneStart
	if start == nil || n.log.latest.Index != start.roster {
		return nil
	}
	// The terms of another life say nothing of which came later. Only an operator's word sets this one above it.
	if m.Raft.GetTerm() <= start.term && (!m.Origin.Differs(n.origin()) || n.refounded || n.cfg.TrustDisk) {
		return nil
	}
	switch m.Raft.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgSnap:
		return fmt.Errorf("%s leads the cluster", m.From.Name)
	}
	return nil
}

// Disown halts a member that was wrong to start alone, as the evidence shows. Its log is not the cluster's, so it also
// stops answering: another member's guard could copy that log.
func (n *Node) Disown(evidence error) {
	if n.disowned == nil {
		if n.leading != nil {
			n.stopLeading()
		}
		n.disowned = fmt.Errorf("it has started alone on an old or empty disk, but %w: stop it, empty its data directory, and list every member in its configuration", evidence)
		n.Halt(n.disowned)
	}
}

// Disowned returns why the member's log must not be used again, or nil.
func (n *Node) Disowned() error { return n.disowned }

// withoutStrays drops the answers of members that have gone on alone from an old or empty disk, and do not know it yet.
// Such a member lacks a committed change of members, which only it could have made, and yet it takes part or its log is ahead.
func withoutStrays(self Answer, heard []Answer) []Answer {
	all := append(slices.Clone(heard), self)
	return slices.DeleteFunc(heard, func(a Answer) bool {
		return isOnlyVoter(a.Name, a.Latest) && slices.ContainsFunc(all, func(other Answer) bool {
			return other.RosterIndex > a.Latest.Index && (a.CaughtUp || other.Last.Before(a.Last))
		})
	})
}

// checkStrayed returns an error if the answers show that this member is such a one, from an earlier run.
func (n *Node) checkStrayed(self Answer, heard []Answer) error {
	for _, other := range heard {
		if isOnlyVoter(self.Name, self.Latest) && other.RosterIndex > self.Latest.Index && !self.Last.Before(other.Last) && !n.cfg.TrustDisk {
			return fmt.Errorf("%s knows of more members", other.Name)
		}
	}
	return nil
}
