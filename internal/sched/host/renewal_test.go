package host

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// renew sends a renewal that counts from half a second ago.
func (a *testHost) renew(fence wire.Fence) {
	a.Lease(a.net.now, &wire.Lease{Host: a.id, Incarnation: a.incarnation, Fence: fence, Renews: a.net.now - time.Second/2})
}

func (a *testHost) wantLeaseFor(t *testing.T, left time.Duration) {
	t.Helper()
	a.net.run(left - 10*time.Millisecond)
	if !a.Leased() {
		t.Error("the lease ended early")
	}
	a.net.run(20 * time.Millisecond)
	if a.Leased() {
		t.Error("the lease has not ended")
	}
}

func TestOnlyARenewalOfThePresentLeaderOrALaterOneProlongsALease(t *testing.T) {
	for fence, left := range map[wire.Fence]time.Duration{
		{Term: 2}: 1500 * time.Millisecond, {Term: 3}: 1500 * time.Millisecond, {Term: 1}: time.Second, {Epoch: 1, Term: 2}: time.Second,
	} {
		s := newTestNet(t, 1)
		a := s.hosts[0]
		a.lease(func(*wire.Lease) {})
		s.run(time.Second)
		a.renew(fence)
		a.wantLeaseFor(t, left)
	}
}

func TestAHostLeavesTheFloorOnALateLeaseAfterARenewalButNotOnTheRenewal(t *testing.T) {
	s := newTestNet(t, 1)
	a := s.hosts[0]
	a.lease(func(*wire.Lease) {})
	s.run(5 * time.Second)
	a.renew(wire.Fence{Term: 2})
	if a.Leased() {
		t.Error("a renewal has brought old terms back")
	}
	a.lease(func(l *wire.Lease) { l.Answers -= 3 * time.Second })
	a.wantLeaseFor(t, 1500*time.Millisecond)
}
