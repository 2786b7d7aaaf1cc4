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

// A hostsPast is what a host has reported of a coflow in sessions that are over. Each agent counts from 0, and goes on counting
// through a silence.
type hostsPast struct {
	earlier, last [2]wire.PortCoflow // of the agents before the last session's, and of that session
	session       uint32
	heardAt       coflow.Time
}

// keepPast comes before a host's ports are dropped.
func (c *activeCoflow) keepPast(hc *hostCoflow) {
	if hc.ports[coflow.Egress].Bytes == 0 && hc.ports[coflow.Ingress].Busy == 0 {
		return
	}
	if c.pasts == nil {
		c.pasts = map[coflow.Host]hostsPast{}
	}
	c.pasts[hc.id] = hostsPast{c.pasts[hc.id].earlier, hc.ports, hc.session, hc.heardAt}
}

// resumePast comes before a session's first row. A backlog that had no agent has waited for that fault.
func (c *activeCoflow) resumePast(now coflow.Time, hc *hostCoflow) {
	past, has := c.pasts[hc.id]
	if !has {
		return
	}
	if past.session < hc.host.firstSession {
		past.earlier = addPorts(past.earlier, past.last)
		if past.last[coflow.Ingress].Backlogged > 0 {
			past.earlier[coflow.Ingress].Busy += now - past.heardAt
		}
	}
	c.pasts[hc.id] = hostsPast{earlier: past.earlier}
}

// addPorts adds up only what a NetworkTime takes.
func addPorts(a, b [2]wire.PortCoflow) (sum [2]wire.PortCoflow) {
	for side := range sum {
		sum[side].Bytes, sum[side].Busy = a[side].Bytes+b[side].Bytes, a[side].Busy+b[side].Busy
	}
	return sum
}

func (c *activeCoflow) networkTime() (t NetworkTime) {
	for hc := range c.hosts.all {
		ports := &hc.ports
		if past, has := c.pasts[hc.id]; has {
			ports = new(addPorts(addPorts(past.earlier, past.last), hc.ports))
		}
		t.Add(hc.id, ports, hc.host.portRate())
	}
	return t
}
