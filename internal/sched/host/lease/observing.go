package lease

import (
	"cmp"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/health"
	"github.com/shufflefair/shufflefair/internal/sched/trace"
)

const (
	// observingRate is the least rate at which an observing host serves its ports.
	observingRate = 100_000 * coflow.Mbps
	// MinPeerWindow and MaxPeerWindow bound PeerWindow.
	MinPeerWindow = 256 * coflow.KB
	MaxPeerWindow = 32 * coflow.MB
)

// PeerWindow is the most credit that one sender may hold from an observing host. That is its one limit, as it is TCP's.
func (t *Terms) PeerWindow() coflow.Bytes {
	return min(max(t.inForce.Capacity.Over(health.PromisedRTT), MinPeerWindow), MaxPeerWindow)
}

// configureGates gives the gates the terms in force, or far wider ones while the host observes, with or without a lease.
func (t *Terms) configureGates(now coflow.Time) {
	was := t.observing
	t.observing = t.inForce.Rules.Mode == coflow.Observe
	t.atGates = t.inForce
	if t.observing {
		t.atGates.Capacity = max(4*t.inForce.Capacity, observingRate)
		t.atGates.Floor = false
		t.atGates.Tenants = nil
		t.atGates.MaxFrame = min(cmp.Or(t.inForce.MaxFrame, MaxPeerWindow), t.PeerWindow()/4)
	}
	for _, g := range t.gates {
		g.SetTerms(now, t.atGates)
	}
	if t.observing && !was {
		t.Trace(now, trace.Observing, 0)
	} else if was && !t.observing {
		t.Trace(now, trace.Enforcing, 0)
	}
}
