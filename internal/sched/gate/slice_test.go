package gate

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/policy"
)

// squeezed returns a port on which tenant 1 gets nothing but its half of the slice, and that tenant's flows.
func squeezed(flows int) (*bench, []*Flow) {
	b := newBench(100*coflow.Mbps, false)
	b.add(0, 1, 10*coflow.GB)
	for range flows {
		b.add(1, 1, coflow.TB)
	}
	return b, b.flows[1:]
}

func passed(flows ...*Flow) (n coflow.Bytes) {
	for _, f := range flows {
		n += f.state.Passed
	}
	return n
}

func TestATenantIsPaidOnTimeThroughFewOfItsFlowsInTurn(t *testing.T) {
	b, flows := squeezed(100)
	share := 0.05 * b.terms.Capacity
	for b.now < 20*time.Second {
		b.pass(10 * time.Millisecond)
		if short := share.Over(b.now) - passed(flows...); short > share.Over(500*time.Millisecond) {
			t.Fatalf("at %v it is %v of its share short", b.now, share.Time(short))
		}
	}
	if got := passed(flows...); got > (sliceMargin * share).Over(b.now) {
		t.Errorf("it got %d bytes, which is more than it was owed", got)
	}
	if len(b.told) > 400 {
		t.Errorf("it took %d payments, and each flow's own debt would have taken %d", len(b.told), 50*len(flows))
	}
	for _, f := range flows {
		if even := passed(flows...) / 100; passed(f) < even/2 || passed(f) > 3*even/2 {
			t.Fatalf("one flow got %d bytes, and an even part is %d", passed(f), even)
		}
	}
}

func TestATenantThatTheQueuesServeIsNotPaid(t *testing.T) {
	b, _ := squeezed(100)
	b.add(1, 1, coflow.GB)
	b.Leave(0, b.flows[0])
	b.pass(10 * time.Second)
	if len(b.told) > 101 {
		t.Errorf("other ends were told %d times", len(b.told))
	}
}

func TestASurplusDoesNotExcuseALaterShortfall(t *testing.T) {
	b, flows := squeezed(10)
	streaming := b.add(1, 1, 0)
	b.pass(time.Second)
	b.Leave(b.now, streaming)
	before := passed(flows...)
	b.pass(time.Second)
	if passed(flows...)-before < (0.05 * b.terms.Capacity).Over(500*time.Millisecond) {
		t.Errorf("it got %d bytes in the next second", passed(flows...)-before)
	}
}

func TestAShareThatOneFlowCannotTakeGoesToAnother(t *testing.T) {
	b, flows := squeezed(100)
	for _, f := range flows {
		b.SetWaiting(f, NeedGrant, false)
	}
	b.pass(550 * time.Millisecond)
	for _, f := range flows {
		if f.InSlice() {
			b.SetBacklog(b.now, f, Absent)
		} else {
			b.SetWaiting(f, NeedGrant, true)
		}
	}
	b.pass(200 * time.Millisecond)
	if passed(flows...) < (0.05 * b.terms.Capacity).Over(500*time.Millisecond) {
		t.Errorf("the others got %d bytes", passed(flows...))
	}
}

func TestAnOldDeficitIsWrittenOff(t *testing.T) {
	b, flows := squeezed(1)
	b.SetWaiting(flows[0], NeedGrant, false)
	b.pass(10 * time.Second)
	b.SetWaiting(flows[0], NeedGrant, true)
	b.pass(time.Second)
	if got := (0.05 * b.terms.Capacity).Time(passed(flows...)); got > sliceMemory+2*time.Second {
		t.Errorf("in a second after its path was mended, it got %v of its share", got)
	}
}

func TestAFlowThatStartsAgainIsOwedFromThere(t *testing.T) {
	for _, offset := range []coflow.Bytes{0, coflow.GB} {
		b, flows := squeezed(1)
		b.pass(10 * time.Second)
		b.Seek(flows[0], offset)
		b.pass(time.Second)
		if got := (0.05 * b.terms.Capacity).Time(passed(flows...) - offset); got < 500*time.Millisecond || got > 2*time.Second {
			t.Errorf("in a second from %d it got %v of its share", offset, got)
		}
	}
}

func TestATenantThatKeepsGivingFlowsUpGetsItsShareAndNoMore(t *testing.T) {
	for name, c := range map[string]struct{ opened, kept int }{"all of them": {1, 0}, "most of them": {20, 1}} {
		b, _ := squeezed(c.kept)
		giveUp := func(flows []*Flow) {
			for _, f := range flows {
				b.Leave(b.now, f)
			}
		}
		for b.now < time.Minute {
			for range c.opened {
				b.add(1, 1, coflow.TB)
			}
			b.pass(250 * time.Millisecond)
			giveUp(b.flows[len(b.flows)-c.opened:])
			b.pass(time.Duration(c.kept) * 250 * time.Millisecond)
		}
		if part := float64(passed(b.flows[1:]...)) / float64(b.terms.Capacity.Over(b.now)); part < 0.05 || part > 0.065 {
			t.Errorf("giving up %s, it got %.3f of the port, and its share is 0.05", name, part)
		}
	}
}

// pair gives a flow its other port, where it has a tenant's first flow's place.
func (b *bench) pair(f *Flow, far *bench) {
	b.pairs[f] = pair{far, far.flows[0]}
	b.exchange(f)
}

func TestAFlowIsOwedNoMoreThanItsOtherPortSays(t *testing.T) {
	b, flows := squeezed(1)
	far := newBench(b.terms.Capacity, false)
	for tenant := range coflow.Tenant(20) {
		far.add(tenant, 1, coflow.TB)
	}
	b.pair(flows[0], far)
	theirs := 0.005 * b.terms.Capacity
	b.pass(time.Minute)
	if got := passed(flows...); got < theirs.Over(time.Minute) || got > (sliceMargin*theirs).Over(time.Minute)+b.bulkFrame || len(b.told) > 30 {
		t.Errorf("it got %d bytes in %d payments, want about %d in a few", got, len(b.told), theirs.Over(time.Minute))
	}
}

func TestTheOtherPortHearsOfAShareThatHasGrown(t *testing.T) {
	b := newBench(fullPort, false)
	for range 10 {
		b.add(0, 1, 0)
	}
	f := b.flows[0]
	b.Advertise(f) // while its share is small
	for _, c := range []struct {
		others Health
		share  coflow.Rate
	}{{Healthy, 0.01}, {Absent, 0.1}, {Healthy, 0.01}} {
		for _, other := range b.flows[1:] {
			b.SetBacklog(b.now, other, c.others)
		}
		b.pass(500 * time.Millisecond)
		if f.advertised < c.share*fullPort {
			t.Errorf("it was last told %g of the port, want at least %g", f.advertised/fullPort, c.share)
		}
	}
}

func TestAShareThatIsLowWheneverItIsToldIsStillServed(t *testing.T) {
	near, flows := squeezed(1)
	far := newBench(near.terms.Capacity, false)
	for range 40 {
		far.add(1, 1, 0)
	}
	near.pair(flows[0], far)
	crowd := func(health Health) {
		for _, f := range far.flows[1:] {
			far.SetBacklog(near.now, f, health)
		}
	}
	for near.now < 20*time.Second {
		near.review()
		near.exchange(flows[0])
		crowd(Absent)
		near.pass(ReviewPeriod)
		crowd(Healthy)
	}
	if part := near.part(flows[0], near.now); part < 0.048 || part > 0.061 {
		t.Errorf("it got %.3f of the port, and its share is 0.05", part)
	}
}

func TestFlowsThatKeepRestingEarnTheirNeighboursNothing(t *testing.T) {
	for _, tenant := range []coflow.Tenant{1, 2} {
		b, flows := squeezed(1)
		other := b.add(tenant, 1, coflow.TB)
		b.SetWaiting(other, NeedGrant, false)
		for b.now < 20*time.Second {
			b.SetBacklog(b.now, other, Healthy)
			b.pass(2 * ReviewPeriod)
			b.SetBacklog(b.now, other, Absent)
			b.pass(2 * ReviewPeriod)
		}
		share := map[coflow.Tenant]float64{1: (0.05 + 0.05/2) / 2, 2: (0.05 + 0.1/3) / 2}[tenant]
		if part := b.part(flows[0], b.now); part < share || part > sliceMargin*share*1.01 {
			t.Errorf("beside tenant %d's flow it got %.4f of the port, and its share is %.4f", tenant, part, share)
		}
	}
}

func TestAFlowIsNotRepaidWhatItsSiblingHasHad(t *testing.T) {
	b, flows := squeezed(1)
	sibling := b.add(1, 1, coflow.GB)
	b.pass(2 * time.Second)
	b.Leave(b.now, sibling)
	before := passed(flows...)
	b.pass(time.Second)
	if got := (0.05 * b.terms.Capacity).Time(passed(flows...) - before); got > 2*time.Second {
		t.Errorf("in the next second it got %v of its tenant's share", got)
	}
}

func TestUnreadBytesDoNotServeATenant(t *testing.T) {
	b, flows := squeezed(2)
	resting := flows[0]
	b.SetBacklog(0, resting, Absent)
	b.SetWaiting(resting, NeedGrant, false)
	for b.now < 5*time.Second {
		resting.Moved(coflow.MB)
		resting.Unread(coflow.MB)
		b.pass(ReviewPeriod)
	}
	if got := (0.05 * b.terms.Capacity).Time(passed(flows[1])); got < b.now-500*time.Millisecond {
		t.Errorf("in %v the flow that is read got %v of its tenant's share", b.now, got)
	}
}

// The largest slice has less than the usual margin.
func TestTheLargestSliceIsServedInFull(t *testing.T) {
	b, flows := squeezed(2)
	settings := coflow.DefaultSettings()
	terms := b.terms
	settings.Slice = 0.4
	terms.Rules = policy.New(settings)
	b.SetTerms(0, terms)
	b.SetBacklog(0, flows[1], Absent)
	b.pass(10 * time.Second)
	if got := (0.2 * b.terms.Capacity).Time(passed(flows[0])); got < b.now {
		t.Errorf("in %v it got %v of its share", b.now, got)
	}
}

func TestASmallGrantCostsAReservedFlowNoWholeTurn(t *testing.T) {
	b, flows := squeezed(2)
	for i, f := range flows {
		f.ours = coflow.GB
		b.Hear(coflow.Time(i)*time.Millisecond, f, coflow.GB, fullPort)
	}
	b.Grant(time.Millisecond, flows[0], ProbeSize)
	if b.First(NeedGrant) != flows[0] {
		t.Error("a few bytes cost it its turn")
	}
	b.Grant(time.Millisecond, flows[0], b.Frame(flows[0]))
	if b.First(NeedGrant) != flows[1] {
		t.Error("it kept its turn after a frame")
	}
}

// A receiver leaves the news of a reservation to the credit that follows, and its sender may withdraw its ask before that.
func TestAReservationIsToldUntilAMessageHasCarriedIt(t *testing.T) {
	b := newBench(100*coflow.Mbps, false)
	f := b.add(1, 1, coflow.TB)
	review := func() (tell bool) {
		b.now += ReviewPeriod
		return len(b.Review(b.now)) > 0
	}
	b.Hear(b.now, f, 1000, b.terms.Capacity)
	b.SetBuffered(f, 1000, false)
	for range 20 {
		review()
		b.Advertise(f)
	}
	b.SetBuffered(f, 2000, false)
	b.Hear(b.now, f, 2000, b.terms.Capacity)
	if !review() || f.Reserved() != 2000 {
		t.Fatalf("it has reserved up to %d, or keeps that to itself", f.Reserved())
	}
	if !review() {
		t.Error("no message has carried the reservation, and none is asked for")
	}
	b.Advertise(f)
	if review() {
		t.Error("it is told again")
	}
}

// Its flows are paid ahead all at once, and what its share has lately been makes that look like nothing.
func TestATenantWhoseShareHasCollapsedIsPaidOnTime(t *testing.T) {
	b, flows := squeezed(16)
	b.pass(2 * time.Second)
	b.SetWeight(b.now, 0, 1000)
	for _, f := range flows {
		b.Hear(b.now, f, coflow.GB, b.terms.Capacity)
	}
	share := b.tenantShare(flows[0].coflow.tenant, Healthy)
	var ahead, most coflow.Bytes
	for range 100 {
		before := passed(flows...)
		b.pass(ReviewPeriod)
		ahead += passed(flows...) - before - share.Over(ReviewPeriod)
		most = max(most, ahead)
		if short := share.Time(most - ahead); short > 900*time.Millisecond {
			t.Fatalf("at %v it is %v of its share short", b.now, short)
		}
	}
}

// Nearly all of its flows are paid ahead at once. The turns of the others must not put off the tenant's payment.
func TestAFewFlowsKeepNoTenantFromBeingPaidOnTime(t *testing.T) {
	for name, odd := range map[string]func(*bench, *Flow){
		"to a frozen peer": func(b *bench, f *Flow) {
			b.SetBacklog(b.now, f, Faulty)
			b.SetWaiting(f, NeedGrant, false)
		},
		"with a slow peer":        func(b *bench, f *Flow) { b.SetWaiting(f, NeedGrant, false) },
		"that are not paid ahead": func(*bench, *Flow) {},
	} {
		t.Run(name, func(t *testing.T) {
			b, flows := squeezed(200)
			b.pass(2 * time.Second)
			b.SetWeight(b.now, 0, 1000)
			for _, f := range flows[:20] {
				odd(b, f)
			}
			for _, f := range flows[20:] {
				b.Hear(b.now, f, coflow.GB, b.terms.Capacity)
			}
			share := b.tenantShare(flows[0].coflow.tenant, Healthy)
			var ahead, most coflow.Bytes
			for range 300 {
				before := passed(flows...)
				b.pass(ReviewPeriod)
				ahead += passed(flows...) - before - share.Over(ReviewPeriod)
				most = max(most, ahead)
				if short := share.Time(most - ahead); short > 900*time.Millisecond {
					t.Fatalf("at %v it is %v of its share short", b.now, short)
				}
			}
		})
	}
}

// A path's virtual time says whose turn has come. While it stands still, a flow that is one long turn ahead gets nothing.
func TestNewFlowsDoNotStopTheClockOfASlowPath(t *testing.T) {
	const capacity, span = 100 * coflow.Mbps, 3 * time.Second
	b := newBench(capacity, false)
	add := func(reserved coflow.Bytes) *Flow {
		f := b.add(1, 1, coflow.GB)
		b.SetPath(f, 1, capacity/20) // half of the slice
		f.ours, f.theirs = reserved, reserved
		b.match(b.now, f)
		return f
	}
	busy := add(coflow.GB)
	var newest *Flow
	for b.now < span {
		b.review()
		newest = add(1)
		b.run(ReviewPeriod, func(f *Flow, _ coflow.Bytes) {
			if f != busy {
				b.Leave(b.now, f)
			}
		})
	}
	if clock := newest.state.VirtualClock; clock < span*4/10 {
		t.Errorf("the path has carried half of its slice for %v, and a new flow's clock starts at %v", span, clock)
	}
}
