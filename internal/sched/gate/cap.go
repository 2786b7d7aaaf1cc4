package gate

// A cap is a token bucket for a tenant or a department, which all its bytes pay. While that is empty, its large coflows wait
// outside the gate's queues. Small ones may overdraw it a little, and probes always pass. No kernel grants such a tenant's bytes
// by itself, since it knows no buckets but the port's. The floor's bytes pay once they have moved.
//
// Invariant: but for probes, no second holds more than the cap's rate over that second, capDepth, capOverdraft and capFrame.

import (
	"iter"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// A hold says which of a tenant's flows wait for its cap.
type hold uint8

const (
	holdNone hold = iota
	holdLarge
	holdAll
)

type capBucket struct {
	rate   coflow.Rate // or 0 for no cap
	paidAt coflow.Time // when all that was granted has been earned
	hold   hold
}

func (b *capBucket) setRate(rate coflow.Rate) {
	if rate != b.rate {
		*b = capBucket{rate: rate}
	}
}

// take bounds the debt, since probes and the floor pass an empty bucket too. A grant that has waited for the bucket pays in full.
func (b *capBucket) take(now coflow.Time, n coflow.Bytes) {
	if b.rate == 0 {
		return
	}
	cost := b.rate.Time(n)
	deepest := max(now+max(capDebt, capOverdraft+cost), b.paidAt)
	b.paidAt = min(max(b.paidAt, now-capDepth)+cost, deepest)
	if b.paidAt > now+capOverdraft {
		b.hold = holdAll
	} else if b.paidAt > now {
		b.hold = max(b.hold, holdLarge)
	}
}

func (b *capBucket) refund(n coflow.Bytes) {
	if b.rate > 0 {
		b.paidAt -= b.rate.Time(n)
	}
}

// ease lifts a hold once the bucket has earned capFrame more than it needs, since each change takes a look at all the tenant's flows.
// It returns when to call it again.
func (b *capBucket) ease(now coflow.Time) coflow.Time {
	small, large := b.paidAt-capOverdraft+capFrame, b.paidAt+capFrame
	switch {
	case b.hold == holdAll && now < small:
		return small
	case b.hold != holdNone && now < large:
		b.hold = holdLarge
		return large
	}
	b.hold = holdNone
	return coflow.Never
}

// chargeCaps follows a grant to a tenant that has a cap.
func (g *Gate) chargeCaps(now coflow.Time, f *Flow, n coflow.Bytes) {
	t := f.coflow.tenant
	if was := t.uplinkCap.hold; f.bound > 0 {
		t.uplinkCap.take(now, n)
		g.followUplinkHold(t, was)
	}
	g.takeFromCaps(now, t, n)
	if max(t.hold, t.uplinkCap.hold) != holdNone {
		t.heldAt = now
	}
}

func (g *Gate) takeFromCaps(now coflow.Time, t *tenant, n coflow.Bytes) {
	t.cap.take(now, n)
	t.department.cap.take(now, n)
	if max(t.cap.hold, t.department.cap.hold) > t.hold {
		g.holdsTenants = true
		g.followHolds(t.department)
	}
}

// ChargeCapsForFloor follows bytes that a kernel has paid a tenant with a cap.
func (g *Gate) ChargeCapsForFloor(now coflow.Time, ticket coflow.Ticket, n coflow.Bytes) {
	t := g.tenant(ticket)
	t.seenAt, t.department.flooredAt = max(t.seenAt, now), now
	g.takeFromCaps(now, t, min(n, t.leastCap.Over(window))) // Any more moved while this agent was away.
}

// SharesCapWithFloor reports whether a cap has lately held back this gate's grants, and has been charged for the floor.
func (g *Gate) SharesCapWithFloor(now coflow.Time) bool {
	const lately = time.Second // A probe comes within this time, even if the floor takes the whole cap.
	return slices.ContainsFunc(g.tenants, func(t *tenant) bool {
		at := min(t.heldAt, t.department.flooredAt)
		return at != 0 && now-at <= lately
	})
}

// refundCaps follows the return of such a grant.
func (f *Flow) refundCaps(n coflow.Bytes) {
	t := f.coflow.tenant
	t.cap.refund(n)
	t.department.cap.refund(n)
	if f.bound > 0 {
		t.uplinkCap.refund(n)
	}
}

// CapOnUplink gives a flow's tenant this host's part of its cap on the rack's port, for its flows that have a bound.
func (f *Flow) CapOnUplink(rate coflow.Rate) {
	if f.Capped() && rate > 0 {
		f.coflow.tenant.uplinkCap.rate = rate
	}
}

func (g *Gate) followUplinkHold(t *tenant, was hold) {
	if t.uplinkCap.hold != was {
		g.holdsTenants = true
		g.rerankTenant(t)
	}
}

func (g *Gate) followHolds(d *department) {
	for _, t := range d.teams {
		if now := max(t.cap.hold, d.cap.hold); now != t.hold {
			t.hold = now
			g.rerankTenant(t)
		}
	}
}

// easeCaps returns when a hold is next to be lifted.
func (g *Gate) easeCaps(now coflow.Time) coflow.Time {
	next := coflow.Never
	if !g.holdsTenants {
		return next
	}
	for _, d := range g.departments {
		next = min(next, d.cap.ease(now))
		for _, t := range d.teams {
			was := t.uplinkCap.hold
			next = min(next, t.cap.ease(now), t.uplinkCap.ease(now))
			g.followUplinkHold(t, was)
		}
		g.followHolds(d)
	}
	g.holdsTenants = next != coflow.Never
	return next
}

// isHeld reports whether a flow must wait for its tenant's cap. A sender stops asking first, and uses the credit that it has.
func (g *Gate) isHeld(f *Flow, need Need) bool {
	h := f.hold()
	return h != holdNone && !f.state.Probed && (h == holdAll || need == g.asideNeed() && !g.Urgent(f))
}

func (f *Flow) hold() hold {
	if f.bound > 0 {
		return max(f.coflow.tenant.hold, f.coflow.tenant.uplinkCap.hold)
	}
	return f.coflow.tenant.hold
}

// Capped reports whether the flow's tenant has a cap.
func (f *Flow) Capped() bool { return f.Joined() && f.coflow.tenant.leastCap > 0 }

// WithinCap returns how many of n bytes the caps of the flow's tenant would let a small coflow have at once.
func (f *Flow) WithinCap(n coflow.Bytes) coflow.Bytes {
	switch {
	case !f.Capped():
		return n
	case f.hold() == holdAll:
		return 0
	}
	return min(n, f.coflow.tenant.leastCap.Over(capFrame))
}

func (t *tenant) isAtCap(now coflow.Time) bool {
	return t.hold != holdNone || t.heldAt != 0 && now-t.heldAt <= ReviewPeriod
}

// TenantsAtCap yields those that their caps have held back within a ReviewPeriod.
func (g *Gate) TenantsAtCap(now coflow.Time) iter.Seq[coflow.Tenant] {
	return func(yield func(coflow.Tenant) bool) {
		for _, t := range g.tenants {
			if t.isAtCap(now) && !yield(t.id) {
				return
			}
		}
	}
}
