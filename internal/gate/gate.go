// Package gate is the keeper of one port. Every byte through the port is granted here and nowhere else, which makes the
// port's capacity a local fact: a stale lease can make a gate unfair for a moment, but cannot make it grant too much.
//
// A gate sees a flow as a Lane, a coflow as a Member and a tenant as an Account. Its user keeps the lanes that wait for
// something in a Line, and asks the gate who is first.
package gate

import (
	"math/bits"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/policy"
)

// A frame is the most that one grant takes of the port, and so how long an urgent flow may have to wait for it. On a slow
// port it is longer, since an agent that wakes for a few kilobytes spends its time on waking. A large coflow's frames are
// stretched further there: their packets would otherwise take the processor from the jobs of small ones.
const (
	minFrameTime = 500 * time.Microsecond
	maxFrameTime = time.Millisecond
	worthWaking  = 16 * coflow.KB

	maxBulkFrameTime   = 2500 * time.Microsecond
	worthWakingForBulk = 2 * worthWaking
)

// maxRescue is the most that a starving flow gets. Thousands may starve at once, and must not all need more from their clients.
const maxRescue coflow.Bytes = 32

// Terms are what a lease, or the lack of one, tells a gate.
type Terms struct {
	Rules    *policy.Rules
	Capacity coflow.Rate
	Floor    bool
	MaxFrame coflow.Bytes // or 0
}

// A Gate divides one port.
type Gate struct {
	terms     Terms
	frame     coflow.Bytes
	bulkFrame coflow.Bytes
	frameTime time.Duration
	bucket    bucket
	brake     brake
	ledgers   ledgers
	grants    uint64
	grantedAt coflow.Time

	members  []*Member
	accounts []*Account
	crowds   [crowds]crowd
	owed     int          // lanes
	passed   coflow.Bytes // by the top queues while lanes were owed, less what the slice has had since

	resting  []*Lane // at the floor, those that have had their rate
	nextPlan coflow.Time

	weighted weighted // only under Aalo

	Granted coflow.Bytes
}

// New returns an idle gate.
func New(now coflow.Time, side coflow.Side, t Terms) *Gate {
	g := &Gate{ledgers: newLedgers(side), nextPlan: coflow.Never}
	g.bucket.free, g.bucket.depth = now-minDepth, minDepth
	g.Brake(1)
	g.Obey(now, t)
	return g
}

// Obey replaces the gate's terms.
func (g *Gate) Obey(now coflow.Time, t Terms) {
	if t == g.terms {
		return
	}
	for i := range g.crowds {
		g.crowds[i].advance(now)
		g.crowds[i].capacity = t.Capacity
	}
	rulesChanged := t.Rules != g.terms.Rules
	g.terms = t
	g.bucket.rate = t.Capacity
	if t.Floor {
		g.bucket.rate, g.bucket.depth = t.Capacity/2, min(g.bucket.depth, maxDepth)
	}
	g.frameTime = min(max(t.Capacity.Time(worthWaking), minFrameTime), maxFrameTime)
	g.frame, g.bucket.doze = max(1, t.Capacity.Over(g.frameTime)), g.frameTime-minFrameTime
	g.bucket.stretch = 0
	if !t.Floor && t.Rules.Urgent(policy.Express) { // the floor is stricter, and some policies know no large coflows
		g.bucket.stretch = max(min(t.Capacity.Time(worthWakingForBulk), maxBulkFrameTime)-g.frameTime, 0)
	}
	g.bulkFrame = g.frame + t.Capacity.Over(g.bucket.stretch)
	if t.MaxFrame > 0 {
		g.frame, g.bulkFrame = min(g.frame, t.MaxFrame), min(g.bulkFrame, t.MaxFrame)
	}
	if rulesChanged {
		for _, m := range g.members {
			g.Place(now, m, 0, m.factor, 0)
			g.rerank(m)
		}
	}
}

// Late tells the gate how late its user's timer has woken it.
func (g *Gate) Late(by time.Duration) {
	deepest := maxDepth
	if g.brake.large.pace < 1 && !g.terms.Floor {
		deepest = brakedDepth
	}
	g.bucket.late(by, deepest)
}

// Frame is the largest grant to a small coflow.
func (g *Gate) Frame() coflow.Bytes { return g.frame }

// Stretch is how much longer a large coflow's frame takes. It is 0 except on slow ports.
func (g *Gate) Stretch() time.Duration { return g.bucket.stretch }

// Window is how much credit a lane needs to fill the port: enough for a round trip, a frame and the queues on the wire.
// An urgent one gets more, to see it through the queue that large coflows have left there.
func (g *Gate) Window(l *Lane) coflow.Bytes {
	span := g.frameTime + 1500*time.Microsecond
	if !g.Urgent(l) {
		span = min(span, 3*g.frameTime)
	}
	return max(1, g.terms.Capacity.Over(span+g.Stretch()))
}

// Arrived tells an ingress gate of bytes that it had granted.
func (g *Gate) Arrived(now coflow.Time, n coflow.Bytes) { g.ledgers.payload.add(now, n) }

// Overhead tells a gate of bytes that have passed its port without a grant: the agents' own messages.
func (g *Gate) Overhead(now coflow.Time, n coflow.Bytes) { g.ledgers.overhead.add(now, n) }

// Slice is the reserved part of the port, with its slack.
func (g *Gate) Slice() float64 { return min(g.terms.Rules.Slice*slack, maxSlice) }

// Capacity is the port's, whether or not the gate is at the floor.
func (g *Gate) Capacity() coflow.Rate { return g.terms.Capacity }

// First returns the lane of a line that is served next, or nil.
func (g *Gate) First(line *Line) *Lane {
	waiting := line.levels
	if g.terms.Rules.Variant.Has(coflow.CentralOnly) && !g.terms.Floor {
		waiting &= 1<<policy.Starving | 1<<policy.Owed | 1<<policy.Planned
	}
	if waiting == 0 {
		return nil
	}
	return line.heaps[g.pick(waiting)][0].lane
}

// Before reports whether a is served before b. Any lane is before nil.
func (g *Gate) Before(a, b *Lane) bool {
	switch {
	case b == nil:
		return true
	case a.rank.Level == b.rank.Level:
		return a.rank.Before(b.rank)
	}
	return g.pick(1<<a.rank.Level|1<<b.rank.Level) == a.rank.Level
}

// Outranks reports whether a is served before b by more than a turn.
func (g *Gate) Outranks(a, b *Lane) bool { return !a.rank.Peers(b.rank) && g.Before(a, b) }

func (g *Gate) pick(waiting uint16) policy.Level {
	best := policy.Level(bits.TrailingZeros16(waiting))
	switch {
	case g.terms.Rules.Policy == coflow.Aalo:
		return g.weighted.pick(waiting, g.frame)
	case best == policy.Express && waiting&(1<<policy.Owed) != 0 && g.overdue():
		return policy.Owed
	}
	return best
}

// Quota is the most that a lane may have in one grant.
func (g *Gate) Quota(l *Lane) coflow.Bytes {
	switch m := l.member; {
	case l.standing.Starving:
		return min(g.frame, maxRescue)
	case l.standing.Owed:
		return min(g.bulkFrame, l.owedTo-l.standing.Passed)
	case m.queue == 0 && m.leaves-m.bytes < g.frame: // a wide coflow must not ride the top queue for a whole frame
		return max(m.leaves-m.bytes, g.frame/8, 1)
	case g.Urgent(l):
		return g.frame
	}
	return g.bulkFrame
}

// Opens returns when the port has room for n bytes of a lane, besides the credit that senders hold. A time that is not
// after now means at once.
func (g *Gate) Opens(now coflow.Time, l *Lane, n, held coflow.Bytes) coflow.Time {
	urgent := g.Urgent(l)
	at := g.bucket.opens(urgent)
	if at <= now {
		return g.ledgers.opens(now, n, held, g.terms.Capacity, urgent)
	}
	if !urgent {
		return at + g.bucket.doze
	}
	return at
}

// Idle returns when the port will have nothing left to send.
func (g *Gate) Idle() coflow.Time { return g.bucket.free }

// Urgent reports whether a lane may use the reserves that the gate keeps back from large coflows.
func (g *Gate) Urgent(l *Lane) bool {
	return g.terms.Rules.Urgent(l.rank.Level) || l.rank.Level == policy.Owed && g.overdue()
}

// Grant charges n bytes to a lane. The caller has asked Opens.
func (g *Gate) Grant(now coflow.Time, l *Lane, n coflow.Bytes) {
	g.grants++
	g.Granted += n
	g.bucket.take(now, n, g.Urgent(l))
	g.brake.large.take(now, n, g.terms.Capacity)
	g.brake.small.take(now, n, g.terms.Capacity)
	g.ledgers.grant(now, n)
	if g.terms.Floor {
		g.rest(now, l, n)
	}
	level := l.rank.Level
	l.standing.Served, l.standing.Starving = g.grants, false
	if level == policy.Owed { // the oldest debt goes first, so lanes that are behind advance in proportion to their dues
		// They take turns by whole frames: a lane whose agent had only a few bytes in hand has just fetched more.
		if l.paid += n; l.paid >= g.frame {
			l.standing.OwedSince += max(g.Due(l), coflow.Rate(l.paid)).Time(l.paid)
			l.paid = 0
		}
	}
	g.charge(l, n)
	if g.terms.Rules.Policy == coflow.Aalo {
		g.weighted.serve(level, n, g.frame)
	} else {
		g.paceSlice(now, level, n)
	}
}

// Refund takes back a grant that was not used. The ledger keeps it: the promise counts every grant.
func (g *Gate) Refund(l *Lane, n coflow.Bytes) {
	if !g.terms.Floor {
		g.bucket.give(n)
	}
	if g.terms.Rules.Policy == coflow.Aalo {
		g.weighted.serve(l.rank.Level, -n, g.frame)
	}
	g.charge(l, -n)
}

func (g *Gate) charge(l *Lane, n coflow.Bytes) {
	l.standing.Passed += n
	m := l.member
	m.bytes += n
	if g.terms.Rules.Promises() {
		m.account.use(m.queue, n)
	}
	changed := m.bytes >= m.leaves && g.demote(m)
	if m.planned > 0 {
		m.planned -= n
		changed = changed || m.planned <= 0
	}
	if changed {
		g.rerank(m)
	}
	g.refresh(l)
}

// Tick does what is due, and returns when it next has something to do.
func (g *Gate) Tick(now coflow.Time) coflow.Time {
	if now >= g.nextPlan {
		g.payPlans(now)
	}
	return min(g.nextPlan, g.wake(now))
}

// rest holds a lane at the floor to twice the slice's rate.
func (g *Gate) rest(now coflow.Time, l *Lane, n coflow.Bytes) {
	l.wakes = max(l.wakes, now-g.bucket.depth) + (g.terms.Capacity * coflow.Rate(2*g.terms.Rules.Slice)).Time(n)
	if l.wakes > now && !l.resting {
		l.resting, g.resting = true, append(g.resting, l)
	}
}

// wake puts back the lanes that have rested enough, and returns when the next will have.
func (g *Gate) wake(now coflow.Time) coflow.Time {
	next := coflow.Never
	if len(g.resting) == 0 {
		return next
	}
	g.resting = slices.DeleteFunc(g.resting, func(l *Lane) bool {
		if l.resting = l.wakes > now && g.terms.Floor; l.resting {
			next = min(next, l.wakes)
		} else {
			g.refresh(l)
		}
		return !l.resting
	})
	return next
}

// planPeriod is how often planned rates are paid out. Finer would have each gate reorder its lanes for every frame.
const planPeriod = 20 * time.Millisecond

func (g *Gate) payPlans(now coflow.Time) {
	g.nextPlan = coflow.Never
	for _, m := range g.members {
		if m.rate == 0 {
			continue
		}
		g.nextPlan = now + planPeriod
		pay, was := m.rate.Over(planPeriod), m.planned > 0
		m.planned = min(m.planned+pay, 2*pay)
		if was != (m.planned > 0) {
			g.rerank(m)
		}
	}
}
