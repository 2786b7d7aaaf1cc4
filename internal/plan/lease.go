package plan

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/wire"
)

func (p *Planner) fence(seq uint64) wire.Fence {
	return wire.Fence{Epoch: p.config.Epoch, Term: p.config.Term, Seq: seq}
}

func (h *host) portRate() coflow.Rate { return cmp.Or(h.capacity, h.configured) }

func (p *Planner) draft(now coflow.Time, h *host) *wire.Lease {
	h.leases++
	p.stamp++
	if h.probe == 0 {
		h.probe, h.probeAt = h.leases, now
	}
	l := &p.lease
	*l = wire.Lease{
		Host: h.id, Incarnation: h.incarnation, Fence: p.fence(h.leases), Answers: h.answers, Renews: h.renews,
		Resync: !h.synced, ReportGap: p.gap, Settings: p.rules.Settings, Capacity: h.portRate(),
		Tenants: l.Tenants[:0], Coflows: l.Coflows[:0], Sealed: h.sealed, Ended: h.ended,
	}
	h.sealed, h.ended = h.sealed[:0], h.ended[:0]
	sum := 0
	for i := range h.places { // as in fetch
		sum += int(h.places[i].entry.queue) + int(h.places[i].use.rates[0])
	}
	p.fetched = sum
	for _, at := range h.places {
		if !at.open {
			continue
		}
		e := at.entry
		terms := wire.CoflowTerms{Coflow: at.id, Queue: e.queue, Factor: e.factor}
		if e.planned {
			terms.Rates = at.use.rates
		}
		l.Coflows = append(l.Coflows, terms)
		if e.tenant.stamp != p.stamp {
			e.tenant.stamp = p.stamp
			l.Tenants = append(l.Tenants, wire.TenantTerms{Tenant: e.ticket.Tenant, Weight: cmp.Or(e.tenant.weight, e.ticket.Weight)})
		}
	}
	return l
}

// Check says what is wrong with a lease, if anything. It shares no code with the planning, and no lease leaves without
// passing it: a host is safer at the floor than under a plan that does not add up.
func Check(l *wire.Lease) error {
	if !(l.Capacity > 0) {
		return errors.New("the ports have no capacity")
	}
	for _, side := range []coflow.Side{coflow.Egress, coflow.Ingress} {
		total := l.Capacity * coflow.Rate(l.Settings.Slice)
		for i := range l.Coflows {
			rate := l.Coflows[i].Rates[side]
			if !(rate >= 0) {
				return fmt.Errorf("coflow %d has the rate %g", l.Coflows[i].Coflow, rate)
			}
			total += rate
		}
		if total > l.Capacity*(1+1e-9) {
			return fmt.Errorf("the slice and planned rates come to %.1f%% of the %v port", 100*total/l.Capacity, side)
		}
	}
	return nil
}
