package plan

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// ratePeriod is how often rates are planned. They are for large coflows, which last far longer.
const ratePeriod = 100 * time.Millisecond

// periodPerHostCoflow stretches the period in a very large cluster, so that planning rates takes at most a twentieth
// of the planner's time.
const periodPerHostCoflow = 4 * time.Microsecond

// The baseline NC-DRF has nothing but its rates to put a new coflow ahead, so it plans often, and may spend half of the planner's
// time on that. Its rates fill the same part of a port at any slice. These values gave it the shortest tail that we could find.
const (
	ncdrfPeriod              = 5 * time.Millisecond
	ncdrfPeriodPerHostCoflow = periodPerHostCoflow / 10
	ncdrfFill                = 0.9
)

// A port with less than leastRate left, in bytes a second, is full. Rounding can leave that much.
const leastRate = 1

// planRates gives coflows rates on their ports. Counts of flows stand in for demand, as no one knows a size.
func (p *Planner) planRates(now coflow.Time) {
	p.nextRates = now + ratePeriod
	for _, h := range p.sortedHosts {
		h.load = [2]float64{}
	}
	if p.rules.Policy == coflow.NCDRF {
		visited := p.shareDominantPorts()
		p.nextRates = now + max(ncdrfPeriod, time.Duration(visited)*ncdrfPeriodPerHostCoflow)
		return
	}
	visited := p.fillInOrder(p.rules.PlannedFrom())
	p.nextRates = max(p.nextRates, now+time.Duration(visited)*periodPerHostCoflow)
}

// plannable is what the slice leaves of a port.
func (p *Planner) plannable(h *host) float64 {
	return float64(h.portRate()) * (1 - p.rules.Slice)
}

// fillInOrder plans rates for the coflows in a queue and below it, in order of priority. Each gets the highest rate that
// all of its flows can have alike. The result is the number of hostCoflows that were visited.
func (p *Planner) fillInOrder(from uint8) (visited int) {
	var order []*activeCoflow
	for _, c := range p.active {
		if c.queue >= from {
			order = append(order, c)
			visited += len(c.hosts.entries)
		} else {
			c.assignRates(0)
		}
	}
	slices.SortFunc(order, func(a, b *activeCoflow) int {
		return cmp.Or(cmp.Compare(a.queue, b.queue), cmp.Compare(a.ticket.Order(), b.ticket.Order()))
	})
	for _, c := range order {
		perFlow := p.evenRate(c)
		c.assignRates(perFlow)
		if perFlow > 0 {
			c.eachPort(func(hc *hostCoflow, side int, _ float64) { hc.host.load[side] += float64(hc.rates[side]) })
		}
	}
	return visited
}

// evenRate is the highest rate that each of a coflow's flows can still have. For most coflows it soon finds a full port.
func (p *Planner) evenRate(c *activeCoflow) float64 {
	perFlow := math.MaxFloat64
	for hc := range c.hosts.all {
		for side := range hc.ports {
			flows := hc.ports[side].Backlogged
			if flows == 0 {
				continue
			}
			left := p.plannable(hc.host) - hc.host.load[side]
			if left < leastRate {
				return 0
			}
			perFlow = min(perFlow, left/float64(flows))
		}
	}
	return perFlow
}

// shareDominantPorts is NC-DRF: every coflow gets the same rate on the port where it has most flows. The result
// is the number of hostCoflows that were visited.
func (p *Planner) shareDominantPorts() (visited int) {
	for _, c := range p.active {
		visited += len(c.hosts.entries)
		widest := c.widest()
		c.eachPort(func(hc *hostCoflow, side int, flows float64) { hc.host.load[side] += flows / widest })
	}
	progress := math.MaxFloat64
	for _, h := range p.sortedHosts {
		if load := max(h.load[coflow.Egress], h.load[coflow.Ingress]); load > 0 {
			progress = min(progress, ncdrfFill*float64(h.portRate())/load)
		}
	}
	for _, c := range p.active {
		c.assignRates(progress / c.widest())
	}
	return visited
}

// assignRates gives each of a coflow's backlogged flows a rate.
func (c *activeCoflow) assignRates(perFlow float64) {
	if perFlow == 0 && !c.planned {
		return
	}
	urgency := atOnce
	if c.shard.planner.rules.Promises() { // Under this policy, gates lend whatever a rate leaves unused.
		urgency = later
	}
	c.planned = perFlow > 0
	c.eachPort(func(hc *hostCoflow, side int, flows float64) {
		was := hc.rates[side]
		rate := coflow.Rate(perFlow * flows)
		hc.rates[side] = rate
		if (rate == 0) != (was == 0) {
			c.sendTerms(hc, urgency)
		} else if rate != was {
			c.sendTerms(hc, withNextLease)
		}
	})
}

// widest is the most backlogged flows that the coflow has on one port, and at least 1.
func (c *activeCoflow) widest() float64 {
	widest := 1.0
	c.eachPort(func(_ *hostCoflow, _ int, flows float64) { widest = max(widest, flows) })
	return widest
}

// eachPort visits the ports on which a coflow has backlogged flows.
func (c *activeCoflow) eachPort(visit func(hc *hostCoflow, side int, flows float64)) {
	for hc := range c.hosts.all {
		for side := range hc.ports {
			if flows := hc.ports[side].Backlogged; flows > 0 {
				visit(hc, side, float64(flows))
			}
		}
	}
}
