package registry

import (
	"slices"
	"testing"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/compat"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
)

func newCurrentCluster(t *testing.T) *Registry {
	r := newCluster(t, Limits{}, 2, 1)
	apply(t, r, 0, Configure{Revision: r.setup.Revision, Protocol: compat.Newest})
	return r
}

func marked(id coflow.ID, flow coflow.FlowID, n coflow.Bytes) Checkpoint {
	return Checkpoint{{Coflow: id, Marks: []plan.Watermark{{Flow: flow, Bytes: n}}}}
}

// N110 and OJ3. The record goes before the host returns, and a snapshot comes in between.
func TestAnUnsettledCountOutlastsItsRecordAndReachesTheLedgerOnce(t *testing.T) {
	r := newCurrentCluster(t)
	c := apply(t, r, 0, Register{Name: "app/run", Arrival: 1})
	apply(t, r, 0, marked(c.ID, 0, 30))
	apply(t, r, 0, Cancel{Coflow: c.ID})
	before := r.Snapshot()
	encoded := before.Encode()
	apply(t, r, 0, marked(c.ID, 1, 5))
	apply(t, r, day/2, Expire{})
	if !slices.Equal(before.Encode(), encoded) {
		t.Error("a checkpoint has changed an earlier snapshot")
	}
	r, err := Restore(r.Snapshot().Encode())
	if err != nil {
		t.Fatal(err)
	}
	told := observe(r).unsettled[c.ID]
	if r.StateOf(c.ID) != coflow.Forgotten || len(told.Marks) != 2 || len(slices.Collect(r.Rising(Caller{}))) != 1 {
		t.Fatalf("it is %v, and a new leader is told %+v", r.StateOf(c.ID), told)
	}
	for _, late := range []Checkpoint{marked(c.ID, 0, 30), marked(c.ID, 2, 7), marked(c.ID, 2, 7), {{Coflow: c.ID, WithSums: 42, Settled: true}}} {
		apply(t, r, day/2, late)
	}
	if got, want := usageOf(r, Caller{Admin: true}), []Usage{{0, "t0", "app", 42}}; !slices.Equal(got, want) {
		t.Errorf("the ledger has %v, want %v", got, want)
	}
	if !r.IsSettled(c.ID) || len(observe(r).unsettled) > 0 {
		t.Error("its watermarks are still kept")
	}
}

// RK1, and coflows that end in their seals' own entries.
func TestLateBytesReachAContinuationAndTheJobsNextRun(t *testing.T) {
	r := newCurrentCluster(t)
	cut := apply(t, r, 0, Register{Name: "cut"})
	apply(t, r, 0, Checkpoint{{Coflow: cut.ID, WithSums: 30, Busiest: 10}})
	apply(t, r, 0, Cancel{Coflow: cut.ID})
	apply(t, r, 0, Checkpoint{{Coflow: cut.ID, WithSums: 35, Settled: true}})
	if next := apply(t, r, 0, Register{Name: "next", Continues: "cut"}); next.Inherited != 15 {
		t.Errorf("it inherits %d bytes, and up to 15 have passed one port", next.Inherited)
	}
	var runs []coflow.ID
	for _, name := range []string{"a", "b", "c"} {
		c := apply(t, r, 0, Register{Name: name, Job: "nightly"})
		apply(t, r, 0, Seal{Coflow: c.ID})
		apply(t, r, 0, End{{Coflow: c.ID, State: coflow.Complete}})
		runs = append(runs, c.ID)
	}
	for i, id := range runs {
		apply(t, r, 0, Checkpoint{{Coflow: id, WithSums: coflow.Bytes(100 + i), Busiest: 20, Settled: true}})
	}
	if next := apply(t, r, 0, Register{Name: "d", Job: "nightly", Continues: "a"}); next.Expected != 100 || next.Inherited != 20 {
		t.Errorf("the next run is %+v", next)
	}
}

// RG1
func TestACountThatIsOutrunCeasesToBeExact(t *testing.T) {
	r := newCurrentCluster(t)
	c := apply(t, r, 0, Register{Name: "outrun"})
	apply(t, r, 0, Cancel{Coflow: c.ID})
	for _, p := range []plan.Progress{{Coflow: c.ID, WithSums: 5, Settled: true, Exact: true}, {Coflow: c.ID, Outrun: true}} {
		apply(t, r, 0, Checkpoint{p})
		c, _ = r.Get(Caller{}, c.ID)
		if c.Service != 5 || c.ServiceIsLowerBound() != p.Outrun {
			t.Errorf("after %+v the coflow is %+v", p, c)
		}
	}
}

// An adopted coflow ends before its redemption, and its record goes before its last bytes come. Members must agree on their row.
func TestLateBytesOfACoflowThatWasRenamedGoToItsApplication(t *testing.T) {
	r := newCurrentCluster(t)
	id := delegate(t, r, Quota{Slots: 4}).First
	apply(t, r, 0, Use{{Bytes: 1}}) // The row of adopted coflows outlasts the renaming.
	apply(t, r, 0, Redeem{ID: id, Arrival: 1})
	apply(t, r, 0, marked(id, 0, 30))
	apply(t, r, 0, Cancel{Coflow: id})
	apply(t, r, 0, Redeem{ID: id, Name: "app/run"})
	apply(t, r, day/2, Expire{})
	restored, err := Restore(r.Snapshot().Encode())
	if err != nil {
		t.Fatal(err)
	}
	for member, r := range []*Registry{r, restored} {
		apply(t, r, day/2, marked(id, 1, 5))
		if got, want := usageOf(r, Caller{Admin: true}), []Usage{{0, "t0", "", 1}, {0, "t0", "app", 35}}; !slices.Equal(got, want) {
			t.Errorf("member %d has the ledger %v, want %v", member, got, want)
		}
	}
}

// The reader of older snapshots gave a caller to the record of an ended coflow, which keeps none.
func TestAnUnsettledCountOfASealedCoflowIsRestoredAsItWas(t *testing.T) {
	r := newCurrentCluster(t)
	c := apply(t, r, 0, Register{Name: "app/run", Arrival: 1})
	apply(t, r, 0, Seal{Coflow: c.ID, Seal: coflow.Seal{Flows: coflow.FirstFlows(1)}})
	apply(t, r, 0, Cancel{Coflow: c.ID})
	state := r.Snapshot().Encode()
	restored, err := Restore(state)
	if err != nil || r.IsSettled(c.ID) {
		t.Fatalf("the count should be unsettled, and the snapshot whole: %v", err)
	}
	if again := restored.Snapshot().Encode(); !slices.Equal(again, state) {
		t.Errorf("the snapshot %q has become %q", state, again)
	}
}
