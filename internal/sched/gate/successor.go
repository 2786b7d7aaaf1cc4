package gate

import "github.com/shufflefair/shufflefair/internal/coflow"

// A reservation takes a review at each port, so a flow that is given up loses up to two ReviewPeriods of its share, and a
// short-lived one loses all. The tenant's next flows are paid that as they begin, without waiting for a review: the port
// on which the tenant is behind reserves some of what was carried over, and the other port matches that at once.

// newFor is how long after its first backlog a flow counts as new. It covers two round trips of a healthy path.
const newFor = ReviewPeriod / 2

// A newFlow is what a gate knows of a flow's beginning.
type newFlow struct {
	newUntil           coflow.Time // This is 0 before its first backlog.
	listed             bool        // The flow is in Gate.newFlows.
	inherited, matched bool        // Each port does its part once.
}

// listIfNew follows a flow's first backlog, and each message from its other port.
func (g *Gate) listIfNew(now coflow.Time, f *Flow) {
	if f.health == Absent || f.listed || !g.terms.Rules.Promises() {
		return
	}
	if f.newUntil == 0 {
		f.newUntil = now + newFor
	}
	if now < f.newUntil && (g.mayInherit(f) || f.awaitsFirstMatch()) {
		f.listed = true
		g.newFlows = append(g.newFlows, f)
	}
}

// mayInherit waits until the other port has been heard, since that ignores reservations until it has the flow.
func (g *Gate) mayInherit(f *Flow) bool {
	t := f.coflow.tenant
	return !f.inherited && f.advertisedThere > 0 && t.carriedOver > 0 && g.isBehind(t)
}

func (f *Flow) awaitsFirstMatch() bool { return !f.matched && f.theirs > max(f.ours, f.moved) }

// ServeNewFlows must be called in each step. Like Review, it returns the flows whose other ends must hear from this one.
func (g *Gate) ServeNewFlows(now coflow.Time) (tell []*Flow) {
	for _, f := range g.newFlows {
		f.listed = false
		if f.health == Absent {
			continue
		}
		t := f.coflow.tenant
		from := max(f.ours, f.moved)
		most := float64(min(g.share(f).Over(sliceGrace), f.end-from))
		n := 0.0
		if f.awaitsFirstMatch() {
			f.matched = true
			// A tenant that is new here has no budget yet, and may overdraw it by a little.
			budget := t.matchBudget + float64(g.tenantShare(t, f.health).Over(sliceGrace))
			n = max(min(most, budget, float64(f.theirs-from)), 0)
			t.matchBudget -= n
		}
		if g.mayInherit(f) {
			f.inherited = true
			n = max(n, min(most, t.carriedOver, float64(f.advertisedThere.Over(sliceGrace))/headroom))
			t.carriedOver = max(t.carriedOver-n, 0)
		}
		if n >= 1 {
			f.ours = from + coflow.Bytes(n)
			g.match(now, f)
			tell = append(tell, f)
		}
	}
	clear(g.newFlows)
	g.newFlows = g.newFlows[:0]
	return tell
}
