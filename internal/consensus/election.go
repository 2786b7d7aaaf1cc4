package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// Left to itself, the library would campaign after a random time of one to two election timeouts. So a follower is never
// ticked, and is told instead when to forget its leader and when to campaign.
// That makes a failover take one timeout, and the same on every run.
const (
	// firstTurn lets the other followers, who heard the last heartbeat moments later, forget the leader too.
	firstTurn = 3 * time.Millisecond
	// stagger separates the members' turns to stand, so that votes seldom split.
	stagger = 25 * time.Millisecond

	// VoteWindow is how long a candidate counts a vote, from the request that it answers. The guard waits it out when a
	// member is silent, so that no campaign can still count a forgotten vote.
	VoteWindow = time.Second
	// askAgainAfter renews the requests well within VoteWindow, so that a vote may take longer than that to reach a slow disk.
	askAgainAfter = VoteWindow / 4
)

// election decides when this member stands, and whose pre-votes it grants. Its times are on the running clock, except
// for those of the campaign.
type election struct {
	role       raft.StateType
	leader     uint64 // raft.None if there is none
	lastLeader uint64 // This member is probably gone, so it gets no turn.
	ledTerm    uint64 // the last term that was seen to have a leader
	resigned   uint64 // the last term whose leader said that it has stepped down

	// The leader of goneTerm seems to have died. Until goneUntil, its messages are taken for some that it sent before.
	goneTerm  uint64
	goneUntil coflow.Time

	patience patience
	standAt  coflow.Time // when the leader is forgotten and the turns begin
	retryAt  coflow.Time // when a pre-vote may be repeated

	// Until its last vote is on disk and has had time to make a leader, a member neither stands nor grants a
	// pre-vote. Otherwise each election on slow disks would be cut short by the next.
	unwrittenVotes int
	settleAt       coflow.Time

	campaign
}

// A campaign is this member's latest request for votes. Its times are on the monotonic clock.
type campaign struct {
	requests []*raftpb.Message
	asked    coflow.Time
	votes    []Message // The library gets them only once they are a majority, since it would count them for good.
}

// noteRequest keeps a request for a vote that is being sent.
func (n *Node) noteRequest(m *raftpb.Message) {
	if len(n.requests) > 0 && n.requests[0].GetTerm() != m.GetTerm() {
		n.campaign = campaign{}
	}
	n.requests = append(n.requests, m)
	n.asked = n.now
}

func (n *Node) askAgain() {
	if n.role != raft.StateCandidate || n.unwrittenVotes > 0 || n.now < n.asked+askAgainAfter {
		return
	}
	requests := n.requests
	n.requests = nil
	for _, m := range requests {
		n.dispatch(m)
	}
}

// countVote takes a vote for this member, and reports whether it completes a majority of recent ones. The library has
// then been given the others.
func (n *Node) countVote(vote Message) bool {
	voters := n.log.roster.Voters
	if vote.Raft.GetTerm() != n.log.state.Term || n.now > vote.Asked+VoteWindow || !Includes(voters, vote.From.Name) {
		return false
	}
	n.votes = slices.DeleteFunc(n.votes, func(v Message) bool {
		return v.From.Name == vote.From.Name || v.Raft.GetTerm() != n.log.state.Term || n.now > v.Asked+VoteWindow
	})
	if len(n.votes)+2 < Majority(len(voters)) { // The two are this vote and the member's own.
		n.votes = append(n.votes, vote)
		return false
	}
	for _, v := range n.votes {
		_ = n.raft.Step(v.Raft) // Step refuses only answers from members that have been removed.
	}
	n.votes = nil
	return true
}

func (n *Node) settled() bool { return n.unwrittenVotes == 0 && n.running >= n.settleAt }

// turn returns when this member may first stand. The voters go in order of name.
func (n *Node) turn() coflow.Time {
	at := n.standAt + firstTurn
	for _, m := range n.log.roster.Voters {
		if m.Name < n.cfg.Self.Name && RaftID(m.Name) != n.lastLeader {
			at += stagger
		}
	}
	return at
}

func (n *Node) electionDue() coflow.Time {
	if n.leader != raft.None {
		return n.standAt
	}
	return max(n.turn(), n.retryAt)
}

// tickElection repeats a pre-vote until it succeeds. A pre-vote changes no term, and this member may have the only log
// that can win.
func (n *Node) tickElection() {
	n.expireLeader()
	n.askAgain()
	if n.running < max(n.turn(), n.retryAt) {
		return
	}
	n.retryAt = n.running + RetryPeriod
	if n.settled() && n.Problem() == nil {
		must(n.raft.Campaign())
	}
}

// expireLeader frees a follower to vote for others. The library refuses that while it still believes in a leader.
func (n *Node) expireLeader() {
	if n.leading == nil && n.leader != raft.None && n.running >= n.standAt {
		must(n.raft.ForgetLeader())
	}
}

// heardFrom notes a message of the present term, after the library has seen it.
func (n *Node) heardFrom(m Message) {
	switch m.Raft.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgSnap:
		isLate := n.running < n.goneUntil && m.Raft.GetTerm() == n.goneTerm
		if m.Raft.GetTerm() != n.resigned && !isLate {
			n.standAt = n.running + n.patience.hear(n.running)
		}
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		if n.leading != nil {
			n.leading.noteAnswer(m, n.running)
		}
	}
}

func (n *Node) leaderResigned(term uint64) {
	if term == n.log.state.Term && term != n.resigned {
		n.resigned = term
		n.standAt = n.running
		n.expireLeader()
	}
}

// Refused says that nothing listens at a member's address. If that is the leader, its process has ended, and there is no need
// to wait for its silence. A mistake costs nothing unless a majority makes it, since the others refuse this member's pre-vote.
func (n *Node) Refused(now coflow.Time, by Member) {
	n.setTime(now)
	n.refusedBy, n.refusedAt = by, n.running
	if n.raft != nil && n.leading == nil && n.leader != raft.None && n.Leader() == by {
		n.goneTerm, n.goneUntil = n.log.state.Term, n.running+lateGap
		n.standAt = n.running
		n.expireLeader()
		n.advance()
	}
}

// admitToElection reports whether the library should see a message.
func (n *Node) admitToElection(from *peer, m Message) bool {
	switch m.Raft.GetType() {
	case raftpb.MsgPreVote:
		n.expireLeader()
		return n.settled() && !n.precedes(from.Name, Position{m.Raft.GetLogTerm(), m.Raft.GetIndex()})
	case raftpb.MsgVote:
		n.expireLeader()
		from.campaignTerm = m.Raft.GetTerm()
		from.campaigner = m.Incarnation
		from.campaignAsked = m.Asked
	case raftpb.MsgVoteResp:
		return m.Raft.GetReject() || n.countVote(m)
	}
	return true
}

// precedes breaks the tie between two candidates with equal logs, who would each grant the other's pre-vote and then split
// the vote. It does so only at first, because the member that it favours may be unable to win.
func (n *Node) precedes(rival string, log Position) bool {
	return n.role == raft.StatePreCandidate && n.cfg.Self.Name < rival && log == n.log.last && n.running < n.standAt+ElectionTimeout
}

// recordVote saves the library's term and vote. Each election that fails doubles the timeout of the next. The others'
// disks may be as slow as this member's, so the timeout also allows for two such writes.
func (n *Node) recordVote(term, candidate uint64) {
	cast := candidate != raft.None && (term != n.log.state.Term || candidate != n.log.state.Vote)
	n.log.vote(term, candidate)
	if !cast {
		return
	}
	n.unwrittenVotes++
	began := n.running
	n.log.whenDurable(func() {
		failed := max(term-min(n.ledTerm, term), 1) - 1
		n.unwrittenVotes--
		n.settleAt = n.running + ElectionTimeout/2
		n.standAt = n.running + max(ElectionTimeout<<min(failed, 3), 2*min(n.running-began, stalledWrite))
	})
}

func (n *Node) changeRole(role raft.StateType, leader uint64) {
	n.role = role
	n.leader = leader
	if leader != raft.None {
		n.lastLeader = leader
		n.ledTerm = n.log.state.Term
	}
	switch {
	case role == raft.StateLeader:
		n.startLeading()
	case n.leading != nil:
		n.stopLeading()
	}
}
