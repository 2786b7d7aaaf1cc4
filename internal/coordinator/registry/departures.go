package registry

import (
	"math"
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
	storev1 "github.com/shufflefair/shufflefair/proto/shufflefair/store/v1"
)

// maxDepartures is several times the hosts of the largest cluster. Beyond it the oldest are forgotten.
const maxDepartures = 16_384

// A departure is a host that has been removed. It is remembered while a coflow is unfinished that it may
// have served, since that coflow's count may lack its bytes, and the reason of its ending may name it.
type departure struct {
	host   coflow.Host
	name   string
	number plan.Turnover
}

// noteDepartures comes before a change of the setup takes effect. It makes the list anew, since snapshots share it.
func (r *Registry) noteDepartures(c Configure) {
	if len(c.RemoveHosts) == 0 && (len(c.Hosts) == 0 || len(r.departures) == 0) {
		return
	}
	all := slices.Clone(r.departures)
	for _, id := range c.RemoveHosts {
		if h, known := r.setup.Host(id); known {
			if r.turnover > 0 { // Until the first start it stays 0, as it is in a snapshot of protocol 11.
				r.turnover++
			}
			delete(r.starts, id)
			all = append(all, departure{id, h.Name, r.turnover})
		}
	}
	oldest := plan.Turnover(math.MaxUint64) // of the tickets that may be in use. A queued coflow's is 0, as if it were unknown.
	for _, c := range r.live {
		oldest = min(oldest, c.Turnover)
	}
	for _, q := range r.quotas {
		oldest = min(oldest, q.turnover)
	}
	all = slices.DeleteFunc(all, func(d departure) bool { return d.number <= oldest && oldest > 0 })
	r.departures = all[max(len(all)-maxDepartures, 0):]
}

// cluster is what a planner is configured with.
func (r *Registry) cluster() plan.Cluster {
	c := r.setup.cluster()
	for _, d := range r.departures {
		c.Removals = append(c.Removals, plan.Removal{Host: d.host, Number: d.number})
		c.Names[d.host] = d.name
	}
	return c
}

func encodeDeparture(d departure) *storev1.Departure {
	return &storev1.Departure{Host: uint32(d.host), Name: d.name, Number: uint64(d.number)}
}

func decodeDeparture(d *storev1.Departure) departure {
	return departure{coflow.Host(d.Host), d.Name, plan.Turnover(d.Number)}
}
