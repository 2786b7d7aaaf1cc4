package registry

import (
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	storev1 "github.com/shufflefair/shufflefair/proto/shufflefair/store/v1"
)

// maxDepartures is several times the hosts of the largest cluster. Beyond it the oldest are forgotten.
const maxDepartures = 16_384

// A departure is a host that has been removed. Seals go by names, so it is remembered while a coflow is unfinished that it may
// have served: a seal may still name it, and a host that takes its name cannot answer for it.
type departure struct {
	host   coflow.Host
	name   string
	before coflow.ID // Coflows from this one on were registered after the removal.
}

// noteDepartures comes before a change of the setup takes effect. It makes the list anew, since snapshots share it.
func (r *Registry) noteDepartures(c Configure) {
	if len(c.RemoveHosts) == 0 && (len(c.Hosts) == 0 || len(r.departures) == 0) {
		return
	}
	if c.Unvouched {
		r.vanishedBefore = r.lastID + 1
	}
	all := slices.Clone(r.departures)
	for _, id := range c.RemoveHosts {
		if h, known := r.setup.Host(id); known {
			all = append(all, departure{id, h.Name, r.NextTermsFirstID()})
		}
	}
	oldest := r.lastID + 1 // A provisional ticket may have been given out for that.
	for id := range r.live {
		oldest = min(oldest, id)
	}
	for _, reserved := range r.reserved {
		oldest = min(oldest, reserved.id)
	}
	all = slices.DeleteFunc(all, func(d departure) bool { return d.before <= oldest })
	r.departures = all[max(len(all)-maxDepartures, 0):]
}

// Departed returns the last removed host of each name, as far as an unfinished coflow may have used it.
func (r *Registry) Departed() map[string]coflow.Host {
	named := make(map[string]coflow.Host, len(r.departures))
	for _, d := range r.departures {
		named[d.name] = d.host
	}
	return named
}

// WithFormerNumbers returns a seal as it would have been before those of its hosts were replaced that have been.
func (r *Registry) WithFormerNumbers(s Seal) Seal {
	departed := r.Departed()
	hosts := slices.Clone(s.Seal.Hosts)
	for i, id := range hosts {
		if h, known := r.setup.Host(id); known {
			if former, replaced := departed[h.Name]; replaced {
				hosts[i] = former
			}
		}
	}
	slices.Sort(hosts)
	s.Seal.Hosts = hosts
	return s
}

func encodeDeparture(d departure) *storev1.Departure {
	return &storev1.Departure{Host: uint32(d.host), Name: d.name, Before: uint64(d.before)}
}

func decodeDeparture(d *storev1.Departure) departure {
	return departure{coflow.Host(d.Host), d.Name, coflow.ID(d.Before)}
}
