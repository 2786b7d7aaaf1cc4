package registry

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
)

// maxUplinks bounds the racks that have a capacity, since those need no host.
const maxUplinks = 10_000

// An Uplink is the capacity of a rack's up port, and of its down port.
type Uplink struct {
	Rack     string
	Capacity coflow.Rate
}

// A Rack exists while a host is in it, or its uplink has a capacity.
type Rack struct {
	Name string
	plan.Rack
}

// Racks lists the racks by name, and each one's hosts by number.
func (s *Setup) Racks() []Rack {
	racks := map[string]Rack{}
	for _, u := range s.Uplinks {
		racks[u.Rack] = Rack{u.Rack, plan.Rack{Uplink: u.Capacity}}
	}
	for _, h := range s.Hosts {
		if r := racks[h.Rack]; h.Rack != "" {
			r.Name, r.Hosts = h.Rack, append(r.Hosts, h.ID)
			racks[h.Rack] = r
		}
	}
	return slices.SortedFunc(maps.Values(racks), func(a, b Rack) int { return cmp.Compare(a.Name, b.Name) })
}

// UplinksByRack returns the capacities that are known.
func (s *Setup) UplinksByRack() map[string]coflow.Rate {
	uplinks := make(map[string]coflow.Rate, len(s.Uplinks))
	for _, u := range s.Uplinks {
		uplinks[u.Rack] = u.Capacity
	}
	return uplinks
}

// WithUplink returns the uplinks as they are once a rack has a capacity. With 0 it has none.
func (s *Setup) WithUplink(rack string, capacity coflow.Rate) *[]Uplink {
	uplinks := slices.DeleteFunc(slices.Clone(s.Uplinks), func(u Uplink) bool { return u.Rack == rack })
	if capacity != 0 {
		uplinks = append(uplinks, Uplink{rack, capacity})
	}
	return &uplinks
}

// CheckRackName says whether a name will do for a rack.
func CheckRackName(name string) error {
	if !coflow.ValidName(name) || strings.ContainsAny(name, " ,") {
		return fmt.Errorf("a rack's name is 1 to %d printable bytes, with no spaces or commas", MaxName)
	}
	return nil
}

func checkUplinks(uplinks []Uplink) error {
	if len(uplinks) > maxUplinks {
		return fmt.Errorf("%w rack: %d have a capacity already: set that of a former one to 0", ErrInvalid, maxUplinks)
	}
	for _, u := range uplinks {
		if err := CheckRackName(u.Rack); err != nil {
			return fmt.Errorf("%w rack %.64q: %w", ErrInvalid, u.Rack, err)
		}
		if !(u.Capacity >= coflow.Mbps/100 && u.Capacity <= 1e9*coflow.Mbps) {
			return fmt.Errorf("%w rack %q: its uplink is %g Mbps: set it between 0.01 and 1000000000, or to 0 if it is unknown",
				ErrInvalid, u.Rack, float64(u.Capacity/coflow.Mbps))
		}
	}
	return nil
}
