package registry

import (
	"slices"
	"testing"

	"github.com/shufflefair/shufflefair/internal/sched/plan"
)

func TestTheBestDatingOfEachHostsLastLedgerSurvivesASnapshot(t *testing.T) {
	r := newCluster(t, Limits{}, 2, 1)
	apply(t, r, 0, Date{{Host: 0, Ledger: 1, From: 5}, {Host: 1, Ledger: 2, From: 5}, {Host: 9, Ledger: 3, From: 5}})
	apply(t, r, 0, Date{{Host: 0, Ledger: 1, From: 7}, {Host: 1, Ledger: 4, From: 7}})
	restored, err := Restore(r.Snapshot().Encode())
	if err != nil {
		t.Fatal(err)
	}
	want := []plan.Dating{{Host: 0, Ledger: 1, From: 5}, {Host: 1, Ledger: 4, From: 7}}
	if got := restored.sortedDatings(); !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
