package consensus_test

import (
	"errors"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shufflefair/shufflefair/internal/consensus"
	"github.com/shufflefair/shufflefair/internal/lab/raftsim"
)

// This covers more mixes of faults. It is off because it is too slow for every run. Turn it on after a change to recovery. No
// gain was measured. See journal/decisions/quick-tests.md.
var long = flag.Bool("long", false, "try every mix of five members, and not only those with up to three faults")

// A fate is what becomes of one member.
type fate int

const (
	running fate = iota
	cutOff
	down
	restarted
	wiped
	rewound
	fates
)

func (f fate) String() string {
	return [...]string{"running", "cut off", "down", "restarted", "wiped", "rewound"}[f]
}

func (f fate) absent() bool  { return f == cutOff || f == down }
func (f fate) forgets() bool { return f == wiped || f == rewound }

// A mix has the fates of the leader, of the rest of a bare majority that holds an entry, and of those that lack it.
type mix []fate

func (m mix) count(of func(fate) bool) int {
	return len(m) - len(slices.DeleteFunc(slices.Clone(m), of))
}

// mixes leaves out those that differ only in the order of alike members, and those in which every holder forgets the
// entry, which nothing can survive.
func mixes(size int) (all []mix) {
	majority := consensus.Majority(size)
	var extend func(m mix)
	extend = func(m mix) {
		if len(m) < size {
			for f := range fates {
				extend(append(slices.Clip(m), f))
			}
		} else if slices.IsSorted(m[1:majority]) && slices.IsSorted(m[majority:]) && m[:majority].count(fate.forgets) < majority {
			all = append(all, m)
		}
	}
	extend(nil)
	return all
}

// serves is the table in docs/runbook.md: whether the cluster commits before its absent members return.
func (m mix) serves() bool {
	return m.count(fate.absent) == 0 || m.count(func(f fate) bool { return f == running }) >= consensus.Majority(len(m))
}

func (m mix) script(w *world) {
	w.converge()
	members := w.byRole()
	old := map[*raftsim.Member]raftsim.Disk{}
	for _, member := range members {
		old[member] = member.CopyDisk()
	}
	w.cut(members[consensus.Majority(len(m)):]...)
	w.put()
	clear(w.side)
	for i, member := range members {
		switch m[i] {
		case cutOff:
			w.cut(member)
		case down, restarted:
			member.Kill()
		case wiped:
			member.ReplaceDisk(raftsim.Disk{})
		case rewound:
			member.ReplaceDisk(old[member])
		}
	}
	for i, member := range members {
		if m[i] != down {
			member.Start()
		}
	}
	// The longest wait in the guard is over by then.
	w.wait(consensus.VoteWindow + consensus.ElectionTimeout)
	if w.commits(2*consensus.ElectionTimeout) != m.serves() {
		w.failf("it should serve: %v", m.serves())
	}
	for i, member := range members {
		s := member.Status()
		if m[i] >= restarted && (s.CaughtUp != m.serves() || !s.CaughtUp && !strings.Contains(s.Problem, "until it hears from")) {
			w.failf("%s should take part, or else name whom it waits for", member.Name)
		}
	}
	clear(w.side)
	w.start(members...)
	w.converge()
}

func TestEveryMixRecoversOrWaitsAndLosesNothing(t *testing.T) {
	for _, size := range []int{3, 5} {
		t.Run(fmt.Sprint(size, " members"), func(t *testing.T) {
			t.Parallel()
			var tried, served int
			for _, m := range mixes(size) {
				if !*long && m.count(func(f fate) bool { return f != running }) > 3 {
					continue
				}
				if err := play(size, 0, m.script); err != nil {
					t.Fatalf("%v: %v", m, err)
				}
				tried++
				if m.serves() {
					served++
				}
			}
			t.Logf("%d mixes, of which %d serve before the absent members return", tried, served)
		})
	}
}

// A bug is planted by changing what the members tell each other.
type bug func(w *world) func(m *consensus.Message) time.Duration

func planted(b bug, script func(*world)) func(*world) {
	return func(w *world) {
		w.intercept = b(w)
		script(w)
	}
}

// standIns answers for members that cannot be heard, as a guard would that counted on a mere majority.
func standIns(w *world) func(m *consensus.Message) time.Duration {
	return func(m *consensus.Message) time.Duration {
		asker := w.named(m.From)
		asked := w.named(m.To)
		if m.Inquiry != nil && (!asked.Running() || w.side[asker] != w.side[asked]) {
			answer := &consensus.Answer{Status: consensus.Status{Member: m.To}, Asked: m.Inquiry.Asked, Incarnation: 1}
			w.After(hop, func() { deliver(asker, consensus.Message{From: m.To, Answer: answer}) })
		}
		return 0
	}
}

// shortLogs has the members understate their logs by an entry.
func shortLogs(*world) func(m *consensus.Message) time.Duration {
	return func(m *consensus.Message) time.Duration {
		if m.Answer != nil && m.Answer.Last.Index > 1 {
			m.Answer.Last.Index--
		}
		return 0
	}
}

// staleNotices has the witnesses repeat a notice for ever.
func staleNotices(*world) func(m *consensus.Message) time.Duration {
	held := map[[2]string]*consensus.ShutdownNotice{}
	return func(m *consensus.Message) time.Duration {
		pair := [2]string{m.From.Name, m.To.Name}
		if m.Answer != nil && m.Answer.Notice != nil {
			held[pair] = m.Answer.Notice
		} else if m.Answer != nil {
			m.Answer.Notice = held[pair]
		}
		return 0
	}
}

// mustCatch fails the test unless the script passes as it is, and finds the cluster unsafe with the bug.
func mustCatch(t *testing.T, size int, b bug, script func(*world)) {
	t.Helper()
	if err := play(size, 0, script); err != nil {
		t.Error(err)
	}
	if err := play(size, 0, planted(b, script)); !errors.Is(err, errUnsafe) {
		t.Errorf("with the bug planted: %v", err)
	}
}

func TestTheMixesCatchAGuardThatAsksTooFew(t *testing.T) {
	mustCatch(t, 3, standIns, mix{cutOff, wiped, running}.script)
	mustCatch(t, 3, standIns, mix{down, rewound, restarted}.script)
	// This is a power cut that one machine does not survive. No answer tells it from the same with current disks.
	mustCatch(t, 5, standIns, mix{down, rewound, rewound, restarted, restarted}.script)
}

func TestAnEntryThatOnlyTheLeaderRemembersIsCopied(t *testing.T) {
	mustCatch(t, 3, shortLogs, func(w *world) {
		members := w.byRole()
		leader := members[0]
		forgetful := members[1]
		ignorant := members[2]
		w.converge()
		old := forgetful.CopyDisk()
		w.cut(ignorant)
		w.offer()
		w.wait(10 * time.Millisecond)
		forgetful.ReplaceDisk(old)
		leader.Kill()
		clear(w.side)
		w.start(leader, forgetful)
		w.wait(100 * time.Millisecond)
		leader.Kill()
		w.put()
		leader.Start()
		w.converge()
	})
}

// The leader tells a member that has restarted that it knows nothing, but only after it has committed an entry with
// that member's old acknowledgement, and then lost its own disk. The third holder had answered before it got the entry.
func TestAnswersFromBeforeAnotherRestartDoNotCount(t *testing.T) {
	sameIncarnation := func(*world) func(m *consensus.Message) time.Duration {
		return func(m *consensus.Message) time.Duration {
			if m.Answer != nil {
				m.Answer.Incarnation = 0
			}
			return 0
		}
	}
	mustCatch(t, 5, sameIncarnation, func(w *world) {
		w.converge()
		members := w.byRole()
		bug := w.intercept
		leader := members[0]
		first := members[1]
		holder := members[2]
		lose := func(lost func(from, to *raftsim.Member, m *consensus.Message) bool) {
			w.intercept = func(m *consensus.Message) time.Duration {
				if lost(w.named(m.From), w.named(m.To), m) {
					return -1
				} else if bug != nil {
					return bug(m)
				}
				return 0
			}
		}
		isAppend := func(m *consensus.Message) bool { return m.Raft.GetType() == raftpb.MsgApp }
		lose(func(from, to *raftsim.Member, m *consensus.Message) bool {
			return isAppend(m) && to != first || m.Answer != nil && from == leader
		})
		entry := w.offer()
		w.wait(10 * time.Millisecond)
		first.ReplaceDisk(raftsim.Disk{})
		first.Start()
		w.wait(2 * consensus.RetryPeriod)
		lose(func(_, to *raftsim.Member, m *consensus.Message) bool {
			return isAppend(m) && to != holder || m.Answer != nil
		})
		if !w.eventually(100*time.Millisecond, func() bool { return w.acked[entry] }) {
			w.failf("the entry was not committed")
		}
		leader.ReplaceDisk(raftsim.Disk{})
		w.cut(holder)
		lose(func(_, _ *raftsim.Member, _ *consensus.Message) bool { return false })
		leader.Start()
		w.wait(2 * time.Second)
		clear(w.side)
		w.converge()
	})
}

// Two candidates may stand in one term, and the second one's request may come after the voter has forgotten the first's.
func TestAMemberThatReturnsHasSpentItsVoteInTheHorizonsTerm(t *testing.T) {
	err := play(3, 1, func(w *world) {
		w.converge()
		members := w.byRole()
		rival := members[0]
		voter := members[2]
		var answer *raftpb.Message
		w.intercept = func(m *consensus.Message) time.Duration {
			if m.Raft.GetType() == raftpb.MsgVoteResp && m.From == voter.Member {
				answer = m.Raft
			}
			if m.Raft != nil && answer != nil { // So nobody is elected, and the term stays.
				return -1
			}
			return 0
		}
		disk := voter.CopyDisk()
		rival.Kill()
		w.eventually(time.Second, func() bool { return answer != nil })
		term := answer.GetTerm()
		voter.ReplaceDisk(disk)
		w.start(rival, voter)
		if !w.eventually(time.Second, func() bool { return voter.Status().CaughtUp }) || voter.Status().Term != term {
			w.failf("the voter is not back in term %d", term)
		}
		last := voter.Status().Last
		answer = new(raftpb.Message)
		deliver(voter, consensus.Message{From: rival.Member, Raft: &raftpb.Message{
			Type: raftpb.MsgVote.Enum(), From: new(consensus.RaftID(rival.Name)), To: new(consensus.RaftID(voter.Name)),
			Term: &term, LogTerm: &last.Term, Index: &last.Index,
		}})
		w.wait(20 * time.Millisecond)
		if !answer.GetReject() {
			w.failf("a second request for its vote in term %d got the answer %v", term, answer)
		}
	})
	if err != nil {
		t.Error(err)
	}
}

// A candidate gets a vote that nobody else knows of, from a member that then forgets it, and is cut off.
func TestAForgottenVoteIsNotCastAgain(t *testing.T) {
	lowTerms := func(*world) func(m *consensus.Message) time.Duration {
		return func(m *consensus.Message) time.Duration {
			if m.Answer != nil {
				m.Answer.Term = m.Answer.Last.Term
			}
			return 0
		}
	}
	mustCatch(t, 3, lowTerms, func(w *world) {
		w.converge()
		members := w.byRole()
		bug := w.intercept
		old := members[0]
		candidate := members[1]
		voter := members[2]
		var vote *consensus.Message
		w.intercept = func(m *consensus.Message) time.Duration {
			switch {
			case vote == nil && m.Raft.GetType() == raftpb.MsgVoteResp:
				vote = new(*m)
				return -1
			case vote != nil && m.Raft != nil && (m.From == candidate.Member || m.To == candidate.Member):
				return -1
			case bug != nil:
				return bug(m)
			}
			return 0
		}
		disk := voter.CopyDisk()
		old.Kill()
		w.eventually(time.Second, func() bool { return vote != nil })
		candidate.Pause()
		voter.ReplaceDisk(disk)
		w.start(old, voter)
		candidate.Resume()
		w.wait(20 * time.Millisecond)
		candidate.Pause()
		w.put()
		deliver(candidate, *vote)
		candidate.Resume()
		if s := candidate.Status(); s.Role == consensus.Leader && s.Term == w.Leader().Status().Term {
			panic(failure{fmt.Errorf("%w: two members lead term %d", errUnsafe, s.Term)})
		}
		w.intercept = nil
		w.converge()
	})
}

func TestABareMajorityRestartsOneAtATimeWhateverItsDisks(t *testing.T) {
	for _, size := range []int{3, 5} {
		for absent := range 2 { // with the leader, or without
			for leaver := range consensus.Majority(size) {
				for _, disk := range []fate{restarted, wiped, rewound} {
					err := play(size, 0, func(w *world) {
						members := w.byRole()
						away := members[absent : absent+size/2]
						staying := slices.DeleteFunc(slices.Clone(members), func(m *raftsim.Member) bool { return slices.Contains(away, m) })
						m := staying[leaver]
						old := staying[leaver].CopyDisk()
						w.cut(away...)
						for range 2 {
							w.put()
							w.leave(m)
							if disk == wiped {
								m.ReplaceDisk(raftsim.Disk{})
							} else if disk == rewound {
								m.ReplaceDisk(old)
							}
							m.Start()
						}
						w.put()
						clear(w.side)
						w.converge()
					})
					if err != nil {
						t.Errorf("%d members, absent from %d, leaver %d, %v: %v", size, absent, leaver, disk, err)
					}
				}
			}
		}
	}
}

// Each script lets a member that has given a notice go on without its witness, and then brings back its old disk.
func TestAShutdownNoticeDoesNotOutliveTheNextRun(t *testing.T) {
	checkNoticeEndsWithNextRun(t, (*world).leave)
}

// RA5
func TestAFullDisksShutdownNoticeServesOnlyTheNextRun(t *testing.T) {
	checkNoticeEndsWithNextRun(t, (*world).leaveWithFullDisk)
}

func (w *world) leaveWithFullDisk(m *raftsim.Member) {
	m.DiskFull = true
	w.offer()
	w.wait(100 * time.Millisecond)
	w.leave(m)
	m.DiskFull = false
}

func checkNoticeEndsWithNextRun(t *testing.T, leave func(*world, *raftsim.Member)) {
	for name, nextRun := range map[string]func(w *world, witness, m *raftsim.Member){
		"which used it": func(w *world, _, m *raftsim.Member) {
			m.Start()
			w.put()
		},
		"which heard from everyone": func(w *world, _, m *raftsim.Member) {
			clear(w.side)
			m.Start()
			w.put()
		},
		"whose disk was trusted": func(w *world, witness, m *raftsim.Member) {
			w.cutOnly(witness)
			m.TrustDisk = true
			m.Start()
			m.TrustDisk = false
			w.wait(time.Second)
			if problem := m.Status().Problem; !strings.Contains(problem, "its shutdown notice is still valid at "+witness.Name) {
				w.failf("its problem is %q", problem)
			}
			w.eventually(2*consensus.NoticeLife, func() bool { return m.Status().CaughtUp })
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			mustCatch(t, 3, staleNotices, func(w *world) {
				members := w.byRole()
				witness := members[0]
				m := members[1]
				third := members[2]
				w.cut(third)
				leave(w, m)
				old := m.CopyDisk()
				nextRun(w, witness, m)
				w.cutOnly(witness)
				w.wait(time.Second)
				w.put()
				w.cutOnly(third)
				m.ReplaceDisk(old)
				m.Start()
				if w.commits(2 * time.Second) {
					w.failf("it went on without the third")
				}
				clear(w.side)
				w.converge()
			})
		})
	}
}

// C34. A leader stops gracefully with entries that only it has, and returns with an empty disk while the third is away.
func TestAWipedLeaderDoesNotWaitForEntriesThatItNeverCommitted(t *testing.T) {
	err := play(3, 0, func(w *world) {
		members := w.byRole()
		leader := members[0]
		w.cut(members[2])
		w.put()
		w.intercept = func(m *consensus.Message) time.Duration {
			if m.Raft.GetType() == raftpb.MsgApp {
				return -1
			}
			return 0
		}
		w.offer()
		w.wait(10 * time.Millisecond)
		w.leave(leader)
		w.intercept = nil
		leader.ReplaceDisk(raftsim.Disk{})
		leader.Start()
		w.put()
		clear(w.side)
		w.converge()
	})
	if err != nil {
		t.Error(err)
	}
}

// C141. A copy that is trusted asks nobody, so the member that was cut off sees no more than a brief crash.
func TestAMemberWaitsAfterACopyOfItHasRun(t *testing.T) {
	err := play(3, 0, func(w *world) {
		members := w.byRole()
		witness, m, third := members[0], members[1], members[2]
		w.cut(third)
		w.wait(2 * time.Second)
		original := m.CopyDisk()
		w.cutOnly(witness)
		m.Kill()
		m.TrustDisk = true
		m.Start()
		m.TrustDisk = false
		w.wait(time.Second)
		w.put()
		w.cutOnly(third)
		m.ReplaceDisk(original)
		m.Start()
		if w.commits(2 * time.Second) {
			w.failf("it went on without the absent member")
		}
		clear(w.side)
		w.converge()
	})
	if err != nil {
		t.Error(err)
	}
}

// VF8
func TestAGracefulRestartOutlastsAPauseOfItsWitness(t *testing.T) {
	err := play(3, 0, func(w *world) {
		members := w.byRole()
		witness, m := members[0], members[1]
		members[2].Kill()
		witness.Pause()
		w.After(600*time.Millisecond, witness.Resume)
		m.Leave()
		w.wait(2 * time.Second)
		m.Kill()
		m.Start()
		w.put()
	})
	if err != nil {
		t.Error(err)
	}
}
