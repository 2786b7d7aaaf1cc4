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
	l.pass(Period) // The next regular checkpoint is then a while away.
	l.report(1, r)
	expect := func(saved AwaitedNumber, want ...coflow.FlowKey) {
		t.Helper()
		l.AwaitedSaved(l.now, saved)
		l.pass(time.Second)
		got := l.leases[1].SavedAcks
		if len(got) != len(want) || slices.ContainsFunc(want, func(k coflow.FlowKey) bool { return !slices.Contains(got, k) }) {
			t.Errorf("the lease names %v, want %v", got, want)
		}
	}
	saved, number := l.CheckpointAwaited()
	if len(saved) != 1 || !saved[0].Acked.Has(arrived.Flow) {
		t.Errorf("out of turn, the checkpoint has %+v", saved)
	}
	expect(number - 1)
	expect(number - 1)
	expect(number, ended, arrived)
	if saved, number := l.CheckpointAwaited(); len(saved) > 0 || number != 0 {
		t.Errorf("with no news, checkpoint %d has %+v", number, saved)
	}
}
