package gate

import (
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/lane"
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
	// A coflow whose sender asks for a probe is placed as if it had stood still for askedLead.
	askedLead = 10 * time.Second
	// A port is crowded if a segment for each of its coflows takes longer than crowdedRound of what the slice leaves.
	crowdedRound = 300 * time.Millisecond
)

// probeTurns is a gate's account of its large probes.
type probeTurns struct {
	backlogged int     // coflows
	waiting    int     // coflows, in all tenants' queues
	byTenant   bool    // the next grant goes to the tenant whose turn it is
	earned     float64 // they pass the slice while this many bytes are over 0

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
// hosts' fill it too. An estimate is too uncertain to hold them back.
func (g *Gate) chargeUplink(now coflow.Time, f *Flow, n coflow.Bytes) {
	if g.side == coflow.Ingress && f.bottleneck > 0 && f.AwaitsLargeProbe() && g.Estimate(now, f.path) == 0 {
		g.probes.uplinkFreeAt = max(g.probes.uplinkFreeAt, now-longestProbe) + g.uplinkProbeRate(f).Time(n)
	}
}

func (g *Gate) uplinkProbeRate(f *Flow) coflow.Rate {
	return f.bottleneck * coflow.Rate(1-(1+probesPart)*g.terms.Rules.Slice) / min(g.aside.paths[f.path].overload(), mostProbesYield)
}

// coflowProbes are one coflow's large probes. Invariant: the first flow, and no other, is in its tenant's queue.
type coflowProbes struct {
	waiting    []*Flow
	backlogged int         // flows
	movedAt    coflow.Time // when a lane last moved, or else the backlog began
	stillSince coflow.Time // the same, but later once a probe is on its way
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
	switch {
	case waits && len(p.waiting) > 0 && g.lacksRestOfSegment(f): // Or each of many flows would get a part before any could move.
		f.coflow.tenant.largeProbes.set(&p.waiting[0].probeEntry, policy.Rank{}, false)
		p.waiting = slices.Insert(p.waiting, 0, f)
	case waits:
		p.waiting = append(p.waiting, f)
	default:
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
func (g *Gate) countBacklogged(now coflow.Time, c *Coflow, change int) {
	if c.probes.backlogged == 0 {
		c.probes.hasMoved, c.probes.movedAt = false, now
		c.placeProbes(now)
	}
	g.probes.backlogged += min(c.probes.backlogged+change, 1) - min(c.probes.backlogged, 1)
	c.probes.backlogged += change
}

// IsCrowded reports whether the port, or a flow's uplink, has too many coflows to probe each with a segment.
func (g *Gate) IsCrowded(f *Flow) bool {
	return coflow.Bytes(g.probes.backlogged)*f.segment > g.probeRate(f).Over(crowdedRound)
}

// HasCrowd is IsCrowded for the port alone.
func (g *Gate) HasCrowd() bool {
	coflows, room := g.ProbeRoom(crowdedRound)
	return coflow.Bytes(coflows)*g.largestSegment > room
}

// ProbeRoom returns how many coflows are backlogged, and what the slice leaves of the port in some time.
func (g *Gate) ProbeRoom(span time.Duration) (coflows int, room coflow.Bytes) {
	return g.probes.backlogged, (g.bucket.rate - g.sliceRate()).Over(span)
}

// CanHurry reports whether a flow's coflow is running out of time, while so few probes wait that
// whole segments for all would come before TCP sent a part of one.
func (g *Gate) CanHurry(now coflow.Time, f *Flow) bool {
	return now-f.coflow.probes.movedAt > longestStill && coflow.Bytes(g.probes.waiting)*f.segment < g.probeRate(f).Over(lane.PersistTime)
}

// probeRate is what the slice leaves of the port, or of a flow's uplink.
func (g *Gate) probeRate(f *Flow) coflow.Rate {
	rate := g.bucket.rate - g.sliceRate()
	if f.bottleneck > 0 {
		return min(rate, g.uplinkProbeRate(f))
	}
	return rate
}

// LaneMoved says when a lane last moved bytes that are being read. Its coflow's large probes go behind those of the others.
func (f *Flow) LaneMoved(at coflow.Time) {
	if c := f.coflow; c != nil && at > c.probes.movedAt {
		c.probes.hasMoved, c.probes.movedAt = true, at
		c.placeProbes(max(at, c.probes.stillSince))
	}
}

// LaneWillMove says that a lane has got a grant which its TCP will take a while to use.
func (f *Flow) LaneWillMove(now coflow.Time) { f.coflow.placeProbes(now) }

// SenderLacksProbe puts a flow's coflow before those that may be moving towards other hosts.
func (f *Flow) SenderLacksProbe(now coflow.Time) {
	if c := f.coflow; c != nil {
		c.placeProbes(min(c.probes.stillSince, max(now-askedLead, 0)))
	}
}

// IsFirstAsProbe reports whether the flow that First has returned owes its turn only to its large probe.
func (g *Gate) IsFirstAsProbe(f *Flow) bool {
	return f.probeEntry.queued && f != g.firstRanked(NeedGrant)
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
	return f.state.VirtualClock+sliceLoan > g.probes.now && t.deficit <= float64(g.tenantShare(t, max(f.health, Silent)).Over(mostLent))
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
	p := &g.probes
	isTheirTurn := f.probeEntry.queued && g.probesPrecede(g.firstRanked(NeedGrant))
	// The slice's grants do not wait for the uplink's bucket, so they are not charged to it. They could keep it empty for ever.
	if isTheirTurn && !p.awaitUplink() {
		g.chargeUplink(now, f, n)
	}
	switch {
	case isTheirTurn:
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
