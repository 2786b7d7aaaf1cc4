package consensus

import (
	"cmp"
	"errors"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// longestStep is the most that Node.running advances between two calls. Due asks for calls that are far closer together,
// so a longer gap was a pause. A member that was itself paused has no evidence that the others were silent meanwhile.
const longestStep = 4 * heartbeatPeriod

// For each largeState bytes in a snapshot, the log grows by another Config.SnapshotBytes before the next snapshot.
const largeState, hugeState = 4 << 20, 32 << 20

var (
	errStopped   = errors.New("it is stopping")
	errStaleDisk = errors.New("its disk lacks entries that it had acknowledged: restart it without --trust-disk")
	errNotVoter  = errors.New("it has not been added to the cluster, or has been removed")
)

// A Node is one run of one member. After each call that takes the time, do what Output says.
//
// A Node goes through three phases: it checks its disk, takes part in Raft, and shuts down. Each phase has a field that
// is nil in the others: guard, raft and shutdown.
type Node struct {
	cfg Config
	id  uint64
	log storage
	out Output

	began   coflow.Time // when the run did
	now     coflow.Time // the monotonic clock, for bounds on which safety rests
	running coflow.Time // the same without this member's own pauses, for judging the others' silence

	guard    *guard
	raft     *raft.RawNode
	shutdown *shutdown
	halted   error // why the member takes no part, once it has left the raft phase

	election
	leading       *leaderState // nil unless this member is the leader
	starvingUntil coflow.Time  // This member does not stand before then, since its entries have not been getting through.

	pledge         *ownPledge  // nil unless this member is bound by one
	noPledgeBefore coflow.Time // on the running clock
	refusedBy      Member      // as of the last call of Refused
	refusedAt      coflow.Time

	memo       Memo
	memoRoster Roster     // the roster that reviseMemo saw last
	loneStart  *loneStart // nil unless this run began as the only voter
	refounded  bool       // as in Answer
	trusted    bool       // likewise
	disowned   error      // see Disown

	peers     map[uint64]*peer // whoever has been heard from, by RaftID
	applied   uint64           // the last index that Output has handed over
	capturing bool             // A Capture has not come back to Compact yet.
}

// A peer is what a member remembers of another for the length of its own run.
type peer struct {
	Member
	heardAt coflow.Time // on the running clock
	// The peer's latest request for a vote was for this term, and came from this incarnation, at this time on its clock.
	campaignTerm, campaigner uint64
	campaignAsked            coflow.Time
	listed                   uint64 // as in the peer's latest request for a vote or a pre-vote
	// The peer last spoke for another life of the cluster at foreignAt.
	foreign   Origin
	foreignAt coflow.Time
	witnessState
}

// New starts a member from its disk, whose entries must follow its snapshot. The caller restores the state machine
// from that snapshot.
func New(now coflow.Time, cfg Config, disk Disk) *Node {
	n := &Node{cfg: cfg, id: RaftID(cfg.Self.Name), began: now, now: now, peers: map[uint64]*peer{}, applied: disk.Snapshot.Index}
	n.log.load(disk)
	n.refounded = n.log.state.Vote == Refounded
	n.trusted = cfg.TrustDisk && n.log.last != Position{}
	n.memoRoster = n.log.latest
	n.memo.Origin = cfg.Memo.Origin                                                                  // Even a memo that does not count must be replaced, if it is of another life.
	if cfg.Memo.Index >= n.log.latest.Index || cfg.Memo.Origin.Differs(n.origin()) && !n.refounded { // An older one is from before a refounding.
		n.memo = cfg.Memo
		n.memo.Removed = slices.DeleteFunc(slices.Clone(n.memo.Removed), func(m Member) bool { return !Includes(cfg.Members, m.Name) })
	}
	n.guard = newGuard(now, cfg.Members, n.memo.Voters, n.log.latest.Everyone(), n.log.roster.Voters)
	return n
}

func (n *Node) setTime(now coflow.Time) {
	n.running += min(now-n.now, longestStep)
	n.now = now
}

// Due returns when Tick should next be called.
func (n *Node) Due() coflow.Time {
	wait := heartbeatPeriod
	switch {
	case n.guard != nil:
		wait = n.guard.askAt - n.now
	case n.shutdown != nil:
		wait = n.shutdown.askAt - n.now
	case n.leading != nil:
		wait = n.leading.heartbeatAt - n.running
	case n.raft != nil:
		wait = n.electionDue() - n.running
	}
	if n.pledge != nil && n.raft != nil {
		wait = min(wait, n.pledge.askAt-n.now)
	}
	return n.now + min(max(wait, 0), heartbeatPeriod)
}

// Tick lets time pass. An early call does no harm.
func (n *Node) Tick(now coflow.Time) {
	n.setTime(now)
	switch {
	case n.guard != nil:
		n.tickGuard()
	case n.shutdown != nil:
		n.tickShutdown()
	case n.leading != nil:
		n.tickLeader()
	case n.raft != nil:
		n.tickElection()
	}
	n.tickPledge()
	n.advance()
}

// Receive takes a message from another member.
func (n *Node) Receive(now coflow.Time, m Message) {
	n.setTime(now)
	if m.ReplyTo != 0 && m.ReplyTo != n.cfg.Incarnation || n.disowned != nil {
		return
	}
	from := n.peer(m.From)
	from.heardAt = n.running
	if n.guard != nil {
		n.guard.calledAt[m.To.Address] = true
	}
	switch {
	case m.Origin.Differs(n.origin()):
		n.receiveForeign(from, m)
	case m.Inquiry != nil:
		n.answer(from, m)
	case m.Fetch != nil:
		n.sendCopy(m)
	case m.Notice != nil:
		from.takeNotice(m.Notice)
	case n.guard != nil:
		n.receiveGuarded(m)
	case n.shutdown != nil && m.Answer != nil:
		n.shutdown.take(n.now, m)
		n.tickShutdown()
	case n.raft != nil && m.Answer != nil:
		n.takeHoldersAnswer(from, m.Answer)
	case n.raft != nil && m.Pledge != nil:
		n.takePledge(from, m.Pledge)
	case n.ignores(from.Name):
	case n.raft != nil && m.Resigned != 0:
		n.leaderResigned(m.Resigned)
	case n.raft != nil && m.Raft != nil:
		n.receiveRaft(from, m)
	}
	n.checkCaller(m)
	n.tickPledge()
	n.advance()
}

// Written reports that the last Write is durable.
func (n *Node) Written(now coflow.Time) {
	n.setTime(now)
	changing := n.log.changing()
	n.log.endWrite()
	n.handleReady(nil, n.leading != nil && !changing) // A leader's own acknowledgement is treated as in receiveRaft.
}

// WriteAdvanced reports that the disk has finished one of the last Write's syncs, and so is not stuck.
func (n *Node) WriteAdvanced(now coflow.Time) {
	n.setTime(now)
	n.log.advancedAt = now
}

// IsAlone reports whether this member's disk may be the only one that a commit needs.
func (n *Node) IsAlone() bool { return min(len(n.log.roster.Voters), len(n.log.latest.Voters)) <= 1 }

// WriteFailed reports a failed attempt at the last Write. The caller goes on trying.
func (n *Node) WriteFailed(err error) { n.log.failure = err }

// Compact takes back a Capture that is on disk.
func (n *Node) Compact(snapshot *Snapshot) {
	n.capturing = false
	n.log.compact(snapshot)
}

// Output returns what has become due since the last call.
func (n *Node) Output() Output {
	// A new member can use only a snapshot that names it, so each change of members calls for one.
	due := n.log.grown >= n.snapshotAfter() || n.log.roster.Index > n.log.snapshot.Index
	if due && !n.capturing && n.applied > n.log.snapshot.Index {
		n.capturing = true
		n.log.grown = 0
		n.out.Capture = &Snapshot{Position: n.log.position(n.applied), Origin: n.log.snapshot.Origin, Roster: n.log.rosterAt(n.applied)}
	}
	out := n.out
	out.Write = n.log.beginWrite(n.now)
	if out.Write != nil {
		out.Memo = n.reviseMemo()
	}
	n.out = Output{}
	return out
}

// snapshotAfter is how much the log grows between snapshots. It rises with a large state, which would otherwise be
// written more often the more it costs to write. Beyond hugeState it rises more slowly, since the log is in memory.
func (n *Node) snapshotAfter() int64 {
	size := len(n.log.snapshot.State)
	return n.cfg.SnapshotBytes * int64(1+(min(size, hugeState)+max(size-hugeState, 0)/4)/largeState)
}

// Status describes this member.
func (n *Node) Status() Status {
	s := Status{
		Member: n.cfg.Self, Role: Follower, Leader: n.Leader().Name, Term: n.log.state.Term, Last: n.log.last,
		Origin: n.origin(), Applied: n.applied, Members: n.log.roster.Voters, CaughtUp: n.raft != nil,
	}
	if n.leading != nil {
		s.Role = Leader
	} else if n.role != raft.StateFollower {
		s.Role = Candidate
	}
	if len(s.Members) == 0 {
		s.Members = n.cfg.Members
	}
	if err := cmp.Or(n.Problem(), n.checkForeigners(), n.checkPledge()); err != nil {
		s.Problem = err.Error()
	}
	return s
}

// Problem says why this member cannot do its part, if it cannot.
func (n *Node) Problem() error {
	err := cmp.Or(n.halted, n.log.diskError(n.now))
	switch {
	case err != nil:
		return err
	case n.guard != nil:
		return n.guard.waiting
	case !Includes(n.log.roster.Voters, n.cfg.Self.Name):
		return errNotVoter
	case n.running < n.starvingUntil:
		return errStarving
	}
	return nil
}

// Roster returns the members as of the last entry known to be committed. It is empty until there is a log.
func (n *Node) Roster() Roster { return n.log.roster }

// FirstIndex returns where the log begins. A member that needs an earlier entry is sent the snapshot.
func (n *Node) FirstIndex() uint64 {
	first, err := n.log.memory.FirstIndex()
	must(err)
	return first
}

// Leader returns who leads as far as this member knows, or no name.
func (n *Node) Leader() Member {
	if n.leader == raft.None {
		return Member{}
	}
	return n.address(n.leader)
}

func (n *Node) peer(m Member) *peer {
	id := RaftID(m.Name)
	p := n.peers[id]
	if p == nil {
		p = new(peer)
		n.peers[id] = p
	}
	if p.Member != m {
		p.Member, p.listed = m, 0
	}
	return p
}

// address prefers the roster's address of a member to the one that the member has given. The library names only members
// of a roster and senders of messages, so one of the two is known.
func (n *Node) address(id uint64) Member {
	for _, members := range [][]Member{n.log.roster.Voters, n.log.roster.Learners} {
		for _, m := range members {
			if RaftID(m.Name) == id {
				return m
			}
		}
	}
	if p := n.peers[id]; p != nil {
		return p.Member
	}
	return Member{}
}

func (n *Node) send(to Member, m Message) {
	m.From = n.cfg.Self
	m.To = to
	m.Incarnation = n.cfg.Incarnation
	m.Origin = n.origin()
	n.out.Messages = append(n.out.Messages, m)
}

// startRaft ends the guard's phase.
func (n *Node) startRaft() {
	n.guard = nil
	n.raft = newRawNode(n.id, raftStorage{&n.log})
	n.election = election{ledTerm: n.log.state.Term}
	if len(n.log.roster.Voters) > 1 {
		n.standAt = n.running + ElectionTimeout
	} else if Includes(n.log.roster.Voters, n.cfg.Self.Name) && !n.log.changing() {
		n.loneStart = &loneStart{term: n.log.state.Term, roster: n.log.latest.Index}
	}
}

// Halt ends this member's part in Raft for the rest of its run. It goes on answering inquiries.
func (n *Node) Halt(reason error) {
	n.halted = reason
	n.guard = nil
	n.raft = nil
	n.leading = nil
	n.election = election{}
}

func (n *Node) receiveRaft(from *peer, m Message) {
	if err := n.checkRival(m); err != nil {
		n.Disown(err)
		return
	}
	kind := m.Raft.GetType()
	switch kind {
	case raftpb.MsgApp, raftpb.MsgSnap, raftpb.MsgVote, raftpb.MsgPreVote, raftpb.MsgTimeoutNow:
		if n.log.diskError(n.now) != nil { // The answers to these would pile up behind the stuck write.
			return
		}
	case raftpb.MsgHeartbeat:
		if m.Raft.GetTerm() >= n.log.state.Term && m.Raft.GetCommit() > n.log.last.Index {
			n.Halt(errStaleDisk)
			return
		}
	}
	if kind == raftpb.MsgVote || kind == raftpb.MsgPreVote {
		from.listed = m.Listed
	}
	if !n.admitToElection(from, m) {
		return
	}
	_ = n.raft.Step(m.Raft) // Step refuses only answers from members that have been removed.
	// An acknowledgement that commits entries makes the library tell each follower so, and each would answer that.
	// The next entry or heartbeat tells them for nothing. Only a change of members cannot wait for it.
	skipEmptyAppends := kind == raftpb.MsgAppResp && !m.Raft.GetReject() && !n.log.changing()
	n.handleReady(m.Snapshot, skipEmptyAppends)
	if m.Raft.GetTerm() == n.log.state.Term {
		n.heardFrom(m)
	}
}

func (n *Node) advance() { n.handleReady(nil, false) }

// handleReady does what the library wants. The snapshot is the one that it has just been offered, if any.
func (n *Node) handleReady(offered *Snapshot, skipEmptyAppends bool) {
	for n.raft != nil && n.raft.HasReady() {
		ready := n.raft.Ready()
		if !raft.IsEmptySnap(ready.Snapshot) {
			n.restore(offered)
		}
		n.log.appendRaft(ready.Entries)
		if !raft.IsEmptyHardState(ready.HardState) {
			n.recordVote(ready.GetTerm(), ready.GetVote())
			n.log.commit(ready.GetCommit())
		}
		if ready.SoftState != nil {
			n.changeRole(ready.RaftState, ready.Lead)
		}
		n.deliver(ready.CommittedEntries)
		n.confirmReads(ready.ReadStates)
		if len(ready.CommittedEntries) > 0 {
			n.transferWhenIdle()
		}
		for _, m := range ready.Messages {
			if !skipEmptyAppends || m.GetType() != raftpb.MsgApp || len(m.GetEntries()) > 0 {
				n.route(m)
			}
		}
	}
}

func (n *Node) restore(snapshot *Snapshot) {
	n.log.install(snapshot)
	n.applied = snapshot.Index
	n.out.Restore = snapshot
	n.out.Committed = nil
}

func (n *Node) deliver(committed []*raftpb.Entry) {
	before := len(n.out.Committed)
	n.out.Committed = appendFromRaft(n.out.Committed, committed)
	for _, e := range n.out.Committed[before:] {
		n.applied = e.Index
		if e.Change != nil {
			n.raft.ApplyConfChange(e.Change.toRaft())
		}
		if n.leading != nil {
			n.leading.committed(e, n.running)
		}
	}
}

// route sends one of the library's messages on its way, at once or when the disk has what it rests on.
func (n *Node) route(m *raftpb.Message) {
	switch m.GetType() {
	case raftpb.MsgStorageApply:
		for _, response := range m.GetResponses() {
			n.dispatch(response)
		}
	case raftpb.MsgStorageAppend:
		for _, response := range m.GetResponses() {
			// This one says only that the entries can be read back. See journal/decisions/raft-hears-of-a-write-early.md.
			if response.GetType() == raftpb.MsgStorageAppendResp {
				n.dispatch(response)
			} else {
				n.log.whenDurable(func() { n.dispatch(response) })
			}
		}
	case raftpb.MsgVote: // The guard relies on a candidate's disk to have every term in which the candidate may get votes.
		n.log.whenDurable(func() { n.dispatch(m) })
	default:
		n.dispatch(m)
	}
}

func (n *Node) dispatch(m *raftpb.Message) {
	if n.raft == nil {
		return
	}
	if m.GetTo() == n.id {
		_ = n.raft.Step(m) // Step refuses only a leader's own acknowledgement after its removal.
		return
	}
	to := n.address(m.GetTo())
	out := Message{Raft: m}
	switch m.GetType() {
	case raftpb.MsgSnap:
		out.Snapshot = n.log.snapshot
		n.leading.awaitSnapshot(m.GetTo(), n.running+snapshotTimeout(out.Snapshot))
	case raftpb.MsgHeartbeatResp:
		out.Writing = n.log.writing != nil
	case raftpb.MsgPreVote:
		out.Listed = n.listed()
	case raftpb.MsgVote:
		out.Listed = n.listed()
		out.Asked = n.now
		n.noteRequest(m)
	case raftpb.MsgVoteResp:
		// A candidate that has lost its disk may stand in the same term again, and must not count this vote then.
		candidate := n.peers[m.GetTo()]
		if candidate.campaignTerm != m.GetTerm() {
			return
		}
		out.ReplyTo = candidate.campaigner
		out.Asked = candidate.campaignAsked
	}
	if to.Name != "" {
		n.send(to, out)
	}
	if asker := n.peers[m.GetTo()]; asker != nil && asker.Member != to && n.mayHaveMoved(asker, m.GetType()) {
		n.send(asker.Member, out)
	}
}
