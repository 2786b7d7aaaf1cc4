package audit

import "github.com/shufflefair/shufflefair/internal/coflow"

// capacities follow what the operator changes while the cluster runs. A higher capacity is allowed from the moment at
// which it is asked for. A lower one binds a host from the first lease that tells it, and through all later restarts of
// its agent, whatever becomes of its disk.
type capacities struct{ set, binding coflow.Rate }

// loosen takes a capacity that the operator has asked for.
func (h *host) loosen(set coflow.Rate) {
	h.set = set
	if set > h.binding {
		h.bind(set)
	}
}

// tighten takes the capacity that a lease has told. The record rounds the operator's down to a byte a second.
func (h *host) tighten(told coflow.Rate) {
	if told < h.binding && told < h.set+1 {
		h.bind(h.set)
	}
}

// bind starts the ports' windows afresh, since what was granted before answered to another limit.
func (h *host) bind(capacity coflow.Rate) {
	if capacity == h.binding {
		return
	}
	h.closePorts()
	h.binding = capacity
	h.openPorts()
}

func (h *host) openPorts() {
	for side := range h.ports {
		h.ports[side] = newPort(h.host, coflow.Side(side), h.binding, h.audit.run.Slice)
	}
}

func (h *host) closePorts() {
	for i := range h.ports {
		p := &h.ports[i]
		p.expire(coflow.Never)
		h.capacity.add(p.capacity.close())
		h.floor.add(p.floor.close())
		h.floor.add(p.flowFloor.close())
	}
}
