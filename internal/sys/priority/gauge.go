package priority

import "time"

const (
	// Cores are crowded if less than sparePart of them is idle, and less than spareCores. A thread that wakes then seldom finds one.
	sparePart, spareCores = 0.125, 3
	// memory is about how far back a gauge looks. Linux counts in steps of 10 ms, and a burst of a job should not change the class.
	memory = 300 * time.Millisecond
	// A process that has used less than restingUse in a period looks only once in restingPeriod, since a look costs more.
	restingUse, restingPeriod = period / 50, time.Second
)

// CoreTimes are the totals of the cores that this process may use.
type CoreTimes struct {
	Idle, Kernel time.Duration
	Cores        int
}

// A gauge follows how many of the cores are idle. Until it knows, it takes them for crowded.
type gauge struct {
	at    time.Time
	idle  time.Duration
	cores int
	spare float64 // idle cores, of late
}

func (g *gauge) isCrowded(now time.Time, used time.Duration) bool {
	if used >= restingUse || now.Sub(g.at) >= restingPeriod {
		times := ReadCoreTimes()
		g.note(now, times.Idle, times.Cores)
	}
	return !g.hasRoom()
}

func (g *gauge) note(now time.Time, idle time.Duration, cores int) {
	if span := now.Sub(g.at); cores > 0 && cores == g.cores {
		latest := min(max(float64(idle-g.idle)/float64(span), 0), 4*g.enough()) // A vast reserve would take long to forget.
		g.spare += (latest - g.spare) * min(float64(span)/float64(memory), 1)
	}
	g.at, g.idle, g.cores = now, idle, cores
}

func (g *gauge) enough() float64 { return min(sparePart*float64(g.cores), spareCores) }

func (g *gauge) hasRoom() bool { return g.spare > g.enough() }
