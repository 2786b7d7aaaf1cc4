package gate

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/policy"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

const giant = 100 * coflow.GB

func atLeast(part float64) coflow.Bounds { return coflow.Bounds{Min: coflow.PortRate{Part: part}} }
func atMost(part float64) coflow.Bounds  { return coflow.Bounds{Cap: coflow.PortRate{Part: part}} }

// withTenants numbers them by their places, and puts the default settings in force.
func (b *bench) withTenants(tenants ...coflow.TenantEntry) *bench {
	for i := range tenants {
		tenants[i].Tenant = coflow.Tenant(i)
	}
	terms := b.terms
	terms.Rules, terms.Tenants = policy.New(coflow.DefaultSettings()), policy.NewTenants(tenants)
	b.SetTerms(b.now, terms)
	return b
}

// parts returns each tenant's part of the port in the grants from some time until now.
func (b *bench) parts(from coflow.Time, tenantOf map[*Flow]coflow.Tenant) map[coflow.Tenant]float64 {
	parts := map[coflow.Tenant]float64{}
	for _, g := range b.grants {
		if tenant, known := tenantOf[g.flow]; known && g.at >= from {
			parts[tenant] += float64(g.n) / float64(b.terms.Capacity.Over(b.now-from))
		}
	}
	return parts
}

func TestGiantsDivideAPortByTheirTenantsTerms(t *testing.T) {
	type tenants = []coflow.TenantEntry
	const idle = -1
	for name, c := range map[string]struct {
		tenants
		want []float64
	}{
		"weights":               {tenants{{Name: "a", Weight: 1}, {Name: "b", Weight: 4}}, []float64{0.2, 0.8}},
		"a minimum":             {tenants{{Name: "a", Weight: 1, Bounds: atLeast(0.6)}, {Name: "b", Weight: 9}}, []float64{0.6, 0.4}},
		"a minimum that is met": {tenants{{Name: "a", Weight: 1, Bounds: atLeast(0.2)}, {Name: "b", Weight: 1}}, []float64{0.5, 0.5}},
		"a cap":                 {tenants{{Name: "a", Weight: 1}, {Name: "b", Weight: 9, Bounds: atMost(0.3)}, {Name: "c", Weight: 1}}, []float64{0.35, 0.3, 0.35}},
		"a cap below the slice": {tenants{{Name: "a", Weight: 1, Bounds: atMost(0.02)}}, []float64{0.02}},
		"departments": {
			tenants{{Name: "x", Weight: 1}, {Name: "x/0", Weight: 9}, {Name: "x/1", Weight: 9}, {Name: "x/2", Weight: 18}, {Name: "y", Weight: 1}},
			[]float64{idle, 0.125, 0.125, 0.25, 0.5},
		},
		"a department's cap": {
			tenants{{Name: "x", Weight: 9, Bounds: atMost(0.4)}, {Name: "x/0", Weight: 1}, {Name: "x/1", Weight: 3}, {Name: "y", Weight: 1}},
			[]float64{idle, 0.1, 0.3, 0.6},
		},
		"a team's minimum": {
			tenants{{Name: "x", Weight: 1}, {Name: "x/0", Weight: 1, Bounds: atLeast(0.4)}, {Name: "x/1", Weight: 1}, {Name: "y", Weight: 1}},
			[]float64{idle, 0.4, 0.1, 0.5},
		},
	} {
		b, tenantOf := newBench(fullPort, false).withTenants(c.tenants...), map[*Flow]coflow.Tenant{}
		for i, e := range c.tenants {
			if c.want[i] != idle {
				tenantOf[b.add(e.Tenant, e.Weight, giant)] = e.Tenant
			}
		}
		b.pass(100 * coflow.DefaultShareLag)
		for tenant, got := range b.parts(20*coflow.DefaultShareLag, tenantOf) {
			if want := c.want[tenant]; math.Abs(got-want) > min(0.02, want/10) {
				t.Errorf("%s: %s has %.3f of the port, want %g", name, c.tenants[tenant].Name, got, want)
			}
		}
	}
}

func TestLeastAttainedServiceHoldsUntilATenantLags(t *testing.T) {
	b := newBench(fullPort, false).withTenants()
	b.add(0, 1, giant)
	shorter := b.add(1, 1, coflow.GB)
	b.pass(800 * time.Millisecond)
	if got := b.part(shorter, b.now); got < 0.9 {
		t.Errorf("the shorter coflow has had %.2f of the port", got)
	}
}

// Ten tenants keep the top queues full. Each is within its allowance, so no weight helps against them.
func TestAMinimumHoldsAgainstSmallCoflowsAndMakesNoneWaitLong(t *testing.T) {
	b := newBench(fullPort, false).withTenants(coflow.TenantEntry{Name: "a", Weight: 1, Bounds: atLeast(0.4)})
	job := b.add(0, 1, giant)
	for tenant := range coflow.Tenant(10) {
		b.add(1+tenant, 1, 0)
	}
	b.run(10*time.Second, b.replaceAt(15*coflow.MB, job))
	if got := b.parts(2*time.Second, map[*Flow]coflow.Tenant{job: 0})[0]; got < 0.4 || got > 0.43 {
		t.Errorf("it has %.3f of the port", got)
	}
	var run, longest coflow.Bytes
	for _, g := range b.grants {
		run += g.n
		if g.flow != job {
			run = 0
		}
		longest = max(longest, run)
	}
	if wait := fullPort.Time(longest); wait > paceStep {
		t.Errorf("small coflows have waited %v for it", wait)
	}
}

func TestMinimumsLeaveTheSliceItsRoomAtTheFloor(t *testing.T) {
	b := newBench(fullPort, true).withTenants(coflow.TenantEntry{Name: "a", Weight: 1, Bounds: atLeast(0.8)})
	for range 4 {
		b.add(0, 1, coflow.GB)
	}
	other := b.add(1, 9, giant)
	b.pass(20 * time.Second)
	if got := b.part(other, b.now); got < 0.09 {
		t.Errorf("the other tenant has %.3f of the port, and is promised 0.09", got)
	}
}

func TestNoWindowPassesTheLimitWhileTenantsCatchUp(t *testing.T) {
	for seed := range uint64(10) {
		dice := rand.New(rand.NewPCG(seed, 0))
		b := newBench(coflow.Rate(10*math.Pow(100, dice.Float64()))*coflow.Mbps, false)
		b.withTenants(coflow.TenantEntry{Name: "a", Weight: 1}, coflow.TenantEntry{Name: "b", Weight: 9}, coflow.TenantEntry{Name: "c", Weight: 1, Bounds: atLeast(0.3)})
		b.add(0, 1, giant)
		heavy := b.add(1, 9, 10*giant)
		b.add(2, 1, 10*giant)
		for b.now < 8*coflow.DefaultShareLag {
			small := b.add(0, 1, 0)
			b.run(time.Duration(dice.IntN(10e6)), func(f *Flow, n coflow.Bytes) {
				if dice.IntN(3) == 0 {
					b.Refund(f, n)
				}
			})
			b.Leave(b.now, small)
			b.pass(time.Duration(dice.IntN(40e6)))
		}
		if most, part := b.busiest(everyFlow), b.part(heavy, b.now); most > 1.05 || part < 0.2 {
			t.Errorf("seed %d: the busiest window had %.4f of the port, and the heavy tenant %.2f; want at most 1.05, and more than its slice", seed, most, part)
		}
	}
}

func TestNoSecondHoldsMoreThanACap(t *testing.T) {
	for _, part := range []float64{0.01, 0.3} {
		b := newBench(fullPort, false).withTenants(coflow.TenantEntry{Name: "a", Weight: 1, Bounds: atMost(part)})
		large := b.add(0, 1, giant)
		b.pass(1500 * time.Millisecond)
		b.SetWaiting(large, NeedGrant, false) // The bucket fills, and then small coflows overdraw it.
		b.pass(time.Second)
		b.add(0, 1, 0)
		b.run(2*time.Second, b.replaceAt(coflow.MB, large))
		var sum, most coflow.Bytes
		oldest := 0
		for _, g := range b.grants {
			for sum += g.n; b.grants[oldest].at < g.at-time.Second; oldest++ {
				sum -= b.grants[oldest].n
			}
			most = max(most, sum)
		}
		if got := float64(most) / float64(fullPort) / part; got < 1 || got > 1.05 {
			t.Errorf("the busiest second holds %.3f times a cap of %g", got, part)
		}
	}
}

// ZG3.
func TestACrowdsProbesLeaveItsDepartmentNoLongDebt(t *testing.T) {
	const part = 0.01
	b := newBench(slowPort, false).withTenants(
		coflow.TenantEntry{Name: "x", Weight: 1, Bounds: atMost(part)}, coflow.TenantEntry{Name: "x/0", Weight: 1}, coflow.TenantEntry{Name: "x/1", Weight: 1})
	crowd := b.addCrowd(1, 200)
	b.runCrowd(crowd, time.Second, func(*Flow) {})
	for _, f := range crowd {
		b.Leave(b.now, f)
	}
	b.flows = nil
	last, from := b.add(2, 1, giant), b.now
	b.pass(2 * time.Second)
	if got := b.parts(from, map[*Flow]coflow.Tenant{last: 2})[2] / part; got < 0.9 || got > 1.05 {
		t.Errorf("the other team has had %.2f of the cap", got)
	}
}

func TestUrgencyReordersOnlyItsTenantsLargeCoflows(t *testing.T) {
	b := newBench(fullPort, false)
	flows := map[string]*Flow{}
	for _, c := range []struct {
		name     string
		tenant   coflow.Tenant
		attained coflow.Bytes
		urgency  coflow.Urgency
	}{
		{"background", 0, coflow.GB, coflow.Background},
		{"longer", 0, 4 * coflow.GB, coflow.Normal},
		{"shorter", 0, coflow.GB, coflow.Normal},
		{"another's giant", 1, 10 * giant, coflow.Urgent},
		{"urgent", 0, giant, coflow.Urgent},
		{"another's", 2, 10 * coflow.GB, coflow.Background},
		{"small", 0, 0, coflow.Background},
	} {
		flows[c.name] = b.add(c.tenant, 1, c.attained)
		b.SetUrgency(flows[c.name].coflow, c.urgency)
	}
	b.review()
	for _, want := range []string{"small", "another's", "urgent", "shorter", "longer", "background", "another's giant"} {
		if b.First(NeedGrant) != flows[want] {
			t.Fatalf("%s is not next", want)
		}
		b.SetWaiting(flows[want], NeedGrant, false)
	}
}

// The minimum and the slice make 44% of the port, and the floor is 50%.
func TestAMinimumThatFitsTheFloorIsKept(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "ZD2", Symptom: "is promised 0.24"}) {
		return
	}
	b := newBench(fullPort, true).withTenants(coflow.TenantEntry{Name: "a", Weight: 1, Bounds: atLeast(0.24)}, coflow.TenantEntry{Name: "b", Weight: 99})
	terms, settings := b.terms, coflow.DefaultSettings()
	settings.Slice = 0.2
	terms.Rules = policy.New(settings)
	b.SetTerms(b.now, terms)
	job := b.add(0, 1, giant)
	for range 8 {
		b.add(1, 99, 0)
	}
	b.run(time.Minute, b.replaceAt(coflow.GB, job))
	if got := b.part(job, b.now); got < 0.24*59/60 {
		t.Errorf("it has %.3f of the port, and is promised 0.24", got)
	}
}

func TestATeamKeepsItsMinimumUnderItsDepartmentsCap(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "ZW16", Symptom: "is promised 0.25"}) {
		return
	}
	tenants := []coflow.TenantEntry{{Name: "x", Weight: 1, Bounds: atMost(0.3)}, {Name: "x/light", Weight: 1, Bounds: atLeast(0.25)}, {Name: "x/heavy", Weight: 19}}
	if coflow.DefaultSettings().CheckBounds(tenants, fullPort) != nil {
		return // A policy that is refused promises nothing.
	}
	b := newBench(fullPort, false).withTenants(tenants...)
	job := b.add(1, 0.05, giant)
	b.add(2, 0.95, giant)
	b.pass(time.Minute)
	if got := b.part(job, b.now); got < 0.25*59/60 {
		t.Errorf("it has %.3f of the port, and is promised 0.25", got)
	}
}
