package audit

import "github.com/shufflefair/shufflefair/internal/coflow"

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
