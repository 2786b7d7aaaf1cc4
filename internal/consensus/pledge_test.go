package consensus_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/consensus"
	"github.com/shufflefair/shufflefair/internal/lab/raftsim"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// awaitPledges has a member's port refuse the others until they have pledged. The caller has killed it, or cut it off.
func (w *world) awaitPledges(absent *raftsim.Member) {
	w.refuseFor(consensus.PledgeAfterRefusals+2*time.Second, absent)
}

func (w *world) refuseFor(span time.Duration, absent *raftsim.Member) {
	for end := w.now + span; w.now < end; w.wait(consensus.ElectionTimeout) {
		for _, m := range w.Members {
			m.Do(func(node *consensus.Node, now coflow.Time) { node.Refused(now, absent.Member) })
		}
	}
}

// withPledges runs a story for either of the two that have pledged while the third was cut off.
func withPledges(t *testing.T, story func(w *world, m, holder, absent *raftsim.Member)) {
	t.Helper()
	for role, name := range []string{"leader", "follower"} {
		err := play(3, 0, func(w *world) {
			members := w.byRole()
			w.cut(members[2])
			w.awaitPledges(members[2])
			story(w, members[role], members[1-role], members[2])
			w.mend()
			w.converge()
		})
		if err != nil {
			t.Errorf("the %s: %v", name, err)
		}
	}
}

func (w *world) expectWait() {
	if w.commits(2 * time.Second) {
		w.failf("it went on without the absent member")
	}
}

// C10
func TestTwoOfThreeSurviveEachOthersCrashesWithAnyDisk(t *testing.T) {
	withPledges(t, func(w *world, m, holder, _ *raftsim.Member) {
		old := m.CopyDisk()
		for _, crash := range []func(){m.Kill, holder.Kill, func() { m.ReplaceDisk(old) }, func() { holder.ReplaceDisk(raftsim.Disk{}) }} {
			w.put()
			crash()
			w.wait(consensus.NoticeLife - 5*time.Second)
			w.start(m, holder)
			w.put()
		}
	})
}

func TestAMemberThatCrashesAgainAndAgainWhileItStartsKeepsItsPledge(t *testing.T) {
	withPledges(t, func(w *world, m, _, _ *raftsim.Member) {
		for life := hop; life < time.Second; life *= 2 {
			m.Kill()
			m.Start()
			w.wait(life)
		}
		w.put()
	})
}

func TestAMemberThatIsOnlySilentIsGivenMinutes(t *testing.T) {
	for silence, goesOn := range map[time.Duration]bool{consensus.PledgeAfterSilence - time.Second: false, consensus.PledgeAfterSilence + 2*time.Second: true} {
		err := play(3, 0, func(w *world) {
			members := w.byRole()
			members[2].Kill()
			w.wait(silence)
			members[0].Kill()
			members[0].Start()
			if w.commits(2*time.Second) != goesOn {
				w.failf("it should go on: %v", goesOn)
			}
		})
		if err != nil {
			t.Errorf("after %v: %v", silence, err)
		}
	}
}

func TestAMemberThatReturnsSoonCountsAgain(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		withPledges(t, func(w *world, m, holder, absent *raftsim.Member) {
			if restarts { // The next run is told of its pledge just as the holder withdraws its own.
				m.Kill()
				absent.Kill()
			}
			w.mend()
			w.wait(consensus.ElectionTimeout)
			w.cut(holder)
			w.wait(time.Second)
			w.put()
		})
	}
}

// This is the price of a pledge. The holder may only be cut off, and would then vouch for a member that had gone on without it.
func TestAMemberWaitsForItsPledgeToExpireIfTheHolderIsLost(t *testing.T) {
	for _, trusted := range []bool{false, true} {
		withPledges(t, func(w *world, m, holder, absent *raftsim.Member) {
			original := m.CopyDisk()
			w.cutOnly(holder)
			if trusted {
				m.Kill()
				m.TrustDisk = true
				m.Start()
				m.TrustDisk = false
			}
			w.wait(consensus.NoticeLife)
			w.expectWait()
			if problem := m.Status().Problem; !strings.Contains(problem, "pledge") || !strings.Contains(problem, holder.Name) {
				w.failf("it does not say why")
			}
			w.wait(consensus.NoticeLife / 8)
			w.put()
			w.cutOnly(absent)
			m.ReplaceDisk(original)
			w.intercept = func(sent *consensus.Message) time.Duration {
				if sent.Answer != nil && sent.Answer.Pledge != nil && sent.From == holder.Member {
					w.failf("the holder repeats a pledge that has expired")
				}
				return 0
			}
			m.Start()
			w.expectWait()
		})
	}
}

func TestAPledgeThatComesAfterItsWithdrawalIsNotHeld(t *testing.T) {
	withPledges(t, func(w *world, m, holder, absent *raftsim.Member) {
		var late consensus.Message
		w.intercept = func(sent *consensus.Message) time.Duration {
			if sent.Pledge != nil && sent.From == m.Member {
				late = *sent
			}
			return 0
		}
		w.wait(2 * time.Second)
		original := m.CopyDisk()
		clear(w.side)
		w.converge()
		w.cutOnly(holder)
		deliver(holder, late)
		w.wait(time.Second)
		w.put()
		w.cutOnly(absent)
		m.ReplaceDisk(original)
		m.Start()
		w.expectWait()
	})
}

func TestAMemberThatHasPledgedTakesNoOtherWitness(t *testing.T) {
	withPledges(t, func(w *world, m, holder, _ *raftsim.Member) {
		w.cutOnly(holder)
		m.Leave()
		w.wait(2 * consensus.WitnessTimeout)
		m.Kill()
		m.Start()
		w.expectWait()
	})
}

// Its next run goes on without the holder only if it forgets the pledge, which the holder would repeat to the run after that.
func TestTheNextRunIsBoundByThePledge(t *testing.T) {
	withPledges(t, func(w *world, m, holder, _ *raftsim.Member) {
		w.intercept = func(sent *consensus.Message) time.Duration {
			if sent.Pledge != nil { // The holder's own would make it pledge anew.
				return -1
			}
			return 0
		}
		m.Kill()
		m.Start()
		w.put()
		w.cutOnly(holder)
		w.expectWait()
	})
}

func TestAPledgeOfAnEarlierRunIsNotHeld(t *testing.T) {
	withPledges(t, func(w *world, m, holder, absent *raftsim.Member) {
		var late consensus.Message
		w.intercept = func(sent *consensus.Message) time.Duration {
			if sent.Pledge != nil && sent.From == m.Member {
				late = *sent
			}
			if sent.Pledge != nil {
				return -1
			}
			return 0
		}
		w.leave(holder) // Its next run holds no pledge yet.
		holder.Start()
		w.wait(2 * time.Second)
		m.Kill()
		m.Start()
		w.wait(time.Second)
		deliver(holder, late)
		w.expectWait()
	})
}

// The member and the absent one had committed an entry that the holder never got.
func TestAPledgeCoversWhatCameBeforeIt(t *testing.T) {
	err := play(3, 0, func(w *world) {
		members := w.byRole()
		m, holder, absent := members[0], members[1], members[2]
		w.intercept = func(sent *consensus.Message) time.Duration {
			if sent.To == holder.Member && sent.Bulky() {
				return -1
			}
			return 0
		}
		w.put()
		w.cut(absent)
		w.awaitPledges(absent)
		m.ReplaceDisk(raftsim.Disk{})
		w.intercept = nil
		m.Start()
		w.expectWait()
		clear(w.side)
		w.converge()
	})
	if err != nil {
		t.Error(err)
	}
}

func TestAChangeOfMembersEndsAPledge(t *testing.T) {
	withPledges(t, func(w *world, m, holder, absent *raftsim.Member) {
		var repeated bool
		w.intercept = func(sent *consensus.Message) time.Duration {
			repeated = sent.Answer != nil && sent.Answer.Pledge != nil || repeated
			if sent.Inquiry != nil && sent.Inquiry.Withdraws {
				return -1
			}
			return 0
		}
		w.change(absent, consensus.Voter)
		w.wait(consensus.ElectionTimeout)
		m.Kill()
		m.Start()
		repeated = false
		w.wait(time.Second)
		if repeated {
			w.failf("the holder has repeated it")
		}
		w.intercept = nil
	})
}

// faultsAroundPledges is like randomSchedule, but each few faults begin with an absence that is long enough for pledges.
func faultsAroundPledges(w *world) {
	copies := map[*raftsim.Member][]raftsim.Disk{}
	anyone := func() *raftsim.Member { return w.Members[w.dice.IntN(len(w.Members))] }
	for range 3 {
		w.noisy = false
		w.mend()
		w.commits(5 * time.Second)
		absent := anyone()
		w.cut(absent)
		w.commits(time.Second)
		w.awaitPledges(absent)
		w.noisy = true
		for range 12 {
			m := anyone()
			copies[m] = append(copies[m], m.CopyDisk())
			switch w.dice.IntN(8) {
			case 0, 1, 2:
				w.strike(m, copies[m], false)
			case 3:
				w.cutOnly(m)
			case 4: // An operator's word is true, as long as the disk is the one that the member last ran on.
				m.Kill()
				m.TrustDisk = !slices.ContainsFunc(w.Members, (*raftsim.Member).Forgetful)
				m.Start()
				m.TrustDisk = false
			case 5, 6: // The absent member is heard for a moment, in which the withdrawals may or may not get through.
				clear(w.side)
				w.wait(time.Duration(w.dice.Int64N(int64(60 * time.Millisecond))))
				w.cutOnly(anyone())
				w.commits(time.Second)
				fallthrough
			default:
				w.cutOnly(absent)
				m.Kill()
				w.returnWithAnyDisk(m, copies[m])
			}
			w.commits(time.Duration(w.dice.Int64N(int64(time.Second))))
		}
	}
	w.noisy = false
	w.mend()
	w.wait(5 * time.Second)
	w.converge()
}

func TestRandomFaultsAroundPledges(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for seed := range *seeds {
		if err := play(3, seed, faultsAroundPledges); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

func TestRandomFaultsCatchAHolderThatMissesWithdrawals(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	deaf := func(*world) func(m *consensus.Message) time.Duration {
		return func(m *consensus.Message) time.Duration {
			if m.Inquiry != nil {
				m.Inquiry = &consensus.Inquiry{Asked: m.Inquiry.Asked}
			}
			return 0
		}
	}
	for seed := range uint64(200) {
		if err := play(3, seed, planted(deaf, faultsAroundPledges)); errors.Is(err, errUnsafe) {
			t.Logf("seed %d: %v", seed, err)
			return
		}
	}
	t.Error("no schedule caught it")
}

// The first leader has 25 s of the dead member's absence, and the second 22.
func TestAChangeOfLeaderPutsNoPledgeOff(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "ZC8", Symptom: "the two have not pledged"}) {
		return
	}
	err := play(3, 0, func(w *world) {
		members := w.byRole()
		members[2].Kill()
		w.refuseFor(consensus.PledgeAfterRefusals-5*time.Second, members[2])
		w.leave(members[0])
		members[0].Start()
		w.put()
		w.refuseFor(consensus.PledgeAfterRefusals-8*time.Second, members[2])
		members[1].Kill()
		members[1].Start()
		if !w.commits(2 * time.Second) {
			w.failf("the two have not pledged")
		}
	})
	if err != nil {
		t.Error(err)
	}
}
