// Package consensus is one member's part in Raft, as a pure state machine. It is given the time, messages and
// finished writes, and returns messages to send, writes to make and entries to apply. So the daemon, the simulator
// and the tests all run the same code.
//
// The protocol is go.etcd.io/raft's. This package adds what that library leaves to its user: when to stand for
// election (election.go, patience.go), what waits for the disk (storage.go), and a guard that keeps a member out of Raft until its
// disk is known to be current (guard.go, inquiry.go, growth.go, origin.go, moves.go, shutdown.go, pledge.go). What only a leader does is in leader.go.
//
// The reasons are in journal/decisions/the-raft-library.md, journal/decisions/failover.md,
// journal/decisions/forgetful-members.md and journal/decisions/coming-back.md.
package consensus

import (
	"errors"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

const (
	// ElectionTimeout is the longest that a follower goes without hearing from its leader, or a leader from a majority, before it acts.
	ElectionTimeout = 250 * time.Millisecond
	// RetryPeriod paces the requests that are repeated until they are answered.
	RetryPeriod = 20 * time.Millisecond
	// KeptEntries is how many entries compaction spares, so that a member that lags a little needs no snapshot.
	KeptEntries = 1024

	heartbeatPeriod = 25 * time.Millisecond
)

var (
	// ErrNotLeader means that nothing was done, and that the leader should be asked.
	ErrNotLeader = errors.New("this coordinator is not the leader")
	// ErrDisk means that nothing was done, because the log cannot be written at present.
	ErrDisk = errors.New("the coordinator cannot write its log")
	// ErrChanging means that nothing was done, because a change of members has yet to commit.
	ErrChanging = errors.New("a change of members is under way")
)

// Config describes one run of one member.
type Config struct {
	Self    Member
	Members []Member // sorted. These are the members to look for until the log has a roster.
	// Incarnation tells this run of the member from all its others. It must be random, because a counter would be
	// rolled back with the disk, and it must not be zero.
	Incarnation uint64
	// SnapshotBytes is how much the log grows between snapshots.
	SnapshotBytes int64
	// TrustDisk is an operator's word that the disk is current.
	TrustDisk bool
	// LostEnd says that the log on the disk has lost entries at its end.
	LostEnd bool
	// Memo is the last one that Output gave, in any run.
	Memo Memo
	// Started is the wall time of this run's start.
	Started time.Time
	// HasUnread reports whether bytes from another member have arrived that this process has yet to read.
	HasUnread func(from string) bool
}

// Position is a place in the log.
type Position struct {
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
}

// Before reports whether a log that ends at p is less up to date, in Raft's sense, than one that ends at q.
func (p Position) Before(q Position) bool {
	return p.Term < q.Term || p.Term == q.Term && p.Index < q.Index
}

// An Entry holds a command, a change of members, or neither: each leader opens its term with an empty one.
type Entry struct {
	Position
	Data   []byte
	Change *Change
}

// A Snapshot stands for the log up to its Position.
type Snapshot struct {
	Position
	Origin Origin // zero if an earlier build began the log
	Roster Roster
	State  []byte // the state machine's. It is empty in the snapshot with which a cluster forms.
}

// A Message goes from one member to another. It may be lost, delayed, repeated or overtaken.
// Exactly one of Raft, Resigned, Inquiry, Answer, Fetch, Copy, Notice and Pledge is set.
type Message struct {
	From, To Member
	// Incarnation is the sender's. ReplyTo, unless zero, is the only incarnation of the recipient that may act on it.
	Incarnation, ReplyTo uint64
	Origin               Origin // of the sender's log

	Raft     *raftpb.Message
	Snapshot *Snapshot   // This goes with Raft's MsgSnap, which has only the position.
	Resigned uint64      // the term that the sender has stopped leading
	Writing  bool        // With the answer to a heartbeat, this says that the sender is waiting for its disk.
	Asked    coflow.Time // when a candidate asked for a vote, on its clock. A vote repeats that of the latest request.
	Listed   uint64      // With a request for a vote, the index of the sender's latest roster, if that has it at From's address.
	Vouching Vouching    // A leader's heartbeat or append has the leader's own, and a vote the last that the voter has heard.

	Inquiry *Inquiry
	Answer  *Answer
	Fetch   *Fetch
	Copy    *Copy
	Notice  *ShutdownNotice
	Pledge  *Pledge
}

// A Vouching says whether a leader's application vouches for the log. Unlike an entry, it gets through while the log is stalled.
// The zero value says nothing.
type Vouching struct {
	Term, Number uint64 // A later one of the term has a higher number.
	Vouches      bool
}

// Bulky reports whether a message may be large. Small messages must not queue behind bulky ones.
func (m *Message) Bulky() bool {
	return m.Copy != nil || m.Snapshot != nil || m.Raft.GetType() == raftpb.MsgApp
}

// Output is what a Node wants done. The last three fields concern the state machine, in this order.
type Output struct {
	Messages []Message
	// Write must be made durable, and then reported with Written. There is one at a time.
	Write *Write
	// Memo, if set, must be made durable before Write.
	Memo *Memo
	// Departure, if set, must be made durable without taking room on the disk, and then reported with DepartureSaved. Its
	// Witnesses and Left replace those of the Disk at each start, until a later run has finished a Write.
	Departure *HardState
	// Confirmed is the latest round of Confirm that has succeeded, or zero.
	Confirmed uint64

	// Restore replaces the state machine.
	Restore *Snapshot
	// Committed continues the entries to apply.
	Committed []Entry
	// Capture asks for a snapshot. Fill in its State from the state machine after applying Committed, save it, and then
	// pass it to Compact.
	Capture *Snapshot
}

// These are the roles of a Status.
const (
	Leader    = "leader"
	Follower  = "follower"
	Candidate = "candidate"
)

// Status is what one member knows of itself.
type Status struct {
	Member
	Role     string
	Leader   string
	Term     uint64
	Origin   Origin
	Last     Position
	Applied  uint64
	Members  []Member // the voters that its log names, or else the configured ones
	CaughtUp bool     // The member has passed the guard, so its log and term cover all its earlier votes and acknowledgements.
	Problem  string   // why the member cannot do its part, in words for an operator
}
