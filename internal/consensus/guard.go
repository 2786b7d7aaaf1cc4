package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// Raft trusts a member to remember its votes and the entries that it acknowledged. One that returns with an empty
// or old disk does not, and cannot tell. So at every start, before the library runs at all, a member
//
//  1. asks the others how far the cluster has come, until their answers prove a horizon: a term and a log that bound
//     all of its earlier votes and acknowledgements;
//  2. copies a log that reaches the horizon, unless its own does;
//  3. saves that log, and marks its vote in the horizon's term as used.
//
// From then on the member is as good as one that has forgotten nothing, and the library needs no special case.
// journal/decisions/why-recovery-is-safe.md has the argument, and docs/runbook.md the cases that recover.

// maxFetchTimeout bounds the wait for a Copy, which doubles each time that none comes.
const maxFetchTimeout = 4 * time.Second

var errInquiring = errors.New("it is asking the other members whether its disk is current")

// genesis is where the log of a new cluster begins.
var genesis = Position{Term: 1, Index: 1}

// A horizon bounds every vote and acknowledgement that a member can have given before its start.
type horizon struct {
	term uint64
	last Position
}

// Fetch asks for the log that follows a committed entry.
type Fetch struct{ After Position }

// A Copy answers a Fetch with the rest of the sender's log, or with all of it if that does not pass through the entry.
type Copy struct {
	Snapshot     *Snapshot
	Entries      []Entry
	Term, Commit uint64
}

// A guard is the state of a member that does not know yet whether its disk is current.
type guard struct {
	poll
	began   coflow.Time
	waiting error    // why the member takes no part yet
	origin  Origin   // of the life in which it is to take part, or zero if it knows none
	horizon *horizon // nil until one is proved
	saving  bool     // The third step has begun.

	pledged *Answer // the last that has repeated a pledge of this member's

	calledAt map[string]bool // the addresses at which the others have reached this process
	copies   poll            // only for its answers, which are those that mayBeCopy has set aside

	fetchAt      coflow.Time
	fetchTimeout time.Duration
}

func newGuard(now coflow.Time, members ...[]Member) *guard {
	return &guard{
		poll:  poll{members: Merge(members...), askAt: now, restartSeen: now},
		began: now, waiting: errInquiring, calledAt: map[string]bool{}, fetchTimeout: ElectionTimeout,
	}
}

func (n *Node) tickGuard() {
	if n.ask(&n.guard.poll) {
		n.recover()
	}
}

func (n *Node) receiveGuarded(m Message) {
	g := n.guard
	switch {
	case m.Answer != nil:
		if m.Answer.Pledge != nil {
			g.pledged = m.Answer
		}
		n.takeAnswer(m)
		g.members = Merge(g.members, m.Answer.Members, m.Answer.Latest.Voters)
		n.recover()
	case m.Copy != nil:
		if !m.Origin.Differs(g.origin) {
			n.adopt(m.Copy)
		}
	case m.Raft.GetType() == raftpb.MsgPreVote && Includes(g.members, m.From.Name):
		// A candidate at an unknown address may be a copy of that member, and must not be asked in its place.
	default: // The cluster may have outgrown the configuration. Its leader then calls, and is worth asking.
		g.members = Merge(g.members, []Member{m.From})
	}
}

// recover takes the guard's steps as far as the answers allow.
func (n *Node) recover() {
	g := n.guard
	if g.saving {
		return
	}
	// Another member may have counted this one's old acknowledgements, and then restarted and lost its disk. So only the
	// answers to inquiries that left after the last restart was seen are sure to reflect what that member committed.
	self, all := n.describe(), g.heard(n.now, g.restartSeen)
	origin, err := n.chooseOrigin(self, all)
	if err != nil {
		g.horizon, g.waiting = nil, err
		return
	}
	if origin != 0 && origin != g.origin {
		g.origin, g.horizon = origin, nil
	}
	heard := withoutStrays(self, within(origin, self.Name, all))
	if err := n.checkStrayed(self, heard); err != nil {
		n.Disown(err)
		return
	}
	if err := n.checkDisplaced(self, heard); err != nil {
		g.horizon, g.waiting = nil, err
		return
	}
	h, err := n.proveHorizon(self, heard)
	if err != nil && len(within(origin, self.Name, all)) < len(all) {
		err = fmt.Errorf("%w; %w", err, errLives(append(all, self)))
	}
	// Each horizon is safe by itself, so the nearest counts: a farther one may end in entries that have since been lost.
	if err == nil && (g.horizon == nil || h.last.Before(g.horizon.last)) {
		g.horizon = &h
	}
	switch {
	case g.horizon == nil:
		g.waiting = n.explainCopies(err)
	case g.horizon.last == Position{}: // Nobody has a log, so the cluster is new.
		n.restore(&Snapshot{Position: genesis, Origin: n.newOrigin(), Roster: Roster{Index: genesis.Index, Voters: n.cfg.Members}})
		n.rejoin(genesis.Term)
	case n.log.last.Before(g.horizon.last):
		g.waiting = fmt.Errorf("it is catching up to entry %d of term %d", g.horizon.last.Index, g.horizon.last.Term)
		n.fetch(heard)
	default:
		n.rejoin(g.horizon.term)
	}
}

// proveHorizon tries the proofs of journal/decisions/why-recovery-is-safe.md in turn, and last the operator's word.
func (n *Node) proveHorizon(self Answer, heard []Answer) (horizon, error) {
	h, err := horizonFrom(self, heard, n.guard.began)
	if err == nil {
		err = cmp.Or(n.checkGrowth(self, heard, h), n.checkLostEnd(heard))
	}
	if err == nil {
		return h, nil
	}
	if notice := witnessed(heard); notice != nil {
		return horizon{max(h.term, notice.Term), notice.Last}, nil
	}
	if pledged, proved := n.pledged(heard, h); proved {
		return pledged, nil
	}
	if n.cfg.TrustDisk && self.Last != (Position{}) {
		return horizon{self.Term, self.Last}, n.awaitNoticeExpiry(heard)
	}
	return h, err
}

// horizonFrom draws a horizon from the answers to a member that started at began, or says why they do not suffice.
func horizonFrom(self Answer, heard []Answer, began coflow.Time) (horizon, error) {
	newest := newestOf(self, heard)
	h := horizon{self.Term, newest.Last}
	for _, a := range heard {
		h.term = max(h.term, a.Term)
	}
	if h.last == (Position{}) {
		if err := mayForm(self, heard); err != nil {
			return h, err
		}
	}
	// While a change is not known to be committed, either roster may be the one in force.
	for _, voters := range [][]Member{newest.Members, newest.Latest.Voters} {
		if err := checkQuorums(self.Name, voters, heard, h.term, began); err != nil {
			return h, err
		}
	}
	return h, nil
}

// newestOf returns the answer with the most up-to-date log.
func newestOf(newest Answer, heard []Answer) Answer {
	for _, a := range heard {
		if newest.Last.Before(a.Last) {
			newest = a
		}
	}
	return newest
}

// checkLostEnd keeps a member whose log is known to have lost its end from going on with others that may have too.
func (n *Node) checkLostEnd(heard []Answer) error {
	voters := n.log.latest.Voters
	var running int
	for _, a := range heard {
		if a.CaughtUp && Includes(voters, a.Name) {
			running++
		}
	}
	if n.cfg.LostEnd && running < Majority(len(voters)) {
		return errors.New("its log is damaged at the end, so it waits until a majority runs without it")
	}
	return nil
}

// mayForm says why members without a log should not make a new cluster, even if all of them have answered.
func mayForm(self Answer, heard []Answer) error {
	for _, a := range heard {
		if Includes(self.Members, a.Name) && Names(a.Members) != Names(self.Members) {
			return fmt.Errorf("no cluster can form: this member is configured with %s, and %s with %s", Names(self.Members), a.Name, Names(a.Members))
		}
	}
	return nil
}

// checkQuorums returns nil if every quorum of voters that self was ever part of has another member among those heard,
// who remembers what that quorum did. The term is the highest that was heard of.
func checkQuorums(self string, voters []Member, heard []Answer, term uint64, began coflow.Time) error {
	var silent []Member
	var doubtful int // how many of those who answered are still checking their own disks
	led := false
	votesExpired := true
	for _, v := range voters {
		a := answerOf(heard, v.Name)
		switch {
		case v.Name == self:
		case a == nil:
			silent = append(silent, v)
		case !a.CaughtUp:
			doubtful++
		default:
			led = led || a.Role == Leader && a.Term == term
			votesExpired = votesExpired && a.Asked > began+VoteWindow*9/8 // The extra eighth allows for clocks that run apart.
		}
	}
	if len(silent) == 0 {
		return nil
	}
	// Any entry that was committed with this member's help is held by at least this many others.
	holders := Majority(len(voters))
	if Includes(voters, self) {
		holders--
	}
	// The leader must be heard as well: it goes on counting this member for entries that are not committed yet.
	if len(silent)+doubtful < holders && led && votesExpired {
		return nil
	}
	return fmt.Errorf("it cannot tell whether its disk is current until it hears from %s", Names(silent))
}

// fetch asks for a log that reaches the horizon, from whoever has the newest.
func (n *Node) fetch(heard []Answer) {
	g := n.guard
	if n.now < g.fetchAt {
		return
	}
	source := newestOf(Answer{}, heard)
	if source.Last.Before(g.horizon.last) {
		return
	}
	g.fetchAt = n.now + g.fetchTimeout
	g.fetchTimeout = min(2*g.fetchTimeout, maxFetchTimeout)
	after := n.log.position(n.log.state.Commit)
	if isOnlyVoter(n.cfg.Self.Name, n.log.latest) { // It may have gone on alone, in a term that the cluster has had too.
		after = Position{}
	}
	for _, m := range g.members { // A member may be known by more than one address.
		if m.Name == source.Name {
			n.send(m, Message{Fetch: &Fetch{After: after}})
		}
	}
}

func (n *Node) sendCopy(m Message) {
	c := &Copy{Term: n.log.state.Term, Commit: n.log.state.Commit}
	after := m.Fetch.After
	if !n.log.holds(after) {
		c.Snapshot = n.log.snapshot
		after = c.Snapshot.Position
	}
	c.Entries = n.log.entriesAfter(after.Index)
	n.send(m.From, Message{ReplyTo: m.Incarnation, Copy: c})
}

// adopt replaces this member's log with another member's. That is safe whether or not the other leads: each log is a prefix of
// some leader's, and one that is more up to date than this member's holds all the committed entries that its own did.
func (n *Node) adopt(c *Copy) {
	g := n.guard
	copied := Disk{Entries: c.Entries}
	if c.Snapshot != nil {
		copied.Snapshot = *c.Snapshot
	}
	if g.saving || g.horizon == nil || copied.Last().Before(g.horizon.last) {
		return
	}
	if c.Snapshot != nil {
		n.restore(c.Snapshot)
	}
	n.log.append(c.Entries)
	n.log.commit(c.Commit)
	n.rejoin(max(g.horizon.term, c.Term))
}

// rejoin takes the third step. A vote for itself, in a term in which it will not stand, is a vote that nobody gets.
func (n *Node) rejoin(term uint64) {
	if term > n.log.state.Term || n.log.state.Vote == raft.None || n.log.state.Vote == Refounded {
		n.log.vote(max(term, n.log.state.Term), n.id)
	}
	n.log.state.Witnesses = nil
	n.inheritPledge(n.guard.pledged)
	n.guard.saving = true
	n.log.whenDurable(func() {
		if n.guard != nil {
			n.startRaft()
		}
	})
}
