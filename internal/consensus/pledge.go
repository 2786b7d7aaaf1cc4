package consensus

import (
	"fmt"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// A member that restarts may have an old disk, so it must first learn from the others how far it can have come (guard.go). Of three
// members, let one be absent and another crash. The third cannot tell it that, since those two might have committed entries alone.
//
// So once a member has been absent for a while, each of the other two pledges to the other, the pledge's holder, to ignore it. From
// then on the member that pledged can vote and commit only together with the holder. The holder's log and term therefore bound
// all that it has done, which is what its next run needs to know. As soon as the absent member is heard, both withdraw.
//
// Invariant: while a holder would repeat a pledge, no run of the member that gave it acts on the absent member's messages of Raft.
//
//   - A pledge cites the holder's Nonce. A withdrawal or a restart voids that, so a pledge that is delayed is not taken.
//   - The member is free only once the holder has answered a withdrawal, or the pledge has expired on both their clocks.
//   - A run that is told of its pledge is bound by it. Each proof of the guard hears the holder, which is also the only witness
//     of a shutdown notice. An operator's word needs no proof, so the disk names the holder as it does a witness.
//
// A pledge only narrows the majorities, so Raft needs no change. See journal/decisions/a-pledge-between-two.md.

const (
	// PledgeAfterRefusals is how long a member must have been silent if its port refuses connections. Its next run will have to
	// hear both others anyway, so a pledge costs it nothing. An ordinary restart is over sooner.
	PledgeAfterRefusals = 30 * time.Second
	// PledgeAfterSilence applies otherwise. The member may only be cut off, and might have stood in for one of the two.
	PledgeAfterSilence = 5 * time.Minute

	heardLately  = PledgeAfterRefusals / 2
	pledgePeriod = time.Second
	// pledgeBinds is NoticeLife with an eighth more, which allows for clocks that run apart.
	pledgeBinds = NoticeLife * 9 / 8
)

// A Pledge says that a member gives no vote or acknowledgement to the third voter, and counts none of that one's.
type Pledge struct {
	// These two bound all that the member did before.
	Term uint64
	Last Position

	Roster uint64    // the roster's index. Any change of members needs the holder, which then drops the pledge.
	Given  time.Time // on the member's wall clock
	Nonce  Nonce     // from the holder's Answer
}

// An ownPledge is what binds this member. Its times are on the monotonic clock.
type ownPledge struct {
	terms        Pledge
	holder       Member
	absent       string
	isSaved      bool // The disk names the holder.
	until, askAt coflow.Time
	withdrawing  bool
	withdrawnAt  coflow.Time
}

// takeWithdrawal frees the other member. This one then withdraws too, since the third has probably been heard.
func (n *Node) takeWithdrawal(from *peer) {
	from.pledge = nil
	from.withdrawals++
	n.noPledgeBefore = n.running + heardLately
}

// takePledge holds a pledge, and gives one in return. If the third member has been heard, it has the other withdraw instead.
func (n *Node) takePledge(from *peer, p *Pledge) {
	if p.Nonce.Runs != from.runs || p.Nonce.Withdrawals != from.withdrawals {
		return
	}
	isFirst := from.pledge == nil || from.pledge.Nonce.Runs != p.Nonce.Runs // of the other's run, which may not hold this one's yet
	if own := n.pledge; isFirst && own != nil && !own.withdrawing {
		own.askAt = n.now
	}
	if from.pledge == nil || from.pledge.Nonce.Issued < p.Nonce.Issued {
		from.pledge = p
	}
	if absent, found := n.thirdVoter(from.Name); found && n.mayPledge(absent.Name) {
		n.bind(from.Name)
	} else {
		n.send(from.Member, Message{Inquiry: &Inquiry{Asked: n.now, Withdraws: true}})
	}
}

func (n *Node) mayPledge(absent string) bool {
	return n.running >= n.noPledgeBefore && n.silenceOf(absent) >= heardLately
}

// pledgeToRepeat returns the member's pledge, or drops it for good if it is no longer valid. The roster is the holder's latest.
func (w *witnessState) pledgeToRepeat(now coflow.Time, roster uint64) *Pledge {
	if w.pledge != nil && (w.pledge.Roster != roster || now > w.pledge.Nonce.Issued+NoticeLife) {
		w.pledge = nil
	}
	return w.pledge
}

// thirdVoter returns the one beside this member and another, if the cluster has just those three.
func (n *Node) thirdVoter(other string) (Member, bool) {
	voters := n.log.latest.Voters
	rest := slices.DeleteFunc(slices.Clone(voters), func(m Member) bool { return m.Name == other || m.Name == n.cfg.Self.Name })
	if len(voters) != 3 || len(rest) != 1 {
		return Member{}, false
	}
	return rest[0], true
}

// silenceOf has no bound for a member that this run has never heard.
func (n *Node) silenceOf(name string) time.Duration {
	if p := n.peers[RaftID(name)]; p != nil {
		return n.running - p.heardAt
	}
	return coflow.Never
}

// pledgeIfOneIsAbsent is for the leader, since only that calls both others all the time. Its partner then does the same.
func (n *Node) pledgeIfOneIsAbsent() {
	if n.pledge != nil || n.running-n.leading.began < PledgeAfterRefusals {
		return
	}
	for _, partner := range n.log.latest.Voters {
		absent, found := n.thirdVoter(partner.Name)
		if !found || n.silenceOf(partner.Name) > ElectionTimeout || !n.mayPledge(absent.Name) {
			continue
		}
		silence := min(n.silenceOf(absent.Name), n.running-n.leading.began)
		if refuses := n.refusedBy == absent && n.running < n.refusedAt+pledgePeriod; silence >= PledgeAfterSilence || refuses && silence >= PledgeAfterRefusals {
			n.bind(partner.Name)
		}
	}
}

// bind has this member ignore the third voter from now on, unless it is bound already or the members are changing.
func (n *Node) bind(holder string) {
	if absent, found := n.thirdVoter(holder); found && n.pledge == nil && !n.log.changing() {
		to, _ := Find(n.log.latest.Voters, holder)
		n.bindTo(to, absent.Name, n.log.latest.Index)
	}
}

func (n *Node) bindTo(holder Member, absent string, roster uint64) {
	p := &ownPledge{
		terms:  Pledge{Term: n.log.state.Term, Last: n.log.last, Roster: roster},
		holder: holder, absent: absent, until: n.now + pledgeBinds, askAt: n.now,
	}
	n.pledge = p
	n.log.state.Witnesses, n.log.state.Left = []Member{holder}, time.Time{}
	n.log.changed()
	n.log.whenDurable(func() { p.isSaved, p.askAt = true, n.now+time.Millisecond })
}

// inheritPledge binds a run that leaves the guard, if a holder has repeated an earlier run's pledge in an answer.
func (n *Node) inheritPledge(a *Answer) {
	if a == nil {
		return
	}
	for _, m := range a.Latest.Voters {
		if m.Name != a.Name && m.Name != n.cfg.Self.Name {
			n.bindTo(a.Member, m.Name, a.Pledge.Roster)
		}
	}
}

// pledged returns the horizon that a pledge proves, if a holder repeats one. The highest is that of all the answers.
func (n *Node) pledged(heard []Answer, highest horizon) (_ horizon, proved bool) {
	for _, a := range heard {
		// The holder has judged the pledge's age. This member's wall clock also catches one whose own has stood still.
		if p := a.Pledge; p != nil && n.wall().Sub(p.Given) < pledgeBinds {
			h := horizon{max(highest.term, p.Term), a.Last}
			if h.last.Before(p.Last) {
				h.last = p.Last
			}
			return h, true
		}
	}
	return horizon{}, false
}

func (n *Node) wall() time.Time { return n.cfg.Started.Add(n.now - n.began).Round(0) }

// ignores reports whether a pledge forbids this member to act on another's messages of Raft.
func (n *Node) ignores(name string) bool { return n.pledge != nil && n.pledge.absent == name }

// tickPledge renews or withdraws the pledge. A renewal begins with an inquiry, which fetches a nonce.
func (n *Node) tickPledge() {
	p := n.pledge
	if p == nil || n.raft == nil {
		return
	}
	if !p.withdrawing && (!n.mayPledge(p.absent) || n.log.latest.Index != p.terms.Roster) {
		p.withdrawing, p.withdrawnAt, p.askAt = true, n.now, n.now+time.Millisecond // Only later inquiries withdraw.
	}
	switch {
	case n.now > p.until:
		n.unbind()
	case n.now < p.askAt:
	case p.withdrawing:
		p.askAt = n.now + RetryPeriod
		n.send(p.holder, Message{Inquiry: &Inquiry{Asked: n.now, Withdraws: true}})
	default:
		p.askAt = n.now + pledgePeriod
		n.send(p.holder, Message{Inquiry: &Inquiry{Asked: n.now}})
	}
}

// takeHoldersAnswer gives the pledge under a fresh nonce, or ends it.
func (n *Node) takeHoldersAnswer(from *peer, a *Answer) {
	p := n.pledge
	switch {
	case p == nil || a.Name != p.holder.Name:
	case p.withdrawing:
		// A leader is freed last, so that the third member does not look healthy while the follower still ignores it.
		if a.Asked > p.withdrawnAt && (n.leading == nil || from.pledge == nil || !a.CaughtUp) {
			n.unbind()
		}
	case p.isSaved:
		given := p.terms
		given.Given, given.Nonce = n.wall(), a.Nonce
		p.until = n.now + pledgeBinds
		n.send(p.holder, Message{ReplyTo: a.Incarnation, Pledge: &given})
	}
}

func (n *Node) unbind() {
	n.pledge = nil
	n.log.state.Witnesses = nil
	n.log.changed()
}

// checkPledge explains why a member that has heard the absent one still ignores it.
func (n *Node) checkPledge() error {
	p := n.pledge
	if p == nil || !p.withdrawing || n.now < p.withdrawnAt+pledgePeriod {
		return nil
	}
	return fmt.Errorf("it has pledged to %s to do without %s; it goes on when %[1]s answers, or else at %[3]s",
		p.holder.Name, p.absent, n.wall().Add(p.until-n.now).Format(time.TimeOnly))
}
