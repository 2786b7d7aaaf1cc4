package controlbench

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/workload"
	"github.com/shufflefair/shufflefair/internal/sched/policy"
)

// stretch is how many times its ideal time a coflow takes. Under the real scheduler, peak's mean is a little less.
const stretch = 2

// A shuffle is a coflow whose life is settled in advance, since no bytes move here.
type shuffle struct {
	*workload.Coflow
	ends      []time.Duration // of each flow, from the coflow's start
	life      time.Duration   // the last of those
	firstFlow coflow.FlowID   // The others' IDs follow it.
	longLived bool            // The coflow is registered before the measurement, and outlasts it.
}

// traffic is what one worker plays.
type traffic struct {
	tenants   []workload.Tenant
	longLived []shuffle
	arrivals  []shuffle         // in order
	models    []workload.Coflow // for registrations that open no flow
}

// newTraffic makes peak's arrivals. It adds long-lived coflows, shaped like those of peak's burst, until the mean
// number of active coflows is the wanted one.
func newTraffic(o Options) (*traffic, error) {
	hosts := o.Agents
	length := o.length()
	w, err := workload.Generate("peak", workload.Shape{Hosts: hosts, Length: length, Seed: o.Seed})
	if err != nil {
		return nil, err
	}
	if o.Tenants > 0 {
		divideAmong(o.Tenants, w, rand.New(rand.NewPCG(o.Seed, 1)))
	}
	t := &traffic{tenants: w.Tenants, models: w.Coflows}
	rng := rand.New(rand.NewPCG(o.Seed, 0))
	var medium []*workload.Coflow
	var all []shuffle
	for i := range w.Coflows {
		c := &w.Coflows[i]
		all = append(all, arriving(c, w.Link))
		if size := c.Bytes(); size > coflow.GB && size <= 100*coflow.GB {
			medium = append(medium, c)
		}
	}
	keep := min(o.Churn, float64(o.Coflows)/meanActive(all, length))
	for _, s := range all {
		if rng.Float64() < keep {
			t.arrivals = append(t.arrivals, s)
		}
	}
	for range o.Coflows - int(meanActive(t.arrivals, length)) {
		t.longLived = append(t.longLived, longLived(medium[rng.IntN(len(medium))], rng.Perm(hosts), o.longLife(), rng))
	}
	for range o.Wide {
		t.longLived = append(t.longLived, longLived(mesh(38, 40, rng.IntN(len(w.Tenants))), rng.Perm(hosts), o.longLife(), rng))
	}
	for range o.Wide / 100 {
		t.longLived = append(t.longLived, longLived(mesh(750, 750, rng.IntN(len(w.Tenants))), rng.Perm(hosts), o.longLife(), rng))
	}
	return t, nil
}

// divideAmong gives a workload another number of tenants. Each of its own is split into several, so some stay far busier.
func divideAmong(tenants int, w *workload.Workload, rng *rand.Rand) {
	own := w.Tenants
	if tenants == len(own) {
		return
	}
	w.Tenants = nil
	for i := range tenants {
		w.Tenants = append(w.Tenants, workload.Tenant{Name: fmt.Sprintf("t%04d", i), Weight: own[i%len(own)].Weight})
	}
	parts := (tenants + len(own) - 1) / len(own)
	for i := range w.Coflows {
		w.Coflows[i].Tenant = (w.Coflows[i].Tenant + len(own)*rng.IntN(parts)) % tenants
	}
}

func meanActive(shuffles []shuffle, length time.Duration) (mean float64) {
	for _, s := range shuffles {
		mean += float64(min(s.life, length-s.At)) / float64(length)
	}
	return mean
}

// arriving lets a coflow's flows finish one by one, the smaller ones first, as they do when they share their ports.
func arriving(c *workload.Coflow, link coflow.Rate) shuffle {
	s := shuffle{Coflow: c, life: stretch * c.Ideal(link)}
	var largest coflow.Bytes
	for _, f := range c.Flows {
		largest = max(largest, f.Bytes)
	}
	for _, f := range c.Flows {
		s.ends = append(s.ends, f.After+time.Duration(float64(s.life-f.After)*math.Sqrt(float64(f.Bytes)/float64(largest))))
	}
	return s
}

// longLived copies a coflow onto other hosts, as a long-lived one with all its flows open.
func longLived(model *workload.Coflow, hosts []int, life time.Duration, rng *rand.Rand) shuffle {
	s := shuffle{Coflow: &workload.Coflow{Tenant: model.Tenant}, life: life, longLived: true}
	move := func(h coflow.Host) coflow.Host { return coflow.Host(hosts[int(h)%len(hosts)]) }
	for _, f := range model.Flows {
		s.Flows = append(s.Flows, workload.Flow{Src: move(f.Src), Dst: move(f.Dst), Bytes: f.Bytes})
		s.ends = append(s.ends, time.Duration(rng.Int64N(int64(life))))
	}
	s.ends[0] = life
	return s
}

// mesh spreads 1,500 flows evenly, no two between the same hosts.
func mesh(senders, receivers, tenant int) *workload.Coflow {
	c := &workload.Coflow{Tenant: tenant}
	for i := range 1500 {
		src := i % senders
		c.Flows = append(c.Flows, workload.Flow{
			Src: coflow.Host(src), Dst: coflow.Host(senders + (src+i/senders)%receivers), Bytes: coflow.GB,
		})
	}
	return c
}

// script works out what each host will see of a shuffle that starts at start, leaving out what comes after horizon.
func (s *shuffle) script(first coflow.Host, start, horizon coflow.Time, rules *policy.Rules) map[coflow.Host]*hostCoflow {
	onHosts := map[coflow.Host]*hostCoflow{}
	ports := 0
	for i, f := range s.Flows {
		opens := start + f.After
		ends := start + s.ends[i]
		for side, h := range [2]coflow.Host{f.Src, f.Dst} {
			u := onHosts[h]
			if u == nil {
				u = &hostCoflow{tenant: coflow.Tenant(s.Tenant), demoted: coflow.Never}
				onHosts[h] = u
			}
			p := &u.ports[side]
			if p.total == 0 {
				p.from = opens
				ports = ports + 1
			}
			p.flows = append(p.flows, flow{s.firstFlow + coflow.FlowID(i), first + f.Dst, f.Bytes, opens, ends})
			p.total = p.total + f.Bytes
			p.largest = max(p.largest, f.Bytes)
			p.until = max(p.until, ends)
			if p.waveAt != opens {
				p.waveAt = opens
				p.wave = len(u.script)
				u.script = append(u.script, event{at: opens, side: coflow.Side(side)})
			}
			u.script[p.wave].opened++
			if ends < horizon {
				u.script = append(u.script, event{
					at: ends + 1, side: coflow.Side(side), finishes: true, flow: s.firstFlow + coflow.FlowID(i), receiver: first + f.Dst, size: f.Bytes,
				})
			}
		}
	}
	factor := rules.Factor(policy.Shape{Ports: ports, Moving: len(s.Flows)})
	for _, u := range onHosts {
		for side := range u.ports {
			p := &u.ports[side]
			if s.longLived {
				p.from -= s.life
				for i := range p.flows {
					p.flows[i].from -= s.life
				}
			}
			// An agent reports when its own count takes a coflow across a threshold.
			score := float64(p.total) * factor
			for queue := range rules.Queue(score) {
				at := p.from + time.Duration(float64(p.until-p.from)*rules.Threshold(queue)/score)
				u.demoted = min(u.demoted, at)
				if at > start && at < horizon {
					u.script = append(u.script, event{at: at, side: coflow.Side(side)})
				}
			}
		}
		slices.SortFunc(u.script, func(a, b event) int { return cmp.Compare(a.at, b.at) })
	}
	return onHosts
}
