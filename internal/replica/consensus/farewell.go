package consensus

import (
	"fmt"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// When only a bare majority runs, the others cannot bound what a restarted member has promised: it may have made a
// quorum with the silent ones. So a member that stops in good order tells the rest of that majority, its witnesses,
// where it stopped. If they can all say so to its next run, that is its horizon, whatever has become of its disk.
//
// Invariant: no run of the member takes part while all the witnesses would still repeat the farewell to a later one.
// A witness repeats it only to the first run that asks, and every way past the guard hears from some witness or waits
// until the farewell has expired. Witnesses keep it in memory alone, where it cannot be rolled back.

const (
	// FarewellLife is how long a witness repeats a farewell. It allows for a reboot.
	FarewellLife = 5 * time.Minute
	// absentAfter is how long a member that is leaving waits for another before it counts that one as absent.
	absentAfter = Silence
)

// A Farewell says that a run of a member has made its last promise.
type Farewell struct {
	Incarnation uint64
	Term        uint64
	Last        Position
	Roster      uint64 // its index; any change of members needs a witness, and so voids the farewell
	Witnesses   []Member
	Ticket      Ticket // the recipient's
}

// A Ticket ties a farewell to an Answer of its witness, so that one that is delayed cannot outlive the next run.
type Ticket struct {
	Runs   uint64      // how many runs of the asker the witness had seen
	Issued coflow.Time // on the witness's clock
}

// testimony is what a witness can say of one other member.
type testimony struct {
	incarnation uint64 // of its latest inquiry
	runs        uint64 // rises whenever that changes
	farewell    *Farewell
}

// noteIncarnation takes the sender of an inquiry, and reports whether it is another than the last.
func (t *testimony) noteIncarnation(incarnation uint64) bool {
	if incarnation == t.incarnation {
		return false
	}
	t.incarnation = incarnation
	t.runs++
	return true
}

func (t *testimony) takeFarewell(f *Farewell) {
	if f.Ticket.Runs == t.runs {
		t.farewell = f
	}
}

// testify returns the farewell, if it is still the member's last word. The roster is the witness's latest.
func (t *testimony) testify(now coflow.Time, roster uint64) *Farewell {
	f := t.farewell
	if f == nil || t.runs > f.Ticket.Runs+1 || f.Roster != roster || now > f.Ticket.Issued+FarewellLife {
		return nil
	}
	return f
}

// witnessed returns a farewell that all its witnesses have repeated, or nil.
func witnessed(heard []Answer) *Farewell {
	for _, a := range heard {
		if a.Farewell != nil && repeatedByAll(a.Farewell, heard) {
			return a.Farewell
		}
	}
	return nil
}

func repeatedByAll(f *Farewell, heard []Answer) bool {
	return !slices.ContainsFunc(f.Witnesses, func(w Member) bool {
		a := answerOf(heard, w.Name)
		return a == nil || a.Farewell == nil || a.Farewell.Incarnation != f.Incarnation
	})
}

// outlastFarewell keeps the invariant for a member whose disk an operator vouches for, and which so needs no answers.
func (n *Node) outlastFarewell(heard []Answer) error {
	state := n.log.state
	if len(state.Witnesses) == 0 || slices.ContainsFunc(state.Witnesses, func(w Member) bool { return answerOf(heard, w.Name) != nil }) {
		return nil
	}
	remaining := FarewellLife*9/8 - max(n.cfg.Started.Sub(state.Left), 0)
	if n.now-n.guard.began > remaining {
		return nil
	}
	return fmt.Errorf("it told %s where it stopped, which must not go out of date unknown to them; unless one of them answers, it starts at %s",
		Names(state.Witnesses), n.cfg.Started.Add(remaining).Format(time.TimeOnly))
}

// A departure is the last phase of a member that stops in good order.
type departure struct {
	poll
	began     coflow.Time
	wall      time.Time // at began
	witnesses []Answer  // nil until they are chosen
	farewell  *Farewell // nil until the disk names the witnesses
}

// Leave ends this member's part in Raft, and leaves a farewell if the next run will need one. Left says when that is done.
func (n *Node) Leave(now coflow.Time, wall time.Time) {
	n.setTime(now)
	voters := n.log.roster.Voters
	needed := n.Problem() == nil && !n.log.changing() && len(voters) > 2
	if n.office != nil {
		n.leaveOffice()
	}
	n.Halt(errStopped)
	if needed {
		n.departure = &departure{poll: poll{members: voters, askAt: now}, began: now, wall: wall}
		n.tickDeparture()
	}
}

// Left reports whether nothing remains to be done after Leave.
func (n *Node) Left() bool { return n.halted != nil && n.departure == nil }

func (n *Node) tickDeparture() {
	d := n.departure
	heard := d.heard(n.now, d.began-1)
	switch {
	case d.witnesses == nil:
		n.chooseWitnesses(heard)
	case d.farewell == nil:
	case repeatedByAll(d.farewell, heard):
		n.departure = nil
	case n.now >= d.askAt:
		for _, w := range d.witnesses {
			to, _ := Find(d.farewell.Witnesses, w.Name)
			farewell := *d.farewell
			farewell.Ticket = w.Ticket
			n.send(to, Message{ReplyTo: w.Incarnation, Farewell: &farewell})
		}
	}
	n.ask(&d.poll)
}

// chooseWitnesses gives no farewell if a majority stays, since the next run can then ask that.
func (n *Node) chooseWitnesses(heard []Answer) {
	d, majority := n.departure, Majority(len(n.log.roster.Voters))
	staying := slices.DeleteFunc(heard, func(a Answer) bool { return !a.CaughtUp })
	everyoneKnown := len(d.answers) == len(d.members)-1 || n.now > d.began+absentAfter
	if len(staying) < majority && !everyoneKnown {
		return
	}
	if len(staying) != majority-1 {
		n.departure = nil
		return
	}
	d.witnesses = staying
	witnesses := slices.DeleteFunc(slices.Clone(d.members), func(m Member) bool { return answerOf(staying, m.Name) == nil })
	n.log.state.Witnesses = witnesses
	n.log.state.Left = d.wall.Add(n.now - d.began)
	n.log.changed()
	n.log.whenDurable(func() {
		d.askAt = n.now
		d.farewell = &Farewell{
			Incarnation: n.cfg.Incarnation, Term: n.log.state.Term, Last: n.log.last, Roster: n.log.roster.Index, Witnesses: witnesses,
		}
	})
}
