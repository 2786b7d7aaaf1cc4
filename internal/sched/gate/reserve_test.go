package gate

import (
	"math"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/policy"
)

// reviewFor runs the reviews alone, so that no flow moves and no other port answers.
func (b *bench) reviewFor(span time.Duration) {
	for end := b.now + span; b.now < end; {
		b.now += ReviewPeriod
		b.Review(b.now)
	}
}

func TestBytesAreInTheSliceOnlyAsFarAsBothPortsHaveReservedThem(t *testing.T) {
	b, flows := squeezed(1)
	f := flows[0]
	b.reviewFor(time.Second)
	if !f.Unmatched() || f.InSlice() || b.First(NeedGrant) == f || f.RankEnds() != math.MaxInt64 {
		t.Fatalf("with %d bytes reserved here and none there, it has rank %+v", f.ours, f.rank)
	}
	const theirs = 1000
	b.Hear(b.now, f, theirs, fullPort)
	if b.First(NeedGrant) != f || f.RankEnds() != theirs || b.Quota(f) != theirs {
		t.Fatalf("with %d bytes reserved on both ports, it has rank %+v and may have %d", theirs, f.rank, b.Quota(f))
	}
	b.Grant(b.now, f, theirs)
	if f.InSlice() || b.First(NeedGrant) == f {
		t.Error("it has kept its rank beyond those bytes")
	}
}

// Its tenant's other flow has the port, so the tenant is not behind here.
func TestAPortMatchesAReservationButNoFasterThanTheFlowsShare(t *testing.T) {
	b := newBench(100*coflow.Mbps, false)
	b.add(0, 1, 10*coflow.GB)
	f := b.add(0, 1, coflow.TB)
	b.pass(time.Second)
	if passed(f) > 0 {
		t.Fatalf("it got %d bytes that no port had reserved", passed(f))
	}
	b.Hear(b.now, f, coflow.TB, fullPort)
	b.pass(10 * time.Second)
	if part := b.part(f, b.now); part < 0.05 || part > 0.05*sliceMargin {
		t.Errorf("it got %.3f of the port, and its share is 0.05", part)
	}
}

func TestATenantIsNotBehindByMoreThanItsOtherPortsAdvertise(t *testing.T) {
	b, flows := squeezed(1)
	f := flows[0]
	b.Hear(0, f, 0, 0.001*b.terms.Capacity)
	b.reviewFor(10 * time.Second)
	if f.ours > 0 {
		t.Errorf("%d bytes are reserved, though the tenant is only a fifth of a second's share behind", f.ours)
	}
	b.reviewFor(10 * time.Second)
	if f.ours == 0 {
		t.Error("nothing is ever reserved")
	}
}

func TestAFlowThatDoesNotUseItsTurnsGetsNoMore(t *testing.T) {
	b, flows := squeezed(1)
	b.reviewFor(time.Minute)
	if held := b.share(flows[0]).Time(flows[0].ours); held > time.Second {
		t.Errorf("%v of its share is reserved", held)
	}
}

func TestReservedBytesWaitForSmallCoflowsUntilTheNextReview(t *testing.T) {
	b, flows := squeezed(1)
	f := flows[0]
	b.reviewFor(time.Second)
	small := b.add(2, 1, 0)
	b.Hear(b.now, f, coflow.GB, fullPort)
	if b.First(NeedGrant) != small {
		t.Error("the slice goes before a small coflow at once")
	}
	b.reviewFor(ReviewPeriod)
	if b.First(NeedGrant) != f || b.Class(f) != OverdueClass {
		t.Error("it is still behind the small coflow")
	}
}

func TestAProbeGoesFirstForOneTinyGrant(t *testing.T) {
	b, flows := squeezed(1)
	f := flows[0]
	small := b.add(2, 1, 0)
	b.Probe(f, 0)
	if b.First(NeedGrant) != f || b.Quota(f) != ProbeSize {
		t.Fatalf("it has rank %+v and may have %d bytes", f.rank, b.Quota(f))
	}
	b.Grant(0, f, ProbeSize)
	if b.First(NeedGrant) != small {
		t.Error("it has kept its place")
	}
}

func TestATenantThatFloodsTheTopQueuesYieldsToANewcomer(t *testing.T) {
	for coflows, yields := range map[int]bool{floodCoflows - 1: false, floodCoflows: true} {
		b := newBench(fullPort, false)
		for range coflows {
			b.add(0, 1, 0)
		}
		b.reviewFor(ReviewPeriod)
		newcomer := b.add(1, 1, 0)
		if got := b.First(NeedGrant) == newcomer; got != yields {
			t.Errorf("a newcomer passes %d waiting coflows: %t", coflows, got)
		}
		b.Leave(b.now, b.flows[1])
		b.reviewFor(ReviewPeriod)
		if b.First(NeedGrant) != b.flows[0] {
			t.Errorf("with %d left, the oldest coflow is not first", coflows-1)
		}
	}
}

func TestTheSmallestCoflowOfAFloodingTenantYieldsOnlyToOthersSmallOnes(t *testing.T) {
	b := newBench(fullPort, false)
	var larger *Flow
	for range floodCoflows {
		larger = b.add(0, 1, 200*coflow.MB)
	}
	smallest := b.add(0, 1, 0)
	othersSmall, othersLarger := b.add(1, 1, 100*coflow.MB), b.add(1, 1, 200*coflow.MB)
	b.reviewFor(ReviewPeriod)
	if !b.Outranks(othersSmall, smallest) || !b.Outranks(smallest, othersLarger) || !b.Outranks(othersLarger, larger) {
		t.Errorf("the tenant's coflows are served in queues %d and %d", smallest.Queue(), larger.Queue())
	}
}

func TestAFloodIsAllowedOnlyItsTrueShare(t *testing.T) {
	for coflows, throttled := range map[int]bool{floodCoflows - 1: false, floodCoflows: true} {
		b := newBench(fullPort, false)
		b.add(1, 19, coflow.TB)
		var f *Flow
		for range coflows {
			f = b.add(0, 1, 0)
		}
		for range 20 { // The tenant uses a fifth of the port for 2 s, and its share is a twentieth.
			f.coflow.tenant.department.used[0] = fullPort.Over(ReviewPeriod) / 5
			b.reviewFor(ReviewPeriod)
		}
		if got := f.coflow.ThrottledTo() > policy.TopQueues; got != throttled {
			t.Errorf("with %d waiting coflows, the tenant is served in queue %d", coflows, f.coflow.ThrottledTo())
		}
	}
}

// A lease may place a coflow on a port where its flows have no readers yet.
func TestARateThatWasPlannedBeforeACoflowsFlowsCameIsPaid(t *testing.T) {
	b := newBench(fullPort, false)
	b.add(0, 1, coflow.TB)
	f := b.add(0, 1, coflow.TB)
	c := f.coflow
	ticket := coflow.Ticket{Weight: 1}
	b.Leave(0, f)
	b.Place(0, c, 0, 1, fullPort/2)
	b.pass(2 * planPeriod)
	b.Join(f, c, ticket, f.state.Key, 0)
	b.SetWaiting(f, NeedGrant, true)
	b.Place(b.now, c, 0, 1, fullPort/2)
	b.pass(time.Second)
	if part := b.part(f, time.Second); part < 0.48 || part > 0.52 {
		t.Errorf("it got %.3f of the port, and half was planned", part)
	}
}

// The healthier flows come first in the deal, and each could take 12 s of its share in one turn.
func TestLongTurnsOfSomeFlowsDoNotKeepOthersWaiting(t *testing.T) {
	b := newBench(100*coflow.Mbps, false)
	b.add(0, 1, 10*coflow.GB) // It has the port, so that the tenant is not behind here.
	var suspects []*Flow
	for i := range 400 {
		f := b.add(0, 1, coflow.TB)
		b.Hear(0, f, coflow.TB, fullPort)
		if i%2 == 0 {
			b.SetBacklog(0, f, Suspect)
			suspects = append(suspects, f)
		}
	}
	b.pass(2 * time.Second)
	for _, f := range suspects {
		if got := b.share(f).Time(passed(f)); got < 1500*time.Millisecond {
			t.Fatalf("in 2 s a flow got %v of its share", got)
		}
	}
}

func TestADoubtedFlowKeepsItsPlaceInTheSliceIfThePortHasRoom(t *testing.T) {
	b, flows := squeezed(2)
	doubted := flows[0]
	healthy := flows[1]
	b.SetBacklog(0, doubted, Faulty)
	b.reviewFor(time.Second)
	b.Hear(b.now, doubted, coflow.GB, fullPort)
	b.Hear(b.now+time.Millisecond, healthy, coflow.GB, fullPort)
	if !doubted.InSlice() || !healthy.InSlice() || b.First(NeedGrant) != doubted {
		t.Errorf("the flow that was reserved first has rank %+v, and the other %+v", doubted.rank, healthy.rank)
	}
}
