package consensus

import (
	"cmp"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// A process that crashes gives no shutdown notice. So a running member keeps a crash record in its machine's memory, which
// outlives the process and is not rolled back with the disk. The record says how far the disk had come. A disk that has come so
// far is current, unless a later run of the member has taken part, perhaps on another machine. The record's witnesses, who are
// the rest of a majority, rule that out: they count the runs that ask them.
//
// Invariant: the record is replaced before any message leaves that rests on a write. Every proof of the guard hears from one of
// any such set of witnesses, and so voids the earlier records. A member that gives a notice drops its record first.
//
// journal/decisions/a-crash-in-the-same-boot.md has the argument.

const (
	// CrashRecordLife is how long a record counts, on its witnesses' clocks.
	CrashRecordLife = time.Minute
	// witnessPeriod is how often a running member asks the others for a Nonce.
	witnessPeriod = time.Second
)

// A CrashRecord covers every vote and acknowledgement that a run has given. One without witnesses proves nothing.
type CrashRecord struct {
	Origin    Origin
	Term      uint64
	Last      Position
	Roster    uint64 // its index
	Witnesses []Witness
}

// A Witness is a run of another member, with the last Nonce that it gave.
type Witness struct {
	Name        string
	Incarnation uint64
	Nonce       Nonce
}

// A recorder is what a member needs to keep its record.
type recorder struct {
	poll
	// The last record was made in this state.
	saved    horizon
	inRaft   bool
	reviseAt coflow.Time
}

// askWitnesses is silent without a leader, since a process that has been displaced would spoil the count of its successor's runs.
func (n *Node) askWitnesses() {
	r := &n.recorder
	r.members = n.log.roster.Voters
	if n.cfg.CrashRecord != nil && n.Leader().Name != "" && n.ask(&r.poll) {
		r.askAt = n.now + witnessPeriod
	}
}

// askRestartedWitness needs no leader, since the last Nonce of that member is void.
func (n *Node) askRestartedWitness(name string) {
	if voter, ok := Find(n.log.roster.Voters, name); ok && n.raft != nil && n.cfg.CrashRecord != nil {
		n.send(voter, Message{Inquiry: &Inquiry{Asked: n.now}})
	}
}

// reviseCrashRecord returns a new record if one is due, and otherwise nil.
func (n *Node) reviseCrashRecord() *CrashRecord {
	r := &n.recorder
	inRaft := n.raft != nil
	if n.cfg.CrashRecord == nil || r.saved == n.log.saved && r.inRaft == inRaft && n.now < r.reviseAt {
		return nil
	}
	r.saved, r.inRaft, r.reviseAt = n.log.saved, inRaft, n.now+heartbeatPeriod
	if !inRaft || n.log.changing() {
		return new(CrashRecord)
	}
	return &CrashRecord{Origin: n.origin(), Term: r.saved.term, Last: r.saved.last, Roster: n.log.roster.Index, Witnesses: n.livelyWitnesses()}
}

// livelyWitnesses returns the rest of a majority, from among the voters that were heard last, or nil if too few have answered.
func (n *Node) livelyWitnesses() (witnesses []Witness) {
	voters := n.log.roster.Voters
	for _, a := range n.recorder.answers {
		if Includes(voters, a.Name) {
			witnesses = append(witnesses, Witness{a.Name, a.Incarnation, a.Nonce})
		}
	}
	needed := Majority(len(voters)) - 1
	if len(witnesses) < needed || !Includes(voters, n.cfg.Self.Name) {
		return nil
	}
	slices.SortFunc(witnesses, func(v, w Witness) int {
		return cmp.Compare(n.peers[RaftID(w.Name)].heardAt, n.peers[RaftID(v.Name)].heardAt)
	})
	return witnesses[:needed]
}

// onlyCrashed reports whether the last run's record shows that the disk is current. The other proofs get their time first,
// since they also bring the log up to date.
func (n *Node) onlyCrashed(self Answer, heard []Answer) bool {
	r := n.cfg.CrashRecord
	if r == nil || len(r.Witnesses) == 0 || n.cfg.LostEnd || n.refounded || n.now < n.guard.began+absentAfter {
		return false
	}
	if self.Origin != r.Origin || self.Term < r.Term || !n.log.holds(r.Last) || self.Latest.Index != r.Roster {
		return false
	}
	return !slices.ContainsFunc(r.Witnesses, func(w Witness) bool {
		a := answerOf(heard, w.Name)
		return a == nil || a.Incarnation != w.Incarnation || a.Latest.Index != r.Roster ||
			a.Nonce.Runs != w.Nonce.Runs+1 || a.Nonce.Issued > w.Nonce.Issued+CrashRecordLife
	})
}
