package consensus

import (
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

const (
	// TransferTimeout is how long a leader holds proposals back for the sake of a Transfer.
	TransferTimeout = 2 * ElectionTimeout
	// starvedAfter is how long a follower with an idle disk may go without the entries that wait for it.
	starvedAfter = 3 * time.Second
	// giveWayFor is how long a leader that has starved its followers leaves the election to them. Its log would win.
	giveWayFor = 8 * ElectionTimeout
)

var errStarving = errors.New("its entries did not reach the other members, although its heartbeats did: check the network for an MTU that is too large")

// A leaderState lasts for one term in which this member leads. Its times are on the running clock.
type leaderState struct {
	term        uint64
	established bool        // An entry of this term is committed, and so are all earlier ones.
	began       coflow.Time // when the term began, or the voters last changed. Followers' silence counts from here.
	heartbeatAt coflow.Time
	heard       map[uint64]coflow.Time // each follower's last answer
	snapshots   map[uint64]coflow.Time // when the snapshot on its way to a follower counts as lost

	confirming uint64 // the round of Confirm that is in flight, or zero

	// Entries have a connection of their own, which may fail while heartbeats pass.
	advanced coflow.Time       // when an entry was last committed, or none waited for that
	intake   map[uint64]intake // by follower

	transferee   uint64 // raft.None unless a transfer is under way
	transferEnds coflow.Time
}

// An intake is how far a follower has come with the leader's entries.
type intake struct {
	acknowledged uint64
	busyAt       coflow.Time // when that index last rose, or the follower last said that it was writing
}

func (n *Node) startLeading() {
	n.leading = &leaderState{
		term: n.log.state.Term, began: n.running, heartbeatAt: n.running + heartbeatPeriod,
		heard: map[uint64]coflow.Time{}, snapshots: map[uint64]coflow.Time{},
		advanced: n.running, intake: map[uint64]intake{},
	}
}

// stopLeading tells the followers if there is no successor, since they may still hear a leader that cannot hear them.
func (n *Node) stopLeading() {
	if n.leading.term == n.log.state.Term {
		for _, m := range n.log.roster.Voters {
			if m.Name != n.cfg.Self.Name {
				n.send(m, Message{Resigned: n.leading.term})
			}
		}
	}
	n.leading = nil
	n.standAt = n.running + ElectionTimeout
}

func (n *Node) tickLeader() {
	l := n.leading
	if n.running < l.heartbeatAt {
		return
	}
	l.heartbeatAt = n.running + heartbeatPeriod
	if n.log.state.Commit == n.log.last.Index {
		l.advanced = n.running
	}
	heard, fed := n.countFollowers()
	needed := Majority(len(n.log.roster.Voters)) - 1
	if fed < needed && heard >= needed {
		n.starvingUntil = n.running + giveWayFor
	}
	// A leader that cannot replicate still serves reads and leases, so it stays unless the others are a majority.
	if heard < needed || fed < needed && heard > needed {
		// The library looks for its quorum only once in a timeout, so it could take two to notice.
		for n.raft.BasicStatus().RaftState == raft.StateLeader {
			n.raft.Tick()
		}
		return
	}
	n.raft.Tick()
	if l.confirming != 0 && len(n.log.roster.Voters) == 1 {
		n.Confirm(n.now, l.confirming) // The library looks at a round only when a follower answers, and the last one has left.
	}
	for _, id := range slices.Sorted(maps.Keys(l.snapshots)) {
		if n.running >= l.snapshots[id] {
			delete(l.snapshots, id)
			n.raft.ReportSnapshot(id, raft.SnapshotFailure) // The library ignores this if the snapshot has been acknowledged.
		}
	}
	if n.running >= l.transferEnds {
		l.transferee = raft.None
	}
	n.transferWhenIdle()
	n.pledgeIfOneIsAbsent()
}

// countFollowers returns how many other voters answer, and how many of those also get the entries that wait for them.
func (n *Node) countFollowers() (heard, fed int) {
	l := n.leading
	for _, m := range n.log.roster.Voters {
		id := RaftID(m.Name)
		if id != n.id && n.running >= max(l.began, l.heard[id])+ElectionTimeout/2 && n.cfg.HasUnread(m.Name) {
			n.excuseSilence(id)
		}
		if id == n.id || n.running >= max(l.began, l.heard[id])+ElectionTimeout {
			continue
		}
		heard++
		patience := starvedAfter
		if _, sending := l.snapshots[id]; sending {
			patience += snapshotTimeout(n.log.snapshot)
		}
		if in := l.intake[id]; in.acknowledged > n.log.state.Commit || n.running < max(l.advanced, in.busyAt)+patience {
			fed++
		}
	}
	return heard, fed
}

// excuseSilence counts a follower as heard, since this member has been too busy to read. The answer that it makes up for the
// library's own count acknowledges no entry and confirms no read.
func (n *Node) excuseSilence(id uint64) {
	n.leading.heard[id] = n.running
	_ = n.raft.Step(&raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: &id, To: &n.id, Term: &n.leading.term}) // It is from a voter.
}

// snapshotTimeout allows for 1 MB/s.
func snapshotTimeout(s *Snapshot) time.Duration {
	return time.Second + time.Duration(len(s.State))*time.Microsecond
}

// noteAnswer takes a follower's answer to a heartbeat or to entries.
func (l *leaderState) noteAnswer(m Message, now coflow.Time) {
	id := m.Raft.GetFrom()
	l.heard[id] = now
	in := l.intake[id]
	if m.Raft.GetType() == raftpb.MsgAppResp && !m.Raft.GetReject() && m.Raft.GetIndex() > in.acknowledged {
		l.intake[id] = intake{m.Raft.GetIndex(), now}
	} else if m.Writing {
		l.intake[id] = intake{in.acknowledged, now}
	}
}

func (l *leaderState) committed(e Entry, now coflow.Time) {
	l.advanced = now
	if e.Term == l.term {
		l.established = true
	}
	if e.Change != nil {
		l.began = now
	}
}

func (l *leaderState) awaitSnapshot(follower uint64, until coflow.Time) {
	if l != nil {
		l.snapshots[follower] = until
	}
}

// Leading returns the term that this member leads, once Output has handed over every earlier entry. Otherwise it is zero.
func (n *Node) Leading() uint64 {
	if n.leading == nil || !n.leading.established {
		return 0
	}
	return n.leading.term
}

// Writable says why this member cannot add to the log, if it cannot.
func (n *Node) Writable() error {
	if n.Leading() == 0 || n.leading.transferee != raft.None {
		return ErrNotLeader
	}
	if err := n.log.diskError(n.now); err != nil {
		return err
	}
	// The old quorum could commit later entries together with a change, and the guard would ask only the new one.
	if n.log.changing() {
		return ErrChanging
	}
	return nil
}

// Propose appends one or more commands, and returns the position of the first.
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
	first := Position{n.leading.term, n.log.last.Index + 1}
	err := n.raft.Step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: new(n.id), Entries: entries})
	if err != nil { // The library may still be in a transfer that this member has given up.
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
		n.leading.confirming = round
		n.raft.ReadIndex(binary.BigEndian.AppendUint64(nil, round))
		n.advance()
	}
}

func (n *Node) confirmReads(reads []raft.ReadState) {
	for _, read := range reads {
		n.out.Confirmed = binary.BigEndian.Uint64(read.RequestCtx)
		if n.leading != nil && n.leading.confirming == n.out.Confirmed {
			n.leading.confirming = 0
		}
	}
}

// Transfer begins to hand the leadership to another voter. It has failed if this member still leads after
// TransferTimeout.
func (n *Node) Transfer(now coflow.Time, transferee string) error {
	n.setTime(now)
	if n.leading == nil || n.leading.transferee != raft.None {
		return ErrNotLeader
	}
	n.leading.transferee = RaftID(transferee)
	n.leading.transferEnds = n.running + TransferTimeout
	n.transferWhenIdle()
	n.advance()
	return nil
}

// transferWhenIdle hands over once every entry is committed. Otherwise proposers would not learn their entries' outcomes.
func (n *Node) transferWhenIdle() {
	if n.leading != nil && n.leading.transferee != raft.None && n.log.state.Commit == n.log.last.Index {
		n.raft.TransferLeader(n.leading.transferee)
	}
}
