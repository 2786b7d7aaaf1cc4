package consensus

import (
	"fmt"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// When only a bare majority runs, the others cannot bound a restarted member's earlier votes and acknowledgements, because
// it may have made a quorum with the absent ones. So a member that stops gracefully gives a shutdown notice, which says
// where its log ends, to the rest of that majority. Those members are its witnesses. If they all repeat the notice to the
// member's next run, the notice is that run's horizon, whatever has become of the disk.
//
// Invariant: no run of the member takes part in Raft while all the witnesses would still repeat the notice to a later run.
// A witness repeats it only to the first run that asks, and every way past the guard either hears from some witness or
// waits until the notice has expired. Witnesses keep the notice only in memory, where it cannot be rolled back.

const (
	// NoticeLife is how long a witness repeats a shutdown notice. It allows for a reboot.
	NoticeLife = 5 * time.Minute
	// absentAfter is how long a member that is shutting down waits for another before it counts that one as absent.
	absentAfter = ElectionTimeout
	// WitnessTimeout is how long it waits instead for one without which it can give no notice.
	WitnessTimeout = 2 * time.Second
)

// A ShutdownNotice says that a run of a member has given its last vote and acknowledgement.
type ShutdownNotice struct {
	Incarnation uint64
	Term        uint64
	Last        Position
	Roster      uint64 // the roster's index. Any change of members needs a witness, which then voids the notice.
	Witnesses   []Member
	Nonce       Nonce // from the recipient's Answer
}

// A Nonce ties a notice to an Answer from its witness, so that a notice which is delayed cannot outlive the next run.
type Nonce struct {
	Runs        uint64      // how many runs of the asker the witness had seen
	Withdrawals uint64      // and how many of its withdrawals of a pledge
	Issued      coflow.Time // on the witness's clock
}

// A witnessState is what a witness remembers of one other member.
type witnessState struct {
	incarnation uint64 // of its latest inquiry
	runs        uint64 // rises whenever the incarnation changes
	notice      *ShutdownNotice
	pledge      *Pledge
	withdrawals uint64
}

// noteIncarnation takes the incarnation that sent an inquiry, and reports whether the member has restarted.
func (w *witnessState) noteIncarnation(incarnation uint64) bool {
	if incarnation == w.incarnation {
		return false
	}
	w.incarnation = incarnation
	w.runs++
	return true
}

func (w *witnessState) takeNotice(notice *ShutdownNotice) {
	if notice.Nonce.Runs == w.runs {
		w.notice = notice
	}
}

// noticeToRepeat returns the member's notice, or nil if that is no longer valid. The roster is the witness's latest.
func (w *witnessState) noticeToRepeat(now coflow.Time, roster uint64) *ShutdownNotice {
	notice := w.notice
	if notice == nil || w.runs > notice.Nonce.Runs+1 || notice.Roster != roster || now > notice.Nonce.Issued+NoticeLife {
		return nil
	}
	return notice
}

// witnessed returns a notice that all its witnesses have repeated, or nil.
func witnessed(heard []Answer) *ShutdownNotice {
	for _, a := range heard {
		if a.Notice != nil && repeatedByAll(a.Notice, heard) {
			return a.Notice
		}
	}
	return nil
}

func repeatedByAll(notice *ShutdownNotice, heard []Answer) bool {
	return !slices.ContainsFunc(notice.Witnesses, func(w Member) bool {
		a := answerOf(heard, w.Name)
		return a == nil || a.Notice == nil || a.Notice.Incarnation != notice.Incarnation
	})
}

// awaitNoticeExpiry keeps the invariant for a member that needs no answers, because an operator vouches for its disk.
func (n *Node) awaitNoticeExpiry(heard []Answer) error {
	state := n.log.state
	if len(state.Witnesses) == 0 || slices.ContainsFunc(state.Witnesses, func(w Member) bool { return answerOf(heard, w.Name) != nil }) {
		return nil
	}
	remaining, given := NoticeLife*9/8, "pledge"
	if !state.Left.IsZero() {
		remaining, given = remaining-max(n.cfg.Started.Sub(state.Left), 0), "shutdown notice"
	}
	if n.now-n.guard.began > remaining {
		return nil
	}
	return fmt.Errorf("its %s is still valid at %s; it starts when one of them answers, or else at %s",
		given, Names(state.Witnesses), n.cfg.Started.Add(remaining).Format(time.TimeOnly))
}

// A shutdown is the last phase of a member that stops gracefully.
type shutdown struct {
	poll
	began     coflow.Time
	last      Position        // covers all that others may rely on this member for
	wall      time.Time       // the wall time at began
	witnesses []Answer        // nil until they are chosen
	notice    *ShutdownNotice // nil until the disk names the witnesses

	bypassesLog bool // The log cannot be written, so Output has had a Departure.
}

// Leave ends this member's part in Raft, and gives a shutdown notice if the next run will need one. Left says when that is done.
func (n *Node) Leave(now coflow.Time, wall time.Time) {
	n.setTime(now)
	voters := n.log.roster.Voters
	needed := n.raft != nil && Includes(voters, n.cfg.Self.Name) && !n.log.changing() && len(voters) > 2
	last := n.log.durable // No later entry has been acknowledged, and perhaps no witness has it.
	if n.leading != nil {
		// Only the leader itself has counted its copies of its own term's entries, and it will commit no more of them.
		if committed := n.log.position(n.log.state.Commit); committed.Term == n.log.state.Term {
			last = committed
		}
		n.stopLeading()
	}
	if n.pledge != nil { // The next run must hear of the pledge, so it may have no other witness.
		voters = []Member{n.cfg.Self, n.pledge.holder}
	}
	n.Halt(errStopped)
	if needed {
		n.shutdown = &shutdown{poll: poll{members: voters, askAt: now}, last: last, began: now, wall: wall}
		n.tickShutdown()
	}
}

// Left reports whether nothing remains to be done after Leave.
func (n *Node) Left() bool { return n.halted != nil && n.shutdown == nil }

// IsWriting reports whether a write is in progress that has not failed.
func (n *Node) IsWriting() bool { return n.log.writing != nil && n.log.failure == nil }

func (n *Node) tickShutdown() {
	s := n.shutdown
	heard := s.heard(n.now, s.began-1)
	switch {
	case s.witnesses == nil:
		n.chooseWitnesses(heard)
	case s.notice == nil:
		if n.log.failure != nil && !s.bypassesLog {
			s.bypassesLog, n.out.Departure = true, new(n.log.state)
		}
	case repeatedByAll(s.notice, heard):
		n.shutdown = nil
	case n.now >= s.askAt:
		for _, w := range s.witnesses {
			to, _ := Find(s.notice.Witnesses, w.Name)
			notice := *s.notice
			notice.Nonce = w.Nonce
			n.send(to, Message{ReplyTo: w.Incarnation, Notice: &notice})
		}
	}
	n.ask(&s.poll)
}

// chooseWitnesses gives no notice if a majority stays, since the next run can then ask that.
func (n *Node) chooseWitnesses(heard []Answer) {
	s := n.shutdown
	majority := Majority(len(n.log.roster.Voters))
	staying := slices.DeleteFunc(heard, func(a Answer) bool { return !a.CaughtUp })
	silent, patience := len(s.members)-1-len(s.answers), absentAfter
	if missing := majority - 1 - len(staying); missing > 0 && missing <= silent {
		patience = WitnessTimeout
	}
	everyoneKnown := silent == 0 || n.now > s.began+patience
	if len(staying) < majority && !everyoneKnown {
		return
	}
	if len(staying) != majority-1 {
		n.shutdown = nil
		return
	}
	s.witnesses = staying
	witnesses := slices.DeleteFunc(slices.Clone(s.members), func(m Member) bool { return answerOf(staying, m.Name) == nil })
	n.log.state.Witnesses = witnesses
	n.log.state.Left = s.wall.Add(n.now - s.began)
	n.log.changed()
	n.log.whenDurable(func() { n.DepartureSaved(n.now) })
}

// DepartureSaved reports that the disk names the witnesses, so that they may be given the notice.
func (n *Node) DepartureSaved(now coflow.Time) {
	n.setTime(now)
	if s := n.shutdown; s != nil && s.notice == nil {
		s.askAt = n.now
		s.notice = &ShutdownNotice{
			Incarnation: n.cfg.Incarnation, Term: n.log.state.Term, Last: s.last, Roster: n.log.roster.Index, Witnesses: n.log.state.Witnesses,
		}
	}
}
