package gate

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/policy"
)

// The slice is kept as a debt and not as a standing reservation, and the debt is to a tenant and not to a flow. It grows by
// what the tenant's flows are due, and all that they move pays it off, so the slice costs nothing where the queues already
// give a tenant its share. A debt that has grown large is paid through a few of the flows, which take turns.

const (
	// Each port reckons with the due that the other last told it. It is told again once that has cost the flow understated of its due
	// there, or has given it overstated too much.
	understated = 150 * time.Millisecond
	overstated  = 300 * time.Millisecond
	// A lag of over memory is written off. It is a faulty path's, and must not swamp the port once that is mended.
	memory = 1500 * time.Millisecond
	// A due's peak fades by this part at each review.
	fading = 0.02
)

// Grace is how much of its share a tenant may be owed before it is paid: 320 ms at the usual slice. A larger slice takes
// longer to pay off and has less slack, and all delays together must fit in the 1 s that the promise forgives.
func (g *Gate) Grace() time.Duration {
	return 380*time.Millisecond - time.Duration(g.terms.Rules.Slice*float64(600*time.Millisecond))
}

// lump is the least that a flow is paid, even if that puts it ahead of its tenant's other flows: two frames at the usual slice.
// Its other port may pay its own debt through other flows meanwhile, and a large slice has no room to be paid twice.
// A host that brakes has even less room for the messages of many small lumps.
func (g *Gate) lump() float64 {
	room := min(0.1/g.terms.Rules.Slice, 1)
	if g.brake.large.pace < 1 {
		room = 1
	}
	return 2 * room * room * float64(g.bulkFrame)
}

// An entitlement is what a port owes a lane.
type entitlement struct {
	presence  Presence
	mark      float64 // its part's perLane, when it last accrued
	accruedAt coflow.Time

	theirs, told coflow.Rate // its due on the other port and on this one, as each last said
	misled       float64     // how much too little the other port has reckoned since
	// What this port alone would have owed it, beyond the due that it last told and the one that it last heard.
	untold, withheld float64

	peak   coflow.Rate  // of what it has been entitled to
	lag    float64      // accrued and not moved
	moved  coflow.Bytes // the offset up to which bytes have really passed
	ends   coflow.Bytes // where its bytes are known to run out, or 0
	owedTo coflow.Bytes // it is served from the slice until this much has been granted
	paid   coflow.Bytes // from the slice, in its present turn
}

// accrue adds what a lane has been due on both of its ports since the last time, and keeps count of how far it has misled the other.
func (g *Gate) accrue(now coflow.Time, l *Lane) {
	a, seconds := l.member.account, (now - l.accruedAt).Seconds()
	l.accruedAt = now
	if g.settle(now, a); l.presence == Absent {
		return
	}
	perLane, slice := a.parts[l.presence-1].perLane, g.terms.Rules.Slice
	ours, theirs, told := (perLane-l.mark)*slice, float64(l.theirs)*seconds, float64(l.told)*seconds
	margin := g.Slice() / slice
	l.mark = perLane
	l.add(min(ours, theirs) * margin)
	l.untold, l.withheld = l.untold+max(ours-told*margin, 0), l.withheld+max(ours-theirs, 0)
	// Their due may have grown too, and then one of the two has to speak first.
	l.misled += max(min(ours, 2*theirs)-told*margin, 0) - max(min(told, theirs)-ours*margin*margin, 0)
}

// backdate takes dues that have reached a new peak to have done so a while ago, since news of a fault or of the other port
// comes late. Their tenant's total must have too, or it could gain by opening flows and giving them up.
func (g *Gate) backdate(a *Account) {
	var total, risen coflow.Rate
	for _, l := range a.lanes {
		total, risen = total+g.Entitled(l), risen+g.rise(l)
	}
	for _, l := range a.lanes {
		if rise := g.rise(l); rise > 0 && total > a.peak {
			l.add(float64((rise * min((total-a.peak)/risen, 1)).Over(g.Grace() + ReviewPeriod)))
		}
		l.peak = fade(l.peak, g.Entitled(l))
	}
	a.peak = fade(a.peak, total)
}

func (g *Gate) rise(l *Lane) coflow.Rate {
	if l.peak == 0 {
		return 0
	}
	return max(g.Entitled(l)-l.peak, 0)
}

func fade(peak, rate coflow.Rate) coflow.Rate {
	if rate == 0 {
		return peak
	}
	return max(rate, peak*(1-fading))
}

func (l *Lane) add(debt float64) {
	l.lag += debt
	l.member.account.debt += debt
}

// misleads reports whether the other port must be told the lane's due again.
func (l *Lane) misleads() bool {
	return l.misled > float64(l.theirs.Over(understated)) || -l.misled > float64(min(l.told, l.theirs).Over(overstated))
}

// A Word is what one of a lane's ports tells the other.
type Word struct {
	Due    coflow.Rate
	Untold coflow.Bytes // its due may have been higher in between, whatever it is at the moments of telling
	OwedTo coflow.Bytes
}

// Tell returns this port's word on a lane.
func (g *Gate) Tell(now coflow.Time, l *Lane) Word {
	if !l.Joined() {
		return Word{}
	}
	g.accrue(now, l)
	w := Word{g.Due(l), coflow.Bytes(l.untold), l.owedTo}
	l.told, l.misled, l.untold = w.Due, 0, 0
	return w
}

// Hear takes the other port's.
func (g *Gate) Hear(now coflow.Time, l *Lane, w Word) {
	if l.Joined() {
		g.accrue(now, l)
		l.add(min(float64(w.Untold), l.withheld))
		g.owe(now, l, w.OwedTo)
	}
	l.theirs, l.withheld = w.Due, 0
}

// Entitled is the rate that a lane is promised, as things stand.
func (g *Gate) Entitled(l *Lane) coflow.Rate {
	if l.presence == Absent {
		return 0
	}
	return min(g.Due(l), l.theirs)
}

// Moved says that bytes which were granted have passed. They pay the debt only if someone reads them.
func (l *Lane) Moved(n coflow.Bytes, read bool) {
	if l.moved += n; read {
		l.add(-float64(n))
	}
}

// Bequeath leaves what a lane is owed to its tenant's other lanes, present or to come, because it has been given up or its
// reader has stopped. The bytes that this left unread are owed again, as far as they can have hidden a debt.
// That too goes no faster than the tenant's share, or readers that nap between reads would be paid without end.
func (g *Gate) Bequeath(now coflow.Time, l *Lane, unread coflow.Bytes) {
	g.accrue(now, l)
	a := l.member.account
	share := g.share(a)
	again := max(min(float64(min(unread, share.Over(g.Grace()+ReviewPeriod))), float64(share.Over(memory))-a.redress), 0)
	a.redress += again
	a.debt, a.estate, l.lag = a.debt+again, a.estate+again+max(l.lag, 0), 0
}

// inherit divides a tenant's estate among its lanes. Small coflows are left out, as the slice would only delay them.
func (g *Gate) inherit(a *Account) {
	isHeir := func(l *Lane) bool { return l.presence != Absent && l.rank.Level != policy.Express }
	heirs := 0
	for _, l := range a.lanes {
		if isHeir(l) {
			heirs++
		}
	}
	if a.estate = min(a.estate, max(a.debt, 0), float64(g.share(a).Over(memory))); heirs == 0 {
		return
	}
	for _, l := range a.lanes {
		if isHeir(l) {
			l.lag += a.estate / float64(heirs)
		}
	}
	a.estate = 0
}

// Holds says up to which offset a lane has bytes, unless it has more than anyone has counted.
func (l *Lane) Holds(upTo coflow.Bytes, more bool) {
	if l.ends = upTo; more {
		l.ends = 0
	}
}

// stock is the most of a debt that a lane can take.
func (l *Lane) stock() float64 {
	if l.ends == 0 {
		return math.Inf(1)
	}
	return float64(max(l.ends-l.moved, 0))
}

// promised is how much is yet to pass of what the slice has been told to serve.
func (l *Lane) promised() float64 { return min(float64(max(l.owedTo-l.moved, 0)), l.stock()) }

// Collect has the slice pay the debts that have grown large, and names the lanes whose other ends must hear from this one.
func (g *Gate) Collect(now coflow.Time, tell func(*Lane)) {
	if !g.terms.Rules.Promises() {
		return
	}
	for _, m := range g.members {
		m.account.lanes = append(m.account.lanes, m.lanes...)
	}
	for _, a := range g.accounts {
		g.collect(now, a, tell)
		clear(a.lanes)
		a.lanes = a.lanes[:0]
	}
}

// collect spreads a tenant's unpaid debt over the lanes that lag most.
func (g *Gate) collect(now coflow.Time, a *Account, tell func(*Lane)) {
	lump := g.lump()
	unpaid := g.reckon(now, a, lump)
	if unpaid > float64(g.share(a).Over(g.Grace())) {
		slices.SortStableFunc(a.lanes, func(x, y *Lane) int { return cmp.Compare(y.lag-y.promised(), x.lag-x.promised()) })
	} else {
		unpaid = 0
	}
	for _, l := range a.lanes {
		switch n := min(min(max(l.lag, lump), l.stock())-l.promised(), unpaid); {
		case l.presence == Absent:
		case n >= 1 && l.lag > l.promised():
			unpaid -= n
			g.owe(now, l, l.moved+coflow.Bytes(l.promised()+n))
			tell(l)
		case l.misleads():
			tell(l)
		}
	}
}

// reckon brings a tenant's debt up to date, and returns the part that is not being paid.
// A surplus is forgotten, since the promise holds for a window that begins after it.
func (g *Gate) reckon(now coflow.Time, a *Account, lump float64) float64 {
	for _, l := range a.lanes {
		g.accrue(now, l)
	}
	g.backdate(a)
	a.redress = max(a.redress-float64(g.share(a).Over(ReviewPeriod)), 0)
	if a.estate > 0 {
		g.inherit(a)
	}
	var lags, promised float64
	for _, l := range a.lanes {
		// A flow that has waited while others paid the debt must not take it all for long: its other port has no room for that.
		l.lag = min(max(l.lag, 0), max(a.debt, 0)+lump, float64(max(g.Due(l), l.peak).Over(memory))+lump)
		if lags += l.lag; l.presence != Absent {
			promised += l.promised()
		}
	}
	a.debt = min(max(a.debt, 0), lags+a.estate) // flows that have finished take their lag with them
	return a.debt - a.estate - promised
}

// owe serves a lane from the slice up to an offset.
func (g *Gate) owe(now coflow.Time, l *Lane, upTo coflow.Bytes) {
	if upTo > l.owedTo {
		if !l.standing.Owed {
			l.standing.OwedSince, l.paid = now, 0
		}
		l.owedTo = upTo
		g.refresh(l)
	}
}
