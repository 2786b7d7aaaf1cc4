package registry

import (
	"cmp"
	"maps"
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
	storev1 "github.com/shufflefair/shufflefair/proto/shufflefair/store/v1"
)

// Date saves how far back some hosts' ledgers go, for later leaders. The registry keeps one ledger for each host.
type Date []plan.Dating

func (news Date) apply(r *Registry, _ coflow.Time) (Coflow, error) {
	all := r.copyDatings()
	for _, d := range news {
		if known := all[d.Host]; known.From == 0 || known.Ledger != d.Ledger || d.From != 0 && d.From < known.From {
			all[d.Host] = d
		}
	}
	r.datings = all
	return Coflow{}, nil
}

// copyDatings leaves out the hosts that have been removed. Each change makes the map anew, since others share it.
func (r *Registry) copyDatings() map[coflow.Host]plan.Dating {
	all := make(map[coflow.Host]plan.Dating, len(r.datings))
	for _, h := range r.setup.Hosts {
		if d, dated := r.datings[h.ID]; dated {
			all[h.ID] = d
		}
	}
	return all
}

// markUnheard comes before a change of the setup takes effect. A cluster that has lost history may have given any host a lease.
func (r *Registry) markUnheard(c Configure) {
	switch {
	case c.Era != 0:
		r.datings = r.copyDatings()
		maps.DeleteFunc(r.datings, func(_ coflow.Host, d plan.Dating) bool { return d.Unheard })
	case c.MarkUnheard && len(c.Hosts) > 0:
		r.datings = r.copyDatings()
		for _, h := range c.Hosts {
			_, known := r.setup.Host(h.ID)
			if !known && !slices.ContainsFunc(r.departures, func(d departure) bool { return d.name == h.Name }) { // A namesake has a past.
				r.datings[h.ID] = plan.Dating{Host: h.ID, Unheard: true}
			}
		}
	}
}

// cluster is what a planner is configured with.
func (r *Registry) cluster() plan.Cluster {
	c := r.setup.cluster()
	c.Vanished = r.vanished()
	if len(r.datings) > 0 {
		c.Datings = r.datings
	}
	return c
}

func (r *Registry) sortedDatings() []plan.Dating {
	return slices.SortedFunc(maps.Values(r.datings), func(a, b plan.Dating) int { return cmp.Compare(a.Host, b.Host) })
}

func encodeDating(d plan.Dating) *storev1.Dating {
	return &storev1.Dating{Host: uint32(d.Host), Ledger: d.Ledger, From: uint64(d.From), Unheard: d.Unheard}
}

func decodeDating(d *storev1.Dating) plan.Dating {
	return plan.Dating{Host: coflow.Host(d.Host), Ledger: d.Ledger, From: coflow.ID(d.From), Unheard: d.Unheard}
}

// A Reading is a time on the monotonic clock of that name. See clock.Name.
type Reading struct {
	Clock uint64
	At    coflow.Time
}

// Asked returns that field of an unfinished coflow's Register, and the wall time of its entry.
func (r *Registry) Asked(id coflow.ID) (asked []Reading, registeredAt coflow.Time) {
	if c := r.live[id]; c != nil {
		return c.live.asked, c.RegisteredAt
	}
	return nil, 0
}

// AllAsked yields the same for each unfinished coflow, in no order.
func (r *Registry) AllAsked(yield func([]Reading, coflow.Time) bool) {
	for _, c := range r.live {
		if !yield(c.live.asked, c.RegisteredAt) {
			return
		}
	}
}

func encodeReading(r Reading) *storev1.Reading {
	return &storev1.Reading{Clock: r.Clock, At: int64(r.At)}
}

func decodeReading(r *storev1.Reading) Reading { return Reading{r.Clock, coflow.Time(r.At)} }
