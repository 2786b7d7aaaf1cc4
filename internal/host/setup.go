package host

import (
	"cmp"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/policy"
	"github.com/shufflefair/shufflefair/internal/trace"
	"github.com/shufflefair/shufflefair/internal/wire"
)

// A Setup is what the operator has set for one host, as of one version.
type Setup struct {
	Version  wire.Version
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
		h.learnt = s
		h.obey(now)
	}
}

// obey gives the gates their terms.
func (h *Host) obey(now coflow.Time) {
	if s := h.learnt; h.terms.Floor && s.Version.After(h.version) {
		h.version = s.Version
		h.terms.Rules = policy.New(s.Settings)
		h.terms.Capacity = s.Capacity
	}
	h.openGates(now)
}

// openGates gives the gates the terms in force. Those of an observing host are for a port far faster than its link,
// with or without a lease, so that only the network holds a flow back.
func (h *Host) openGates(now coflow.Time) {
	was := h.observing
	h.observing = h.terms.Rules.Mode == coflow.Observe
	h.served = h.terms
	if h.observing {
		h.served.Capacity = max(4*h.terms.Capacity, unheldRate)
		h.served.Floor = false
		h.served.MaxFrame = min(cmp.Or(h.terms.MaxFrame, maxPeerWindow), h.peerWindow()/4)
	}
	for _, g := range h.gates {
		g.Obey(now, h.served)
	}
	if h.observing && !was {
		h.traceTerms(now, trace.Observing, 0)
	} else if was && !h.observing {
		h.traceTerms(now, trace.Enforcing, 0)
	}
}
