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

// A planned stop had left calls 300 ms behind for three seconds, in which nothing lagged.
func TestWhatAFailoverHasHeldBackIsGoneSoonInABurst(t *testing.T) {
	const hosts, arrivals = 10_000, 170 // in a period
	var in intake
	offered, passed := 0, 0
	period := func(lag time.Duration) (pacing bool) {
		for range arrivals {
			in.pass(func() { passed++ })
			in.follow(func() { passed++ })
			offered += 2
		}
		return in.release(lag, hosts)
	}
	for range 20 {
		period(longestLag)
	}
	if held := offered - passed; held < 6000 {
		t.Fatalf("only %d are held back", held)
	}
	for periods := 1; period(usualLag / 2); periods++ {
		if periods == 10 {
			t.Fatalf("%d are still held back after %v", offered-passed, 10*intakePeriod)
		}
	}
	if passed != offered {
		t.Errorf("%d of %d have passed", passed, offered)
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
