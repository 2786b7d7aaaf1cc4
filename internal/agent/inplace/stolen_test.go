package inplace_test

import (
	"slices"
	"sync"
	"time"

	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// A port cannot make up for time in which its machine did not run, since no 100 ms may exceed its capacity. So if a test misses
// a least rate or a longest wait by no more than that time, its run is void. testenv.Stalls measures the time.
// See journal/bugs/tests/tests-on-stolen-cores.md.

// A stretch is one of time.
type stretch struct{ from, to time.Time }

func since(from time.Time) stretch { return stretch{from, time.Now()} }

func (s stretch) length() time.Duration { return s.to.Sub(s.from) }

// stalls are the stretches in which a core ran nothing of ours, by their beginnings.
type stalls []stretch

func stallsSoFar() (all stalls) {
	for from, length := range testenv.Stalls() {
		all = append(all, stretch{from, from.Add(length)})
	}
	slices.SortFunc(all, func(a, b stretch) int { return a.from.Compare(b.from) })
	return all
}

// within returns for how much of a stretch any core stalled, and the longest for which one did. A byte needs two agents and two
// programs, and any core may have been running one of them.
func (all stalls) within(s stretch) (inAll, atOnce time.Duration) {
	var countedTo time.Duration
	for _, stall := range all {
		from, to := max(stall.from.Sub(s.from), 0), min(stall.to.Sub(s.from), s.length())
		atOnce = max(atOnce, to-from)
		from = max(from, countedTo)
		if to > from {
			inAll, countedTo = inAll+to-from, to
		}
	}
	return inAll, atOnce
}

// had is how much of a stretch the machine had.
func (all stalls) had(s stretch) time.Duration {
	lost, _ := all.within(s)
	return s.length() - lost
}

// judge passes only what keeps its limit by the clock. A void run ends the test.
func (b *testbed) judge(holdsByClock, holdsInMachinesTime bool, summary string) {
	b.Helper()
	switch {
	case holdsByClock:
		b.Log(summary)
	case holdsInMachinesTime:
		b.Skip("void: " + summary)
	default:
		b.Error(summary)
	}
}

// waits are one reader's: the longest so far, and any others that may have broken the promise.
type waits struct {
	mu      sync.Mutex
	longest stretch
	long    []stretch
}

func (w *waits) add(s stretch) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if s.length() > w.longest.length() {
		w.longest = s
	}
	if s.length() >= time.Second {
		w.long = append(w.long, s)
	}
}

// worst returns the longest wait by the clock, and the longest in the machine's time among those kept.
func (w *waits) worst(all stalls) (byClock, had time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, s := range append(slices.Clip(w.long), w.longest) {
		had = max(had, all.had(s))
	}
	return w.longest.length(), had
}
