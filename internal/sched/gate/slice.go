package gate

import (
	"cmp"
	"math"
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// The slice is shared by deficit round robin on two levels: among backlogged tenants by weight, and evenly among a
// tenant's flows. A flow's turn reserves some of its next bytes on this port. Bytes that both of its ports have reserved
// rank above all large coflows, so a flow can have the smaller of its two fair shares, which is what is promised.
//
// Whatever a tenant moves in the ordinary queues counts towards its share. So a port makes reservations of its own only
// for a tenant that is behind, and otherwise just matches those of the other ports. A reservation goes through these steps:
//
//	unmatched  one port has reserved the bytes, in a Review, and its host tells the other (Advertise, Hear)
//	reserved   the other port has matched it, and the bytes wait only for the top queues
//	overdue    they are still waiting at a later Review, and now go before the top queues

// A reservation is a flow's part in the slice.
type reservation struct {
	health       Health
	ours, theirs coflow.Bytes // the offsets up to which this port and the other have reserved
	told         coflow.Bytes // ours, as it was last advertised
	moved        coflow.Bytes // the offset up to which bytes have really passed
	end          coflow.Bytes // the offset at which its bytes are known to run out
	matchedAt    coflow.Time  // since when some of its bytes have been reserved on both ports

	deficit    float64      // its share of this port in bytes, less what it has had
	paidUntil  coflow.Time  // when a turn that was paid ahead has been earned, even if its share has fallen since
	unreserved coflow.Bytes // moved outside the slice, and not yet taken off the deficit
	perFlow    float64      // its tenant's, at accruedAt
	accruedAt  coflow.Time

	// A port advertises an upper bound of the flow's share there, so that the other does not run up a deficit that
	// could never be paid. Invariant after each review: peak <= advertised, or the other end is being told.
	peak, advertised, advertisedThere coflow.Rate
	bound                             coflow.Rate // See BoundShare.
}

// Reserved is the offset up to which both ports have reserved the flow's bytes.
func (f *Flow) Reserved() coflow.Bytes { return min(f.ours, f.theirs) }

// InSlice reports whether the flow's next bytes are reserved on both ports.
func (f *Flow) InSlice() bool { return f.state.Reserved }

// UsesSlice reports whether a flow's tenant has lately had bytes reserved on this port, or for it. Only then do its shares matter.
func (g *Gate) UsesSlice(now coflow.Time, f *Flow) bool { return now < f.coflow.tenant.reservesUntil }

// Unmatched reports whether this port has reserved bytes that have yet to pass, and the other has not.
func (f *Flow) Unmatched() bool { return f.ours > max(f.theirs, f.moved) }

// Advertise returns what the flow's other port must be told in each message.
func (g *Gate) Advertise(f *Flow) (reserved coflow.Bytes, share coflow.Rate) {
	if f.Joined() {
		f.advertised = headroom * max(f.peak, g.share(f))
	}
	f.told = f.ours
	return f.ours, f.advertised
}

// Hear takes what the flow's other port has advertised.
func (g *Gate) Hear(now coflow.Time, f *Flow, reserved coflow.Bytes, share coflow.Rate) {
	f.advertisedThere = share
	if f.Joined() && reserved > f.theirs {
		f.theirs = reserved
		g.match(now, f)
	}
	g.listIfNew(now, f)
}

// match follows a new reservation by either port, and starts the flow's virtual clock if it was not in the slice.
func (g *Gate) match(now coflow.Time, f *Flow) {
	f.coflow.tenant.reservesUntil = now + sliceMemory
	if !f.state.Reserved {
		f.matchedAt = now
		f.state.VirtualClock = now
		if first := g.FirstOn(f.path); first != nil && first.state.Reserved { // The clocks of a path that cannot keep up lag behind.
			f.state.VirtualClock = min(now, first.state.VirtualClock)
		}
		f.state.Overdue = g.tight() && f.health == Healthy || now < f.newUntil && (f.inherited || f.matched)
	}
	g.refresh(f)
}

// SetBuffered says up to which offset a flow's sender has bytes, and whether more are likely behind those.
func (g *Gate) SetBuffered(f *Flow, upTo coflow.Bytes, more bool) {
	f.end = upTo
	if more {
		f.end = math.MaxInt64
	}
	short := g.side == coflow.Egress && f.follower == nil && more && upTo-f.moved < g.frame/2
	if short != f.state.Short {
		f.state.Short = short
		g.refresh(f)
	}
}

// Short reports whether the flow's agent has under half a frame of its bytes, and could fetch more.
func (f *Flow) Short() bool { return f.state.Short }

// Moved says that n bytes which were granted have passed.
func (f *Flow) Moved(n coflow.Bytes) {
	f.unreserved += n - min(max(f.ours-f.moved, 0), n)
	f.moved += n
	f.pay(float64(n))
}

// Unread says that n of the bytes that have moved lie in front of a resting reader, and so have not served its tenant.
func (f *Flow) Unread(n coflow.Bytes) { f.pay(-float64(n)) }

// Review deals the slice, meters the allowances and orders the tenants. It returns the flows whose other ends must hear from this one.
func (g *Gate) Review(now coflow.Time) (tell []*Flow) {
	for i := range g.aside.paths {
		g.aside.paths[i].due = 0
	}
	if g.terms.Rules.Promises() {
		g.reviewMinimums(now)
		g.forgetLagging()
		for _, c := range g.coflows {
			for _, f := range c.flows {
				g.listBacklog(now, f)
			}
		}
		for _, t := range g.tenants {
			tell = g.deal(now, t, tell)
		}
	}
	g.meterAllowances(now)
	if g.terms.Rules.Promises() {
		g.reviewShares(now)
		g.reviewUrgencies()
	}
	g.forgetTenants(now)
	g.reviewEstimates()
	return tell
}

// listBacklog lists a backlogged flow for its tenant's deal. It also makes reserved bytes overdue once they have
// waited.
func (g *Gate) listBacklog(now coflow.Time, f *Flow) {
	if f.health == Absent {
		return
	}
	g.accrue(now, f)
	f.deficit = min(f.deficit, float64(g.recentShare(f).Over(sliceMemory)+g.bulkFrame))
	t := f.coflow.tenant
	t.backlog = append(t.backlog, f)
	g.aside.paths[f.path].due += g.Entitled(f)
	if f.state.Reserved && g.isPaced(t) {
		g.watchPace(now, f)
	} else if f.state.Reserved && now-f.matchedAt >= ReviewPeriod/2 {
		g.catchUpClock(now, f)
		f.state.Overdue = true
		g.rewindClock(now, f)
		g.refresh(f)
	}
}

// catchUpClock is for a flow that is about to become overdue. Its path has served others since its clock was started. It would
// go first with that old clock, and hand it on to the flows that are matched next, so the path's time would never move.
func (g *Gate) catchUpClock(now coflow.Time, f *Flow) {
	if first := g.FirstOn(f.path); first != nil && first.state.Overdue && !f.state.Overdue {
		f.state.VirtualClock = max(f.state.VirtualClock, min(now, first.state.VirtualClock))
	}
}

// rewindClock keeps a flow within a turn of the first on a path that cannot keep up. It may have come from one that can.
func (g *Gate) rewindClock(now coflow.Time, f *Flow) {
	if first := g.FirstOn(f.path); first != nil && first.state.Reserved && now-first.state.VirtualClock > sliceMemory {
		f.state.VirtualClock = min(f.state.VirtualClock, first.state.VirtualClock+g.share(f).Time(max(g.Frame(f), f.segment)))
	}
}

// deal gives a tenant's flows their turns: first those that other ports have reserved, and then, if the tenant is
// behind, any that have a deficit.
func (g *Gate) deal(now coflow.Time, t *tenant, tell []*Flow) []*Flow {
	slices.SortStableFunc(t.backlog, func(a, b *Flow) int {
		return cmp.Or(cmp.Compare(b.health, a.health), cmp.Compare(b.deficit, a.deficit))
	})
	t.dueThere = 0
	for _, f := range t.backlog {
		t.dueThere += f.advertisedThere
	}
	share := g.sliceRate()
	if len(t.backlog) > 0 {
		share = g.recentTenantShare(t)
		tolerated := float64(g.tenantShare(t, t.backlog[0].health).Over(sliceGrace)) // Its recent share may be far larger.
		t.forgiveSurplus(tolerated)
		t.bringTurnsForward(tolerated)
		t.spreadCarriedOver(float64(share.Over(sliceMemory)))
	}
	t.deficit = min(max(t.deficit, 0), float64(share.Over(sliceMemory)))
	t.matchBudget = min(t.matchBudget+headroom*sliceMargin*float64(share.Over(ReviewPeriod)), float64(share.Over(sliceMemory/2)))
	behind := 0.0
	if g.isBehind(t) {
		behind = t.deficit
	}
	g.reviewUplink(t)
	behind -= g.matchReservations(now, t)
	// The port then reserves as much more as the tenant is still behind.
	for _, f := range t.backlog {
		if g.usesItsTurns(f) {
			behind -= g.reserve(now, f, behind, f.end)
		}
	}
	g.dealUplink(now, t)
	for _, f := range t.backlog {
		if f.ours > f.told || f.peak > f.advertised { // A host may have left that to a message which it then did not send.
			tell = append(tell, f)
		}
	}
	clear(t.backlog)
	t.backlog = t.backlog[:0]
	return tell
}

func (g *Gate) usesItsTurns(f *Flow) bool {
	return f.ours-f.moved < g.recentShare(f).Over(sliceGrace)+g.ScaleToPath(f, g.bulkFrame)
}

// isBehind reports whether the slice must serve a tenant. It goes by the least that the tenant's share can be.
// An observing port's capacity is made up, and what it reserved by that would go first for seconds once it enforces.
// A port without a lease may have missed a cut of the slice or of a weight, which the other ports' figures show.
func (g *Gate) isBehind(t *tenant) bool {
	share := g.tenantShare(t, Silent)
	if g.terms.Floor && t.dueThere > 0 {
		share = min(share, t.dueThere)
	}
	return g.terms.Rules.Mode != coflow.Observe && t.deficit > float64(share.Over(sliceGrace))
}

// matchReservations matches what other ports have reserved for a tenant, and returns how many bytes that took. Flows
// are paid ahead only from the budget that the late flows leave. Otherwise the long first turns of one peer's flows
// would keep those of another waiting for seconds.
func (g *Gate) matchReservations(now coflow.Time, t *tenant) float64 {
	budget := t.matchBudget
	spare := budget
	for _, f := range t.backlog {
		spare -= g.lateBytes(f)
	}
	for _, f := range t.backlog {
		late := g.lateBytes(f)
		n := g.reserve(now, f, min(t.matchBudget, late+max(spare, 0)), f.theirs)
		spare -= n - late
		t.matchBudget -= n
	}
	return budget - t.matchBudget
}

// lateBytes is the part of a flow's deficit that the other port has reserved, once the flow is sliceGrace behind.
func (g *Gate) lateBytes(f *Flow) float64 {
	if f.deficit < float64(g.share(f).Over(sliceGrace)) {
		return 0
	}
	return min(f.deficit, float64(max(f.theirs-max(f.ours, f.moved), 0)))
}

// spreadCarriedOver divides the carried-over deficit, up to a limit, among the tenant's backlogged flows.
func (t *tenant) spreadCarriedOver(most float64) {
	for _, f := range t.backlog {
		f.deficit += min(t.carriedOver, most) / float64(len(t.backlog))
	}
	t.carriedOver = 0
}

// forgiveSurplus is for a tenant that is behind although all its flows have been paid ahead. Each one's surplus is small, but
// their sum could keep the tenant waiting for seconds.
func (t *tenant) forgiveSurplus(tolerated float64) {
	surplus := 0.0
	for _, f := range t.backlog {
		if f.deficit > 0 || f.ours > f.moved {
			return
		}
		surplus -= f.deficit
	}
	t.carriedOver += max(min(surplus-tolerated, t.deficit), 0)
}

// bringTurnsForward is for a tenant that has fallen twice as far behind as is tolerated. Its flows that are due are then
// too few or cannot move, and forgiving a little of each surplus takes too long. So the next in line are due at once.
// Not if all its peers are Faulty, as on a flooded host, where more turns would only add to the flood.
func (t *tenant) bringTurnsForward(tolerated float64) {
	if t.deficit <= 2*tolerated || t.backlog[0].health < Suspect {
		return
	}
	surplus := 0.0
	for _, f := range t.backlog {
		surplus += f.surplus()
	}
	missing := min(t.deficit, surplus) - tolerated
	for _, f := range t.backlog {
		if missing > 0 && f.surplus() > 0 {
			missing -= f.surplus()
			f.deficit = 1
		}
	}
}

// surplus is what a flow has been paid ahead, once it has used its turn.
func (f *Flow) surplus() float64 {
	if f.ours > f.moved {
		return 0
	}
	return max(-f.deficit, 0)
}

// reserve pays a flow's deficit, up to an amount and an offset, and returns how many bytes that took.
// Each turn costs messages, so a small deficit is paid ahead, by up to two frames. That must be little for its tenant,
// which would otherwise be short by as much in a window that begins just after it.
func (g *Gate) reserve(now coflow.Time, f *Flow, most float64, limit coflow.Bytes) float64 {
	from := max(f.ours, f.moved)
	quantum := 1 + min(2*g.ScaleToPath(f, g.bulkFrame), g.share(f).Over(longestTurn), g.tenantShare(f.coflow.tenant, Silent).Over(sliceGrace))
	if f.state.Key.Coflow.Standing() {
		// A flow that ends keeps what it was paid ahead, and these flows cost nothing to open. So they earn that slowly.
		quantum = min(quantum, 1+f.moved/standingAdvance)
	}
	uplink := &f.coflow.tenant.uplink
	if f.bound > 0 {
		quantum, most = min(quantum, coflow.Bytes(uplink.grace())), min(most, uplink.budget())
	}
	to := min(from+coflow.Bytes(min(max(f.deficit, float64(quantum)), most)), limit, f.end)
	if f.deficit <= 0 || to <= from {
		return 0
	}
	f.ours = to
	if f.bound > 0 {
		uplink.spent += float64(to - from)
	}
	f.deficit -= float64(to - from)
	f.paidUntil = now + g.share(f).Time(coflow.Bytes(max(-f.deficit, 0)))
	g.match(now, f)
	return float64(max(to, min(f.moved+f.segment, f.end)) - from) // A lane is granted a whole segment all the same.
}
