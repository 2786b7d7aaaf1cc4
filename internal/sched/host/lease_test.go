package host

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

func TestTheFloorFollowsTheNewestSetup(t *testing.T) {
	s := newTestNet(t, 1)
	a := s.hosts[0]
	learn := func(v wire.SetupVersion, capacity coflow.Rate) {
		a.Learn(s.now, Setup{v, coflow.DefaultSettings(), capacity})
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
