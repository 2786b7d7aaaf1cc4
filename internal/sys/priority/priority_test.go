package priority

import (
	"testing"
	"time"
)

// play returns how many cores a process used in real time, if it wants so many and gets only a few as an ordinary one.
func play(b *budget, periods int, wants, whileOrdinary float64) (inRealTime float64) {
	current := b.spend(0, 0)
	for range periods {
		cores := whileOrdinary
		if current == realTime {
			cores = wants
			inRealTime += cores
		}
		current = b.spend(time.Duration(cores*float64(period)), period)
	}
	return inRealTime / float64(periods)
}

func TestAFloodLeavesTheHostHalfOfItsCores(t *testing.T) {
	for _, whileOrdinary := range []float64{0, 1, 4} {
		b := budgetFor(4, 7)
		if got := play(&b, 1000, 4, whileOrdinary); got > 2.01 {
			t.Errorf("it took %.2f of 4 cores in real time, and %g at other times", got, whileOrdinary)
		}
		if b.spend(0, mostDebt) != realTime {
			t.Error("its priority did not come back after the flood")
		}
	}
}

func TestAProcessThatKeepsToItsBudgetStaysInRealTime(t *testing.T) {
	if got := play(new(budgetFor(16, 7)), 100, 4, 0); got != 4 {
		t.Errorf("it got %.2f of the 4 cores that it wants", got)
	}
}

func TestAGaugeFollowsTheCoresButNoShortBurst(t *testing.T) {
	for _, cores := range []int{2, 128} {
		g, now, idle := new(gauge), time.Now(), time.Hour
		after := func(periods int, idlePart float64) (hasRoom bool) {
			for range periods {
				now, idle = now.Add(period), idle+time.Duration(idlePart*float64(cores)*float64(period))
				g.note(now, idle, cores)
			}
			return g.hasRoom()
		}
		got := [...]bool{after(1, 1), after(10, 0.5), after(2, 0), after(2, 0), after(100, 0.02), after(2, 0.5)}
		if want := [...]bool{false, true, true, false, false, true}; got != want {
			t.Errorf("%d cores had room: %v, want %v", cores, got, want)
		}
	}
}
