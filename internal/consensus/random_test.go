package consensus_test

import (
	"errors"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/consensus"
	"github.com/shufflefair/shufflefair/internal/lab/raftsim"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

var seeds = flag.Uint64("seeds", 20, "how many schedules TestRandomSchedules tries at each size")

// randomSchedule lets faults overlap freely, save that only a minority is forgetful at a time, on a network that
// loses, repeats and reorders messages. It is given to changes of members only if reconfigure is set.
func randomSchedule(reconfigure bool) func(w *world) {
	return func(w *world) {
		w.noisy = true
		copies := map[*raftsim.Member][]raftsim.Disk{}
		for range 60 {
			m := w.Members[w.dice.IntN(len(w.Members))]
			copies[m] = append(copies[m], m.CopyDisk())
			w.strike(m, copies[m], reconfigure)
			for range w.dice.IntN(8) {
				w.offer()
				w.wait(time.Duration(w.dice.Int64N(int64(200 * time.Millisecond))))
			}
		}
		w.noisy = false
		w.mend()
		w.wait(5 * time.Second)
		for _, m := range w.Members {
			w.change(m, consensus.Voter)
			w.put()
		}
		w.converge()
	}
}

func (w *world) strike(m *raftsim.Member, copies []raftsim.Disk, reconfigure bool) {
	other := w.Members[w.dice.IntN(len(w.Members))]
	switch w.dice.IntN(16) {
	case 0:
		m.Kill()
	case 1:
		for _, m := range w.Members {
			m.Kill()
		}
		w.start(w.Members...)
	case 2, 3, 4:
		w.leave(m)
		w.returnWithAnyDisk(m, copies)
	case 5, 6:
		m.Kill()
		w.returnWithAnyDisk(m, copies)
	case 7, 8, 9:
		w.cutOnly(append([]*raftsim.Member{m}, other)[:len(w.Members)/2]...)
	case 10:
		m.Pause()
		w.After(time.Duration(w.dice.Int64N(int64(2*time.Second))), m.Resume)
	case 11:
		m.DiskLag = time.Duration(w.dice.Int64N(int64(400 * time.Millisecond)))
		m.DiskFull = w.dice.IntN(3) == 0
	case 12:
		m.Do(func(node *consensus.Node, now coflow.Time) { _ = node.Transfer(now, other.Name) })
		if reconfigure {
			w.change(other, consensus.Suffrage(w.dice.IntN(3)))
		}
	default:
		w.mend()
	}
}

func (w *world) returnWithAnyDisk(m *raftsim.Member, copies []raftsim.Disk) {
	others := slices.DeleteFunc(slices.Clone(w.Members), func(o *raftsim.Member) bool { return o == m || !o.Forgetful() })
	// A change of members may leave as few as three voters of five.
	minority := len(w.Members) / 2
	if w.reconfigured {
		minority = 1
	}
	if choice := w.dice.IntN(3); choice > 0 && len(others) < minority {
		m.ReplaceDisk([]raftsim.Disk{{}, copies[w.dice.IntN(len(copies))]}[choice-1])
	}
	m.Start()
}

// change asks the leader to give a member a part, unless that would leave under three voters or two of them forgetful.
func (w *world) change(m *raftsim.Member, suffrage consensus.Suffrage) {
	leader := w.Leader()
	if leader == nil || slices.ContainsFunc(w.Members, (*raftsim.Member).Forgetful) {
		return
	}
	w.reconfigured = true
	leader.Do(func(node *consensus.Node, now coflow.Time) {
		if suffrage == consensus.Voter || len(node.Roster().Voters) > 3 {
			_, _ = node.Reconfigure(now, consensus.Change{Member: m.Member, Suffrage: suffrage})
		}
	})
}

func (w *world) mend() {
	clear(w.side)
	for _, m := range w.Members {
		m.DiskLag = 0
		m.DiskFull = false
		m.Start()
	}
}

func TestRandomSchedules(t *testing.T) {
	testenv.Long(t)
	for _, test := range []struct {
		size        int
		reconfigure bool
	}{{3, false}, {5, false}, {5, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			for seed := range *seeds {
				if err := play(test.size, seed, randomSchedule(test.reconfigure)); err != nil {
					t.Errorf("seed %d: %v", seed, err)
				}
			}
		})
	}
}

// RA5. The ordinary schedules seldom stop a member whose disk is full while only a bare majority is in touch.
func TestRandomStopsWithFullDisks(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for seed := range *seeds {
		if err := play(3+2*int(seed%2), seed, stopsWithFullDisks); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

func stopsWithFullDisks(w *world) {
	w.noisy = true
	copies := map[*raftsim.Member][]raftsim.Disk{}
	for range 12 {
		order := slices.Clone(w.Members)
		w.dice.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
		m, other := order[0], order[w.dice.IntN(len(order))]
		copies[m], copies[other] = append(copies[m], m.CopyDisk()), append(copies[other], other.CopyDisk())
		w.mend()
		w.cut(order[1 : 1+len(order)/2]...)
		w.commits(2 * time.Second)
		w.leaveWithFullDisk(m)
		w.returnWithAnyDisk(m, copies[m])
		w.strike(other, copies[other], false)
		w.commits(time.Second)
	}
	w.noisy = false
	w.mend()
	w.wait(5 * time.Second)
	w.converge()
}

func TestRandomSchedulesCatchPlantedBugs(t *testing.T) {
	for name, b := range map[string]bug{"stand-ins": standIns, "stale notices": staleNotices} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(200) {
				if err := play(3, seed, planted(b, randomSchedule(false))); errors.Is(err, errUnsafe) {
					t.Logf("seed %d: %v", seed, err)
					return
				}
			}
			t.Error("no schedule caught it")
		})
	}
}

func TestASeedRepeatsExactly(t *testing.T) {
	trace := func() (messages []string) {
		err := play(5, 1, func(w *world) {
			w.intercept = func(m *consensus.Message) time.Duration {
				messages = append(messages, fmt.Sprint(w.now, m.From.Name, m.To.Name, m.Raft.GetType(), m.Raft.GetIndex()))
				return 0
			}
			randomSchedule(true)(w)
		})
		if err != nil {
			t.Fatal(err)
		}
		return messages
	}
	if first, second := trace(), trace(); !slices.Equal(first, second) {
		t.Error("two runs differ")
	}
}
