package audit

import (
	"cmp"
	"math"
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/record"
)

// A change by the operator reaches each host at its own time, which no record has. From when it is asked for until a host
// has surely heard of it, either value may be in force there, and a flow is owed what the worse of the two gives it.

// A timeline is a value that changes now and then, in order of time. Its first stretch is from always.
type timeline []stretch

type stretch struct {
	from  coflow.Time
	value float64
}

// A setting names one value that the operator can change.
type setting struct {
	name   record.Setting
	host   coflow.Host
	tenant string
	rack   int
}

// takeChanges brings the operator's changes onto the run's clock.
func (m *merge) takeChanges(history *record.History) {
	m.changes = map[setting][]record.Change{}
	for _, c := range history.Changes {
		c.Asked -= m.run.Start
		if c.Committed < coflow.Never {
			c.Committed -= m.run.Start
		}
		key := setting{c.Setting, c.Host, c.Tenant, c.Rack}
		m.changes[key] = append(m.changes[key], c)
	}
	for _, changes := range m.changes {
		slices.SortStableFunc(changes, func(a, b record.Change) int { return cmp.Compare(a.Asked, b.Asked) })
	}
	m.otherPolicy = make([]spans, len(m.digests))
	for h := range m.otherPolicy {
		policy := m.inForce([]coflow.Host{coflow.Host(h)}, setting{name: record.Policy}, float64(coflow.Default), slices.Max)
		for i, s := range policy {
			if s.value != float64(coflow.Default) {
				m.otherPolicy[h].push(span{s.from, policy.end(i)})
			}
		}
	}
}

// heardBy is when a host has surely heard of what was committed at some time: once it has had a leader for a second.
func (m *merge) heardBy(h coflow.Host, committed coflow.Time) coflow.Time {
	for _, apart := range m.outOfContact(&flow{src: h, dst: h}) {
		if apart.from < committed+recovery {
			committed = max(committed, apart.to-recovery)
		}
	}
	return min(committed+recovery+m.clockError, coflow.Never)
}

// inForce follows a setting on some hosts from its first value. Where several values may be in force, it chooses one.
func (m *merge) inForce(hosts []coflow.Host, key setting, first float64, choose func([]float64) float64) timeline {
	values := []float64{first}
	lives := []span{{always, coflow.Never}}
	moments := []coflow.Time{always}
	for i, c := range m.changes[key] {
		lives[i].to = always
		for _, h := range hosts {
			lives[i].to = max(lives[i].to, m.heardBy(h, c.Committed))
		}
		lives = append(lives, span{c.Asked - m.clockError, coflow.Never})
		values = append(values, c.Value)
		moments = append(moments, lives[i].to, lives[i+1].from)
	}
	return sample(moments, func(at coflow.Time) float64 {
		var possible []float64
		for i, life := range lives {
			if life.from <= at && at < life.to {
				possible = append(possible, values[i])
			}
		}
		return choose(possible)
	})
}

// weightOn follows a tenant's weight on some hosts.
func (m *merge) weightOn(hosts []coflow.Host, tenant int, choose func([]float64) float64) timeline {
	return m.inForce(hosts, setting{name: record.Weight, tenant: m.tenants[tenant]}, m.weights[tenant], choose)
}

// sliceOn returns the hosts that deal a port's slice, and follows the least that this can be, in bytes a second.
func (m *merge) sliceOn(port int) (hosts []coflow.Host, slice timeline) {
	hosts, capacity := m.capacityOf(port)
	return hosts, m.inForce(hosts, setting{name: record.Slice}, m.run.Slice, slices.Min).times(capacity)
}

// capacityOf is sliceOn for the whole port.
func (m *merge) capacityOf(port int) (hosts []coflow.Host, capacity timeline) {
	if rack := m.rackOf(port); rack < 0 {
		hosts = []coflow.Host{coflow.Host(port / 2)}
		capacity = m.inForce(hosts, setting{name: record.Capacity, host: hosts[0]}, float64(m.run.Capacity), slices.Min)
	} else {
		for h := range coflow.Host(len(m.digests)) { // A flow's far end deals too.
			hosts = append(hosts, h)
		}
		declared := m.inForce(hosts, setting{name: record.Uplink, rack: rack}, float64(m.run.Racks.Uplink), slices.Min)
		capacity = declared.with(m.uplinkOf(rack), math.Min)
	}
	return hosts, capacity
}

// uplinkOf follows the true capacity of a rack's ports.
func (m *merge) uplinkOf(rack int) timeline {
	capacity := timeline{{always, float64(m.run.Racks.Uplink)}}
	for _, f := range m.faults {
		if f.Effect == record.UplinkHalved && f.Rack == rack {
			capacity = capacity.times(timeline{{always, 1}, {f.Start - m.clockError, 0.5}, {f.End + m.clockError, 1}})
		}
	}
	return capacity
}

// sample makes the timeline of a value that changes only at some moments, of which one is always.
func sample(moments []coflow.Time, valueAt func(coflow.Time) float64) (t timeline) {
	slices.Sort(moments)
	for _, at := range slices.Compact(moments) {
		if at < coflow.Never {
			t = append(t, stretch{at, valueAt(at)})
		}
	}
	return t
}

func (t timeline) times(other timeline) timeline {
	return t.with(other, func(a, b float64) float64 { return a * b })
}

func (t timeline) with(other timeline, combine func(a, b float64) float64) timeline {
	var moments []coflow.Time
	for _, s := range slices.Concat(t, other) {
		moments = append(moments, s.from)
	}
	return sample(moments, func(at coflow.Time) float64 { return combine(t.since(at)[0].value, other.since(at)[0].value) })
}

// since drops the stretches that are over at a time.
func (t timeline) since(at coflow.Time) timeline {
	for t.end(0) <= at {
		t = t[1:]
	}
	return t
}

// end is when a stretch ends.
func (t timeline) end(i int) coflow.Time {
	if i+1 < len(t) {
		return t[i+1].from
	}
	return coflow.Never
}
