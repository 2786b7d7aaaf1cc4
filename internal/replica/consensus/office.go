package consensus

import (
	"encoding/binary"
	"maps"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// TransferPatience is how long a leader holds proposals back for the sake of a Transfer.
const TransferPatience = 2 * Silence

// An office is one term in which this member leads. Its times are on the running clock.
type office struct {
	term        uint64
	established bool        // an entry of this term is committed, and so are all earlier ones
	began       coflow.Time // or when the voters last changed; silence counts from here
	heartbeatAt coflow.Time
	heard       map[uint64]coflow.Time // each follower's last answer
	snapshots   map[uint64]coflow.Time // when the snapshot on its way to a follower counts as lost

	heir      uint64 // raft.None unless a transfer is under way
	heirUntil coflow.Time
}

func (n *Node) takeOffice() {
	n.office = &office{
		term: n.log.state.Term, began: n.running, heartbeatAt: n.running + heartbeatPeriod,
		heard: map[uint64]coflow.Time{}, snapshots: map[uint64]coflow.Time{},
	}
}

// leaveOffice tells the followers if there is no successor, since they may still hear a leader that has gone deaf.
func (n *Node) leaveOffice() {
	if n.office.term == n.log.state.Term {
		for _, m := range n.log.roster.Voters {
			if m.Name != n.cfg.Self.Name {
				n.send(m, Message{Resigned: n.office.term})
			}
		}
	}
	n.office = nil
	n.standAt = n.running + Silence
}

func (n *Node) tickOffice() {
	o := n.office
	if n.running < o.heartbeatAt {
		return
	}
	o.heartbeatAt = n.running + heartbeatPeriod
	if !n.hearsMajority() {
		// The library looks for its quorum only once in a timeout, so it could take two to notice.
		for n.raft.BasicStatus().RaftState == raft.StateLeader {
			n.raft.Tick()
		}
		return
	}
	n.raft.Tick()
	for _, id := range slices.Sorted(maps.Keys(o.snapshots)) {
		if n.running >= o.snapshots[id] {
			delete(o.snapshots, id)
			n.raft.ReportSnapshot(id, raft.SnapshotFailure) // which is ignored if it has been acknowledged
		}
	}
	if n.running >= o.heirUntil {
		o.heir = raft.None
	}
	n.summonHeir()
}

func (n *Node) hearsMajority() bool {
	var heard int
	for _, m := range n.log.roster.Voters {
		id := RaftID(m.Name)
		if id == n.id || n.running < max(n.office.began, n.office.heard[id])+Silence {
			heard++
		}
	}
	return heard >= Majority(len(n.log.roster.Voters))
}

func (o *office) committed(e Entry, now coflow.Time) {
	if e.Term == o.term {
		o.established = true
	}
	if e.Change != nil {
		o.began = now
	}
}

func (o *office) awaitSnapshot(follower uint64, until coflow.Time) {
	if o != nil {
		o.snapshots[follower] = until
	}
}

// Leading returns the term that this member leads, once Output has handed over every earlier entry. Otherwise it is zero.
func (n *Node) Leading() uint64 {
	if n.office == nil || !n.office.established {
		return 0
	}
	return n.office.term
}

// Writable says why this member cannot add to the log, if it cannot.
func (n *Node) Writable() error {
	if n.Leading() == 0 || n.office.heir != raft.None {
		return ErrNotLeader
	}
	if err := n.log.trouble(n.now); err != nil {
		return err
	}
	// The old quorum could commit later entries together with a change, and the guard would ask only the new one.
	if n.log.changing() {
		return ErrChanging
	}
	return nil
}

// Propose appends commands, of which there must be some, and returns the position of the first.
func (n *Node) Propose(now coflow.Time, commands ...[]byte) (Position, error) {
	entries := make([]*raftpb.Entry, len(commands))
	for i, data := range commands {
		entries[i] = &raftpb.Entry{Data: data}
	}
	return n.propose(now, entries)
}

// Reconfigure appends a change of members, and returns its position. It must leave a voter.
func (n *Node) Reconfigure(now coflow.Time, change Change) (Position, error) {
	return n.propose(now, []*raftpb.Entry{Entry{Change: &change}.toRaft()})
}

func (n *Node) propose(now coflow.Time, entries []*raftpb.Entry) (Position, error) {
	n.setTime(now)
	if err := n.Writable(); err != nil {
		return Position{}, err
	}
	first := Position{n.office.term, n.log.last.Index + 1}
	err := n.raft.Step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: new(n.id), Entries: entries})
	if err != nil { // the library's part of a transfer may outlast ours
		return Position{}, ErrNotLeader
	}
	n.advance()
	return first, nil
}

// Confirm asks a majority whether this member still leads. If so, Output.Confirmed becomes round, which must rise
// from call to call. Otherwise Leading changes.
func (n *Node) Confirm(now coflow.Time, round uint64) {
	n.setTime(now)
	if n.Leading() != 0 {
		n.raft.ReadIndex(binary.BigEndian.AppendUint64(nil, round))
		n.advance()
	}
}

func (n *Node) confirmReads(reads []raft.ReadState) {
	for _, read := range reads {
		n.out.Confirmed = binary.BigEndian.Uint64(read.RequestCtx)
	}
}

// Transfer begins to hand the leadership to another voter. It has failed if this member still leads after
// TransferPatience.
func (n *Node) Transfer(now coflow.Time, heir string) error {
	n.setTime(now)
	if n.office == nil || n.office.heir != raft.None {
		return ErrNotLeader
	}
	n.office.heir = RaftID(heir)
	n.office.heirUntil = n.running + TransferPatience
	n.summonHeir()
	n.advance()
	return nil
}

// summonHeir waits for the entries in flight, whose proposers would otherwise not learn the outcome.
func (n *Node) summonHeir() {
	if n.office != nil && n.office.heir != raft.None && n.log.state.Commit == n.log.last.Index {
		n.raft.TransferLeader(n.office.heir)
	}
}
