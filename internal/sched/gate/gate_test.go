package gate

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/policy"
)

const fullPort = 25_000 * coflow.Mbps

// A bench drives one gate in virtual time, with flows that always have bytes. A flow's other port matches every
// reservation at once, unless the flow has been paired with one on another bench.
type bench struct {
	*Gate
	now, reviewAt coflow.Time
	flows         []*Flow
	grants        []grant
	coflows       coflow.ID
	told          []*Flow // whose other ends were to hear
	pairs         map[*Flow]pair
}

// A pair is the same flow on its other port.
type pair struct {
	*bench
	flow *Flow
}

type grant struct {
	at   coflow.Time
	flow *Flow
	n    coflow.Bytes
}

// newBench keeps weights from dividing the port, since they would serve the flows that tests leave to the slice. See withTenants.
func newBench(capacity coflow.Rate, floor bool) *bench {
	settings := coflow.DefaultSettings()
	settings.ShareLag = time.Hour
	terms := Terms{Rules: policy.New(settings), Capacity: capacity, Floor: floor}
	return &bench{Gate: New(0, coflow.Ingress, terms), pairs: map[*Flow]pair{}}
}

// add starts a coflow of one flow.
func (b *bench) add(tenant coflow.Tenant, weight float64, attained coflow.Bytes) *Flow {
	b.coflows++
	ticket := coflow.Ticket{Coflow: b.coflows, Tenant: tenant, Weight: weight, Inherited: attained}
	c := b.NewCoflow(b.now, ticket)
	flow := &Flow{}
	b.Join(flow, &c, ticket, coflow.FlowKey{Coflow: b.coflows}, 0)
	b.SetBuffered(flow, 0, true)
	b.SetBacklog(b.now, flow, Healthy)
	b.Advertise(flow)
	b.Hear(b.now, flow, 0, b.terms.Capacity)
	b.SetWaiting(flow, NeedGrant, true)
	b.flows = append(b.flows, flow)
	return flow
}

// run serves the flows for a while, and calls granted after each grant.
func (b *bench) run(span time.Duration, granted func(*Flow, coflow.Bytes)) {
	for end := b.now + span; b.now < end; {
		if b.now >= b.reviewAt {
			b.review()
		}
		next := min(b.Tick(b.now), b.reviewAt, end)
		if f := b.First(NeedGrant); f != nil {
			n := b.Quota(f)
			next = min(next, b.OpensAt(b.now, f, n, 0))
			if next <= b.now {
				b.Grant(b.now, f, n)
				f.Moved(n)
				if p, paired := b.pairs[f]; paired {
					p.Grant(b.now, p.flow, n)
					p.flow.Moved(n)
					b.exchange(f)
				}
				b.grants = append(b.grants, grant{b.now, f, n})
				granted(f, n)
				continue
			}
		}
		b.now = next
	}
}

func (b *bench) pass(span time.Duration) { b.run(span, func(*Flow, coflow.Bytes) {}) }

func (b *bench) review() {
	for _, f := range b.Review(b.now) {
		b.told = append(b.told, f)
		b.exchange(f)
	}
	for f, p := range b.pairs {
		if slices.Contains(p.Review(b.now), p.flow) {
			b.exchange(f)
		}
	}
	b.reviewAt = b.now + ReviewPeriod
}

// exchange has a flow's two ports hear from each other.
func (b *bench) exchange(f *Flow) {
	reserved, share := b.Advertise(f)
	if p, paired := b.pairs[f]; paired {
		p.Hear(b.now, p.flow, reserved, share)
		reserved, share = p.Advertise(p.flow)
	} else {
		share = b.terms.Capacity
	}
	b.Hear(b.now, f, reserved, share)
}

// replaceAt makes a stream of small coflows: each that reaches a size gives way to a new one of its tenant.
func (b *bench) replaceAt(size coflow.Bytes, except *Flow) func(*Flow, coflow.Bytes) {
	return func(f *Flow, _ coflow.Bytes) {
		if a := f.coflow.tenant; f != except && f.state.Passed >= size {
			b.Leave(b.now, f)
			b.add(a.id, a.weight, 0)
		}
	}
}

// busiest is the most that the chosen flows were granted in any window, as a part of the port.
func (b *bench) busiest(chosen func(*Flow) bool) float64 {
	var sum, most coflow.Bytes
	oldest := 0
	for _, g := range b.grants {
		if chosen(g.flow) {
			sum += g.n
		}
		for ; b.grants[oldest].at < g.at-window; oldest++ {
			if chosen(b.grants[oldest].flow) {
				sum -= b.grants[oldest].n
			}
		}
		most = max(most, sum)
	}
	return float64(most) / float64(b.terms.Capacity.Over(window))
}

func (b *bench) part(f *Flow, over time.Duration) float64 {
	return float64(f.state.Passed) / float64(b.terms.Capacity.Over(over))
}

func everyFlow(*Flow) bool { return true }

func TestNoWindowPassesTheLimitHoweverMuchComesBack(t *testing.T) {
	for seed := range uint64(20) {
		dice := rand.New(rand.NewPCG(seed, 0))
		b := newBench(coflow.Rate(10*math.Pow(2500, dice.Float64()))*coflow.Mbps, false)
		b.add(0, 1, coflow.TB)
		for range 30 {
			small := b.add(1, 1, 0)
			b.run(time.Duration(dice.IntN(40e6)), func(f *Flow, n coflow.Bytes) {
				if dice.IntN(3) == 0 {
					b.Refund(f, n)
				}
			})
			b.Leave(b.now, small)
			late := time.Duration(dice.IntN(3e6))
			b.now += late
			b.TimerLate(late)
		}
		if most := b.busiest(everyFlow); most > 1.05 || most < 1.02 {
			t.Errorf("seed %d: the busiest window had %.4f of the port; want the refunds used, and at most 1.05", seed, most)
		}
	}
}

func TestPayloadAndOverheadTogetherKeepToTheLimit(t *testing.T) {
	const capacity, limit = 100 * coflow.Mbps, 100 * coflow.Mbps * urgentLimit
	full := capacity.Over(window)
	w := newWindows()
	overhead := full / 50
	w.overhead.add(0, overhead)
	w.payload.add(0, full)
	if w.opensAt(0, overhead, 0, limit) > 0 || w.opensAt(0, 2*overhead, 0, limit) < window+maxDepth {
		t.Error("with 102% gone, want room for 2% at once, and for 4% only after a window and its lag")
	}
}

func TestTheFloorNeitherBurstsNorFreezes(t *testing.T) {
	for count, want := range map[int]float64{1: 0.2, 2: 0.4, 9: 0.5} {
		b := newBench(fullPort, true)
		for tenant := range coflow.Tenant(count) {
			b.add(tenant, 1, coflow.TB)
		}
		b.pass(time.Second)
		if most := b.busiest(everyFlow); math.Abs(most-want) > 0.02 {
			t.Errorf("%d flows had %.3f of the port, want %.1f", count, most, want)
		}
		for _, f := range b.flows {
			if most := b.busiest(func(other *Flow) bool { return other == f }); most > 0.21 || most == 0 {
				t.Errorf("one of %d flows had %.3f of the port, want some and at most 0.2", count, most)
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
	for _, f := range b.flows {
		if all, one := b.busiest(everyFlow), b.busiest(func(other *Flow) bool { return other == f }); math.Abs(all-0.5) > 0.02 || one > 0.21 {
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
	if small := b.add(0, 1, 0); b.First(NeedGrant) != small || !b.Urgent(small) {
		t.Error("a new coflow does not go first")
	}
}

func TestAPIFOGivesWhatAScanWould(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 0))
	b := newBench(fullPort, false)
	for range 5000 {
		if len(b.flows) < 200 {
			b.add(coflow.Tenant(dice.IntN(3)), 1, coflow.Bytes(math.Pow(10, 12*dice.Float64())))
		}
		switch f := b.flows[dice.IntN(len(b.flows))]; dice.IntN(4) {
		case 0:
			b.SetWaiting(f, NeedGrant, false)
		case 1:
			b.SetWaiting(f, NeedGrant, true)
		case 2:
			b.Place(b.now, f.coflow, uint8(dice.IntN(policy.MaxQueues)), 1, 0)
		case 3:
			b.Grant(b.now, f, 100*coflow.MB)
		}
		var best *Flow
		for _, f := range b.flows {
			if f.entries[NeedGrant].waits && (best == nil || f.rank.Level < best.rank.Level || f.rank.Level == best.rank.Level && f.rank.Before(best.rank)) {
				best = f
			}
		}
		if b.First(NeedGrant) != best {
			t.Fatalf("the first flow is not %+v", best.state)
		}
	}
}

// An idle agent does not renew the room that it keeps, and that must not shut a port which has become slower.
func TestKeptRoomStaysTheSamePartOfAPort(t *testing.T) {
	terms := Terms{Rules: policy.New(coflow.DefaultSettings()), Capacity: 25_000 * coflow.Mbps}
	g := New(0, coflow.Egress, terms)
	g.KeepRoom(terms.Capacity.Over(2 * time.Millisecond))
	terms.Capacity = 100 * coflow.Mbps
	g.SetTerms(0, terms)
	if kept := terms.Capacity.Time(g.kept).Round(time.Millisecond); kept != 2*time.Millisecond {
		t.Errorf("it keeps %v of every 100 ms", kept)
	}
}
