package survey

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
)

// heard is a host that has received so much in all.
func heard(at coflow.Time, incarnation uint64, received coflow.Bytes) plan.HostView {
	view := plan.HostView{Contact: true, HeardAt: at, Incarnation: incarnation, Capacity: 1000}
	view.Totals[coflow.Ingress] = wire.PortTotals{Granted: 2 * received, Moved: received}
	return view
}

func draw(s *Survey, now coflow.Time, host plan.HostView, completed ...registry.Coflow) *Summary {
	round := Round{Now: now, Wall: now, Scale: 1e4, Hosts: []plan.HostView{host}}
	for _, c := range completed {
		c.State = coflow.Complete
		round.Ended = append(round.Ended, Ended{Coflow: c, Spent: plan.NetworkTime{Alone: coflow.Rate(1000).Time(c.Busiest), Busy: c.EndedAt}})
	}
	p, _ := s.Summarize(round)
	return p
}

func TestARateIsTakenBetweenTwoReports(t *testing.T) {
	s := New(0)
	draw(s, time.Second, heard(time.Second, 1, 5000))
	host := draw(s, 2*time.Second, heard(1800*time.Millisecond, 1, 5800)).Hosts[0]
	if host.Moved[coflow.Ingress] != 1000 || host.Granted[coflow.Ingress] != 2000 {
		t.Errorf("a full port reads as %+v", host)
	}
	host = draw(s, 3*time.Second, heard(3*time.Second, 2, 10)).Hosts[0]
	if host.Moved != [2]coflow.Rate{} {
		t.Errorf("across a restart it reads as %+v", host)
	}
}

func TestSharesCountOnlyWhatHappenedInTheWindow(t *testing.T) {
	s := New(0)
	now := coflow.Time(0)
	step := func(why string, gain, want coflow.Bytes) *Summary {
		t.Helper()
		now += time.Second
		half := wire.Share{Tenant: 7, Entitled: gain / 20, Received: gain / 2}
		p, _ := s.Summarize(Round{Now: now, Shares: []wire.Share{half, half}})
		if got := p.Shares[7]; got != (Share{Entitled: want / 10, Received: want}) {
			t.Fatalf("%s: %+v, want %d received", why, got, want)
		}
		return p
	}
	step("a new leader has heard nothing", 0, 0)
	step("a tenant gains", 100, 100)
	step("it rests", 0, 100)
	step("it gains again", 60, 160)
	for range 57 {
		step("both gains count", 0, 160)
	}
	step("the first gain is a minute old", 0, 60)
	step("the second is not", 0, 60)
	if p := step("now it is", 0, 0); p.Totals[7].Received != 160 || p.Window != Span {
		t.Errorf("the totals are %+v, and the window %v", p.Totals, p.Window)
	}
}

func TestCompletionsAreKeptForAMinuteAndForTheirOwners(t *testing.T) {
	s := New(0)
	host := heard(0, 1, 0)
	draw(s, 4*time.Second, host,
		registry.Coflow{ID: 1, Tenant: 1, Service: 1000, Busiest: 1000, EndedAt: 3 * time.Second}, // the unit takes 1 s
		registry.Coflow{ID: 2, Tenant: 2, Service: 1e6, Busiest: 2000, EndedAt: 4 * time.Second})
	p := draw(s, 63*time.Second, host)
	all := p.Completions(registry.Caller{Admin: true})
	own := p.Completions(registry.Caller{Tenant: 2})
	if len(all) != 2 || all[0].Slowdown != 3 || !all[0].Small || len(own) != 1 || own[0].Slowdown != 2 || own[0].Small {
		t.Errorf("an administrator sees %+v, and a tenant %+v", all, own)
	}
	if left := draw(s, 64*time.Second, host).Completions(registry.Caller{Admin: true}); len(left) > 0 {
		t.Errorf("%+v is still there", left)
	}
}

// BenchmarkARound has 2,000 hosts, on each of which all of 40 tenants have received something new. It times apart what
// holds the planner's lock.
func BenchmarkARound(b *testing.B) {
	p := plan.New(0, plan.Config{})
	s := New(0)
	cluster := plan.Cluster{Settings: coflow.DefaultSettings(), Hosts: map[coflow.Host]coflow.Rate{}}
	for h := range coflow.Host(2000) {
		cluster.Hosts[h] = 1000
	}
	cluster.Weights = map[coflow.Tenant]float64{}
	for t := range coflow.Tenant(40) {
		cluster.Weights[t] = 1
	}
	p.Configure(0, cluster)
	var copying, drawing time.Duration
	report := wire.Report{Shares: make([]wire.Share, 40)}
	for b.Loop() {
		report.Seq++
		round := Round{Now: coflow.Time(report.Seq) * Period, Scale: 1, Hosts: make([]plan.HostView, 2000)}
		for t := range report.Shares {
			report.Shares[t] = wire.Share{Tenant: coflow.Tenant(t), Received: coflow.Bytes(report.Seq)}
		}
		for report.Host = range cluster.Hosts {
			p.Hear(round.Now, &report)
		}
		began := time.Now()
		for h := range round.Hosts {
			round.Hosts[h] = p.Host(round.Now, coflow.Host(h))
		}
		round.Shares = p.TakeShares()
		copied := time.Now()
		s.Summarize(round)
		copying = copying + copied.Sub(began)
		drawing = drawing + time.Since(copied)
	}
	b.ReportMetric(float64(copying.Microseconds())/float64(b.N), "µs-locked/op")
	b.ReportMetric(float64(drawing.Microseconds())/float64(b.N), "µs-drawing/op")
}

func TestASlowdownLeavesOutTheJobsOwnTime(t *testing.T) {
	p := &Summary{Capacity: 1000} // At this scale the unit takes 1 s.
	for want, c := range map[float64]Ended{
		0: {Coflow: registry.Coflow{EndedAt: time.Minute}},
		1: {Coflow: registry.Coflow{EndedAt: time.Minute}, Spent: plan.NetworkTime{Alone: time.Millisecond, Busy: time.Millisecond}},
		2: {Coflow: registry.Coflow{EndedAt: time.Minute}, Spent: plan.NetworkTime{Alone: 5 * time.Second, Busy: 10 * time.Second}},
		4: {Coflow: registry.Coflow{AdmittedAt: 3 * time.Second, EndedAt: time.Minute}, Spent: plan.NetworkTime{Alone: time.Millisecond}},
	} {
		if got := p.Slowdown(c, 1e4); got != want {
			t.Errorf("%+v gives %g, want %g", c.Spent, got, want)
		}
	}
}
