package registry

import (
	"fmt"
	"slices"
	"testing"

	"github.com/shufflefair/shufflefair/internal/coflow"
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

func TestAHostIsUnheardFromItsJoiningUntilItsFirstDatingOrALossOfHistory(t *testing.T) {
	r := newCluster(t, Limits{}, 2, 1)
	configure := func(c Configure) {
		c.Revision = r.Setup().Revision
		apply(t, r, 0, c)
	}
	expect := func(want ...coflow.Host) {
		t.Helper()
		restored, err := Restore(r.Snapshot().Encode())
		if err != nil {
			t.Fatal(err)
		}
		var got []coflow.Host
		for _, d := range restored.sortedDatings() {
			if d.Unheard {
				got = append(got, d.Host)
			}
		}
		if !slices.Equal(got, want) {
			t.Errorf("the hosts %v are unheard, want %v", got, want)
		}
	}
	host := func(id coflow.Host) Host {
		return Host{ID: id, Name: fmt.Sprint("new", id), Address: fmt.Sprint("new", id, ":1")}
	}
	configure(Configure{Hosts: []Host{host(10)}}) // as an earlier build would
	configure(Configure{Hosts: []Host{host(10), host(11), host(12), host(13)}, MarkUnheard: true})
	expect(11, 12, 13)
	apply(t, r, 0, Date{{Host: 11, Ledger: 1, From: 1}, {Host: 12}})
	configure(Configure{Hosts: []Host{host(11), host(12)}, MarkUnheard: true})
	expect(13)
	configure(Configure{Hosts: []Host{host(14)}, MarkUnheard: true, Era: 1})
	expect()
}

func TestCoflowsFromBeforeALossOfHistoryAreRevived(t *testing.T) {
	r := newCluster(t, Limits{}, 1, 1)
	apply(t, r, 0, Reserve{Term: 1, Above: 1 << 40}) // This leader's clock is ahead of the era.
	old := apply(t, r, 0, Register{Name: "old"})
	apply(t, r, 0, Configure{Revision: r.Setup().Revision, Era: 1})
	r, err := Restore(r.Snapshot().Encode())
	if err != nil {
		t.Fatal(err)
	}
	apply(t, r, 0, Reserve{Term: 2})
	provisional := apply(t, r, 0, Register{Name: "provisional", ID: old.ID + MaxProvisional})
	young := apply(t, r, 0, Register{Name: "young"})
	for id, want := range map[coflow.ID]bool{old.ID: true, provisional.ID: true, young.ID: false} {
		if got := observe(r).active[id].Revived; got != want {
			t.Errorf("coflow %d is revived: %v", id, got)
		}
	}
}

func TestARemovedHostIsRememberedWhileItsCoflowsAreUnfinished(t *testing.T) {
	r := newCluster(t, Limits{}, 2, 1)
	configure := func(c Configure) {
		c.Revision, c.MarkUnheard = r.Setup().Revision, true
		apply(t, r, 0, c)
		var err error
		if r, err = Restore(r.Snapshot().Encode()); err != nil {
			t.Fatal(err)
		}
	}
	name := r.Setup().Hosts[1].Name
	served := apply(t, r, 0, Register{Name: "served"})
	configure(Configure{RemoveHosts: []coflow.Host{1}})
	configure(Configure{Hosts: []Host{{ID: 10, Name: name}, {ID: 11, Name: "other"}}})
	if r.datings[10].Unheard || !r.datings[11].Unheard || r.Departed()[name] != 1 {
		t.Errorf("the datings are %v, and the departed %v", r.datings, r.Departed())
	}
	apply(t, r, 0, Cancel{Coflow: served.ID})
	for i := range MaxProvisional { // Any of these may have had a provisional ticket.
		apply(t, r, 0, Cancel{Coflow: apply(t, r, 0, Register{Name: fmt.Sprint(i)}).ID})
	}
	configure(Configure{Hosts: []Host{{ID: 12, Name: "last"}}})
	if len(r.departures) > 0 {
		t.Errorf("with no coflow left, the departed are %v", r.Departed())
	}
}

func TestOnlyHostsThatWereReplacedSinceACoflowGetTheirFormerNumbers(t *testing.T) {
	r := newCluster(t, Limits{}, 2, 1)
	replace := func(old, by coflow.Host) {
		h, _ := r.Setup().Host(old)
		apply(t, r, 0, Configure{Revision: r.Setup().Revision, RemoveHosts: []coflow.Host{old}, Hosts: []Host{{ID: by, Name: h.Name}}})
	}
	apply(t, r, 0, Register{Name: "older"})
	replace(0, 10)
	job := apply(t, r, 0, Register{Name: "job"})
	replace(1, 11)
	replace(11, 12)
	got := r.WithFormerNumbers(Seal{Coflow: job.ID, Seal: coflow.Seal{Hosts: []coflow.Host{10, 12}}}).Seal.Hosts
	if !slices.Equal(got, []coflow.Host{1, 10}) {
		t.Errorf("its hosts were %v", got)
	}
}
