package registry

import (
	"fmt"
	"testing"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
)

func longestSeal() (s coflow.Seal) {
	for i := range coflow.FlowID(MaxSealRanges) {
		s.Flows.Add(2 * i)
	}
	return s
}

func firstHosts(n int) (hosts []coflow.Host) {
	for h := range coflow.Host(n) {
		hosts = append(hosts, h)
	}
	return hosts
}

// X50. Only the active coflow's end can admit the queued ones, so its seal must not wait for theirs to go.
func TestQueuedCoflowsLeaveRoomForAnActiveOnesSeal(t *testing.T) {
	const tenants = 12 // The last ones find only their reserves.
	weights := make([]float64, tenants)
	for i := range weights {
		weights[i] = 1
	}
	r, seal := newCluster(t, Limits{TenantActive: 1}, 1, weights...), longestSeal()
	for tenant := range coflow.Tenant(tenants) {
		active := apply(t, r, 0, Register{Tenant: tenant, Name: "active"})
		for i := 0; ; i++ {
			queued := apply(t, r, 0, Register{Tenant: tenant, Name: fmt.Sprint(i)})
			if r.RoomForSeal(queued, seal) != nil {
				break
			}
			apply(t, r, 0, Seal{By: Caller{Tenant: tenant}, Coflow: queued.ID, Seal: seal})
		}
		if err := r.RoomForSeal(active, seal); err != nil {
			t.Fatalf("tenant %d: %v", tenant, err)
		}
	}
	if restored, err := Restore(r.Snapshot().Encode()); err != nil || restored.lists != r.lists || restored.tenants[0].lists != r.tenants[0].lists {
		t.Errorf("a snapshot has changed the pools: %v", err)
	}
	for id := range r.lastID {
		apply(t, r, 0, Cancel{By: Caller{Admin: true}, Coflow: id + 1})
	}
	if r.lists != [2]int{} || r.tenants[0].lists != [2]holding{} {
		t.Errorf("with no coflow left the pools hold %v, and one tenant %v", r.lists, r.tenants[0].lists)
	}
}

// X51. A tenant fills its queue with coflows that name every host twice.
func TestTheHostsOfOneTenantsCoflowsAreBounded(t *testing.T) {
	r, all := newCluster(t, Limits{TenantActive: 1}, 2000, 1, 1), firstHosts(2000)
	apply(t, r, 0, Register{Name: "active"})
	for i := 0; ; i++ {
		reg := Register{Name: fmt.Sprint(i), Hosts: all, Entrances: all}
		if r.RoomForHosts(reg) != nil {
			break
		} else if i > 1000 {
			t.Fatalf("%d coflows hold %d MB of hosts", i, i*len(all)*8/1e6)
		}
		apply(t, r, 0, reg)
	}
	for _, reg := range []Register{{Name: "active", Entrances: all}, {Name: "narrow", Hosts: all[:64]}, {Tenant: 1, Name: "other", Hosts: all}} {
		if err := r.RoomForHosts(reg); err != nil {
			t.Errorf("%s: %v", reg.Name, err)
		}
	}
}

// N111.
func TestATenantIsRefusedMoreWidthThanCanBeCounted(t *testing.T) {
	const hosts = 2000
	for name, stated := range map[string][]coflow.Host{"stated": firstHosts(hosts), "understated": firstHosts(1), "unstated": nil} {
		t.Run(name, func(t *testing.T) {
			r, next := newCluster(t, Limits{}, hosts, 1, 1), Register{Hosts: stated}
			for i := range plan.MaxTenantWidth / hosts {
				if err := r.RoomForHosts(next); err != nil {
					t.Fatalf("coflow %d: %v", i, err)
				}
				c := apply(t, r, 0, Register{Name: fmt.Sprint(i), Hosts: stated})
				apply(t, r, 0, Checkpoint{{Coflow: c.ID, Width: hosts}})
			}
			r, err := Restore(r.Snapshot().Encode())
			if err != nil {
				t.Fatal(err)
			}
			if _, refused := r.RoomForHosts(next).(*Refusal); !refused {
				t.Error("the tenant may have one more")
			}
			if err := r.RoomForHosts(Register{Tenant: 1, Hosts: stated}); err != nil {
				t.Errorf("another tenant: %v", err)
			}
			apply(t, r, 0, Cancel{Coflow: 1})
			if err := r.RoomForHosts(next); err != nil {
				t.Errorf("after one has ended: %v", err)
			}
		})
	}
}

func TestTheEntrancesOfOneTenantsEndedCoflowsAreBounded(t *testing.T) {
	r, all := newCluster(t, Limits{}, 2000, 1, 1), firstHosts(2000)
	for i := range 1200 {
		c := apply(t, r, 0, Register{Tenant: coflow.Tenant(min(i, 1)), Name: fmt.Sprint(i), Entrances: all})
		apply(t, r, 0, Cancel{By: Caller{Admin: true}, Coflow: c.ID})
	}
	if his, hers := r.CountsOf(1).Ended, r.CountsOf(0).Ended; his != maxEndedEntrances/len(all) || hers != 1 {
		t.Errorf("the registry keeps %d of the flood's coflows, and %d of the other tenant's", his, hers)
	}
}

// C70
func TestAFloodOfWideRegistrationsGetsNoLargeTenantRefused(t *testing.T) {
	all := firstHosts(2000)
	fill := func(r *Registry, tenant coflow.Tenant) (taken int) {
		for ; ; taken++ {
			reg := Register{Tenant: tenant, Name: fmt.Sprint(taken), Hosts: all}
			if r.RoomForHosts(reg) != nil {
				return taken
			}
			apply(t, r, 0, reg)
		}
	}
	alone := fill(newCluster(t, Limits{TenantActive: 1}, 2000, 1, 1), 1)
	r := newCluster(t, Limits{TenantActive: 1}, 2000, 1, 1)
	fill(r, 0)
	if beside := fill(r, 1); beside < alone {
		t.Errorf("a tenant may have %d coflows that name all hosts, and %d after another's flood", alone, beside)
	}
}
