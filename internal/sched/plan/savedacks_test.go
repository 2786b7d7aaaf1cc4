package plan

import (
	"slices"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// A73. Coflow 2 has ended, and the leader has yet to hear of flow 1 and of the retry.
func TestALeaseNamesAnAcknowledgementOnlyOnceTheLogHasIt(t *testing.T) {
	l := newTerm(t, Progress{})
	arrived, ended := coflow.FlowKey{Coflow: 1}, coflow.FlowKey{Coflow: 2}
	r := delivered(0, 1)
	r.UnsavedAcks = []coflow.FlowKey{arrived, ended, {Coflow: 1, Flow: 1}, {Coflow: 1, Attempt: 1}}
	before := l.LastCheckpoint()
	l.report(1, r)
	expect := func(saved CheckpointNumber, want ...coflow.FlowKey) {
		t.Helper()
		l.Saved(l.now, saved)
		l.pass(time.Second)
		got := l.leases[1].SavedAcks
		if len(got) != len(want) || slices.ContainsFunc(want, func(k coflow.FlowKey) bool { return !slices.Contains(got, k) }) {
			t.Errorf("the lease names %v, want %v", got, want)
		}
	}
	expect(before, ended)
	expect(before, ended)
	expect(l.LastCheckpoint(), ended, arrived)
}
