// Package lease keeps the terms under which a host serves its ports, and tells its two gates of each change.
//
// A host is in one of two states:
//
//	at the floor -> leased        when a valid lease arrives
//	leased       -> at the floor  at Ends, unless another or a renewal has arrived
//
// At the floor a host keeps the settings and the capacity of its last lease, unless it has learned a newer Setup.
package lease

import (
	"cmp"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/gate"
	"github.com/shufflefair/shufflefair/internal/sched/policy"
	"github.com/shufflefair/shufflefair/internal/sched/trace"
)

// A Setup is what the operator has set for one host, as of one version.
type Setup struct {
	Version  wire.SetupVersion
	Settings coflow.Settings
	Capacity coflow.Rate // of each port
}

// Terms are what a host has been told by leaders, and what its gates have been told in turn.
type Terms struct {
	inForce   gate.Terms
	atGates   gate.Terms // They differ only while the host is observing.
	observing bool
	gates     [2]*gate.Gate // by side
	weights   map[coflow.Tenant]weight

	fence     wire.Fence  // of the newest lease; older ones are ignored
	ends      coflow.Time // or Never at the floor
	renewedAt coflow.Time // No lease counts from an earlier time.
	expiries  uint64

	version wire.SetupVersion // of the setup in force
	learned Setup             // the last that came without a lease

	sink  trace.Sink
	event trace.Event // scratch, so that tracing allocates nothing
}

// A weight is a tenant's, as of one version of the setup.
type weight struct {
	value   float64
	version wire.SetupVersion
}

// New returns the terms of a host at the floor, with new gates. The cap on frames and the sink are optional.
func New(now coflow.Time, s Setup, maxFrame coflow.Bytes, sink trace.Sink) *Terms {
	t := &Terms{
		inForce: gate.Terms{Rules: policy.New(s.Settings), Capacity: s.Capacity, Floor: true, MaxFrame: maxFrame},
		weights: map[coflow.Tenant]weight{},
		version: s.Version,
		ends:    coflow.Never,
		sink:    sink,
	}
	for side := range t.gates {
		t.gates[side] = gate.New(now, coflow.Side(side), t.inForce)
	}
	t.Trace(now, trace.Started, 0)
	t.configureGates(now)
	return t
}

// Gates returns the host's gates, by side.
func (t *Terms) Gates() [2]*gate.Gate { return t.gates }

// Rules returns those in force.
func (t *Terms) Rules() *policy.Rules { return t.inForce.Rules }

// Tenants returns their terms, or nil while the host only observes.
func (t *Terms) Tenants() *policy.Tenants { return t.atGates.Tenants }

// Capacity is that of each port.
func (t *Terms) Capacity() coflow.Rate { return t.inForce.Capacity }

// AtFloor reports whether the host lacks a live lease.
func (t *Terms) AtFloor() bool { return t.inForce.Floor }

// Observing reports whether the host only measures, so that nothing but the network holds a flow back.
func (t *Terms) Observing() bool { return t.observing }

// GateCapacity is Capacity as the gates have it. An observing host's are told of a port far faster than its link.
func (t *Terms) GateCapacity() coflow.Rate { return t.atGates.Capacity }

// GatesAtFloor is AtFloor as the gates have it. An observing host's never are.
func (t *Terms) GatesAtFloor() bool { return t.atGates.Floor }

// Setup returns the one in force.
func (t *Terms) Setup() Setup { return Setup{t.version, t.inForce.Rules.Settings, t.inForce.Capacity} }

// Weight returns that of a ticket's tenant. The one in the ticket may be days old, and counts only if no other is known.
func (t *Terms) Weight(ticket *coflow.Ticket) float64 {
	return cmp.Or(t.weights[ticket.Tenant].value, ticket.Weight)
}

// Fence is that of the newest lease.
func (t *Terms) Fence() wire.Fence { return t.fence }

// Ends is when to call Expire, or Never at the floor.
func (t *Terms) Ends() coflow.Time { return t.ends }

// Expiries counts the leases that have run out.
func (t *Terms) Expiries() uint64 { return t.expiries }

// Accept reports whether a lease is valid and the newest. If so, it fences off all older ones, and Apply must follow.
func (t *Terms) Accept(l *wire.Lease) (previous wire.Fence, ok bool) {
	previous = t.fence
	ok = l.Settings.Validate() == nil && l.Capacity > 0 && l.Fence.Compare(previous) > 0
	if ok {
		t.fence = l.Fence
	}
	return previous, ok
}

// Apply puts a lease's terms in force, unless it is over already.
func (t *Terms) Apply(now coflow.Time, l *wire.Lease) (live bool) {
	// The lifetime counts from the host's own report, so a lease that was delayed is not a longer one.
	ends := max(l.Answers, t.renewedAt) + l.Settings.Lease
	if ends <= now {
		return false
	}
	if l.Settings != t.inForce.Rules.Settings {
		t.inForce.Rules = policy.New(l.Settings)
	}
	t.ends = ends
	t.inForce.Capacity = l.Capacity
	t.inForce.Floor = false
	t.version = wire.SetupVersion{Epoch: l.Fence.Epoch, Revision: l.Revision}
	t.changed(now)
	t.Trace(now, trace.Leased, ends)
	if !l.Resync {
		t.Trace(now, trace.Answered, l.Answers)
	}
	return true
}

// Renew prolongs the terms in force. At the floor those may be out of date, so it takes a lease to leave it. That
// lease then counts from the renewal, however old the report is that it answers.
func (t *Terms) Renew(now coflow.Time, l *wire.Lease) {
	t.renewedAt = max(t.renewedAt, l.Renews)
	if ends := l.Renews + t.inForce.Rules.Lease; l.Prolongs(t.fence) && now < t.ends && t.ends < ends {
		t.ends = ends
		t.Trace(now, trace.Leased, ends)
	}
}

// Expire drops the host to the floor.
func (t *Terms) Expire(now coflow.Time) {
	t.ends = coflow.Never
	t.inForce.Floor = true
	t.expiries++
	t.changed(now)
}

// Learn takes a setup that came some other way than in a lease. It applies whenever the host is at the floor, unless
// the one in force is as new.
func (t *Terms) Learn(now coflow.Time, s Setup) {
	if s.Settings.Validate() == nil && s.Capacity > 0 {
		t.learned = s
		t.changed(now)
	}
}

// LearnWeight takes a tenant's weight from a lease or a directory, unless a newer one is known. It holds for all of the
// tenant's flows, with or without a lease.
func (t *Terms) LearnWeight(now coflow.Time, version wire.SetupVersion, tenant coflow.Tenant, value float64) {
	if value <= 0 || t.weights[tenant].version.After(version) {
		return
	}
	t.weights[tenant] = weight{value, version}
	for _, g := range t.gates {
		g.SetWeight(now, tenant, value)
	}
}

// LearnTenants takes all tenants' terms from a directory, which must be the newest that the host has had. They hold with or without a lease.
func (t *Terms) LearnTenants(now coflow.Time, version wire.SetupVersion, tenants []coflow.TenantEntry) {
	for _, e := range tenants {
		t.LearnWeight(now, version, e.Tenant, e.Weight)
	}
	if !t.inForce.Tenants.Are(tenants) {
		t.inForce.Tenants = policy.NewTenants(tenants)
		t.configureGates(now)
	}
}

// changed follows any change of the terms. At the floor it first adopts a learned setup that is newer.
func (t *Terms) changed(now coflow.Time) {
	if s := t.learned; t.inForce.Floor && s.Version.After(t.version) {
		t.version = s.Version
		t.inForce.Rules = policy.New(s.Settings)
		t.inForce.Capacity = s.Capacity
	}
	t.configureGates(now)
}

// Trace records an event, with the terms in force.
func (t *Terms) Trace(now coflow.Time, kind trace.Kind, until coflow.Time) {
	if t.sink != nil {
		t.event = trace.Event{At: now, Kind: kind, Until: until, Rate: t.inForce.Capacity, Slice: t.inForce.Rules.Slice}
		t.sink.Trace(&t.event)
	}
}
