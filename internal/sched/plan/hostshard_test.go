package plan

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

func plannerOfTwoHosts() *Planner {
	p := New(0, Config{StateOf: func(coflow.ID) coflow.State { return coflow.Complete }})
	p.Configure(0, Cluster{Settings: coflow.DefaultSettings(), Hosts: map[coflow.Host]coflow.Rate{0: 1e9, 1: 1e9}})
	recordFirstStarts(p)
	return p
}

// recordFirstStarts lets every host have leases.
func recordFirstStarts(p *Planner) {
	for _, h := range p.sortedHosts {
		p.Started(Start{Host: h.id, Number: Turnover(h.id) + 1})
	}
}

// A randomCluster is a planner under random reports, with agents that add up their leases as real ones do.
type randomCluster struct {
	*Planner
	reports [clusterSize]wire.Report
	uses    [clusterSize]map[coflow.ID]wire.HostCoflow
	terms   [clusterSize]map[coflow.ID]wire.CoflowTerms
	rated   [clusterSize]map[coflow.ID]bool // in the last lease, even if that is taken to have been missed
	leases  [clusterSize][]byte             // all of them, encoded
	ended   map[coflow.ID]bool
	haunted [clusterSize]bool // it has restarted since the last sweep
	t       *testing.T
}

const clusterSize = 40

func runCrowd(t *testing.T, seed uint64, spread func(threads, parts int, do func(int))) *randomCluster {
	return runCrowdWith(t, seed, Config{Spread: spread})
}

func runCrowdWith(t *testing.T, seed uint64, config Config) *randomCluster {
	const coflows = 150
	config.StateOf = func(coflow.ID) coflow.State { return coflow.Cancelled }
	dice := rand.New(rand.NewPCG(seed, 0))
	c := &randomCluster{Planner: New(0, config)}
	c.t = t
	c.ended = map[coflow.ID]bool{}
	cluster := Cluster{Settings: coflow.DefaultSettings(), Hosts: map[coflow.Host]coflow.Rate{}}
	for h := range coflow.Host(clusterSize) {
		cluster.Hosts[h] = wholePort
		c.reports[h].Host = h
		c.uses[h] = map[coflow.ID]wire.HostCoflow{}
		c.terms[h] = map[coflow.ID]wire.CoflowTerms{}
	}
	c.Configure(0, cluster)
	recordFirstStarts(c.Planner)
	for id := range coflow.ID(coflows) {
		c.Admit(0, Admission{Ticket: coflow.Ticket{Coflow: id + 1, Tenant: coflow.Tenant(id % 3), Weight: 1}})
	}
	for step := range 42 {
		now := time.Duration(step) * ratePeriod / 3
		lively := step < 38
		var reports []*wire.Report
		for h := range c.reports {
			r := &c.reports[h]
			r.Full = false
			if lively && dice.IntN(40) == 0 {
				r.Incarnation++
				c.haunted[h] = true
				clear(c.uses[h])
				clear(c.terms[h])
			} else if lively && dice.IntN(20) == 0 { // it has missed a lease
				r.Full = true
				clear(c.terms[h])
			}
			r.Seq += 1
			r.Coflows = nil
			for id := coflow.ID(1); id <= coflows; id++ {
				changes := lively && dice.IntN(4) == 0
				if open := dice.Uint32N(3); changes {
					u := wire.HostCoflow{Coflow: id}
					u.Ports[h%2] = wire.PortCoflow{Bytes: coflow.Bytes(id*id) * coflow.Bytes(step) * 10 * coflow.KB, Open: open, Backlogged: dice.Uint32N(open + 1)}
					c.uses[h][id] = u
				}
				if u, known := c.uses[h][id]; changes || known && r.Full {
					r.Coflows = append(r.Coflows, u)
				}
			}
			reports = append(reports, r)
		}
		c.Hear(now, reports...)
		if now >= c.nextRates {
			clear(c.haunted[:])
		}
		if lively {
			id := coflow.ID(1 + dice.IntN(coflows))
			c.End(id, coflow.Cancelled)
			c.ended[id] = true
		}
		c.Plan(now, c.take)
	}
	return c
}

// take wants terms for every open coflow. Others may be named only to withdraw their rates, or because the agent's
// predecessor had them: the planner finds those at its next sweep, and until then the agent ignores them.
func (c *randomCluster) take(l *wire.Lease) {
	c.leases[l.Host] = l.Append(c.leases[l.Host])
	isOpen := func(id coflow.ID) bool { return c.uses[l.Host][id].Ports[l.Host%2].Open > 0 }
	rated := c.rated[l.Host]
	c.rated[l.Host] = map[coflow.ID]bool{}
	for i, terms := range l.Coflows {
		id := terms.Coflow
		c.rated[l.Host][id] = terms.Rates != [2]coflow.Rate{}
		withdraws := rated[id] && !c.rated[l.Host][id]
		if c.ended[id] || !isOpen(id) && !withdraws && !c.haunted[l.Host] || i > 0 && l.Coflows[i-1].Coflow >= id {
			c.t.Errorf("host %d was told %+v, which has ended, is not open or is out of order", l.Host, terms)
		}
		c.terms[l.Host][id] = terms
	}
	for _, ended := range l.Ended {
		delete(c.uses[l.Host], ended.Coflow)
	}
	for id := range c.uses[l.Host] {
		if _, told := c.terms[l.Host][id]; isOpen(id) && !told {
			c.t.Errorf("host %d has no terms for coflow %d", l.Host, id)
		}
	}
}

func TestLeasesAddUpToThePlan(t *testing.T) {
	rated := 0
	for seed := range uint64(4) {
		c := runCrowd(t, seed, nil)
		for h := range coflow.Host(clusterSize) {
			views := c.CoflowsOn(h)
			if counted := c.Host(0, h).Coflows; len(views) != len(c.uses[h]) || counted != len(views) {
				t.Fatalf("seed %d: host %d has %d coflows, and the planner lists %d and counts %d", seed, h, len(c.uses[h]), len(views), counted)
			}
			for _, u := range views {
				whole, _ := c.Coflow(u.Coflow)
				want := wire.CoflowTerms{Coflow: u.Coflow, Queue: u.Queue, Factor: float32(whole.Factor), Rates: u.Rates}
				if got := c.terms[h][u.Coflow]; u.Ports != c.uses[h][u.Coflow].Ports || u.Ports[h%2].Open > 0 && got != want {
					t.Fatalf("seed %d: host %d has %+v with %+v, and the planner %+v with %+v", seed, h, c.uses[h][u.Coflow], got, u, want)
				}
				if u.Rates[h%2] > 0 {
					rated++
				}
			}
		}
	}
	if rated == 0 {
		t.Error("no coflow had a rate")
	}
}

func TestThreadsChangeNoLease(t *testing.T) {
	turns := 0
	spread := runCrowd(t, 1, func(_, parts int, do func(int)) {
		turns++
		var all sync.WaitGroup
		for part := range parts {
			all.Go(func() { do(part) })
		}
		all.Wait()
	})
	if alone := runCrowd(t, 1, nil); turns < 40 || !reflect.DeepEqual(spread.leases, alone.leases) {
		t.Errorf("%d turns were spread; they should be many, and the leases should be the same", turns)
	}
}

func TestALargeClustersFurtherShardsChangeNoTerms(t *testing.T) {
	few, many := runCrowdWith(t, 1, Config{}), runCrowdWith(t, 1, Config{Hosts: 40_000})
	if len(many.coflowShards) != 4*shards || !reflect.DeepEqual(few.terms, many.terms) {
		t.Errorf("with %d shards the hosts have other terms", len(many.coflowShards))
	}
	saved := 0
	for _, c := range many.active {
		c.unsaved = true
	}
	for range shards {
		saved += len(slices.DeleteFunc(many.Checkpoint(), func(p Progress) bool { return many.ended[p.Coflow] }))
	}
	if saved != len(many.active) {
		t.Errorf("a round of checkpoints has saved %d of %d coflows", saved, len(many.active))
	}
}

func TestALeaseRepeatsNothingButANewWeightIsTold(t *testing.T) {
	l := newTerm(t, Progress{})
	l.report(0, receiving(1, 1))
	l.report(0, receiving(2, 1))
	if len(l.leases[0].Coflows) > 0 {
		t.Errorf("%v was told again", l.leases[0].Coflows)
	}
	l.Configure(l.now, Cluster{Settings: coflow.DefaultSettings(), Hosts: map[coflow.Host]coflow.Rate{0: wholePort}, Weights: map[coflow.Tenant]float64{0: 3}})
	l.pass(2 * updateGap)
	if !slices.Equal(l.leases[0].Tenants, []wire.TenantTerms{{Weight: 3}}) {
		t.Errorf("the host was told %v", l.leases[0].Tenants)
	}
}

func TestEveryLeaseNamesAllTheRatesThatCheckMustAddUp(t *testing.T) {
	l := newTerm(t, Progress{})
	l.report(0, receiving(1000*coflow.GB, 1))
	l.pass(2 * ratePeriod)
	l.report(0, wire.Report{})
	l.report(0, wire.Report{})
	if len(l.leases[0].Coflows) != 1 || l.leases[0].Coflows[0].Rates[coflow.Ingress] == 0 {
		t.Errorf("the lease names %v", l.leases[0].Coflows)
	}
}

func TestARestartedAgentInheritsNoRates(t *testing.T) {
	l := newTerm(t, Progress{})
	l.report(0, receiving(1000*coflow.GB, 1))
	l.pass(2*ratePeriod + Period)
	before := l.leases[0]
	l.incarnations[0]++
	l.report(0, wire.Report{})
	if len(before.Coflows) != 1 || len(l.leases[0].Coflows) > 0 {
		t.Errorf("it was told %v, and its predecessor %v", l.leases[0].Coflows, before.Coflows)
	}
}

func longSeal() (scattered coflow.FlowSet) {
	for i := range coflow.FlowID(rangesPerLease) {
		scattered.Add(1<<62 + 2*i)
	}
	return scattered
}

func TestLongSealsFollowOneAnotherAsFastAsLeaderAndAgentCanBear(t *testing.T) {
	const long, span, heartbeat = 400, 12 * time.Second, 200 * time.Millisecond
	const answers, extras = int(span / heartbeat), int(span / updateGap)
	for name, c := range map[string]struct {
		hosts       coflow.Host // of one host shard
		deaf        bool
		least, most int
	}{
		"one host gets them all":    {1, false, long, long},
		"many share the extras":     {10, false, 10 * answers, 10*answers + extras},
		"one that lags is not sped": {1, true, answers, answers + int(longestLeaseQueue/updateGap)},
	} {
		p := plannerOfTwoHosts()
		cluster := Cluster{Settings: coflow.DefaultSettings(), Hosts: map[coflow.Host]coflow.Rate{}}
		var uses []wire.HostCoflow
		for id, flows := coflow.ID(1), longSeal(); id <= long; id++ {
			p.Admit(0, Admission{Ticket: coflow.Ticket{Coflow: id, Weight: 1}})
			p.Seal(0, id, coflow.Seal{Flows: flows})
			uses = append(uses, wire.HostCoflow{Coflow: id})
		}
		var reports []*wire.Report
		for h := range c.hosts {
			cluster.Hosts[h*shards] = 1e9
			reports = append(reports, &wire.Report{Host: h * shards, Full: true, Coflows: uses})
		}
		p.Configure(0, cluster)
		recordFirstStarts(p)
		p.Plan(0, func(*wire.Lease) {})
		told := 0
		for now := coflow.Time(0); now < span; now += Period {
			for _, r := range reports {
				if now%heartbeat == 0 {
					r.Seq += 1
					r.SentAt = now
					p.Hear(now, r)
					r.Full = false
					r.Coflows = nil
				}
			}
			p.Plan(now, func(l *wire.Lease) {
				told += len(l.Sealed)
				if !c.deaf {
					reports[l.Host/shards].Lease = l.Fence
				}
			})
		}
		if told < c.least || told > c.most {
			t.Errorf("%s: %d seals were told in %v, want %d to %d", name, told, span, c.least, c.most)
		}
	}
}

// An agent hangs up on a lease that is too long, and then asks for all of it again.
func TestOneTenantsLongSealsNeitherSwellALeaseNorHoldUpAnothers(t *testing.T) {
	const long = 256
	scattered := longSeal()
	p := plannerOfTwoHosts()
	full := wire.Report{Full: true}
	for id := coflow.ID(1); id <= long+1; id++ {
		p.Admit(0, Admission{Ticket: coflow.Ticket{Coflow: id, Weight: 1}})
		full.Coflows = append(full.Coflows, wire.HostCoflow{Coflow: id, Held: true})
		if id <= long {
			p.Seal(0, id, coflow.Seal{Flows: scattered})
		}
	}
	p.Seal(0, long+1, coflow.Seal{Flows: coflow.FirstFlows(1), Tunnels: true})
	p.Plan(0, func(*wire.Lease) {})

	told := map[coflow.ID]int{}
	seq := uint64(0)
	report := func(r wire.Report) {
		seq++
		r.Seq = seq
		p.Hear(0, &r)
		p.Plan(0, func(l *wire.Lease) {
			if size := len(l.Append(nil)); size > 256<<10 {
				t.Fatalf("a lease of %d bytes", size)
			}
			for _, s := range l.Sealed {
				told[s.Coflow]++
			}
		})
	}
	for range 3 {
		clear(told)
		report(full)
		if told[long+1] != 1 {
			t.Fatal("the short seal was held up")
		}
	}
	p.End(long, coflow.Cancelled)
	for range long {
		report(wire.Report{})
	}
	for id := coflow.ID(1); id < long; id++ {
		if told[id] != 1 {
			t.Fatalf("seal %d was told %d times since the last full report", id, told[id])
		}
	}
	if told[long] > 0 {
		t.Error("the seal of a coflow that has ended went on waiting")
	}
}
