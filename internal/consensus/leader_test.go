package consensus_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/consensus"
)

func TestALeaderWhoseEntriesAreLostGivesWay(t *testing.T) {
	for _, size := range []int{3, 5} {
		err := play(size, 1, func(w *world) {
			sick := w.Leader()
			w.intercept = func(m *consensus.Message) time.Duration {
				if m.From == sick.Member && m.Bulky() {
					return -1
				}
				return 0
			}
			if !w.commits(4 * time.Second) {
				w.failf("nothing was committed")
			}
			w.wait(3 * time.Second)
			w.converge()
		})
		if err != nil {
			t.Errorf("%d members: %v", size, err)
		}
	}
}

func TestALeaderThatCannotReplicateStaysIfNobodyElseCould(t *testing.T) {
	for name, test := range map[string]struct {
		fault  func(w *world)
		blamed bool
	}{
		"the followers' disks hang": {fault: func(w *world) {
			for _, m := range w.byRole()[1:] {
				m.DiskLag = time.Hour
			}
		}},
		"its only follower is starved": {blamed: true, fault: func(w *world) {
			w.byRole()[1].Kill()
			w.intercept = func(m *consensus.Message) time.Duration {
				if m.Bulky() {
					return -1
				}
				return 0
			}
		}},
	} {
		err := play(3, 1, func(w *world) {
			leader := w.Leader()
			term := leader.Term()
			test.fault(w)
			w.offer()
			w.wait(time.Minute)
			if leader.Term() != term || test.blamed != (leader.Status().Problem != "") {
				w.failf("the leader has stepped down, or shows the wrong problem")
			}
		})
		if err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestSlowDisksElectALeader(t *testing.T) {
	for _, size := range []int{3, 5} {
		for _, lag := range []time.Duration{600, 1200, 1900} {
			for fast := range 3 {
				t.Run(fmt.Sprint(size, " members, ", lag, " ms, ", fast, " fast"), func(t *testing.T) {
					err := play(size, 1, func(w *world) {
						all := w.byRole()
						for _, m := range all[fast:] {
							m.DiskLag = lag * time.Millisecond
						}
						all[0].Kill()
						if !w.commits(30 * time.Second) {
							w.failf("nothing was committed")
						}
					})
					if err != nil {
						t.Error(err)
					}
				})
			}
		}
	}
}
