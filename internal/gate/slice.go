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
// for a tenant that is behind, and otherwise just matches those of the other ports.

// Health says how far a flow's other end can be trusted to be working. The promise leaves the flows of faulty hosts
// out when the slice is divided, and a gate cannot be sure which those are. So it divides the slice once for each
// health, among the flows that have at least that. No flow loses its share, and none dilutes a healthier one's.
type Health uint8

const (
	// Absent is for a flow that is not backlogged.
	Absent Health = iota
	// Faulty is for a peer that is silent, keeps stalling or is far away.
	Faulty
	// Suspect is for a peer that shows what a noisy machine would. It counts as Healthy on a cramped port.
	Suspect
	Healthy
)

// An activeSet is the tenants that have a backlogged flow of at least some health.
type activeSet struct {
	tenants int
	weights float64
	// virtualTime is how many seconds of the whole slice one unit of weight has been due, up to the time at.
	virtualTime float64
	at          coflow.Time
}

// A share is one tenant's part in one activeSet.
type share struct {
	flows       int
	virtualTime float64 // the set's, when perFlow was last brought up to date
	perFlow     float64 // how many seconds of the whole slice each of its flows has been due
}

// A reservation is a flow's part in the slice.
type reservation struct {
	health       Health
	ours, theirs coflow.Bytes // the offsets up to which this port and the other have reserved
	moved        coflow.Bytes // the offset up to which bytes have really passed
	end          coflow.Bytes // the offset at which its bytes are known to run out
	matchedAt    coflow.Time  // since when some of its bytes have been reserved on both ports

	deficit    float64      // its share of this port in bytes, less what it has had.
	paidUntil  coflow.Time  // when a turn that was paid ahead has been earned, even if its share has fallen since
	unreserved coflow.Bytes // moved outside the slice, and not yet taken off the deficit
	perFlow    float64      // its tenant's, at accruedAt
	accruedAt  coflow.Time

	// A port advertises an upper bound of the flow's share there, so that the other does not run up a deficit that
	// could never be paid. Invariant after each review: peak <= advertised, or the other end is being told.
	peak, advertised, advertisedThere coflow.Rate
}

// Reserved is the offset up to which both ports have reserved the flow's bytes.
func (f *Flow) Reserved() coflow.Bytes { return min(f.ours, f.theirs) }

// InSlice reports whether the flow's next bytes are reserved on both ports.
func (f *Flow) InSlice() bool { return f.standing.Reserved }

// Unmatched reports whether this port has reserved bytes that have yet to pass, and the other has not.
func (f *Flow) Unmatched() bool { return f.ours > max(f.theirs, f.moved) }

// Advertise returns what the flow's other port must be told in each message.
func (g *Gate) Advertise(f *Flow) (reserved coflow.Bytes, share coflow.Rate) {
	if f.Joined() {
		f.advertised = headroom * max(f.peak, g.share(f))
	}
	return f.ours, f.advertised
}

// Hear takes what the other port has advertised.
func (g *Gate) Hear(now coflow.Time, f *Flow, reserved coflow.Bytes, share coflow.Rate) {
	f.advertisedThere = share
	if f.Joined() && reserved > f.theirs {
		f.theirs = reserved
		g.match(now, f)
	}
}

func (g *Gate) match(now coflow.Time, f *Flow) {
	if !f.standing.Reserved {
		f.matchedAt, f.standing.VirtualClock = now, now
		f.standing.Overdue = g.cramped() && f.health == Healthy
	}
	g.refresh(f)
}

// Holds says up to which offset a flow has bytes in hand, and whether more are likely behind those.
func (g *Gate) Holds(f *Flow, upTo coflow.Bytes, more bool) {
	f.end = upTo
	if more {
		f.end = math.MaxInt64
	}
	short := g.side == coflow.Egress && more && upTo-f.moved < g.frame/2
	if short != f.standing.Short {
		f.standing.Short = short
		g.refresh(f)
	}
}

// Short reports whether the flow's agent has under half a frame of its bytes in hand, and could fetch more.
func (f *Flow) Short() bool { return f.standing.Short }

// Moved says that n bytes which were granted have passed.
func (f *Flow) Moved(n coflow.Bytes) {
	f.unreserved += n - min(max(f.ours-f.moved, 0), n)
	f.moved += n
	f.coflow.tenant.deficit -= float64(n)
}

// Unread says that n of those lie in front of a reader that has stopped, and so have not served its tenant.
func (f *Flow) Unread(n coflow.Bytes) { f.coflow.tenant.deficit += float64(n) }

// Backlogged reports whether any flow is.
func (g *Gate) Backlogged() bool { return g.active[Faulty].tenants > 0 }

// Backlog says whether a flow is backlogged, and if so in what health.
func (g *Gate) Backlog(now coflow.Time, f *Flow, health Health) {
	if health == Suspect && g.cramped() {
		health = Healthy
	}
	if f.health == health {
		return
	}
	t := f.coflow.tenant
	g.accrue(now, f)
	for h := f.health + 1; h <= health; h++ {
		g.count(t, h, 1)
	}
	for h := health + 1; h <= f.health; h++ {
		g.count(t, h, -1)
	}
	f.health = health
	f.perFlow = t.shares[health].perFlow
	if f.standing.Reserved {
		g.refresh(f)
	}
}

// count adds one of a tenant's flows to an active set, or with -1 takes one away.
func (g *Gate) count(t *tenant, h Health, change int) {
	set, s := &g.active[h], &t.shares[h]
	s.flows += change
	if s.flows == max(change, 0) { // Its first flow has come, or its last has gone.
		set.tenants += change
		set.weights += float64(change) * t.weight
	}
	if set.tenants == 0 {
		set.weights = 0 // Rounding errors must not add up.
	}
}

// Weigh takes the leader's word for a tenant's weight, which is newer than any ticket's.
func (g *Gate) Weigh(now coflow.Time, id coflow.Tenant, weight float64) {
	for _, t := range g.tenants {
		if t.id != id || t.weight == weight {
			continue
		}
		g.advance(now, t)
		for h := Faulty; h <= Healthy && t.shares[h].flows > 0; h++ {
			g.active[h].weights += weight - t.weight
		}
		t.weight = weight
	}
}

// advance brings virtual time, and one tenant's shares, up to date.
func (g *Gate) advance(now coflow.Time, t *tenant) {
	for h := Faulty; h <= Healthy; h++ {
		set, s := &g.active[h], &t.shares[h]
		if set.tenants > 0 {
			set.virtualTime += (now - set.at).Seconds() / set.weights
		}
		set.at = now
		if s.flows > 0 {
			s.perFlow += (set.virtualTime - s.virtualTime) * t.weight / float64(s.flows)
		}
		s.virtualTime = set.virtualTime
	}
}

// accrue brings a flow's deficit up to date, and adds what its other port would allow of that to its tenant's.
// A surplus from the ordinary queues is forgotten, since the promise also holds for a window that begins after it.
func (g *Gate) accrue(now coflow.Time, f *Flow) {
	t, elapsed := f.coflow.tenant, now-f.accruedAt
	g.advance(now, t)
	due := (t.shares[f.health].perFlow - f.perFlow) * float64(g.sliceRate())
	t.deficit += min(due, float64(f.advertisedThere)*elapsed.Seconds())
	if f.accruedAt >= f.paidUntil {
		f.deficit = max(f.deficit, 0)
	}
	f.deficit += due
	f.deficit -= min(float64(f.unreserved), max(f.deficit, 0))
	f.unreserved = 0
	f.peak = max(f.peak*coflow.Rate(1-min(elapsed.Seconds()/sliceMemory.Seconds(), 1)), coflow.Rate(due/max(elapsed, ReviewPeriod).Seconds()))
	f.perFlow, f.accruedAt = t.shares[f.health].perFlow, now
}

// sliceRate is the slice with its margin.
func (g *Gate) sliceRate() coflow.Rate {
	return g.terms.Capacity * coflow.Rate(min(g.terms.Rules.Slice*sliceMargin, maxSlice))
}

// cramped reports whether the port could not carry the slice twice. That takes the floor, and a slice of over 22%.
func (g *Gate) cramped() bool {
	return g.sliceRate()+g.terms.Capacity*coflow.Rate(g.terms.Rules.Slice) > g.bucket.rate
}

// tenantShare is a tenant's part of the slice among the flows of some health, as things stand.
func (g *Gate) tenantShare(t *tenant, h Health) coflow.Rate {
	return g.terms.Capacity * coflow.Rate(g.terms.Rules.Slice*t.weight/max(g.active[h].weights, t.weight))
}

// share is a flow's part of that.
func (g *Gate) share(f *Flow) coflow.Rate {
	t, h := f.coflow.tenant, max(f.health, Faulty)
	return g.tenantShare(t, h) / coflow.Rate(max(t.shares[h].flows, 1))
}

// Entitled is the rate that a flow is promised, as far as this port knows.
func (g *Gate) Entitled(f *Flow) coflow.Rate {
	if f.health == Absent {
		return 0
	}
	return min(g.share(f), f.advertisedThere/headroom)
}

// Review deals the slice and meters the allowances. It returns the flows whose other ends must hear from this one.
func (g *Gate) Review(now coflow.Time) (tell []*Flow) {
	if g.terms.Rules.Promises() {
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
	return tell
}

// listBacklog hands a backlogged flow to its tenant. Its reserved bytes wait for small coflows, but not for long.
func (g *Gate) listBacklog(now coflow.Time, f *Flow) {
	if f.health == Absent {
		return
	}
	g.accrue(now, f)
	f.deficit = min(f.deficit, float64(g.share(f).Over(sliceMemory)+g.bulkFrame))
	t := f.coflow.tenant
	t.backlog = append(t.backlog, turn{f, f.ours})
	if f.standing.Reserved && now-f.matchedAt >= ReviewPeriod/2 {
		f.standing.Overdue = true
		g.refresh(f)
	}
}

// A turn is a backlogged flow, with how far this port had reserved it before the review.
type turn struct {
	*Flow
	before coflow.Bytes
}

// deal gives a tenant's flows their turns: first those that other ports have reserved, and then, if the tenant is
// behind, any that have a deficit.
func (g *Gate) deal(now coflow.Time, t *tenant, tell []*Flow) []*Flow {
	slices.SortStableFunc(t.backlog, func(a, b turn) int {
		return cmp.Or(cmp.Compare(b.health, a.health), cmp.Compare(b.deficit, a.deficit))
	})
	share := g.sliceRate()
	if len(t.backlog) > 0 {
		share = g.tenantShare(t, t.backlog[0].health)
		t.forgiveLead(float64(share.Over(sliceGrace)))
		for _, f := range t.backlog {
			f.deficit += min(t.unpaid, float64(share.Over(sliceMemory))) / float64(len(t.backlog))
		}
		t.unpaid = 0
	}
	t.deficit = min(max(t.deficit, 0), float64(share.Over(sliceMemory)))
	t.budget = min(t.budget+headroom*sliceMargin*float64(share.Over(ReviewPeriod)), float64(share.Over(sliceMemory/2)))
	behind := 0.0
	if t.deficit > float64(g.tenantShare(t, Faulty).Over(sliceGrace)) { // That is the least that its share can be.
		behind = t.deficit
	}
	for _, f := range t.backlog {
		n := g.reserve(now, f.Flow, t.budget, f.theirs)
		t.budget -= n
		behind -= n
	}
	for _, f := range t.backlog {
		if f.ours-f.moved < g.share(f.Flow).Over(sliceGrace)+g.bulkFrame { // Otherwise it is not using its turns.
			behind -= g.reserve(now, f.Flow, behind, f.end)
		}
		if f.ours > f.before || f.peak > f.advertised {
			tell = append(tell, f.Flow)
		}
	}
	clear(t.backlog)
	t.backlog = t.backlog[:0]
	return tell
}

// forgiveLead is for a tenant that is behind although all its flows have been paid ahead. Each one's lead is small, but
// their sum could keep the tenant waiting for seconds.
func (t *tenant) forgiveLead(tolerated float64) {
	lead := 0.0
	for _, f := range t.backlog {
		if f.deficit > 0 || f.ours > f.moved {
			return
		}
		lead -= f.deficit
	}
	t.unpaid += max(min(lead-tolerated, t.deficit), 0)
}

// reserve pays a flow's deficit, up to an amount and an offset, and returns how many bytes that took.
// Each turn costs messages, so a small deficit is paid ahead, by up to two frames. That must be little for its tenant,
// which would otherwise be short by as much in a window that begins just after it.
func (g *Gate) reserve(now coflow.Time, f *Flow, most float64, limit coflow.Bytes) float64 {
	from := max(f.ours, f.moved)
	quantum := 1 + min(2*g.bulkFrame, g.share(f).Over(longestTurn), g.tenantShare(f.coflow.tenant, Faulty).Over(sliceGrace))
	to := min(from+coflow.Bytes(min(max(f.deficit, float64(quantum)), most)), limit, f.end)
	if f.deficit <= 0 || to <= from {
		return 0
	}
	f.ours = to
	f.deficit -= float64(to - from)
	f.paidUntil = now + g.share(f).Time(coflow.Bytes(max(-f.deficit, 0)))
	g.match(now, f)
	return float64(to - from)
}
