package registry

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/compat"
)

const day = 24 * time.Hour

func usageOf(r *Registry, by Caller) []Usage {
	rows, _ := r.Usage(by, 0, math.MaxUint32, math.MaxInt)
	SortUsage(rows)
	return rows
}

func TestTheLedgerCountsEachByteOnceAndOutlastsASnapshot(t *testing.T) {
	r := newCluster(t, Limits{}, 2, 1, 1)
	c := apply(t, r, 0, Register{Name: "spark/nightly/app-7/stage-3", Arrival: 1})
	apply(t, r, day, Checkpoint{{Coflow: c.ID, WithSums: 30}})
	apply(t, r, day, Checkpoint{{Coflow: c.ID, WithSums: 30}})
	apply(t, r, day, Use{{Tenant: 1, Application: "user 7", Bytes: 5}})
	r, err := Restore(r.Snapshot().Encode())
	if err != nil {
		t.Fatal(err)
	}
	apply(t, r, 2*day, End{{Coflow: c.ID, State: coflow.Failed, Service: 50}})
	apply(t, r, 2*day, Checkpoint{{Coflow: c.ID, WithSums: 55}})

	want := []Usage{{1, "t0", "spark/nightly", 30}, {1, "t1", "user 7", 5}, {2, "t0", "spark/nightly", 25}}
	if got := usageOf(r, Caller{Admin: true}); !slices.Equal(got, want) {
		t.Errorf("the ledger has %v, want %v", got, want)
	}
	if got := usageOf(r, Caller{Tenant: 1}); !slices.Equal(got, want[1:2]) {
		t.Errorf("a tenant sees %v", got)
	}
	if page, next := r.Usage(Caller{Admin: true}, 0, 2, 1); len(page) != 2 || next != 2 {
		t.Errorf("the first page has %v, and the next begins on day %d", page, next)
	}
}

func TestTheLedgerIsBoundedAndNoClockEmptiesIt(t *testing.T) {
	r := newCluster(t, Limits{}, 1, 1)
	for i := range MaxApplications + 10 {
		apply(t, r, day, Use{{Application: fmt.Sprint(i), Bytes: 1}})
	}
	apply(t, r, 9000*day, Use{{Bytes: 1}})
	if rows := usageOf(r, Caller{}); len(rows) != MaxApplications+2 || rows[0] != (Usage{1, "t0", OtherApplications, 10}) {
		t.Errorf("it has %d rows, and first %v", len(rows), rows[0])
	}
	for i := range time.Duration(maxDays) {
		apply(t, r, (2+i)*day, Use{{Bytes: 1}})
	}
	if rows := usageOf(r, Caller{}); len(rows) != maxDays || r.ledger.rows != maxDays || rows[0].Day != 3 {
		t.Errorf("it has %d rows, and first %v", len(rows), rows[0])
	}
}

// GA2
func TestANewTenantInheritsNoRowsOfANamesake(t *testing.T) {
	r := newCluster(t, Limits{}, 1, 1)
	apply(t, r, 0, Configure{Revision: r.setup.Revision, Protocol: compat.Newest})
	for id := range coflow.Tenant(2) {
		apply(t, r, day, Use{{Tenant: id, Application: "secret", Bytes: 5}})
		apply(t, r, day, Configure{Revision: r.setup.Revision, RemoveTenants: []coflow.Tenant{id}})
		apply(t, r, day, Configure{Revision: r.setup.Revision, Tenants: []Tenant{{ID: id + 1, Name: "t0", Weight: 1}}})
	}
	apply(t, r, day, Use{{Tenant: 2, Application: "own", Bytes: 1}})
	apply(t, r, day, Configure{Revision: r.setup.Revision, Tenants: []Tenant{{ID: 2, Name: "t0", Weight: 3}}})

	want := []Usage{{1, "t0", "own", 1}, {1, "t0 (former)", "secret", 10}}
	if got := usageOf(r, Caller{Tenant: 2}); !slices.Equal(got, want[:1]) {
		t.Errorf("the new tenant sees %v", got)
	}
	if got := usageOf(r, Caller{Admin: true}); !slices.Equal(got, want) || r.ledger.rows != len(want) {
		t.Errorf("the ledger counts %d rows, and has %v", r.ledger.rows, got)
	}
}

// OB3
func TestANamesakeOfATenantThatAnEarlierReleaseRemovedInheritsNoRows(t *testing.T) {
	r := New()
	apply(t, r, 0, Configure{Protocol: compat.Committed - 1, Admins: []TokenHash{{1}}, Tenants: []Tenant{{Name: "t", Weight: 1}}})
	apply(t, r, day, Use{{Bytes: 5}})
	apply(t, r, day, Configure{Revision: r.setup.Revision, RemoveTenants: []coflow.Tenant{0}})
	apply(t, r, day, Configure{Revision: r.setup.Revision, Protocol: compat.Newest})
	apply(t, r, day, Configure{Revision: r.setup.Revision, Tenants: []Tenant{{ID: 1, Name: "t", Weight: 1}}})
	if got := usageOf(r, Caller{Tenant: 1}); len(got) > 0 {
		t.Errorf("the new tenant sees %v", got)
	}
}

// OB3
func TestANamesakeThatAnEarlierReleaseMadeInheritsNoRows(t *testing.T) {
	r := New()
	apply(t, r, 0, Configure{Protocol: compat.Committed - 1, Admins: []TokenHash{{1}}, Tenants: []Tenant{{Name: "t", Weight: 1}}})
	apply(t, r, day, Use{{Bytes: 5}})
	apply(t, r, day, Configure{Revision: r.setup.Revision, RemoveTenants: []coflow.Tenant{0}, Tenants: []Tenant{{ID: 1, Name: "t", Weight: 1}}})
	apply(t, r, day, Configure{Revision: r.setup.Revision, Protocol: compat.Newest})
	if got := usageOf(r, Caller{Tenant: 1}); len(got) > 0 {
		t.Errorf("the new tenant sees %v", got)
	}
}

// OB3
func TestOlderRowsAreWithheldOnlyFromAPossibleNamesake(t *testing.T) {
	for newcomer, doubtful := range map[string]bool{"b": true, "c": false} {
		r := New()
		apply(t, r, 0, Configure{Protocol: compat.Committed - 1, Admins: []TokenHash{{1}}, Tenants: []Tenant{{Name: "a", Weight: 1}, {ID: 1, Name: "b", Weight: 1}}})
		apply(t, r, day, Use{{Bytes: 1}, {Tenant: 1, Bytes: 20}})
		apply(t, r, day, Configure{Revision: r.setup.Revision, RemoveTenants: []coflow.Tenant{1}, Tenants: []Tenant{{ID: 2, Name: newcomer, Weight: 1}}})
		apply(t, r, day, Use{{Tenant: 2, Bytes: 300}})
		expect := func(by Caller, want coflow.Bytes, withheld bool) {
			t.Helper()
			rows, sum := usageOf(r, by), coflow.Bytes(0)
			for _, u := range rows {
				sum += u.Bytes
			}
			if said := r.WithholdsUsage(by, 1, 1); sum != want || said != withheld || r.WithholdsUsage(by, 2, 9) {
				t.Errorf("beside %s, %+v sees %v, and withheld is %t", newcomer, by, rows, said)
			}
		}
		shown := coflow.Bytes(300)
		if doubtful {
			shown = 0
		}
		before := usageOf(r, Caller{Admin: true})
		apply(t, r, day, Configure{Revision: r.setup.Revision, Protocol: compat.Newest})
		expect(Caller{}, 1, false)
		expect(Caller{Tenant: 2}, shown, doubtful)
		apply(t, r, day, Use{{Tenant: 2, Bytes: 4000}})
		expect(Caller{}, 1, false)
		expect(Caller{Tenant: 2}, shown+4000, doubtful)
		expect(Caller{Admin: true}, 4321, false)
		before[len(before)-1].Bytes += 4000
		if after := usageOf(r, Caller{Admin: true}); !slices.Equal(after, before) {
			t.Errorf("an administrator sees %v, and not %v", after, before)
		}

		apply(t, r, day, Configure{Revision: r.setup.Revision, RemoveTenants: []coflow.Tenant{2}, Tenants: []Tenant{{ID: 3, Name: newcomer, Weight: 1}}})
		expect(Caller{Tenant: 3}, 0, false)
		expect(Caller{Admin: true}, 4321, false)
	}
}
