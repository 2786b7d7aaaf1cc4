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
	all := make(map[coflow.Host]plan.Dating, len(r.datings)+len(news)) // It is made anew, since others share it.
	for _, h := range r.setup.Hosts {
		if d, dated := r.datings[h.ID]; dated {
			all[h.ID] = d
		}
	}
	for _, d := range news {
		if known, dated := all[d.Host]; !dated || known.Ledger != d.Ledger || d.From < known.From {
			all[d.Host] = d
		}
	}
	r.datings = all
	return Coflow{}, nil
}

// Datings returns what Date has saved. The map never changes.
func (r *Registry) Datings() map[coflow.Host]plan.Dating { return r.datings }

func (r *Registry) sortedDatings() []plan.Dating {
	return slices.SortedFunc(maps.Values(r.datings), func(a, b plan.Dating) int { return cmp.Compare(a.Host, b.Host) })
}

func encodeDating(d plan.Dating) *storev1.Dating {
	return &storev1.Dating{Host: uint32(d.Host), Ledger: d.Ledger, From: uint64(d.From)}
}

func decodeDating(d *storev1.Dating) plan.Dating {
	return plan.Dating{Host: coflow.Host(d.Host), Ledger: d.Ledger, From: coflow.ID(d.From)}
}
