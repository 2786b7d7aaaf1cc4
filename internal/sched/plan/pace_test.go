package plan

import (
	"slices"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// A fleet is a planner whose hosts have just had their first leases, and take each later one at once.
type fleet struct {
	*Planner
	now     coflow.Time
	reports []wire.Report
	leases  map[coflow.Host][]stamped // since the first
}

type stamped struct {
	wire.Lease
	at coflow.Time
}

func newFleet(hosts int, policy coflow.Policy) *fleet {
	f := &fleet{Planner: plannerOfTwoHosts(), reports: make([]wire.Report, hosts), leases: map[coflow.Host][]stamped{}}
	cluster := Cluster{Settings: coflow.DefaultSettings(), Hosts: map[coflow.Host]coflow.Rate{}}
	cluster.Settings.Policy = policy
	for h := range coflow.Host(hosts) {
		cluster.Hosts[h] = wholePort
	}
	f.Configure(0, cluster)
	recordFirstStarts(f.Planner)
	for h := range coflow.Host(hosts) {
		f.report(h, wire.Report{Full: true})
	}
	f.pass(Period)
	clear(f.leases)
	return f
}

func (f *fleet) report(h coflow.Host, r wire.Report) {
	r.Host = h
	r.Seq = f.reports[h].Seq + 1
	r.Lease = f.reports[h].Lease
	r.SentAt = f.now
	f.reports[h] = r
	f.Hear(f.now, &r)
}

func (f *fleet) pass(span time.Duration) {
	for end := f.now + span; f.now < end; f.now += Period {
		f.Plan(f.now, func(l *wire.Lease) {
			kept := stamped{at: f.now}
			kept.Set(l)
			f.leases[l.Host] = append(f.leases[l.Host], kept)
			f.reports[l.Host].Lease = l.Fence
		})
	}
}

func TestACoflowThatEndsWithinAHeartbeatCostsNoLease(t *testing.T) {
	f := newFleet(3, coflow.Default)
	f.Admit(f.now, Admission{Ticket: coflow.Ticket{Coflow: 1, Weight: 1, Width: 2}})
	f.Seal(f.now, 1, coflow.Seal{Flows: coflow.SetOf([]coflow.FlowID{0})})
	for _, bytes := range []coflow.Bytes{0, 100 * coflow.MB, 400 * coflow.MB} {
		f.report(0, receiving(bytes, 1))
		f.pass(50 * time.Millisecond)
	}
	last := receiving(500*coflow.MB, 0)
	last.Acks = ack(0, 0).Acks
	f.report(0, last)
	if len(f.Endings()) != 1 {
		t.Fatal("it did not complete")
	}
	f.End(1, coflow.Complete)
	f.pass(100 * time.Millisecond)
	if len(f.leases) > 0 {
		t.Errorf("it cost %v", f.leases)
	}
}

func TestALeaseIsRenewedLongBeforeItEndsHoweverOftenItsHostReports(t *testing.T) {
	const span = 20 * time.Second
	life := coflow.DefaultSettings().Lease
	for _, every := range []time.Duration{10 * time.Millisecond, 190 * time.Millisecond, wire.MaxReportGap} {
		f := newFleet(1, coflow.Default)
		for f.now < span {
			f.report(0, wire.Report{})
			f.pass(every)
		}
		ends := life
		for _, l := range f.leases[0] {
			if left := ends - l.at; left < 1250*time.Millisecond {
				t.Fatalf("with a report every %v, a lease had only %v left for a failover", every, left)
			}
			ends = l.Begins() + life
		}
		if n := len(f.leases[0]); n > int(span/(life/renewalDivisor)) || ends < span {
			t.Errorf("with a report every %v there were %d leases, which lasted until %v", every, n, ends)
		}
	}
}

func TestNewsOfTheOrderKeepsToTheClustersGap(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		hosts, width int
		policy       coflow.Policy
		stated       uint32
		age, want    time.Duration // want is 0 for no lease of its own
	}{
		"a small cluster":             {hosts: 40, width: 2, age: time.Second, want: updateGap},
		"a middling cluster":          {hosts: 250, width: 2, age: time.Second, want: 83 * ms},
		"a large cluster":             {hosts: 1000, width: 2, age: time.Second, want: 334 * ms},
		"a huge cluster":              {hosts: 5000, width: 2, age: time.Second, want: wire.MaxReportGap},
		"a young coflow":              {hosts: 100, width: 2},
		"a young giant":               {hosts: 5000, width: 100, want: updateGap},
		"one whose gates know of it":  {hosts: 5000, width: 100, stated: 100},
		"Aalo, which gates cannot do": {hosts: 1000, width: 2, policy: coflow.Aalo, want: updateGap},
	} {
		f := newFleet(c.hosts, c.policy)
		f.Admit(f.now-c.age, Admission{Ticket: coflow.Ticket{Coflow: 1, Weight: 1, Width: c.stated}})
		for h := range coflow.Host(c.width) {
			r := receiving(0, 1)
			r.Full = true
			f.report(h, r)
		}
		start := f.now
		f.pass(Period)
		clear(f.leases)
		f.report(0, receiving(100*coflow.MB, 1))
		f.pass(time.Second)
		var got time.Duration
		if told := f.leases[1]; len(told) > 0 && told[0].Coflows[0].Queue > 0 {
			got = told[0].at - start
		}
		if got < c.want || got > c.want+Period {
			t.Errorf("%s: another host heard of the demotion after %v, want %v", name, got, c.want)
		}
	}
}

func TestNewsOfAYoungCoflowGoesOnlyAsAnAnswerAmongManyHosts(t *testing.T) {
	f := newFleet(100, coflow.Default)
	f.Admit(f.now, Admission{Ticket: coflow.Ticket{Coflow: 1, Weight: 1}})
	f.Admit(f.now, Admission{Ticket: coflow.Ticket{Coflow: 2, Weight: 1}})
	contended := receiving(0, 1)
	contended.Coflows = append(contended.Coflows, wire.HostCoflow{Coflow: 2, Ports: contended.Coflows[0].Ports})
	f.report(1, contended)
	f.pass(Period)
	f.report(0, receiving(100*coflow.MB, 1))
	f.pass(2 * updateGap)
	if len(f.leases) > 0 {
		t.Fatalf("%v went unasked", f.leases)
	}
	for range 2 {
		f.report(1, wire.Report{})
		f.pass(2 * updateGap)
		if told := f.leases[1]; len(told) != 1 || told[0].Coflows[0].Queue == 0 {
			t.Fatalf("the answers were %v", told)
		}
	}
}

func TestAnAgentThatIsBehindHearsOfTheOrderOnlyInAnswers(t *testing.T) {
	for _, behind := range []bool{false, true} {
		f := newFleet(2, coflow.Default)
		f.Admit(f.now-time.Second, Admission{Ticket: coflow.Ticket{Coflow: 1, Weight: 1}})
		first := receiving(0, 1)
		first.Behind = behind
		f.report(1, first)
		f.report(0, receiving(100*coflow.MB, 1))
		f.pass(4 * updateGap)
		if unasked := len(f.leases[1]) > 0; unasked == behind {
			t.Errorf("a host that is behind (%v) has got %v unasked", behind, f.leases[1])
		}
		f.report(1, wire.Report{Behind: behind})
		f.pass(Period)
		if told := f.leases[1]; len(told) != 1 || told[0].Coflows[0].Queue == 0 {
			t.Errorf("a host that is behind (%v) has got %v in all", behind, told)
		}
	}
}

func TestAChangeOfTheSetupOrALostLeaseIsToldAtTheNextReport(t *testing.T) {
	f := newFleet(1, coflow.Default)
	first := f.reports[0].Lease
	f.Configure(f.now, Cluster{Revision: 1, Settings: coflow.DefaultSettings(), Hosts: map[coflow.Host]coflow.Rate{0: 5}})
	for want := 1; want <= 2; want++ {
		f.reports[0].Lease = first
		f.report(0, wire.Report{})
		f.pass(lostAfter + Period)
		if got := f.leases[0]; len(got) != want || got[want-1].Capacity != 5 {
			t.Fatalf("report %d left the leases at %v", want, got)
		}
	}
}

// X55, X70. Each tenant's rate depends only on how many hosts have more of its own.
func TestHostsWithManyAcknowledgementsShareTheLeadersRate(t *testing.T) {
	l := newTerm(t, Progress{})
	for _, step := range []struct {
		host   coflow.Host
		more   []coflow.Tenant
		shares []uint32
	}{
		{0, nil, nil}, {1, nil, nil}, {0, []coflow.Tenant{1}, []uint32{1}}, {1, []coflow.Tenant{1}, []uint32{2}},
		{1, []coflow.Tenant{1, 2}, []uint32{2, 1}}, {1, []coflow.Tenant{3}, []uint32{1}}, {0, []coflow.Tenant{1, 3}, []uint32{1, 2}},
	} {
		l.report(step.host, wire.Report{SentAt: 1, MoreAcks: step.more}) // No lease is due for renewal.
		var want []wire.AckRate
		for i, tenant := range step.more {
			want = append(want, wire.AckRate{Tenant: tenant, Rate: acksPerSecond / step.shares[i]})
		}
		if got := l.leases[step.host]; got.AckRate != acksPerSecond/3 || !slices.Equal(got.AckRates, want) {
			t.Errorf("%+v gives the rates %d and %v", step, got.AckRate, got.AckRates)
		}
	}
}

func TestTheLastHostCanLeaveWhileItsLeaseIsDue(t *testing.T) {
	l := newTerm(t, Progress{})
	l.Hear(l.now, &wire.Report{Seq: 1, Full: true})
	l.Plan(l.now, func(*wire.Lease) {})
	h := l.hosts[0]
	l.hostShardOf(h.id).scheduleLease(l.now, h, atOnce)
	l.Configure(l.now, Cluster{Settings: coflow.DefaultSettings()})
	l.pass(time.Second)
}
