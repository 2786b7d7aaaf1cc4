package host

import (
	"math"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

func TestTheFloorFollowsTheNewestSetup(t *testing.T) {
	s := newTestNet(t, 1)
	a := s.hosts[0]
	learn := func(v wire.SetupVersion, capacity coflow.Rate) {
		a.Learn(s.now, Setup{Version: v, Settings: coflow.DefaultSettings(), Capacity: capacity})
	}
	want := func(when string, capacity coflow.Rate) {
		t.Helper()
		if got := a.Setup().Capacity; got != capacity {
			t.Errorf("%s the capacity is %v, want %v", when, got, capacity)
		}
	}
	a.lease(func(l *wire.Lease) { l.Revision = 5 })
	learn(wire.SetupVersion{Revision: 6}, port/2)
	want("under a lease", port)
	a.expireLease()
	s.run(time.Millisecond)
	want("once the lease has ended", port/2)
	learn(wire.SetupVersion{Revision: 4}, port*2)
	want("after a stale peer has spoken", port/2)
	learn(wire.SetupVersion{Epoch: 1, Revision: 1}, port/4)
	want("after a restore", port/4)
}

func TestAFlowHasItsTenantsNewestWeight(t *testing.T) {
	s := newTestNet(t, 2)
	a := s.hosts[0]
	a.terms.LearnWeight(s.now, wire.SetupVersion{Revision: 5}, 2, 3)
	s.tenant = 1
	light := s.giantFlow(coflow.FlowKey{Coflow: 1}, 0, 1)
	s.tenant = 2
	heavy := s.giantFlow(coflow.FlowKey{Coflow: 2}, 0, 1)
	want := func(when string, ratio float64) {
		t.Helper()
		s.run(time.Second)
		if got := float64(a.due(&heavy.flow) / a.due(&light.flow)); math.Abs(got-ratio) > 0.01 {
			t.Errorf("%s one tenant is due %.2f times as much as the other, want %v", when, got, ratio)
		}
	}
	want("with an old ticket", 3)
	a.lease(func(l *wire.Lease) {
		l.Revision = 7
		l.Tenants = []wire.TenantTerms{{Tenant: 2, Weight: 9}}
	})
	a.terms.LearnWeight(s.now, wire.SetupVersion{Revision: 6}, 2, 5)
	want("after a lease and an older directory", 9)
	a.expireLease()
	a.terms.LearnWeight(s.now, wire.SetupVersion{Revision: 8}, 2, 2)
	want("after a newer directory at the floor", 2)
}
