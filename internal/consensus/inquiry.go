package consensus

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// answerLife is how long an answer counts, after which its sender is silent unless it has answered again.
const answerLife = 2 * ElectionTimeout

// An Inquiry asks a member how far it has come. It is answered in every phase.
type Inquiry struct {
	Asked     coflow.Time // on the asker's clock
	Withdraws bool        // The asker takes back any Pledge.
}

// An Answer is the reply to an Inquiry.
type Answer struct {
	Status
	Asked       coflow.Time // the inquiry's
	Incarnation uint64
	Latest      Roster // as of the sender's last entry, whereas Members are those known to be committed
	RosterIndex uint64 // of the entry that made Members, or 0
	Refounded   bool   // This is the sender's first run since an operator made its disk the whole cluster's.
	Trusted     bool   // An operator has said that the disk with which the sender started is current.

	Nonce  Nonce           // The asker cites this if it gives a shutdown notice or a pledge.
	Notice *ShutdownNotice // of the asker's previous run, or of its present one
	Pledge *Pledge         // that the sender holds of the asker, in whichever run

	received coflow.Time
}

func (n *Node) answer(from *peer, m Message) {
	restarted := from.noteIncarnation(m.Incarnation)
	if restarted && n.leading != nil { // Whatever was on its way to the member is lost.
		n.raft.ReportSnapshot(RaftID(from.Name), raft.SnapshotFailure)
		n.raft.ReportUnreachable(RaftID(from.Name))
	}
	if m.Inquiry.Withdraws {
		n.takeWithdrawal(from)
	}
	a := n.describe()
	a.Address = m.To.Address // The configuration may have another way to write it.
	a.Asked = m.Inquiry.Asked
	a.Nonce = Nonce{Runs: from.runs, Withdrawals: from.withdrawals, Issued: n.now}
	a.Notice = from.noticeToRepeat(n.now, n.log.latest.Index)
	a.Pledge = from.pledgeToRepeat(n.now, n.log.latest.Index)
	n.send(m.From, Message{ReplyTo: m.Incarnation, Answer: &a})
}

func (n *Node) describe() Answer {
	return Answer{
		Status: n.Status(), Incarnation: n.cfg.Incarnation, Latest: n.log.latest, RosterIndex: n.log.roster.Index,
		Refounded: n.refounded, Trusted: n.trusted,
	}
}

// A poll asks some members again and again, and keeps their latest answers. Its times are on the monotonic clock.
type poll struct {
	members []Member
	askAt   coflow.Time
	answers []Answer // sorted by name
	// restartSeen is when an answer last came from an incarnation that had not answered before.
	restartSeen coflow.Time
}

// ask repeats the inquiry if that is due, and reports whether it was.
func (n *Node) ask(p *poll) bool {
	if n.now < p.askAt {
		return false
	}
	p.askAt = n.now + RetryPeriod
	for _, m := range p.members {
		if m.Name != n.cfg.Self.Name {
			n.send(m, Message{Inquiry: &Inquiry{Asked: n.now}})
		}
	}
	return true
}

func (p *poll) take(now coflow.Time, m Message) {
	a := *m.Answer
	a.received = now
	i, known := slices.BinarySearchFunc(p.answers, a.Name, func(a Answer, name string) int { return cmp.Compare(a.Name, name) })
	if !known {
		p.answers = slices.Insert(p.answers, i, Answer{})
	}
	if p.answers[i].Incarnation != a.Incarnation {
		p.restartSeen = now
		p.askAt = min(p.askAt, now+time.Millisecond)
	} else if a.Asked < p.answers[i].Asked {
		return
	}
	p.answers[i] = a
}

// heard returns the recent answers to inquiries that left after a time.
func (p *poll) heard(now, after coflow.Time) []Answer {
	return slices.DeleteFunc(slices.Clone(p.answers), func(a Answer) bool {
		return a.Asked <= after || now > a.received+answerLife
	})
}

func answerOf(answers []Answer, name string) *Answer {
	i := slices.IndexFunc(answers, func(a Answer) bool { return a.Name == name })
	if i < 0 {
		return nil
	}
	return &answers[i]
}
