package consensus

import (
	"errors"
	"fmt"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// Raft trusts a member to remember its votes and the entries that it acknowledged. One that returns with an empty
// or old disk does not, and cannot tell. So at every start, before the library runs at all, a member
//
//  1. asks the others how far the cluster has come, until their answers prove a horizon: a term and a log that bound
//     all that it can have promised;
//  2. copies a log that reaches the horizon, unless its own does;
//  3. saves that, with its vote in the horizon's term spent.
//
// From then on it has kept every promise that it can have made, and the library needs no special case.
// docs/recovery.md has the argument, and the mixes of absent and forgetful members that recover.

// longestFetch bounds the patience for a copy, which doubles each time that none comes.
const longestFetch = 4 * time.Second

var errInquiring = errors.New("it is asking the other members whether its disk is current")

// A horizon bounds all that a member can have promised before its start.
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

type guard struct {
	poll
	began   coflow.Time
	waiting error    // why the member takes no part yet
	horizon *horizon // nil until one is proved
	saving  bool     // the third step has begun

	fetchAt       coflow.Time
	fetchPatience time.Duration
}

func newGuard(now coflow.Time, members ...[]Member) *guard {
	return &guard{
		poll:  poll{members: Merge(members...), askAt: now, restartSeen: now},
		began: now, waiting: errInquiring, fetchPatience: Silence,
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
		g.take(n.now, m)
		g.members = Merge(g.members, m.Answer.Members, m.Answer.Latest.Voters)
		n.recover()
	case m.Copy != nil:
		n.adopt(m.Copy)
	default: // the cluster may have outgrown the configuration, and then its leader calls
		g.members = Merge(g.members, []Member{m.From})
	}
}

// recover takes the guard's steps as far as the answers allow.
func (n *Node) recover() {
	g := n.guard
	if g.saving {
		return
	}
	h, err := n.proveHorizon()
	// Each horizon is safe by itself, so the nearest counts: a farther one may end in entries that have since been lost.
	if err == nil && (g.horizon == nil || h.last.Before(g.horizon.last)) {
		g.horizon = &h
	}
	switch {
	case g.horizon == nil:
		g.waiting = err
	case g.horizon.last == Position{}: // nobody has a log, so the cluster is new
		genesis := Position{Term: 1, Index: 1}
		n.restore(&Snapshot{Position: genesis, Roster: Roster{Index: genesis.Index, Voters: n.cfg.Members}})
		n.rejoin(genesis.Term)
	case n.log.last.Before(g.horizon.last):
		g.waiting = fmt.Errorf("it is catching up to entry %d of term %d", g.horizon.last.Index, g.horizon.last.Term)
		n.fetch()
	default:
		n.rejoin(g.horizon.term)
	}
}

func (n *Node) proveHorizon() (horizon, error) {
	g, self := n.guard, n.describe()
	// A member that has lost its disk since this one's start may have made more promises before it did. Only answers
	// to inquiries that left after it was seen to be back are sure to reflect them.
	heard := g.heard(n.now, g.restartSeen)
	h, err := reckon(self, heard, g.began, n.now)
	if err == nil {
		return h, nil
	}
	if farewell := witnessed(heard); farewell != nil {
		return horizon{max(h.term, farewell.Term), farewell.Last}, nil
	}
	if n.cfg.TrustDisk && self.Last != (Position{}) {
		return horizon{self.Term, self.Last}, n.outlastFarewell(heard)
	}
	return h, err
}

// reckon draws a horizon from the answers to a member that started at began, or says why they do not suffice.
func reckon(self Answer, heard []Answer, began, now coflow.Time) (horizon, error) {
	h, newest := horizon{self.Term, self.Last}, self
	for _, a := range heard {
		h.term = max(h.term, a.Term)
		if h.last.Before(a.Last) {
			h.last = a.Last
			newest = a
		}
	}
	if h.last == (Position{}) {
		if err := mayForm(self, heard, now-began); err != nil {
			return h, err
		}
	}
	// While a change is not known to be committed, either roster may be the one in force.
	for _, voters := range [][]Member{newest.Members, newest.Latest.Voters} {
		if err := suffice(self.Name, voters, heard, h.term, began); err != nil {
			return h, err
		}
	}
	return h, nil
}

// mayForm says why members without a log should not make a new cluster, even if all of them have answered.
func mayForm(self Answer, heard []Answer, uptime time.Duration) error {
	if len(self.Members) == 1 && uptime < Silence {
		return errInquiring // its cluster may have grown since it was configured, and then the leader will call
	}
	for _, a := range heard {
		if Includes(self.Members, a.Name) && Names(a.Members) != Names(self.Members) {
			return fmt.Errorf("no cluster can form: this member is configured with %s, and %s with %s", Names(self.Members), a.Name, Names(a.Members))
		}
	}
	return nil
}

// suffice returns nil if every quorum of voters that self was ever part of has another member among those heard, who
// remembers what that quorum did. The term is the highest that was heard of.
func suffice(self string, voters []Member, heard []Answer, term uint64, began coflow.Time) error {
	var silent []Member
	var doubtful int
	led, votesExpired := false, true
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
			votesExpired = votesExpired && a.Asked > began+VoteWindow*9/8 // which allows for clocks that run apart
		}
	}
	if len(silent) == 0 {
		return nil
	}
	// Whatever was committed with this member's help, so many others hold too.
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
func (n *Node) fetch() {
	g := n.guard
	if n.now < g.fetchAt {
		return
	}
	var donor Answer
	for _, a := range g.heard(n.now, g.restartSeen) {
		if donor.Last.Before(a.Last) {
			donor = a
		}
	}
	if donor.Last.Before(g.horizon.last) {
		return
	}
	g.fetchAt = n.now + g.fetchPatience
	g.fetchPatience = min(2*g.fetchPatience, longestFetch)
	for _, m := range g.members { // it may be known by more than one address
		if m.Name == donor.Name {
			n.send(m, Message{Fetch: &Fetch{After: n.log.position(n.log.state.Commit)}})
		}
	}
}

func (n *Node) sendCopy(m Message) {
	c, after := &Copy{Term: n.log.state.Term, Commit: n.log.state.Commit}, m.Fetch.After
	if !n.log.holds(after) {
		c.Snapshot = n.log.snapshot
		after = c.Snapshot.Position
	}
	c.Entries = n.log.entriesAfter(after.Index)
	n.send(m.From, Message{ReplyTo: m.Incarnation, Copy: c})
}

// adopt takes another member's log for its own. That is safe whether or not the other leads: each log is a prefix of
// some leader's, and one that is more up to date than this member's holds all the committed entries that its own did.
func (n *Node) adopt(c *Copy) {
	g, copied := n.guard, Disk{Entries: c.Entries}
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
	if term > n.log.state.Term || n.log.state.Vote == raft.None {
		n.log.vote(max(term, n.log.state.Term), n.id)
	}
	n.log.state.Witnesses = nil
	n.guard.saving = true
	n.log.whenDurable(func() {
		if n.guard != nil {
			n.startRaft()
		}
	})
}
