package sim

import (
	"cmp"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/lab/record"
	"github.com/shufflefair/shufflefair/internal/lab/workload"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// The fabric is the node that holds all racks' ports. Everything that a host sends to another rack waits in two queues
// there, first in and first out: that of its own rack's up port, and that of the other's down port. The queues drop nothing.
type fabric struct {
	*world
	shard   *shard
	inbox   inbox
	agenda  agenda
	uplinks []uplink // by rack
}

type uplink struct {
	free   [2]coflow.Time  // by side
	queues [2]switchQueues // likewise, if packets are marked
	halved int             // faults in force
}

func (f *fabric) deliver(e *event) { f.inbox.add(e) }

// run implements node.
func (f *fabric) run(end coflow.Time) coflow.Time {
	for {
		now := min(f.inbox.next(), f.agenda.next())
		switch {
		case now >= end:
			return now
		case f.agenda.next() == now:
			f.agenda.doNext()
		default:
			e := new(event)
			f.inbox.take(e)
			f.ascend(e)
		}
	}
}

// ascend takes an event that has left its host.
func (f *fabric) ascend(e *event) {
	if !f.DSCP.IsZero() {
		f.enqueue(e, coflow.Egress)
		return
	}
	f.cross(e, coflow.Egress)
	f.agenda.add(e.at, func() {
		f.cross(e, coflow.Ingress)
		f.descend(e)
	})
}

// descend takes an event that is through both ports to its host.
func (f *fabric) descend(e *event) {
	e.to = int32(e.bound)
	e.at += f.hop - f.hop/2
	*f.shard.post(e.to, e.at) = *e
}

// uplinkOf returns the uplink by which an event leaves its rack, or that by which it enters the other.
func (f *fabric) uplinkOf(e *event, side coflow.Side) *uplink {
	ends := [2]coflow.Host{coflow.Egress: coflow.Host(e.from), coflow.Ingress: e.bound}
	return &f.uplinks[f.Workload.Racks.Of(ends[side])]
}

// cross moves an event's time to when it is through one of its two ports.
func (f *fabric) cross(e *event, side coflow.Side) {
	u := f.uplinkOf(e, side)
	u.free[side] = max(u.free[side]+fault.Uplink(f.Workload.Racks.Uplink, u.halved).Time(e.payload()), e.at)
	e.at = u.free[side]
}

// declared is what the operator says of the workload's racks.
func (w *world) declared() workload.Racks {
	if w.Undeclared {
		return workload.Racks{}
	}
	return w.Workload.Racks
}

func (w *world) declareRacks(setup *registry.Configure) {
	setup.Uplinks = new([]registry.Uplink)
	for rack := range w.declared().Count(w.Workload.Hosts) {
		*setup.Uplinks = append(*setup.Uplinks, registry.Uplink{Rack: workload.RackName(rack), Capacity: w.Workload.Racks.Uplink})
		for _, h := range w.Workload.HostsOf(rack) {
			setup.Hosts[h].Rack = workload.RackName(rack)
		}
	}
}

// learnRacks gives the core what the agent's directory says of racks.
func (m *machine) learnRacks() {
	racks := m.declared()
	if racks.Hosts == 0 {
		return
	}
	var uplinks map[string]coflow.Rate
	if m.directory != nil {
		uplinks = m.directory.UplinksByRack()
	}
	hosts := make([]wire.HostEntry, m.Workload.Hosts)
	for id := range coflow.Host(len(hosts)) {
		name := workload.RackName(racks.Of(id))
		hosts[id] = wire.HostEntry{Host: id, Rack: name, Uplink: cmp.Or(uplinks[name], racks.Uplink)}
	}
	m.core.LearnRacks(hosts)
}

// halveUplink schedules such a fault. The operator declares each new capacity as soon as it holds.
func (c *control) halveUplink(rack int, start, end coflow.Time) {
	u := &c.fabric.uplinks[rack]
	c.fabric.agenda.add(start, func() { u.halved++ })
	c.fabric.agenda.add(end, func() { u.halved-- })
	if !c.Undeclared {
		c.agenda.add(start, func() { c.change(record.Uplink, rack) })
		c.agenda.add(end, func() { c.change(record.Uplink, rack) })
	}
}

func (w *world) wantedUplink(rack int, now coflow.Time) coflow.Rate {
	halved := 0
	for _, f := range w.Faults {
		if f.Kind == fault.HalveUplink && f.Target == rack && f.Start <= now-warmUp && now-warmUp < f.End() {
			halved++
		}
	}
	return fault.Uplink(w.Workload.Racks.Uplink, halved)
}

// route returns an event for the caller to complete, which reaches a peer at some time unless it meets a queue.
func (m *machine) route(to coflow.Host, at coflow.Time) *event {
	if !m.Workload.Racks.Apart(m.id, to) {
		return m.shard.post(int32(to), at)
	}
	e := m.shard.post(int32(m.Workload.Hosts+1), at-(m.hop-m.hop/2))
	e.bound = to
	return e
}
