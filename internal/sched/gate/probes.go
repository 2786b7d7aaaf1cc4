package gate

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/policy"
)

// A connection in place cannot use a few bytes, so its probes are large, and can fill a port. They wait in a queue for each
// tenant. Every second grant goes to the probe with the earliest place on the whole port, and the others go to the tenants
// in turn. So neither a tenant's many coflows nor its many connections hold up another tenant's.
//
// The overdue slice goes first. But it can take all that a crowded port has room for, so its grants earn the probes a part.

const (
	// longestProbe is the most of a slow port's time that a large probe takes in one grant.
	longestProbe = 5 * time.Millisecond
	// probesPart is how many bytes of large probes may pass the overdue slice for each byte of it.
	probesPart = 0.25
)

// probeTurns is a gate's account of its large probes.
type probeTurns struct {
	waiting  int     // in all tenants' queues
	byTenant bool    // the next grant goes to the tenant whose turn it is
	earned   float64 // they pass the slice while this many bytes are over 0
}

// AwaitsLargeProbe reports whether the flow waits for the grant of a probe that is larger than ProbeSize.
func (f *Flow) AwaitsLargeProbe() bool { return f.state.Probed && f.state.LargeProbeAt != 0 }

// CancelProbe takes back a probe that has not had its grant.
func (g *Gate) CancelProbe(f *Flow) {
	f.state.Probed = false
	g.refresh(f)
}

// ranksAsLargeProbe reports whether a flow waits only in its tenant's queue. One with overdue bytes waits in the slice too.
func (g *Gate) ranksAsLargeProbe(f *Flow) bool {
	return f.state.IsLargeProbe() && g.terms.Rules.Promises()
}

// requeueProbe follows each change to a flow's wait for a grant.
func (g *Gate) requeueProbe(f *Flow, waits bool) {
	e := &f.probeEntry
	waits = waits && f.AwaitsLargeProbe() && g.terms.Rules.Promises()
	switch {
	case !waits && !e.queued:
		return
	case !waits:
		g.probes.waiting--
	case !e.queued:
		g.probes.waiting++
	}
	e.flow = f
	f.coflow.tenant.largeProbes.set(e, policy.Rank{Turn: uint64(f.state.LargeProbeAt)}, waits)
}

// probesPrecede reports whether the large probes go before the best of the other flows, which may be nil.
func (g *Gate) probesPrecede(other *Flow) bool {
	if other == nil || other.rank.Level != policy.Overdue {
		return true
	}
	isTinyProbe := other.state.Probed && !other.AwaitsLargeProbe()
	return !isTinyProbe && (other.state.Yields || g.probes.earned > 0)
}

// firstLargeProbe must be called only while one waits.
func (g *Gate) firstLargeProbe() (first *Flow) {
	for _, t := range g.tenants {
		f := t.largeProbes.first()
		switch {
		case f == nil:
		case first == nil,
			g.probes.byTenant && t.probeTurn < first.coflow.tenant.probeTurn,
			!g.probes.byTenant && f.state.LargeProbeAt < first.state.LargeProbeAt:
			first = f
		}
	}
	return first
}

// countForProbes comes before a grant of n bytes.
func (g *Gate) countForProbes(f *Flow, n coflow.Bytes) {
	p := &g.probes
	switch {
	case f.probeEntry.queued && g.probesPrecede(g.firstRanked(NeedGrant)):
		p.earned = max(p.earned-float64(n), -float64(n))
		if p.byTenant {
			f.coflow.tenant.probeTurn = g.nextTurn()
		}
		p.byTenant = !p.byTenant
	case f.state.Overdue:
		part := min(probesPart, float64(g.bucket.rate/g.sliceRate())-1) // At the floor a wide slice leaves less.
		p.earned = min(p.earned+part*float64(n), probesPart*float64(g.sliceRate().Over(window)))
	}
}

// mostKept bounds the room that is kept in front of a flow, so that no tenant's unused grants shut out the promises.
// Bytes that are certain to come take their room all the same. They soon pass, and the slice then catches up.
func (g *Gate) mostKept(f *Flow, held coflow.Bytes) coflow.Bytes {
	if f.rank.Level != policy.Overdue || g.ranksAsLargeProbe(f) && g.probes.earned <= 0 {
		return g.kept
	}
	return max((g.bucket.rate-(1+probesPart)*g.sliceRate()).Over(window)-held, g.certain)
}

// probeFrame is the largest grant to a large probe. Its pieces would be of no use until all had come, and meanwhile the port
// would have to keep room for them. The floor allows only a frame.
func (g *Gate) probeFrame() coflow.Bytes {
	if g.terms.Floor {
		return g.frame
	}
	n := max(g.frame, g.terms.Capacity.Over(longestProbe))
	if g.terms.MaxFrame > 0 {
		n = min(n, g.terms.MaxFrame)
	}
	return n
}
