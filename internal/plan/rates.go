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

// periodPerUse stretches the period in a cluster so large that planning rates would take over a twentieth of the time.
const periodPerUse = 4 * time.Microsecond

// NC-DRF has nothing but its rates to put a new coflow ahead, so it plans often, and may spend half of the planner's
// time on that. Its rates fill the same part of a port at any slice. These gave it the shortest tail that we could find.
const (
	ncdrfPeriod       = 5 * time.Millisecond
	ncdrfPeriodPerUse = periodPerUse / 10
	ncdrfFill         = 0.9
)

// leastRate, in bytes a second, is more than rounding leaves of a full port.
const leastRate = 1

// planRates gives coflows rates on their ports. Counts of flows stand in for demand, as no one knows a size.
func (p *Planner) planRates(now coflow.Time) {
	p.nextRates = now + ratePeriod
	for _, h := range p.roll {
		h.load = [2]float64{}
	}
	if p.rules.Policy == coflow.NCDRF {
		uses := p.shareDominantPorts()
		p.nextRates = now + max(ncdrfPeriod, time.Duration(uses)*ncdrfPeriodPerUse)
		return
	}
	uses := p.fillInOrder(p.rules.PlannedFrom())
	p.nextRates = max(p.nextRates, now+time.Duration(uses)*periodPerUse)
}

// plannable is what the slice leaves of a port.
func (p *Planner) plannable(h *host) float64 {
	return float64(h.portRate()) * (1 - p.rules.Slice)
}

// fillInOrder gives each coflow from a queue on, in turn, the highest rate that all of its flows can have alike.
// It counts the uses that it has visited.
func (p *Planner) fillInOrder(from uint8) (uses int) {
	var order []*entry
	for _, e := range p.active {
		if e.queue >= from {
			order, uses = append(order, e), uses+len(e.uses.places)
		} else {
			e.assign(0)
		}
	}
	slices.SortFunc(order, func(a, b *entry) int {
		return cmp.Or(cmp.Compare(a.queue, b.queue), cmp.Compare(a.ticket.Coflow, b.ticket.Coflow))
	})
	for _, e := range order {
		perFlow := p.evenRate(e)
		if e.assign(perFlow); perFlow > 0 {
			e.eachPort(func(u *use, side int, _ float64) { u.host.load[side] += float64(u.rates[side]) })
		}
	}
	return uses
}

// evenRate is the highest that all of a coflow's flows can still have. Most coflows later meet a port that is full.
func (p *Planner) evenRate(e *entry) float64 {
	perFlow := math.MaxFloat64
	for u := range e.uses.all {
		for side := range u.ports {
			flows := u.ports[side].Backlogged
			if flows == 0 {
				continue
			}
			left := p.plannable(u.host) - u.host.load[side]
			if left < leastRate {
				return 0
			}
			perFlow = min(perFlow, left/float64(flows))
		}
	}
	return perFlow
}

// shareDominantPorts is NC-DRF: every coflow gets the same rate on the port where it has most flows. It counts
// the uses that it has visited.
func (p *Planner) shareDominantPorts() (uses int) {
	for _, e := range p.active {
		uses += len(e.uses.places)
		widest := e.widest()
		e.eachPort(func(u *use, side int, flows float64) { u.host.load[side] += flows / widest })
	}
	progress := math.MaxFloat64
	for _, h := range p.roll {
		if load := max(h.load[coflow.Egress], h.load[coflow.Ingress]); load > 0 {
			progress = min(progress, ncdrfFill*float64(h.portRate())/load)
		}
	}
	for _, e := range p.active {
		e.assign(progress / e.widest())
	}
	return uses
}

// assign gives each of a coflow's backlogged flows a rate.
func (e *entry) assign(perFlow float64) {
	if perFlow == 0 && !e.planned {
		return
	}
	haste := atOnce
	if e.book.planner.rules.Promises() { // its gates lend whatever a rate leaves unused
		haste = later
	}
	e.planned = perFlow > 0
	e.eachPort(func(u *use, side int, flows float64) {
		was, rate := u.rates[side], coflow.Rate(perFlow*flows)
		if u.rates[side] = rate; (rate == 0) != (was == 0) {
			e.tell(u, haste)
		} else if rate != was {
			e.tell(u, withNextLease)
		}
	})
}

func (e *entry) widest() float64 {
	widest := 1.0
	e.eachPort(func(_ *use, _ int, flows float64) { widest = max(widest, flows) })
	return widest
}

// eachPort visits the ports on which a coflow has backlogged flows.
func (e *entry) eachPort(visit func(u *use, side int, flows float64)) {
	for u := range e.uses.all {
		for side := range u.ports {
			if flows := u.ports[side].Backlogged; flows > 0 {
				visit(u, side, float64(flows))
			}
		}
	}
}
