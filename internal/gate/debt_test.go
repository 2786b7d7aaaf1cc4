package gate

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/policy"
)

// squeezed returns a port on which tenant 1 gets nothing but its half of the slice, and that tenant's lanes.
func squeezed(lanes int) (*bench, []*Lane) {
	b := newBench(100*coflow.Mbps, false)
	b.add(0, 1, 10*coflow.GB)
	for range lanes {
		b.add(1, 1, coflow.TB)
	}
	return b, b.lanes[1:]
}

func passed(lanes ...*Lane) (n coflow.Bytes) {
	for _, l := range lanes {
		n += l.standing.Passed
	}
	return n
}

func TestATenantIsPaidOnTimeThroughFewOfItsFlowsInTurn(t *testing.T) {
	b, lanes := squeezed(100)
	share := 0.05 * b.Capacity()
	for b.now < 20*time.Second {
		b.pass(10 * time.Millisecond)
		if short := share.Over(b.now) - passed(lanes...); short > share.Over(500*time.Millisecond) {
			t.Fatalf("at %v it is %v of its share short", b.now, share.Time(short))
		}
	}
	if got := passed(lanes...); got > (slack * share).Over(b.now) {
		t.Errorf("it got %d bytes, which is more than it was owed", got)
	}
	if len(b.told) > 400 {
		t.Errorf("it took %d payments, and each flow's own debt would have taken %d", len(b.told), 50*len(lanes))
	}
	for _, l := range lanes {
		if even := passed(lanes...) / 100; passed(l) < even/2 || passed(l) > 3*even/2 {
			t.Fatalf("one flow got %d bytes, and an even part is %d", passed(l), even)
		}
	}
}

func TestATenantThatTheQueuesServeIsNotPaid(t *testing.T) {
	b, _ := squeezed(100)
	b.add(1, 1, coflow.GB)
	b.Leave(0, b.lanes[0])
	if b.pass(10 * time.Second); len(b.told) > 101 { // each has heard how its due fell, once
		t.Errorf("other ends were told %d times", len(b.told))
	}
}

func TestASurplusDoesNotExcuseALaterShortfall(t *testing.T) {
	b, lanes := squeezed(10)
	streaming := b.add(1, 1, 0)
	b.pass(time.Second)
	b.Leave(b.now, streaming)
	before := passed(lanes...)
	if b.pass(time.Second); passed(lanes...)-before < (0.05 * b.Capacity()).Over(500*time.Millisecond) {
		t.Errorf("it got %d bytes in the next second", passed(lanes...)-before)
	}
}

func TestAFlowIsOwedNoMoreThanItsOtherPortSays(t *testing.T) {
	b, lanes := squeezed(1)
	theirs := 0.005 * b.Capacity()
	b.Hear(0, lanes[0], Word{Due: theirs})
	b.pass(time.Minute)
	if got := passed(lanes...); got < theirs.Over(time.Minute) || got > (slack*theirs).Over(time.Minute) || len(b.told) > 30 {
		t.Errorf("it got %d bytes in %d payments, want about %d in a few", got, len(b.told), theirs.Over(time.Minute))
	}
}

func TestTheOtherPortHearsOfADueThatHasChanged(t *testing.T) {
	b := newBench(fullPort, false)
	for range 10 {
		b.add(0, 1, 0)
	}
	l := b.lanes[0]
	for _, c := range []struct {
		others Presence
		due    coflow.Rate
	}{{Present, 0.01}, {Absent, 0.1}, {Present, 0.01}} {
		b.Hear(b.now, l, Word{Due: l.told}) // it may have grown there too
		for _, other := range b.lanes[1:] {
			b.Backlog(b.now, other, c.others)
		}
		if b.pass(500 * time.Millisecond); l.told != c.due*fullPort {
			t.Errorf("it was last told %g of the port, want %g", l.told/fullPort, c.due)
		}
	}
}

func TestADebtThatOneFlowCannotTakeGoesToAnother(t *testing.T) {
	b, lanes := squeezed(100)
	for _, l := range lanes {
		b.Wait(l, nil)
	}
	b.pass(550 * time.Millisecond)
	for _, l := range lanes {
		if l.Behind() {
			b.Backlog(b.now, l, Absent)
		} else {
			b.Wait(l, &b.line)
		}
	}
	if b.pass(200 * time.Millisecond); passed(lanes...) < (0.05 * b.Capacity()).Over(500*time.Millisecond) {
		t.Errorf("the others got %d bytes", passed(lanes...))
	}
}

// Otherwise two tenants could earn a backdating each time that one of them made its flows rest.
func TestADueIsBackdatedOnlyAboveItsRecentPeak(t *testing.T) {
	b, lanes := squeezed(1)
	other := b.add(2, 1, coflow.TB)
	rise := func(after time.Duration) float64 {
		b.Backlog(b.now, other, Present)
		b.pass(after)
		b.Backlog(b.now, other, Absent)
		before, a := lanes[0].lag, lanes[0].member.account
		a.lanes = lanes
		b.backdate(a)
		a.lanes = nil
		return (lanes[0].lag - before) / float64(((0.1/2 - 0.1/3) * b.Capacity()).Over(b.Grace()+ReviewPeriod))
	}
	if first, soon, later := rise(time.Second), rise(2*ReviewPeriod), rise(5*time.Second); first < 0.99 || soon > 0.15 || later < 0.99 {
		t.Errorf("its rises were backdated by %.2f, then soon after by %.2f, and much later by %.2f", first, soon, later)
	}
}

func TestAnOldDebtIsWrittenOff(t *testing.T) {
	b, lanes := squeezed(1)
	b.Wait(lanes[0], nil)
	b.pass(10 * time.Second)
	b.Wait(lanes[0], &b.line)
	b.pass(time.Second)
	if got := (0.05 * b.Capacity()).Time(passed(lanes...)); got > memory+2*time.Second {
		t.Errorf("in a second after its path was mended, it got %v of its share", got)
	}
}

func TestAFlowLagsNoFurtherThanItsTenant(t *testing.T) {
	b, lanes := squeezed(1)
	b.add(1, 1, coflow.GB)
	if b.pass(2 * time.Second); lanes[0].lag > 2*b.lump() {
		t.Errorf("it lags by %.0f bytes, though another flow has had the tenant's share", lanes[0].lag)
	}
}

func TestAFlowThatStartsAgainIsOwedFromThere(t *testing.T) {
	for _, offset := range []coflow.Bytes{0, coflow.GB} {
		b, lanes := squeezed(1)
		b.pass(10 * time.Second)
		b.Seek(lanes[0], offset)
		b.pass(time.Second)
		if got := (0.05 * b.Capacity()).Time(passed(lanes...) - offset); got < 500*time.Millisecond || got > 2*time.Second {
			t.Errorf("in a second from %d it got %v of its share", offset, got)
		}
	}
}

func TestTheBrakeHoldsNoRescueAndNoLaneForLong(t *testing.T) {
	b, lanes := squeezed(1)
	b.Brake(0.1)
	b.pass(time.Second) // which heeds no brake, like flows that have credit
	if wait := b.Invites(b.lanes[0]) - b.now; wait <= 0 || wait > maxBrakeDebt {
		t.Errorf("a large coflow waits for %v", wait)
	}
	b.Seek(lanes[0], 0)
	if b.Rescue(lanes[0]); b.Invites(lanes[0]) > b.now {
		t.Error("a rescue waits")
	}
}

func TestATenantThatKeepsGivingFlowsUpGetsItsShareAndNoMore(t *testing.T) {
	for name, c := range map[string]struct{ opened, kept int }{"all of them": {1, 0}, "most of them": {20, 1}} {
		b, _ := squeezed(c.kept)
		giveUp := func(lanes []*Lane) {
			for _, l := range lanes {
				b.Bequeath(b.now, l, 0)
				b.Leave(b.now, l)
			}
		}
		for b.now < time.Minute {
			for range c.opened {
				b.add(1, 1, coflow.TB)
			}
			b.pass(250 * time.Millisecond)
			giveUp(b.lanes[len(b.lanes)-c.opened:])
			b.pass(time.Duration(c.kept) * 250 * time.Millisecond)
		}
		if part := float64(passed(b.lanes[1:]...)) / float64(b.Capacity().Over(b.now)); part < 0.05 || part > 0.065 {
			t.Errorf("giving up %s, it got %.3f of the port, and its share is 0.05", name, part)
		}
	}
}

func TestADueThatIsLowWheneverItIsToldIsStillPaid(t *testing.T) {
	near, lanes := squeezed(1)
	far := newBench(near.Capacity(), false)
	for range 40 {
		far.add(1, 1, 0)
	}
	crowd := func(p Presence) {
		for _, l := range far.lanes[1:] {
			far.Backlog(near.now, l, p)
		}
	}
	for near.now < 20*time.Second {
		near.Hear(near.now, lanes[0], far.Tell(near.now, far.lanes[0]))
		crowd(Absent)
		near.pass(ReviewPeriod)
		crowd(Present)
	}
	if part := float64(passed(lanes...)) / float64(near.Capacity().Over(near.now)); part < 0.048 || part > 0.061 {
		t.Errorf("it got %.3f of the port, and its share is 0.05", part)
	}
}

func TestUnreadBytesPayNoDebtAndSmallCoflowsInheritNone(t *testing.T) {
	b, lanes := squeezed(2)
	resting, heir, small := lanes[0], lanes[1], b.add(1, 1, 0)
	if resting.Moved(1000, false); resting.member.account.debt != 0 {
		t.Errorf("unread bytes left a debt of %.0f", resting.member.account.debt)
	}
	b.Backlog(0, resting, Absent)
	b.Bequeath(0, resting, 1000)
	if b.review(); heir.lag != 1000 || small.lag != 0 {
		t.Errorf("of 1000 unread bytes, the giant is owed %.0f and the small coflow %.0f", heir.lag, small.lag)
	}
}

func TestDuesAreBackdatedByNoMoreThanTheirTenantsTotalHasRisen(t *testing.T) {
	b, lanes := squeezed(10)
	b.Hear(0, lanes[0], Word{Due: 0.004 * b.Capacity()}) // so the total is 0.049
	b.pass(time.Second)
	for _, l := range lanes[:9] {
		b.Backlog(b.now, l, Absent)
	}
	last := lanes[9]
	before, a := last.lag, last.member.account
	a.lanes = lanes
	if b.backdate(a); last.lag-before > float64((0.002 * b.Capacity()).Over(b.Grace()+ReviewPeriod)) {
		t.Errorf("it gained %.0f bytes", last.lag-before)
	}
}

// The largest slice has less than the usual slack to cover what is not told.
func TestWhatWasToldAndWhatWasNotAddUpToTheDue(t *testing.T) {
	b, lanes := squeezed(2)
	settings, terms := coflow.DefaultSettings(), b.terms
	settings.Slice = 0.4
	terms.Rules = policy.New(settings)
	b.Obey(0, terms)
	told := b.Tell(0, lanes[0]).Due
	b.Backlog(0, lanes[1], Absent)
	w := b.Tell(time.Second, lanes[0])
	if paid := float64(told)*b.Slice()/settings.Slice + float64(w.Untold); paid < 0.999*float64(w.Due) {
		t.Errorf("the other port would pay %.0f bytes for a second, of %.0f", paid, w.Due)
	}
}

func TestABrakedPortPaysALargeSliceInWholeLumps(t *testing.T) {
	payments := func(pace float64) int {
		b, _ := squeezed(100)
		terms := b.terms
		terms.Rules.Slice = 0.4
		b.Obey(b.now, terms)
		b.Brake(pace)
		b.pass(10 * time.Second)
		return len(b.told)
	}
	if free, braked := payments(1), payments(0.9); braked > free/2 {
		t.Errorf("it took %d payments, and %d without the brake", braked, free)
	}
}
