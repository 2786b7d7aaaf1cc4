package registry

import (
	"slices"
	"testing"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
)

func TestStartsRemovalsAndAdmissionsKeepTheirOrderThroughASnapshot(t *testing.T) {
	r := newCluster(t, Limits{TenantActive: 1}, 2, 1)
	apply(t, r, 0, Starts{{Host: 0, Incarnation: 7}, {Host: 1, Incarnation: 8}, {Host: 0, Incarnation: 7}, {Host: 5}})
	first, queued := apply(t, r, 0, Register{Name: "first"}), apply(t, r, 0, Register{Name: "queued"})
	apply(t, r, 0, Starts{{Host: 0, Incarnation: 9}, {Host: 0, Incarnation: 7}}) // A dead agent's report has come late.
	apply(t, r, 0, Configure{Revision: r.Setup().Revision, RemoveHosts: []coflow.Host{1}})
	r, err := Restore(r.Snapshot().Encode())
	if err != nil {
		t.Fatal(err)
	}
	m := observe(r)
	if !slices.Equal(m.starts, []plan.Start{{Incarnation: 7, Number: 4}}) || !slices.Equal(m.cluster.Removals, []plan.Removal{{Host: 1, Number: 5}}) {
		t.Errorf("the starts are %v, and the removals %v", m.starts, m.cluster.Removals)
	}
	early := m.active[first.ID].Turnover
	apply(t, r, 0, Cancel{Coflow: first.ID})
	if late := m.active[queued.ID].Turnover; early != 2 || late != 5 {
		t.Errorf("the coflows got their tickets at %d and %d", early, late)
	}
}

func TestCoflowsFromBeforeALossOfHistoryAreRevived(t *testing.T) {
	r := newCluster(t, Limits{}, 1, 1)
	apply(t, r, 0, Reserve{Term: 1, Above: 1 << 40}) // This leader's clock is ahead of the era.
	old := apply(t, r, 0, Register{Name: "old"})
	quota := delegate(t, r, Quota{Slots: 4})
	apply(t, r, 0, Configure{Revision: r.Setup().Revision, Era: 1})
	r, err := Restore(r.Snapshot().Encode())
	if err != nil {
		t.Fatal(err)
	}
	apply(t, r, 0, Reserve{Term: 2})
	provisional := apply(t, r, 0, Redeem{Name: "provisional", ID: quota.First + coflow.QuotaIDs - 1})
	young := apply(t, r, 0, Register{Name: "young"})
	for id, want := range map[coflow.ID]bool{old.ID: true, provisional.ID: true, young.ID: false} {
		if got := observe(r).active[id].Revived; got != want {
			t.Errorf("coflow %d is revived: %v", id, got)
		}
	}
}

// While it is remembered, no count that it may have added to passes for exact.
func TestARemovedHostIsRememberedWhileItsCoflowsAreUnfinished(t *testing.T) {
	d := newDurable(t, Limits{})
	expectAfter := func(c Configure, remembered bool) {
		t.Helper()
		c.Revision = d.Setup().Revision
		d.expect(c, coflow.Unknown)
		if told := d.cluster(); (len(told.Removals) == 1 && told.Removals[0].Host == 1) != remembered || (told.Names[1] == "h1") != remembered {
			t.Fatalf("after %+v a planner is told of the removals %v, and the names %v", c, told.Removals, told.Names)
		}
	}
	d.expect(Starts{{Host: 1, Incarnation: 1}}, coflow.Unknown)
	served, quota := d.expect(Register{Name: "served"}, coflow.Active), delegate(t, d.Registry, Quota{Slots: 4})
	expectAfter(Configure{RemoveHosts: []coflow.Host{1}}, true)
	d.expect(Delegate{Release: []coflow.ID{quota.First}}, coflow.Unknown)
	expectAfter(Configure{Hosts: []Host{{ID: 10, Name: "h1"}}}, true)
	d.expect(Cancel{Coflow: served.ID}, coflow.Cancelled)
	expectAfter(Configure{Hosts: []Host{{ID: 11, Name: "last"}}}, false)

	d = newDurable(t, Limits{})
	d.expect(Starts{{Host: 1, Incarnation: 1}}, coflow.Unknown)
	quota = delegate(t, d.Registry, Quota{Slots: 4})
	expectAfter(Configure{RemoveHosts: []coflow.Host{1}}, true) // A provisional ticket may have used it.
	d.expect(Delegate{Release: []coflow.ID{quota.First}}, coflow.Unknown)
	expectAfter(Configure{Hosts: []Host{{ID: 11, Name: "last"}}}, false)
}
