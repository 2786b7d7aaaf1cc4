package host

import (
	"cmp"
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/gate"
	"github.com/shufflefair/shufflefair/internal/sched/policy"
	"github.com/shufflefair/shufflefair/internal/sched/trace"
)

// A host is in one of two states, which gate.Terms.Floor holds:
//
//	at the floor -> leased        when a valid lease arrives
//	leased       -> at the floor  at leaseEnds, unless another or a renewal has arrived
//
// At the floor a host keeps the settings and the capacity of its last lease, unless it has learned a newer Setup.

// lease is what a host has been told by leaders, and what its gates have been told in turn.
type lease struct {
	terms     gate.Terms // in force
	gateTerms gate.Terms // as the gates have them, which differs only while the host is observing
	observing bool
	weights   map[coflow.Tenant]weight

	fence         wire.Fence  // of the newest lease; older ones are ignored
	leaseEnds     coflow.Time // or Never at the floor
	renewedAt     coflow.Time // No lease counts from an earlier time.
	leasesExpired uint64

	version wire.SetupVersion // of the setup in terms
	learned Setup             // the last that came without a lease
}

// A weight is a tenant's, as of one version of the setup.
type weight struct {
	value   float64
	version wire.SetupVersion
}

// Lease takes a lease, unless it is for someone else or fenced off. One that is already over still brings its news.
func (h *Host) Lease(now coflow.Time, l *wire.Lease) {
	ours := l.Host == h.config.Host && l.Incarnation == h.config.Incarnation
	if !ours || l.Begins() > now {
		return
	}
	if l.IsRenewal() {
		h.renewLease(now, l)
		return
	}
	valid := l.Settings.Validate() == nil && l.Capacity > 0
	if !valid || l.Fence.Compare(h.fence) <= 0 {
		return
	}
	// Leases and reports carry only what has changed, so after a gap in either the leader needs a full report.
	expected := wire.Fence{Epoch: h.fence.Epoch, Term: h.fence.Term, Seq: h.fence.Seq + 1}
	missedLease := l.Fence.Seq > 1 && l.Fence != expected
	if missedLease || l.Resync && l.Answers >= h.fullAt {
		h.LeaderChanged(now)
	}
	marksAreDue := h.counts.Hear(l)
	if marksAreDue {
		h.reportBy(h.pace.Urgent(now + reportGap))
	}
	h.repeatLossesAfterRestore(now, l)
	h.fence = l.Fence
	h.pace.Hear(l)
	h.rack.hear(l)
	if h.quota.Hear(l) {
		h.reportBy(h.pace.Urgent(now))
	}
	if !l.Resync && !h.full {
		h.answeredAt = l.Answers
	}
	if l.KeepMarks {
		h.savesLateAt = now
	}
	if l.Prompt && len(h.sealDelays) == 0 { // A delay's end brings a report, and an earlier one would only bring another prompt.
		h.reportBy(h.pace.Urgent(now))
	}
	h.applyNews(now, l)
	h.settleDoubts(now, l)

	// The lifetime counts from our own report, so a lease that was delayed is not a longer one.
	ends := max(l.Answers, h.renewedAt) + l.Settings.Lease
	if ends <= now {
		return
	}
	if l.Settings != h.terms.Rules.Settings {
		h.terms.Rules = policy.New(l.Settings)
	}
	h.leaseEnds = ends
	h.terms.Capacity = l.Capacity
	h.terms.Floor = false
	h.version = wire.SetupVersion{Epoch: l.Fence.Epoch, Revision: l.Revision}
	h.applyTerms(now)
	h.traceTerms(now, trace.Leased, ends)
	if !l.Resync {
		h.traceTerms(now, trace.Answered, l.Answers)
	}
	h.placeCoflows(now)
}

// renewLease prolongs the terms in force. At the floor those may be out of date, so it takes a lease to leave it. That
// lease then counts from the renewal, however old the report is that it answers.
func (h *Host) renewLease(now coflow.Time, l *wire.Lease) {
	h.renewedAt = max(h.renewedAt, l.Renews)
	if ends := l.Renews + h.terms.Rules.Lease; l.Prolongs(h.fence) && now < h.leaseEnds && h.leaseEnds < ends {
		h.leaseEnds = ends
		h.traceTerms(now, trace.Leased, ends)
	}
}

// expireLease drops the host to the floor.
func (h *Host) expireLease(now coflow.Time) {
	h.leaseEnds = coflow.Never
	h.terms.Floor = true
	h.leasesExpired++
	h.applyTerms(now)
}

// placeCoflows gives the gates the leader's latest terms for each coflow that has flows here.
func (h *Host) placeCoflows(now coflow.Time) {
	for _, c := range h.coflows {
		if !c.ticketed || c.terms.Factor == 0 || c.open() == 0 {
			continue
		}
		for side, g := range h.gates {
			g.Place(now, &c.ports[side].gated, c.terms.Queue, float64(c.terms.Factor), c.terms.Rates[side])
		}
	}
}

// Terms returns the settings and the capacity in force.
func (h *Host) Terms() (coflow.Settings, coflow.Rate) {
	return h.terms.Rules.Settings, h.terms.Capacity
}

// A Setup is what the operator has set for one host, as of one version.
type Setup struct {
	Version  wire.SetupVersion
	Settings coflow.Settings
	Capacity coflow.Rate // of each port
}

// Setup returns the setup in force, for an agent to start with next time.
func (h *Host) Setup() Setup { return Setup{h.version, h.terms.Rules.Settings, h.terms.Capacity} }

// Leased reports whether the host holds a live lease.
func (h *Host) Leased() bool { return !h.terms.Floor }

// Learn takes a setup that came some other way than in a lease. It applies whenever the host is at the floor, unless
// the one in force is as new.
func (h *Host) Learn(now coflow.Time, s Setup) {
	if s.Settings.Validate() == nil && s.Capacity > 0 {
		h.learned = s
		h.applyTerms(now)
	}
}

// LearnWeight takes a tenant's weight from a lease or a directory, unless a newer one is known. It holds for all of the
// tenant's flows, with or without a lease.
func (h *Host) LearnWeight(now coflow.Time, version wire.SetupVersion, tenant coflow.Tenant, value float64) {
	if value <= 0 || h.weights[tenant].version.After(version) {
		return
	}
	h.weights[tenant] = weight{value, version}
	for _, g := range h.gates {
		g.SetWeight(now, tenant, value)
	}
}

// join brings a flow to its gate. The weight in its ticket may be days old, and counts only if no other is known.
func (h *Host) join(f *flow) {
	ticket := f.coflow.ticket
	ticket.Weight = cmp.Or(h.weights[ticket.Tenant].value, ticket.Weight)
	h.gates[f.side].Join(&f.gated, &f.coflow.ports[f.side].gated, ticket, f.Key, f.offset)
}

// applyTerms follows any change of the terms. At the floor it first adopts a learned setup that is newer.
func (h *Host) applyTerms(now coflow.Time) {
	if s := h.learned; h.terms.Floor && s.Version.After(h.version) {
		h.version = s.Version
		h.terms.Rules = policy.New(s.Settings)
		h.terms.Capacity = s.Capacity
	}
	h.configureGates(now)
}

// configureGates gives the gates the terms in force. An observing host's gates are told of a port far faster than its
// link, with or without a lease, so that only the network holds a flow back.
func (h *Host) configureGates(now coflow.Time) {
	was := h.observing
	h.observing = h.terms.Rules.Mode == coflow.Observe
	h.gateTerms = h.terms
	if h.observing {
		h.gateTerms.Capacity = max(4*h.terms.Capacity, observingRate)
		h.gateTerms.Floor = false
		h.gateTerms.MaxFrame = min(cmp.Or(h.terms.MaxFrame, maxPeerWindow), h.peerWindow()/4)
	}
	for _, g := range h.gates {
		g.SetTerms(now, h.gateTerms)
	}
	if h.observing && !was {
		h.traceTerms(now, trace.Observing, 0)
	} else if was && !h.observing {
		h.traceTerms(now, trace.Enforcing, 0)
	}
}

// applyNews acts on a lease's news.
func (h *Host) applyNews(now coflow.Time, l *wire.Lease) {
	for _, t := range l.Tenants {
		h.LearnWeight(now, wire.SetupVersion{Epoch: l.Fence.Epoch, Revision: l.Revision}, t.Tenant, t.Weight)
	}
	for _, terms := range l.Coflows {
		if c := h.coflowsByID[terms.Coflow]; c != nil {
			c.terms = terms
		}
	}
	for _, s := range l.Sealed {
		if c := h.coflowsByID[s.Coflow]; c != nil && c.seal == nil {
			h.noteUnreadOrders(c)
			c.seal = &coflow.Seal{Flows: slices.Clone(s.Seal.Flows), Tunnels: s.Seal.Tunnels, AcceptBroken: s.Seal.AcceptBroken}
			h.failFlows(now, c, ErrNotSealed, func(f *flow) bool { return !c.allows(f.Key.Flow) })
			h.shell.Sealed(c.id, *c.seal)
		} else if c != nil && s.Seal.AcceptBroken { // The caller on this host has given its word too.
			c.seal.AcceptBroken = true
		}
	}
	for _, e := range l.Ended {
		if c := h.coflowsByID[e.Coflow]; c != nil && !c.state.Ended() && e.State.Ended() {
			wasOpen := c.open() > 0
			c.state = e.State
			if c.state == coflow.Forgotten && c.outlived {
				c.state = coflow.Complete
			}
			h.keepLoss(c)
			c.endedAt = now
			c.activeAt = now
			c.terms.Rates = [2]coflow.Rate{}
			h.nextReview = min(h.nextReview, now+gate.ReviewPeriod)
			h.closeEnded(now, c)
			h.beginFinalCount(c, wasOpen)
		}
	}
}
