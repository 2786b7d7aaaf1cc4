package audit

import (
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/record"
	"github.com/shufflefair/shufflefair/internal/sched/trace"
)

// A limit follows a capacity or a slice that the operator changes while the cluster runs. A higher one is allowed from the
// moment at which it is asked for. A lower one binds a host from the first lease that tells it, and through all later
// restarts of its agent, whatever becomes of its disk.
type limit struct {
	set, binding float64
	grain        float64 // the record rounds what the operator has set by less than this
}

// sliceGrain is the unit of the slice in an event of the kind record.SliceSet.
const sliceGrain = 1e-9

// ask takes a value that the operator has asked for, and reports whether that binds at once.
func (l *limit) ask(set float64) bool {
	l.set = set
	return set > l.binding && l.bind()
}

// tell takes the value that a lease has told, and reports whether that makes the operator's bind.
func (l *limit) tell(told float64) bool { return told < l.binding && told < l.set+l.grain && l.bind() }

func (l *limit) bind() (changed bool) {
	changed = l.binding != l.set
	l.binding = l.set
	return changed
}

// rebind follows a change of either limit.
func (h *host) rebind(at coflow.Time) {
	for side := range h.ports {
		h.ports[side].rebind(coflow.Rate(h.capacityLimit.binding), h.sliceLimit.binding)
	}
	if h.audit.checksReleases {
		h.released.own = append(h.released.own, creditMove{at: at, capacity: coflow.Rate(h.capacityLimit.binding)})
	}
}

func (h *host) openPorts() {
	for side := range h.ports {
		h.ports[side] = newPort(h.host, coflow.Side(side), coflow.Rate(h.capacityLimit.binding), h.sliceLimit.binding)
	}
}

func (h *host) closePorts() {
	for i := range h.ports {
		p := &h.ports[i]
		h.capacity.add(p.capacity.close())
		h.capacity.add(p.higher.close())
		h.floor.add(p.floor.close())
		h.floor.add(p.flowFloor.close())
	}
}

// leasedTerms are what a host says that it went by, under leases with no gap between them.
type leasedTerms struct {
	span
	capacity coflow.Bytes // in a second
	slice    int64        // in units of sliceGrain
}

func (h *host) noteLease(at coflow.Time, e *trace.Event) {
	l := leasedTerms{span{at, at + min(e.Until-e.At, h.audit.run.Lease)}, e.Rate.Over(time.Second), int64(e.Slice / sliceGrain)}
	if n := len(h.leased) - 1; n >= 0 && h.leased[n].capacity == l.capacity && h.leased[n].slice == l.slice && at <= h.leased[n].to {
		h.leased[n].to = max(h.leased[n].to, l.to)
	} else {
		h.leased = append(h.leased, l)
	}
}

// checkLeases finds a host that never took up a lower capacity or slice. Its ports are held to what it says that it was
// told, so they would not show that.
func (m *merge) checkLeases(d *digest) {
	check := func(t *tally, key setting, first, grain float64, used func(leasedTerms) float64) {
		if len(m.changes[key]) == 0 {
			return
		}
		allowed := m.inForce([]coflow.Host{d.host}, key, first, slices.Max)
		for _, l := range d.leased {
			for i, s := range allowed {
				// One lease may have been given before the stretch.
				from := max(l.from, s.from) + m.run.Lease + floorGrace
				if used(l) > s.value+grain && from < min(l.to, allowed.end(i)) {
					t.breach(from, "host %d still went by a %s of %g, which the operator had lowered to %g", d.host, key.name, used(l), s.value)
				}
			}
		}
	}
	check(&m.capacity, setting{name: record.Capacity, host: d.host}, float64(m.run.Capacity), 1, func(l leasedTerms) float64 { return float64(l.capacity) })
	check(&m.floor, setting{name: record.Slice}, m.run.Slice, sliceGrain, func(l leasedTerms) float64 { return float64(l.slice) * sliceGrain })
}
