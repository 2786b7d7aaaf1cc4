package replica

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/raft"

	"github.com/shufflefair/shufflefair/internal/clock"
)

// Raft trusts a member to remember its votes and the entries that it acknowledged. One that returns with an empty
// or old disk does not, and cannot tell. So at every start a member asks the others how far the cluster had come,
// and then behaves as if it had promised all of that:
//
//   - until enough of them have answered, it neither follows nor votes;
//   - it treats its vote in the highest term that it heard of as spent, which also turns away older leaders;
//   - until its log is as new as the newest that it heard of, it does not stand, and backs only a log that new.

// voteWindow is how long a candidate counts votes. A member that cannot reach everyone waits a little longer than
// this after its start, so that no campaign can still be alive in which it cast a vote that nobody else knows of.
const voteWindow = time.Second

// Position is a place in the log.
type Position struct {
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
}

func (p Position) before(q Position) bool {
	return p.Term < q.Term || p.Term == q.Term && p.Index < q.Index
}

// horizon bounds all that a member can have promised before its start.
type horizon struct {
	term uint64
	last Position
}

// reckon draws a horizon from the members that answered an inquiry, or says why they do not suffice.
// The inquiry began uptime after self started. Members of a Status are the configured ones if its log names none.
func reckon(self Status, heard []Status, uptime time.Duration) (horizon, error) {
	h, voters := horizon{self.Term, self.Last}, self.Members
	for _, s := range heard {
		h.term = max(h.term, s.Term)
		if h.last.before(s.Last) {
			h.last, voters = s.Last, s.Members
		}
	}
	if h.last == (Position{}) && len(voters) == 1 && uptime < silence {
		return h, errInquiring // its cluster may have grown since it was configured, and then the leader will call
	}
	var silent []Member
	var doubtful int
	var led bool
	for _, v := range voters {
		i := slices.IndexFunc(heard, func(s Status) bool { return s.Name == v.Name })
		switch {
		case v.Name == self.Name:
		case i < 0:
			silent = append(silent, v)
		case h.last == Position{} && names(heard[i].Members) != names(voters):
			return h, fmt.Errorf("no cluster can form: this member is configured with %s, and %s with %s", names(voters), v.Name, names(heard[i].Members))
		case !heard[i].CaughtUp:
			doubtful++
		default:
			led = led || heard[i].Role == Leader && heard[i].Term == h.term
		}
	}
	if len(silent) == 0 {
		return h, nil
	}
	// Whatever was committed with this member's help, these many others hold too. One who has not forgotten it
	// must have answered, and the forgetful, this one among them, are a minority.
	witnesses, forgetful := majority(len(voters)), (len(voters)-1)/2
	if _, votes := find(voters, self.Name); votes {
		witnesses, forgetful = witnesses-1, max(forgetful-1, 0)
	}
	// The leader must be heard as well: it goes on counting this member for entries that are not committed yet.
	if len(silent)+min(doubtful, forgetful) < witnesses && led && uptime > voteWindow*9/8 {
		return h, nil
	}
	return h, fmt.Errorf("it cannot tell whether its disk is current until it hears from %s", names(silent))
}

// guard holds what a member has learnt since its start.
type guard struct {
	mu       sync.Mutex
	known    bool
	last     Position // the horizon's, once known
	caughtUp bool
	waiting  error    // why it is not known
	caller   []Member // the last leader that called, whom the configuration may not list
}

var errInquiring = errors.New("it is asking the other members whether its disk is current")

func (g *guard) mayFollow() error { return g.mayBack(Position{math.MaxUint64, math.MaxUint64}) }

func (g *guard) mayBack(candidate Position) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	switch {
	case g.caughtUp:
		return nil
	case g.waiting != nil:
		return g.waiting
	case !g.known:
		return errInquiring
	case candidate.before(g.last):
		return fmt.Errorf("it is catching up to entry %d of term %d", g.last.Index, g.last.Term)
	}
	return nil
}

func (g *guard) mayStand() error { return g.mayBack(Position{}) }

func (g *guard) calledBy(leader Member) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.known {
		g.caller = []Member{leader}
	}
}

// andCaller adds the last leader that called to members.
func (g *guard) andCaller(members []Member) []Member {
	g.mu.Lock()
	defer g.mu.Unlock()
	return merge(members, g.caller)
}

// learn takes the outcome of an inquiry. Each horizon is safe by itself, so the nearest counts: a farther one may
// be an uncommitted entry that has since been lost.
func (g *guard) learn(last Position, err error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	switch {
	case err == nil && (!g.known || last.before(g.last)):
		g.known, g.last, g.waiting = true, last, nil
	case !g.known:
		g.waiting = err
	}
}

// reach takes the end of the member's own log, and reports whether it has caught up.
func (g *guard) reach(own Position) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.caughtUp = g.caughtUp || g.known && !own.before(g.last)
	return g.caughtUp
}

// recollect runs the guard from the member's start until it has caught up.
func (r *Replica) recollect() {
	if r.cfg.TrustDisk && r.dir.last() != (Position{}) {
		r.cfg.Logger.Warn("trusting the disk without asking the other members; do not leave this on")
		r.guard.learn(r.dir.last(), nil)
	}
	began, asking := time.Now(), r.cfg.Members
	for !r.guard.reach(r.dir.last()) {
		uptime := time.Since(began)
		self := r.Status()
		heard := slices.DeleteFunc(r.dialer.inquire(r.ctx, r.guard.andCaller(merge(asking, self.Members)), r.cfg.Name), func(s Status) bool { return s.Role == Unreachable })
		for _, s := range heard {
			asking = merge(asking, s.Members)
		}
		h, err := reckon(self, heard, uptime)
		if err == nil && r.guard.mayFollow() != nil {
			err = r.assume(h)
		}
		r.guard.learn(h.last, err)
		if !r.guard.reach(r.dir.last()) && !clock.Pause(r.ctx, retryPeriod) {
			return
		}
	}
	r.cfg.Logger.Info("caught up with the cluster", "took", time.Since(began).Round(time.Millisecond))
}

// assume makes the library's state honour a horizon. If no member has a log, the cluster is new.
func (r *Replica) assume(h horizon) error {
	if h.last == (Position{}) {
		r.cfg.Logger.Info("forming a new cluster", "members", names(r.cfg.Members))
		return r.await(r.ctx, func() raft.Future { return r.raft.BootstrapCluster(configuration(r.cfg.Members)) })
	}
	// The vote is spent on a candidate that does not exist, and that no log can beat.
	return deliver(r, nil, raft.RPC{Command: &raft.RequestVoteRequest{
		RPCHeader: raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax, Addr: []byte("nobody")},
		Term:      h.term, LastLogTerm: math.MaxUint64,
	}}, new(raft.RequestVoteResponse))
}
