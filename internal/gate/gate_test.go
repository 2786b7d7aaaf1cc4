package gate

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/policy"
)

const fullPort = 25_000 * coflow.Mbps

// A bench drives one gate in virtual time, with flows that always have bytes and pay their debts from the slice.
type bench struct {
	*Gate
	now, reviewAt coflow.Time
	line          Line
	lanes         []*Lane
	grants        []grant
	coflows       coflow.ID
	told          []*Lane // whose other ends were to hear
}

type grant struct {
	at   coflow.Time
	lane *Lane
	n    coflow.Bytes
}

func newBench(capacity coflow.Rate, floor bool) *bench {
	terms := Terms{Rules: policy.New(coflow.DefaultSettings()), Capacity: capacity, Floor: floor}
	return &bench{Gate: New(0, coflow.Ingress, terms)}
}

// add starts a coflow of one flow.
func (b *bench) add(tenant coflow.Tenant, weight float64, attained coflow.Bytes) *Lane {
	b.coflows++
	ticket := coflow.Ticket{Coflow: b.coflows, Tenant: tenant, Weight: weight, Inherited: attained}
	member, lane := b.NewMember(b.now, ticket), &Lane{}
	b.Join(lane, &member, ticket, coflow.FlowKey{Coflow: b.coflows}, 0)
	b.Backlog(b.now, lane, Present)
	b.Tell(b.now, lane)
	b.Hear(b.now, lane, Word{Due: b.Capacity()})
	b.Wait(lane, &b.line)
	b.lanes = append(b.lanes, lane)
	return lane
}

// run serves the line for a while, and calls granted after each grant.
func (b *bench) run(span time.Duration, granted func(*Lane, coflow.Bytes)) {
	for end := b.now + span; b.now < end; {
		if b.now >= b.reviewAt {
			b.review()
		}
		next := min(b.Tick(b.now), b.reviewAt, end)
		if l := b.First(&b.line); l != nil {
			n := b.Quota(l)
			if next = min(next, b.Opens(b.now, l, n, 0)); next <= b.now {
				b.Grant(b.now, l, n)
				l.Moved(n, true)
				b.grants = append(b.grants, grant{b.now, l, n})
				granted(l, n)
				continue
			}
		}
		b.now = next
	}
}

func (b *bench) pass(span time.Duration) { b.run(span, func(*Lane, coflow.Bytes) {}) }

func (b *bench) review() {
	b.Collect(b.now, func(l *Lane) { b.told = append(b.told, l); b.Tell(b.now, l) })
	b.Review(b.now)
	b.reviewAt = b.now + ReviewPeriod
}

// replaceAt makes a stream of small coflows: each that reaches a size gives way to a new one of its tenant.
func (b *bench) replaceAt(size coflow.Bytes, except *Lane) func(*Lane, coflow.Bytes) {
	return func(l *Lane, _ coflow.Bytes) {
		if a := l.member.account; l != except && l.standing.Passed >= size {
			b.Leave(b.now, l)
			b.add(a.tenant, a.weight, 0)
		}
	}
}

// busiest is the most that the chosen lanes were granted in any window, as a part of the port.
func (b *bench) busiest(chosen func(*Lane) bool) float64 {
	var sum, most coflow.Bytes
	oldest := 0
	for _, g := range b.grants {
		if chosen(g.lane) {
			sum += g.n
		}
		for ; b.grants[oldest].at < g.at-window; oldest++ {
			if chosen(b.grants[oldest].lane) {
				sum -= b.grants[oldest].n
			}
		}
		most = max(most, sum)
	}
	return float64(most) / float64(b.Capacity().Over(window))
}

func (b *bench) part(l *Lane, over time.Duration) float64 {
	return float64(l.standing.Passed) / float64(b.Capacity().Over(over))
}

func everyLane(*Lane) bool { return true }

func TestNoWindowPassesTheLimitHoweverMuchComesBack(t *testing.T) {
	for seed := range uint64(20) {
		dice := rand.New(rand.NewPCG(seed, 0))
		b := newBench(coflow.Rate(10*math.Pow(2500, dice.Float64()))*coflow.Mbps, false)
		b.add(0, 1, coflow.TB)
		for range 30 {
			small := b.add(1, 1, 0)
			b.run(time.Duration(dice.IntN(40e6)), func(l *Lane, n coflow.Bytes) {
				if dice.IntN(3) == 0 {
					b.Refund(l, n)
				}
			})
			b.Leave(b.now, small)
			late := time.Duration(dice.IntN(3e6))
			b.now += late
			b.Late(late)
		}
		if most := b.busiest(everyLane); most > 1.05 || most < 1.02 {
			t.Errorf("seed %d: the busiest window had %.4f of the port; want the refunds used, and at most 1.05", seed, most)
		}
	}
}

func TestPayloadAndOverheadTogetherKeepToTheLimit(t *testing.T) {
	const capacity = 100 * coflow.Mbps
	full := capacity.Over(window)
	for _, side := range []coflow.Side{coflow.Egress, coflow.Ingress} {
		l, overhead := newLedgers(side), full/50
		l.overhead.add(0, overhead)
		l.payload.add(0, full)
		if l.opens(0, overhead, 0, capacity, true) > 0 || l.opens(0, 2*overhead, 0, capacity, true) < window+lag {
			t.Errorf("side %v: with 102%% gone, want room for 2%% at once, and for 4%% only after a window and its lag", side)
		}
	}
}

func TestTheFloorNeitherBurstsNorFreezes(t *testing.T) {
	for flows, want := range map[int]float64{1: 0.2, 2: 0.4, 9: 0.5} {
		b := newBench(fullPort, true)
		for tenant := range coflow.Tenant(flows) {
			b.add(tenant, 1, coflow.TB)
		}
		b.pass(time.Second)
		if most := b.busiest(everyLane); math.Abs(most-want) > 0.02 {
			t.Errorf("%d flows had %.3f of the port, want %.1f", flows, most, want)
		}
		for _, l := range b.lanes {
			if most := b.busiest(func(other *Lane) bool { return other == l }); most > 0.21 || most == 0 {
				t.Errorf("one of %d flows had %.3f of the port, want some and at most 0.2", flows, most)
			}
		}
	}
}

// The host sees to it that none of them freezes.
func TestOneTenantsFlowsKeepToTheFloorToo(t *testing.T) {
	b := newBench(fullPort, true)
	for range 9 {
		b.add(0, 1, coflow.TB)
	}
	b.pass(time.Second)
	for _, l := range b.lanes {
		if all, one := b.busiest(everyLane), b.busiest(func(other *Lane) bool { return other == l }); math.Abs(all-0.5) > 0.02 || one > 0.21 {
			t.Errorf("they had %.3f of the port and one had %.3f, want 0.5 and at most 0.2", all, one)
		}
	}
}

func TestAGiantGetsItsShareOfTheSliceUnderSmallCoflows(t *testing.T) {
	b := newBench(fullPort, false)
	giant := b.add(0, 10, coflow.TB)
	for tenant := range coflow.Tenant(10) {
		b.add(1+tenant, 1, 0)
	}
	b.run(2*time.Second, b.replaceAt(10*coflow.MB, giant)) // too short for any of them to run out of allowance
	if share := 0.1 * 10 / 20; b.part(giant, 2*time.Second) < share*0.7 {
		t.Errorf("the giant had %.3f of the port, and its share is %.3f", b.part(giant, 2*time.Second), share)
	}
}

func TestSplittingGainsNoMoreThanTheTenantsShare(t *testing.T) {
	for _, piece := range []coflow.Bytes{10 * coflow.MB, 2 * coflow.GB} {
		for _, unit := range []float64{0.01, 100} {
			b := newBench(fullPort, false)
			giant := b.add(0, 3*unit, coflow.TB)
			b.add(1, unit, 0)
			b.run(time.Minute, b.replaceAt(piece, giant))
			if part := b.part(giant, time.Minute); part < 0.6 || part > 0.76 {
				t.Errorf("against pieces of %d bytes, a giant with 3/4 of the weight had %.2f of the port", piece, part)
			}
		}
	}
}

func TestATenantsGiantDoesNotCostItItsSmallCoflows(t *testing.T) {
	b := newBench(fullPort, false)
	b.add(0, 1, 0)
	b.add(1, 100, coflow.TB)
	b.pass(10 * time.Second)
	if small := b.add(0, 1, 0); b.First(&b.line) != small || !b.Urgent(small) {
		t.Error("a new coflow does not go first")
	}
}

func TestAnOwedLaneKeepsItsTurnForAWholeFrame(t *testing.T) {
	b := newBench(fullPort, false)
	older, newer := b.add(1, 1, 0), b.add(1, 1, 0)
	b.Hear(0, older, Word{Due: fullPort, OwedTo: coflow.GB})
	b.Hear(1, newer, Word{Due: fullPort, OwedTo: coflow.GB})
	if b.Grant(1, older, 8*coflow.KB); b.First(&b.line) != older {
		t.Error("a few bytes cost it its turn")
	}
	if b.Grant(1, older, b.Frame()); b.First(&b.line) != newer {
		t.Error("it kept its turn after a frame")
	}
}

func TestALineGivesWhatAScanWould(t *testing.T) {
	dice, b := rand.New(rand.NewPCG(1, 0)), newBench(fullPort, false)
	for range 5000 {
		if len(b.lanes) < 200 {
			b.add(coflow.Tenant(dice.IntN(3)), 1, coflow.Bytes(math.Pow(10, 12*dice.Float64())))
		}
		switch l := b.lanes[dice.IntN(len(b.lanes))]; dice.IntN(4) {
		case 0:
			b.Wait(l, nil)
		case 1:
			b.Wait(l, &b.line)
		case 2:
			b.Place(b.now, l.member, uint8(dice.IntN(policy.MaxQueues)), 1, 0)
		case 3:
			b.Grant(b.now, l, 100*coflow.MB)
		}
		var best *Lane
		for _, l := range b.lanes {
			if l.line != nil && b.Before(l, best) {
				best = l
			}
		}
		if b.First(&b.line) != best {
			t.Fatalf("the line's first is not %+v", best.standing)
		}
	}
}
