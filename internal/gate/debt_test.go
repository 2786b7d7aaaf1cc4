package gate

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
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
		b.run(10*time.Millisecond, func(*Lane, coflow.Bytes) {})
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
	if b.run(10*time.Second, func(*Lane, coflow.Bytes) {}); len(b.told) > 101 { // each has heard how its due fell, once
		t.Errorf("other ends were told %d times", len(b.told))
	}
}

func TestASurplusDoesNotExcuseALaterShortfall(t *testing.T) {
	b, lanes := squeezed(10)
	streaming := b.add(1, 1, 0)
	b.run(time.Second, func(*Lane, coflow.Bytes) {})
	b.Leave(b.now, streaming)
	before := passed(lanes...)
	if b.run(time.Second, func(*Lane, coflow.Bytes) {}); passed(lanes...)-before < (0.05 * b.Capacity()).Over(500*time.Millisecond) {
		t.Errorf("it got %d bytes in the next second", passed(lanes...)-before)
	}
}

func TestAFlowIsOwedNoMoreThanItsOtherPortSays(t *testing.T) {
	b, lanes := squeezed(1)
	theirs := 0.005 * b.Capacity()
	b.Hear(0, lanes[0], theirs, 0)
	b.run(time.Minute, func(*Lane, coflow.Bytes) {})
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
		b.Hear(b.now, l, l.told, 0) // it may have grown there too
		for _, other := range b.lanes[1:] {
			b.Backlog(b.now, other, c.others)
		}
		if b.run(500*time.Millisecond, func(*Lane, coflow.Bytes) {}); l.told != c.due*fullPort {
			t.Errorf("it was last told %g of the port, want %g", l.told/fullPort, c.due)
		}
	}
}

func TestADebtThatOneFlowCannotTakeGoesToAnother(t *testing.T) {
	b, lanes := squeezed(100)
	for _, l := range lanes {
		b.Wait(l, nil)
	}
	b.run(550*time.Millisecond, func(*Lane, coflow.Bytes) {})
	for _, l := range lanes {
		if l.Behind() {
			b.Backlog(b.now, l, Absent)
		} else {
			b.Wait(l, &b.line)
		}
	}
	if b.run(200*time.Millisecond, func(*Lane, coflow.Bytes) {}); passed(lanes...) < (0.05 * b.Capacity()).Over(500*time.Millisecond) {
		t.Errorf("the others got %d bytes", passed(lanes...))
	}
}
