package host

import (
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/host/lease"
)

// A Setup is what the operator has set for one host, as of one version.
type Setup = lease.Setup

// Lease takes a lease, unless it is for someone else or fenced off. One that is already over still brings its news.
func (h *Host) Lease(now coflow.Time, l *wire.Lease) {
	ours := l.Host == h.config.Host && l.Incarnation == h.config.Incarnation
	if !ours || l.Begins() > now {
		return
	}
	if l.IsRenewal() {
		h.terms.Renew(now, l)
		return
	}
	previous, ok := h.terms.Accept(l)
	if !ok {
		return
	}
	h.reporter.hear(now, l, previous)
	h.net.paths.Uplink.Hear(l)
	h.applyNews(now, l)
	if h.reporter.isAnsweredBy(l) {
		h.Coflows.noteAnswered(l.Answers)
	}
	h.Sender.settleDoubts(now, l, h.reporter.isAnsweredBy(l))
	live := h.terms.Apply(now, l)
	if live {
		h.Coflows.place(now)
	}
}

// applyNews acts on a lease's news.
func (h *Host) applyNews(now coflow.Time, l *wire.Lease) {
	for _, t := range l.Tenants {
		h.terms.LearnWeight(now, wire.SetupVersion{Epoch: l.Fence.Epoch, Revision: l.Revision}, t.Tenant, t.Weight)
	}
	for _, terms := range l.Coflows {
		if c := h.Coflows.byID[terms.Coflow]; c != nil {
			c.terms = terms
		}
	}
	for _, s := range l.Sealed {
		if c := h.Coflows.byID[s.Coflow]; c != nil && c.seal == nil {
			c.seal = &coflow.Seal{Flows: slices.Clone(s.Seal.Flows), Tunnels: s.Seal.Tunnels, AcceptBroken: s.Seal.AcceptBroken}
			h.failFlows(now, c, ErrNotSealed, func(f *flow) bool { return !c.allows(f.Key.Flow) })
			h.shell.Sealed(c.id)
			if s.Seal.Tunnels {
				h.Connections.reportIfOver(now, c)
			}
		} else if c != nil && s.Seal.AcceptBroken { // The caller on this host has given its word too.
			c.seal.AcceptBroken = true
		}
	}
	for _, e := range l.Ended {
		if c := h.Coflows.byID[e.Coflow]; c != nil && e.State.Ended() {
			if !c.state.Ended() {
				h.endCoflow(now, c, e.State)
			}
			h.reporter.hearIfCounted(c, e.Counting)
		}
	}
}

// LeaderChanged says that reports may have been lost, or go to someone new. The next one holds everything.
func (h *Host) LeaderChanged(now coflow.Time) { h.reporter.startOver(now) }

// HasLease reports whether a live one is in force.
func (h *Host) HasLease() bool { return !h.terms.AtFloor() }

// Terms returns the settings and the capacity in force.
func (h *Host) Terms() (coflow.Settings, coflow.Rate) {
	return h.terms.Rules().Settings, h.terms.Capacity()
}

// Setup returns the setup in force, for an agent to start with next time.
func (h *Host) Setup() Setup { return h.terms.Setup() }

// Leased reports whether the host holds a live lease.
func (h *Host) Leased() bool { return !h.terms.AtFloor() }

// Learn is [lease.Terms.Learn].
func (h *Host) Learn(now coflow.Time, s Setup) { h.terms.Learn(now, s) }

// LearnTenants is [lease.Terms.LearnTenants].
func (h *Host) LearnTenants(now coflow.Time, version wire.SetupVersion, tenants []coflow.TenantEntry) {
	h.terms.LearnTenants(now, version, tenants)
}
