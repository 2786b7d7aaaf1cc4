package control

import (
	"slices"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

func TestOnlyALiveLeaseOfAnEarlierTermIsBridgedAndNotForLong(t *testing.T) {
	const life, ahead = time.Second, time.Hour
	var b bridge
	hear := func(now coflow.Time, term uint64) {
		b.hear(now, heldLease{7, wire.Fence{Term: term}, ahead + now}.renewal(0).Append(nil), new(wire.Lease))
	}
	want := func(now coflow.Time, leader wire.Fence, wanted bool) {
		t.Helper()
		held, due := b.renew(now, leader, life)
		if due != wanted || due && (held.incarnation != 7 || held.fence != leader || held.from > ahead+now || held.from < ahead+now-life/4) {
			t.Errorf("at %v, for %+v: due is %t, with %+v", now, leader, due, held)
		}
	}
	want(life, wire.Fence{Term: 2}, false)
	hear(life, 1)
	want(life, wire.Fence{Term: 1}, false)
	want(life, wire.Fence{Epoch: 1, Term: 2}, false)
	want(2*life, wire.Fence{Term: 2}, true)
	hear(3*life, 1)
	want((1+maxBridgedLives)*life, wire.Fence{Term: 3}, true)
	want((2+maxBridgedLives)*life, wire.Fence{Term: 4}, false)
	hear(time.Minute, 4)
	want(time.Minute, wire.Fence{Term: 5}, true)
	for _, body := range [][]byte{nil, {0xff}, make([]byte, maxKeepAlive+1)} {
		hear(time.Minute, 4)
		b.hear(time.Minute, body, new(wire.Lease))
		want(time.Minute, wire.Fence{Term: 5}, false)
	}
}

func TestAFollowerBridgesALeaseAndTellsTheNewLeaderToExpectItsHost(t *testing.T) {
	c := startLargeCluster(t)
	old, follower, leader := c.linked[0], c.linked[1], c.unlinked
	old.Lead(0, 0, 1)
	expect(t, c.agent.leaders, old.address)
	held := lease(0, 1)
	held.Fence.Term, held.Answers, held.Settings.Lease = 1, clock.Now(), 10*time.Second
	old.Send(held)
	expect(t, c.agent.leases, 1)
	old.stop()
	eventually(t, "a keep-alive names the lease", func() bool {
		follower.Bridge(wire.Fence{Term: 2}, timeout)
		return len(follower.Bridged()) > 0
	})
	expect(t, c.agent.leases, 0)
	c.relay(follower, leader)
	eventually(t, "the leader expects the host", func() bool {
		follower.Bridge(wire.Fence{Term: 2}, timeout)
		expect(t, c.agent.leases, 0)
		return slices.Equal(leader.Bridged(), []coflow.Host{0})
	})
}

func TestAnAgentWhoseLeaseRunsShortGetsARenewalFromAnyMemberThatKnowsALeader(t *testing.T) {
	c := startLargeCluster(t)
	leader, follower := c.linked[0], c.linked[1]
	leader.Lead(0, 0, 1)
	expect(t, c.agent.leaders, leader.address)
	follower.Bridge(wire.Fence{Term: 1}, timeout)
	c.agent.Report(&wire.Report{Seq: 1})
	expect(t, leader.reports, wire.Report{Seq: 1})
	old := lease(0, 1)
	old.Fence.Term, old.Answers, old.Settings.Lease = 1, clock.Now()-6*time.Second, 10*time.Second
	leader.Send(old)
	expect(t, c.agent.leases, 1)
	expect(t, c.agent.leases, 0)
}
