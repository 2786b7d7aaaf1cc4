package consensus_test

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/consensus"
	"github.com/shufflefair/shufflefair/internal/lab/raftsim"
)

// D92. One member has begun a log in a formation that never had a leader. The others form the cluster with another origin.
func TestAMemberWhoseFormationCameToNothingJoinsTheOthers(t *testing.T) {
	err := play(3, 1, func(w *world) {
		for _, m := range w.Members {
			m.Kill()
		}
		w.Cluster = raftsim.New(raftsim.Config{ // This one has yet to form.
			Clock: w, Dice: w.dice, Members: 3, SnapshotBytes: 4 << 10, WriteTime: time.Millisecond, Journey: w.journey,
			Committed: func(*raftsim.Member, consensus.Entry) {},
		})
		odd := w.Members[2]
		form := func() {
			for _, m := range w.Members {
				m.ReplaceDisk(raftsim.Disk{})
			}
			w.start(w.Members...)
			w.wait(3 * time.Second)
		}
		w.intercept = func(m *consensus.Message) time.Duration {
			if m.Raft != nil { // Nobody is elected.
				return -1
			}
			return 0
		}
		form()
		if s := odd.Status(); s.Origin == 0 || s.Last.Index != 1 {
			w.failf("c2 should have a log that holds nothing")
		}
		begun := odd.CopyDisk()
		form()
		odd.ReplaceDisk(begun)
		odd.Start()
		w.intercept = nil
		if !w.eventually(time.Minute, func() bool { return w.Members[0].Status().Leader != "" }) {
			w.failf("the others have no leader")
		}
		if !w.eventually(time.Minute, func() bool { return odd.Status().Leader != "" }) {
			w.failf("c2 stays out")
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}
