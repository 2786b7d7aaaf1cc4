package gate

import "github.com/shufflefair/shufflefair/internal/coflow"

// A rack's ports have no gate. Each host of the rack keeps a tenant's account there for its own flows, beside the account of
// its own port: bytes within the rack do not pay what is owed on the uplink, and the share there may be far smaller.
//
// A gate serves reserved bytes in a fair order, so it does no harm if a port reserves too many. An uplink serves them as they
// come. So a tenant's reservations across it keep to a budget, whichever end asks for them.
//
// The reasons are in journal/decisions/slow-uplinks.md.

// uplinkCatchUp is that budget, as a multiple of the flows' bounds. Those have a margin of their own.
const uplinkCatchUp = 1.15

// An uplinkAccount is one tenant's. Amounts are in bytes.
type uplinkAccount struct {
	share, bound coflow.Rate // the sums over its flows across the uplink, as of the last deal
	deficit      float64     // what those have been due, less all that they have moved
	spent        float64     // what has been reserved for them, and has yet to be earned
}

// BoundShare says that a flow crosses an uplink, on which it is due no more than some rate. 0 says that it does not.
func (f *Flow) BoundShare(most coflow.Rate) { f.bound = most }

// pay takes bytes off the deficits of a flow's tenant.
func (f *Flow) pay(bytes float64) {
	t := f.coflow.tenant
	t.deficit -= bytes
	if f.bound > 0 {
		t.uplink.deficit -= bytes
	}
}

// reviewUplink begins a tenant's deal.
func (g *Gate) reviewUplink(t *tenant) {
	u := &t.uplink
	var recent coflow.Rate
	u.share, u.bound = 0, 0
	for _, f := range t.backlog {
		if f.bound > 0 {
			u.share += g.share(f)
			u.bound += f.bound
			recent += g.recentShare(f)
		}
	}
	u.deficit = max(u.deficit, 0)
	if u.share > 0 {
		u.deficit = min(u.deficit, float64(recent.Over(sliceMemory)+g.bulkFrame))
	}
	u.spent = max(min(u.spent, float64(u.bound.Over(sliceMemory)))-uplinkCatchUp*float64(u.bound)*ReviewPeriod.Seconds(), 0)
}

// grace is how far the tenant may fall behind, and how much may be reserved for it at once.
func (u *uplinkAccount) grace() float64 { return 1 + float64(u.share.Over(sliceGrace)) }

// budget is how much more may be reserved.
func (u *uplinkAccount) budget() float64 { return 1 + float64(u.bound.Over(2*sliceGrace)) - u.spent }

// dealUplink ends a tenant's deal. If the tenant is far behind, flows that have been paid ahead have their next turns at once.
func (g *Gate) dealUplink(now coflow.Time, t *tenant) {
	u := &t.uplink
	if u.share == 0 || u.deficit <= u.grace() {
		return
	}
	behind := u.deficit
	for _, f := range t.backlog {
		if f.bound == 0 || !g.usesItsTurns(f) {
			continue
		}
		if behind > 2*u.grace() && f.surplus() > 0 && u.budget() >= 1 {
			f.deficit = 1
		}
		behind -= g.reserve(now, f, behind, f.end)
	}
}
