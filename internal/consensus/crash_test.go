package consensus_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/consensus"
	"github.com/shufflefair/shufflefair/internal/lab/raftsim"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// recorded runs a script on members that keep crash records.
func recorded(script func(*world)) func(*world) {
	return func(w *world) {
		for _, m := range w.Members {
			m.Kill()
			m.CrashRecord = new(consensus.CrashRecord)
			m.Start()
		}
		w.converge()
		script(w)
	}
}

// uncountedRuns has the witnesses tell each run that it follows the one in its record.
func uncountedRuns(w *world) func(m *consensus.Message) time.Duration {
	return func(m *consensus.Message) time.Duration {
		if m.Answer != nil {
			m.Answer.Nonce.Runs = 1
			if !w.named(m.To).Status().CaughtUp {
				m.Answer.Nonce.Runs = 2
			}
		}
		return 0
	}
}

func (w *world) mustWaitForTheAbsent() {
	if w.commits(2 * time.Second) {
		w.failf("it went on without the absent member")
	}
	clear(w.side)
	w.converge()
}

// C10
func TestABareMajorityCrashesOneAtATime(t *testing.T) {
	for _, size := range []int{3, 5} {
		for absent := range 2 { // with the leader, or without
			err := play(size, 0, recorded(func(w *world) {
				members := w.byRole()
				away := members[absent : absent+size/2]
				w.cut(away...)
				w.wait(2 * time.Second)
				for _, m := range append(members, members...) {
					if !slices.Contains(away, m) {
						w.offer()
						m.Kill()
						w.wait(time.Second)
						m.Start()
						w.put()
					}
				}
				clear(w.side)
				w.converge()
			}))
			if err != nil {
				t.Errorf("%d members, absent from %d: %v", size, absent, err)
			}
		}
	}
}

func TestMoreThanACrashStillWaits(t *testing.T) {
	for _, also := range []string{"old disk", "empty disk", "reboot", "long downtime", "the witness's crash"} {
		for victim := range 2 {
			err := play(3, 0, recorded(func(w *world) {
				members := w.byRole()
				m, witness := members[victim], members[1-victim]
				old := m.CopyDisk()
				w.cut(members[2])
				w.put()
				m.Kill()
				switch also {
				case "old disk":
					m.ReplaceDisk(old)
				case "empty disk":
					m.ReplaceDisk(raftsim.Disk{})
				case "reboot":
					m.CrashRecord = new(consensus.CrashRecord)
				case "long downtime":
					w.wait(consensus.CrashRecordLife)
				case "the witness's crash":
					witness.Kill()
				}
				w.start(m, witness)
				w.mustWaitForTheAbsent()
			}))
			if err != nil {
				t.Errorf("%s, member %d: %v", also, victim, err)
			}
		}
	}
}

// A member crashes, runs elsewhere, and commits without its witness. Then it returns to its old disk and the record that fits that.
func TestACrashRecordDoesNotOutliveTheNextRun(t *testing.T) {
	mustCatch(t, 3, uncountedRuns, recorded(func(w *world) {
		members := w.byRole()
		witness, m, third := members[0], members[1], members[2]
		w.cut(third)
		w.wait(2 * time.Second)
		m.Kill()
		disk, record := m.CopyDisk(), m.CrashRecord
		m.Start()
		w.put()
		w.cutOnly(witness)
		w.wait(time.Second)
		w.put()
		w.cutOnly(third)
		m.ReplaceDisk(disk)
		m.CrashRecord = record
		m.Start()
		w.mustWaitForTheAbsent()
	}))
}

// hiddenRun has a member commit without its witness, who sees no new run. The member then returns to an earlier disk and record.
func hiddenRun(isTrustedCopy bool) func(*world) {
	return func(w *world) {
		members := w.byRole()
		witness, m, third := members[0], members[1], members[2]
		w.cut(third)
		w.wait(2 * time.Second)
		disk, record := m.CopyDisk(), m.CrashRecord
		w.cutOnly(witness)
		if isTrustedCopy {
			m.Kill()
			m.TrustDisk = true
			m.Start()
			m.TrustDisk = false
		}
		w.wait(time.Second)
		w.put()
		w.cutOnly(third)
		m.ReplaceDisk(disk)
		m.CrashRecord = record
		m.Start()
		w.mustWaitForTheAbsent()
	}
}

func TestAMemberWaitsAfterARunThatItsWitnessHasMissed(t *testing.T) {
	for name, isTrustedCopy := range map[string]bool{"a trusted copy": true, "a machine that is rewound with its memory": false} {
		if err := play(3, 0, hiddenRun(isTrustedCopy)); err != nil {
			t.Errorf("%s, with no records: %v", name, err)
		}
		t.Run(name, func(t *testing.T) {
			if testenv.ExpectedToFail(t, testenv.Bug{ID: "C141", Symptom: "with records: " + errUnsafe.Error()}) {
				return
			}
			if err := play(3, 0, recorded(hiddenRun(isTrustedCopy))); err != nil {
				t.Error("with records:", err)
			}
		})
	}
}

// randomCrashes keeps a changing minority away, while the others crash and return with any disk, on any machine that they have
// crashed on. Each such machine still has its record.
func randomCrashes(w *world) {
	type machine struct {
		disk   raftsim.Disk
		record *consensus.CrashRecord
	}
	w.noisy = true
	machines := map[*raftsim.Member][]machine{}
	pick := func() *raftsim.Member { return w.Members[w.dice.IntN(len(w.Members))] }
	for range 60 {
		switch m := pick(); w.dice.IntN(6) {
		case 0:
			clear(w.side)
		case 1, 2:
			w.cutOnly([]*raftsim.Member{m, pick()}[:len(w.Members)/2]...)
		default:
			m.Kill()
			machines[m] = append(machines[m], machine{m.CopyDisk(), m.CrashRecord})
			if choice := w.dice.IntN(4); choice < 2 && !slices.ContainsFunc(w.Members, (*raftsim.Member).Forgetful) {
				old := machines[m][max(len(machines[m])-2-w.dice.IntN(2), 0)]
				m.ReplaceDisk(old.disk)
				if choice == 0 {
					m.CrashRecord = old.record
				}
			}
			m.Start()
		}
		for range w.dice.IntN(16) {
			w.wait(time.Duration(w.dice.Int64N(int64(200 * time.Millisecond))))
			w.offer()
		}
		w.wait(time.Duration(w.dice.Int64N(int64(2 * time.Millisecond))))
	}
	w.noisy = false
	w.mend()
	w.wait(5 * time.Second)
	w.converge()
}

func TestRandomSchedulesWithCrashRecords(t *testing.T) {
	testenv.Long(t)
	for name, script := range map[string]func(*world){"crashes": randomCrashes, "all faults": randomSchedule(true)} {
		for _, size := range []int{3, 5} {
			t.Run(fmt.Sprint(name, " of ", size), func(t *testing.T) {
				t.Parallel()
				for seed := range *seeds {
					if err := play(size, seed, recorded(script)); err != nil {
						t.Errorf("seed %d: %v", seed, err)
					}
				}
			})
		}
	}
}

func TestRandomCrashesCatchUncountedRuns(t *testing.T) {
	testenv.Long(t)
	for seed := range uint64(200) {
		if err := play(3, seed, planted(uncountedRuns, recorded(randomCrashes))); errors.Is(err, errUnsafe) {
			t.Logf("seed %d: %v", seed, err)
			return
		}
	}
	t.Error("no schedule caught it")
}
