package coordinator

import (
	"slices"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/control"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
)

func TestRegistrationsArePacedInOrderWhileTheSavedCountsLag(t *testing.T) {
	const hosts = 20_000
	var in intake
	var offered int
	var passed []int
	offer := func(count int) {
		for range count {
			offered++
			n := offered
			in.pass(func() { passed = append(passed, n) })
		}
	}
	for i, step := range []struct {
		lag           time.Duration
		offers, wants int
	}{
		{usualLag, 1000, 1000},
		{time.Hour, 1000, 1000},
		{time.Hour, 0, 1020},
		{(usualLag + longestLag) / 2, 0, 1220},
		{0, 1, 1620},
		{0, 1, 2002}, // Steady arrivals do not keep the pacing on.
		{0, 1000, 3002},
	} {
		in.release(step.lag, hosts)
		offer(step.offers)
		if len(passed) != step.wants || !slices.IsSorted(passed) {
			t.Fatalf("step %d: %d have passed, want %d in order", i, len(passed), step.wants)
		}
	}
}

func TestRegistrationsArePacedWhileReportsQueueThoughNoCountLags(t *testing.T) {
	for delay, want := range map[time.Duration]int{usualDelay: 1000, (usualDelay + longestDelay) / 2: 10, time.Hour: 1} {
		var in intake
		in.delay.Store(int64(delay))
		in.release(0, 1000)
		passed := 0
		for range 1000 {
			in.pass(func() { passed++ })
		}
		in.release(0, 1000)
		if passed != want {
			t.Errorf("while reports queue for %v, %d pass in a period, want %d", delay, passed, want)
		}
	}
}

func TestANewLeaderWaitsForFirstReportsThatItsOwnLoadHoldsUp(t *testing.T) {
	const now = time.Hour
	leader := &term{Coordinator: &Coordinator{agentServer: new(control.Server)}}
	p := plan.New(0, plan.Config{})
	p.Configure(0, plan.Cluster{Settings: coflow.DefaultSettings(), Hosts: map[coflow.Host]coflow.Rate{0: coflow.Mbps, 1: coflow.Mbps}})
	want := func(waits bool, when string) {
		t.Helper()
		if leader.lacksLivingHosts(p, now) != waits {
			t.Errorf("%s: it waits: %t", when, !waits)
		}
	}
	want(false, "no host is known to live")
	first := &wire.Report{Host: 1, Seq: 1, Full: true}
	leader.renewals.hear(now, []*wire.Report{first, {Host: 99}})
	want(true, "a first report is in the backlog")
	p.Hear(now, first)
	want(false, "the planner has taken it")
	leader.backlogFullAt.Store(int64(now))
	want(true, "reports are left in their sockets")
}
