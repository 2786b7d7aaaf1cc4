package gate

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/policy"
)

// A connection in place cannot use a few bytes, so its probes are large, and can fill a port. Progress is promised to
// coflows, so each coflow has one place in its tenant's queue, by how long it has stood still. Every second grant goes to the
// earliest place on the whole port, and the others go to the tenants in turn. So neither a tenant's many coflows nor its
// many connections hold up another tenant's.
//
// The overdue slice goes first. But it can take all that a crowded port has room for, so its grants earn the probes a part.
// And while the probes are running out of time, they borrow from tenants that are not far behind.
//
// See journal/decisions/probes-by-coflow.md.

const (
	// longestProbe is the most of a slow port's time that a large probe takes in one grant.
	longestProbe = 5 * time.Millisecond
	// probesPart is how many bytes of large probes may pass the overdue slice for each byte of it.
	probesPart = 0.25
	// mostProbesYield is by how many times an uplink's queue may slow them.
	mostProbesYield = 8
	// The probes are running out of time if a coflow could stand still for longestStill.
	longestStill = 600 * time.Millisecond
	// A flow's overdue bytes may then lag its share by sliceLoan, until its tenant's deficit is mostLent of the tenant's share.
	sliceLoan = 300 * time.Millisecond
	mostLent  = 800 * time.Millisecond
)

// probeTurns is a gate's account of its large probes.
type probeTurns struct {
	waiting  int     // coflows, in all tenants' queues
	byTenant bool    // the next grant goes to the tenant whose turn it is
	earned   float64 // they pass the slice while this many bytes are over 0

	now          coflow.Time // of the last Tick
	uplinkFreeAt coflow.Time // a token bucket, for those that cross an uplink which is slower than the port
}

func (p *probeTurns) awaitUplink() bool { return p.now < p.uplinkFreeAt }

func (p *probeTurns) resumeAt() coflow.Time {
	if p.waiting > 0 && p.awaitUplink() {
		return p.uplinkFreeAt
	}
	return coflow.Never
}

// chargeUplink keeps the large probes to what the slice leaves of a slow uplink. Like overdue bytes, they give way if other
// hosts' fill it too.
func (g *Gate) chargeUplink(now coflow.Time, f *Flow, n coflow.Bytes) {
	if g.side == coflow.Ingress && f.bottleneck > 0 && f.AwaitsLargeProbe() {
		rate := f.bottleneck * coflow.Rate(1-(1+probesPart)*g.terms.Rules.Slice) / min(g.aside.paths[f.path].overload(), mostProbesYield)
		g.probes.uplinkFreeAt = max(g.probes.uplinkFreeAt, now-longestProbe) + rate.Time(n)
	}
}

// coflowProbes are one coflow's large probes. Invariant: the first flow, and no other, is in its tenant's queue.
type coflowProbes struct {
	waiting    []*Flow
	backlogged int         // flows
	stillSince coflow.Time // when a lane last moved, or else the backlog began
	hasMoved   bool        // in this backlog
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
	waits = waits && f.AwaitsLargeProbe() && g.terms.Rules.Promises()
	if waits == f.probeEntry.waits {
		return
	}
	f.probeEntry.flow, f.probeEntry.waits = f, waits
	p := &f.coflow.probes
	g.probes.waiting -= min(len(p.waiting), 1)
	if waits {
		p.waiting = append(p.waiting, f)
	} else {
		p.waiting = without(p.waiting, f)
		f.coflow.tenant.largeProbes.set(&f.probeEntry, policy.Rank{}, false)
	}
	g.probes.waiting += min(len(p.waiting), 1)
	f.coflow.placeProbes(p.stillSince)
}

func (c *Coflow) placeProbes(stillSince coflow.Time) {
	p := &c.probes
	p.stillSince = stillSince
	if len(p.waiting) > 0 {
		c.tenant.largeProbes.set(&p.waiting[0].probeEntry, policy.Rank{Turn: uint64(stillSince)}, true)
	}
}

// countBacklogged adds one of the coflow's flows to those that are backlogged, or with -1 takes one away.
func (c *Coflow) countBacklogged(now coflow.Time, change int) {
	if c.probes.backlogged == 0 {
		c.probes.hasMoved = false
		c.placeProbes(now)
	}
	c.probes.backlogged += change
}

// LaneMoved says when a lane last moved bytes that are being read. Its coflow's large probes go behind those of the others.
func (f *Flow) LaneMoved(at coflow.Time) {
	if c := f.coflow; c != nil && at > c.probes.stillSince {
		c.probes.hasMoved = true
		c.placeProbes(at)
	}
}

// LacksProbe reports whether a flow's coflow has stood still since some time, and only other coflows' large probes wait.
func (g *Gate) LacksProbe(f *Flow, since coflow.Time) bool {
	p := &f.coflow.probes
	return g.probes.waiting > 0 && len(p.waiting) == 0 && p.stillSince < since
}

// probesPrecede reports whether the large probes go before the best of the other flows, which may be nil.
func (g *Gate) probesPrecede(other *Flow) bool {
	if other == nil || other.rank.Level != policy.Overdue {
		return true
	}
	isTinyProbe := other.state.Probed && !other.AwaitsLargeProbe()
	return !isTinyProbe && (other.state.Yields || g.probes.earned > 0 || g.canLend(other) && g.probesArePressed())
}

// canLend reports whether a flow's overdue bytes can wait for probes.
func (g *Gate) canLend(f *Flow) bool {
	t := f.coflow.tenant
	return f.state.VirtualClock+sliceLoan > g.probes.now && t.deficit <= float64(g.tenantShare(t, max(f.health, Faulty)).Over(mostLent))
}

// probesArePressed reports whether the probes are running out of time, with only their part of the port.
func (g *Gate) probesArePressed() bool {
	f := g.earliestProbe()
	queue := (g.bucket.rate * probesPart).Time(coflow.Bytes(g.probes.waiting) * f.probeBytes)
	return g.probes.now-f.coflow.probes.stillSince+queue > longestStill
}

// earliestProbe and firstLargeProbe must be called only while one waits.
func (g *Gate) earliestProbe() (first *Flow) {
	for _, t := range g.tenants {
		if f := t.largeProbes.first(); f != nil && (first == nil || f.coflow.probes.stillSince < first.coflow.probes.stillSince) {
			first = f
		}
	}
	return first
}

func (g *Gate) firstLargeProbe() *Flow {
	first := g.earliestProbe()
	if !g.probes.byTenant {
		return first
	}
	for _, t := range g.tenants {
		f := t.largeProbes.first()
		if f == nil || t.probeTurn >= first.coflow.tenant.probeTurn {
			continue
		}
		if p := &f.coflow.probes; !p.hasMoved || g.probes.now-p.stillSince > longestStill {
			first = f
		}
	}
	return first
}

// countForProbes comes before a grant of n bytes.
func (g *Gate) countForProbes(now coflow.Time, f *Flow, n coflow.Bytes) {
	g.chargeUplink(now, f, n)
	p := &g.probes
	switch {
	case f.probeEntry.queued && g.probesPrecede(g.firstRanked(NeedGrant)):
		p.earned = max(p.earned-float64(n), -float64(n))
		if p.byTenant {
			f.coflow.tenant.probeTurn = g.nextTurn()
		}
		p.byTenant = !p.byTenant
		f.coflow.placeProbes(min(f.coflow.probes.stillSince+ReviewPeriod, now)) // Its other flows wait to see whether this one moves.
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
