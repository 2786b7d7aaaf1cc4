package coordinator

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/host/quota"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
)

func TestTheBackoffFollowsTheBacklog(t *testing.T) {
	var e plannerLoad
	for i, step := range []struct {
		leftOver int // of three batches
		backoff  time.Duration
	}{
		{3, 0}, {3, 0}, {2, 0}, {3, 0}, {3, 0}, {3, 32}, {3, 48}, {3, 72}, {3, 108}, {3, 162}, {3, 243}, {3, 243},
		{1, 162}, {2, 162}, {0, 108}, {0, 72}, {0, 48}, {0, 32}, {0, 0}, {0, 0},
	} {
		for batch := range 3 {
			e.countBatch(nil, batch < step.leftOver)
		}
		if backoff := e.nextBackoff(); backoff != step.backoff*time.Millisecond {
			t.Fatalf("step %d: the gap is %v, want %d ms", i, backoff, step.backoff)
		}
	}
}

func TestAnIdlePlannerBacksOffWhileItsReportsComeLate(t *testing.T) {
	e := plannerLoad{delay: lateReports}
	for i, want := range []time.Duration{0, 0, 32, 48} {
		if backoff := e.nextBackoff(); backoff != want*time.Millisecond {
			t.Fatalf("review %d asks for %v, want %d ms", i, backoff, want)
		}
	}
}

func TestAnIdlePlannerIsNotBehind(t *testing.T) {
	e := plannerLoad{backoff: minBackoff}
	for i := range 5 {
		if backoff := e.nextBackoff(); backoff != 0 {
			t.Fatalf("review %d asks for %v", i, backoff)
		}
	}
}

func TestOnlyALargeClusterBeginsWithABackoff(t *testing.T) {
	for hosts, want := range map[int]time.Duration{100: 0, 2000: 48 * time.Millisecond, 50_000: maxBackoff} {
		if backoff := new(plannerLoad).begin(hosts); backoff != want {
			t.Errorf("%d hosts begin with %v, want %v", hosts, backoff, want)
		}
	}
}

func TestSpreadDoesEveryPartOnce(t *testing.T) {
	for threads := 1; threads < 12; threads++ {
		var done atomic.Int64
		spread(threads, 8, func(part int) { done.Add(1 << (4 * part)) })
		if done.Load() != 0x11111111 {
			t.Errorf("%d threads did %08x", threads, done.Load())
		}
	}
}

func TestANewLeaderWaitsForFirstReportsWhileTheyKeepComingButNotForEver(t *testing.T) {
	const gap = 100 * time.Millisecond
	for living, want := range map[coflow.Host]time.Duration{2: failoverBacklog, 21: 20*gap + wire.Heartbeat, 99: countsPatience - failoverBacklog} {
		p := plan.New(0, plan.Config{})
		cluster := plan.Cluster{Settings: coflow.DefaultSettings(), Hosts: map[coflow.Host]coflow.Rate{}}
		for h := range living + 1 {
			cluster.Hosts[h] = coflow.Mbps
		}
		p.Configure(0, cluster)
		var now coflow.Time
		for ; awaitsHosts(now, p.HostsKeepComing(now)); now += gap {
			if h := coflow.Host(now / gap); h < living {
				p.Hear(now, &wire.Report{Host: h, Seq: 1, Full: true})
			}
		}
		if now != want {
			t.Errorf("for %d hosts it waited %v, want %v", living, now, want)
		}
	}
}

// U29. Each of 2,000 hosts reports as the one here, under a real planner's leases. The planner reads four million rows a second.
func TestAnOverloadBySeveralWideTenantsEndsAndSlowsNoOtherTenant(t *testing.T) {
	const hosts, wideTenants, wideRows, modestRows = 2000, 12, 100, 5 // The rows are for one loadPeriod.
	const readable = 4_000_000 / hosts / int(time.Second/loadPeriod)
	p := plan.New(0, plan.Config{})
	cluster := plan.Cluster{Settings: coflow.DefaultSettings(), Hosts: map[coflow.Host]coflow.Rate{}}
	for h := range coflow.Host(hosts) {
		cluster.Hosts[h] = coflow.Mbps
	}
	p.Configure(0, cluster)
	p.Started(plan.Start{Incarnation: 1, Number: 1})
	var (
		load    plannerLoad
		rates   quota.Buckets
		rate    uint32
		backlog int
	)
	for period := 1; period <= 900; period++ {
		now := time.Duration(period) * loadPeriod
		p.Hear(now, &wire.Report{Incarnation: 1, Seq: uint64(period), Full: true})
		p.Plan(now, func(l *wire.Lease) { rates.Hear(l); rate = l.AckRate })
		rates.Begin(now)
		report := func(tenant coflow.Tenant, rows int) (left int) {
			for ; rows > 0 && rates.AllowsRows(tenant); rows-- {
				rates.SpendRows(tenant, 1)
				backlog++
			}
			return rows
		}
		if report(wideTenants, modestRows) > 0 {
			t.Fatalf("after %v the modest tenant waits", now)
		}
		for tenant := coflow.Tenant(0); tenant < wideTenants && now < time.Minute; tenant++ {
			report(tenant, wideRows)
		}
		backlog = max(backlog-readable, 0)
		load.countBatch(nil, backlog > 0)
		p.SetBackoff(load.nextBackoff())
		p.SetThrottle(load.nextThrottle())
		if behind := time.Duration(backlog/readable) * loadPeriod; now > 40*time.Second && behind > 2*time.Second {
			t.Fatalf("after %v the planner is %v behind", now, behind)
		}
	}
	if rate != 500 {
		t.Errorf("after the overload each tenant's rate is %d", rate)
	}
}
