package plan

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// A NetworkTime is the part of a coflow's time for which its programs were ready, and only the network held it back.
// It goes by one receiver, so it is too low for a coflow whose receivers take turns.
type NetworkTime struct {
	Busy  time.Duration // the longest that any receiver had a backlog
	Host  coflow.Host   // that receiver
	Alone time.Duration // what the busiest port would take for the coflow's bytes alone
}

// Add takes in a coflow's ports on one host.
func (t *NetworkTime) Add(host coflow.Host, ports *[2]wire.PortCoflow, capacity coflow.Rate) {
	if busy := ports[coflow.Ingress].Busy; busy > t.Busy {
		t.Busy, t.Host = busy, host
	}
	if capacity > 0 {
		t.Alone = max(t.Alone, capacity.Time(max(ports[coflow.Egress].Bytes, ports[coflow.Ingress].Bytes)))
	}
}

// Waited is the time that went to other traffic, or to faults.
func (t NetworkTime) Waited() time.Duration { return max(t.Busy-t.Alone, 0) }

func (c *activeCoflow) networkTime() (t NetworkTime) {
	for hc := range c.hosts.all {
		t.Add(hc.id, &hc.ports, hc.host.portRate())
	}
	return t
}
