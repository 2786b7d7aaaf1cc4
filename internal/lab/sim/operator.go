package sim

import (
	"fmt"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/lab/record"
	"github.com/shufflefair/shufflefair/internal/lab/workload"
)

// A Change is one that the operator makes while the cluster runs.
type Change struct {
	At      time.Duration
	Setting record.Setting
	Target  int     // the host of a capacity, or the tenant of a weight
	Value   float64 // a capacity is given as a part of the workload's link
}

func (c Change) String() string {
	switch c.Setting {
	case record.Policy:
		return fmt.Sprintf("policy=%v@%v", coflow.Policy(c.Value), c.At)
	case record.Slice:
		return fmt.Sprintf("slice=%g@%v", c.Value, c.At)
	}
	return fmt.Sprintf("%s:%d=%g@%v", c.Setting, c.Target, c.Value, c.At)
}

// wanted is the value that the operator wants of a setting at some time, if it began as first.
func (w *world) wanted(setting record.Setting, target int, now coflow.Time, first float64) float64 {
	for _, c := range w.Changes {
		if c.Setting == setting && c.Target == target && warmUp+c.At <= now {
			first = c.Value
		}
	}
	return first
}

// wantedCapacity is that of a host on which so many faults of the kind lower-capacity are in force.
func (w *world) wantedCapacity(id coflow.Host, now coflow.Time, lowered int) coflow.Rate {
	return fault.Capacity(w.Workload.Link*coflow.Rate(w.wanted(record.Capacity, int(id), now, 1)), lowered)
}

// scheduleChange puts a change on the operator's agenda, and on the records of the hosts whose limits it moves.
func (c *control) scheduleChange(change Change, machines []*machine) {
	at := warmUp + change.At
	c.agenda.add(at, func() { c.change(change.Setting, change.Target) })
	switch change.Setting {
	case record.Capacity:
		machines[change.Target].agenda.add(at, machines[change.Target].noteCapacity)
	case record.Slice:
		for _, m := range machines {
			m.agenda.add(at, func() { m.app.SliceSet(change.Value) })
		}
	}
}

func (m *machine) noteCapacity() { m.app.CapacitySet(m.wantedCapacity(m.id, m.now, m.lowered)) }

// change gives a setting the value that is wanted, as an operator would, and tries again until a leader has committed that.
func (c *control) change(setting record.Setting, target int) {
	_, asked := c.command(setting, target)
	committed := c.history.AddChange(asked)
	var try func()
	try = func() {
		command, _ := c.command(setting, target)
		c.leader.propose(command, func(_ registry.Coflow, err error) {
			if err != nil {
				c.after(c.hop, func() { c.whenLed(try) })
			} else {
				committed(c.now)
			}
		})
	}
	c.whenLed(try)
}

// command returns what would give a setting the value that is wanted now, for the registry and for the record.
func (c *control) command(setting record.Setting, target int) (registry.Configure, record.Change) {
	setup := c.registry.Setup()
	command := registry.Configure{Revision: setup.Revision}
	note := record.Change{Setting: setting, Asked: c.now}
	settings := setup.Settings
	switch setting {
	case record.Capacity:
		host, _ := setup.Host(coflow.Host(target))
		host.Capacity = c.wantedCapacity(host.ID, c.now, c.hosts[target].lowered)
		command.Hosts = []registry.Host{host}
		note.Host = host.ID
		note.Value = float64(host.Capacity)
	case record.Uplink:
		uplink := c.wantedUplink(target, c.now)
		command.Uplinks = setup.WithUplink(workload.RackName(target), uplink)
		note.Rack, note.Value = target, float64(uplink)
	case record.Weight:
		tenant, _ := setup.Tenant(coflow.Tenant(target))
		tenant.Weight = c.wanted(setting, target, c.now, tenant.Weight)
		command.Tenants = []registry.Tenant{tenant}
		note.Tenant = tenant.Name
		note.Value = tenant.Weight
	case record.Slice:
		note.Value = c.wanted(setting, target, c.now, settings.Slice)
		settings.Slice = note.Value
		command.Settings = &settings
	case record.Policy:
		note.Value = c.wanted(setting, target, c.now, float64(settings.Policy))
		settings.Policy = coflow.Policy(note.Value)
		command.Settings = &settings
	}
	return command, note
}
