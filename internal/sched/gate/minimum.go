package gate

// A minimum is a larger share of the slice. So it is kept as that is: both ports of a flow reserve its bytes once its tenant is
// behind. But they may be most of a port, and small coflows must not wait while all of them pass. So they go before the top
// queues only while those have kept them minimumLag behind their own pace, and then a few milliseconds' worth at a time.
//
// Invariant: the minimums of the backlogged tenants leave room for the slice, also at the floor.

import (
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/policy"
)

// reviewMinimums gives each tenant its minimum. One that is not backlogged gets what it would have if it were.
func (g *Gate) reviewMinimums(now coflow.Time) {
	capacity := g.terms.Capacity
	var all coflow.Rate
	for _, d := range g.departments {
		if minimums, weights := d.backloggedTeams(capacity); weights > 0 {
			all += max(minimums, d.bounds.Min.Of(capacity))
		}
	}
	room := g.bucket.rate*mostPromised - g.sliceRate()
	if g.terms.Floor { // The flows of peers that seem faulty may take a second slice.
		room = max(room-g.sliceRate(), 0)
	}
	for _, d := range g.departments {
		minimums, weights := d.backloggedTeams(capacity)
		for _, t := range d.teams {
			own, allTeams, among := t.bounds.Min.Of(capacity), minimums, weights
			if !t.isBacklogged() {
				allTeams, among = allTeams+own, among+t.teamWeight()
			}
			least := policy.TeamsMinimum(own, d.bounds.Min.Of(capacity), allTeams, t.teamWeight(), among)
			if most := max(all, least); most > room {
				least *= room / most
			}
			if least != t.minimum {
				g.advance(now, t)
				t.minimum = least
			}
		}
	}
}

// backloggedTeams adds up their own minimums, and their weights.
func (d *department) backloggedTeams(capacity coflow.Rate) (minimums coflow.Rate, weights float64) {
	for _, t := range d.teams {
		if t.isBacklogged() {
			minimums, weights = minimums+t.bounds.Min.Of(capacity), weights+t.teamWeight()
		}
	}
	return minimums, weights
}

// isPaced reports whether a tenant's share is its minimum, and not its part of the slice.
func (g *Gate) isPaced(t *tenant) bool {
	return t.minimum > 0 && g.tenantShare(t, Healthy) == t.minimum
}

// lags reports whether a flow's reserved bytes must go before the top queues, if its tenant isPaced.
func (f *Flow) lags(now coflow.Time) bool {
	return f.state.Reserved && now-f.state.VirtualClock > minimumLag
}

// watchPace lists a flow that may lag before the next review. It forgives the time that a faulty path has cost it.
func (g *Gate) watchPace(now coflow.Time, f *Flow) {
	f.state.VirtualClock = max(f.state.VirtualClock, now-sliceMemory)
	if now-f.state.VirtualClock > minimumLag-ReviewPeriod+paceStep {
		g.lagging = append(g.lagging, f)
	}
}

func (g *Gate) forgetLagging() {
	clear(g.lagging)
	g.lagging = g.lagging[:0]
}

// keepPace makes overdue the listed flows that lag, and returns when to look again.
func (g *Gate) keepPace(now coflow.Time) coflow.Time {
	if len(g.lagging) == 0 {
		return coflow.Never
	}
	if now >= g.nextPace {
		g.nextPace = now + paceStep
		for _, f := range g.lagging {
			if f.Joined() && !f.state.Overdue && f.lags(now) {
				f.state.Overdue = true
				g.refresh(f)
			}
		}
	}
	return g.nextPace
}
