package health

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

const (
	// MaxSleep is the longest that a host may sleep while flows wait, since it notices its own pauses by late timers.
	MaxSleep = 5 * time.Millisecond
	// routineDelay is how late timers are on any busy machine.
	routineDelay = 3 * time.Millisecond
	// suspectPause is the shortest pause that makes a host Suspect.
	suspectPause = 10 * time.Millisecond
	// A host is Faulty once it has lost faultyLag more than tolerableLoss of its time.
	faultyLag     = 100 * time.Millisecond
	tolerableLoss = 1.0 / 6
)

// Pauses is what a host knows of the times when it did not run, as under a quota of processor time. It tells its peers,
// who could not see that by themselves, since most of its messages are still prompt.
type Pauses struct {
	ranAt coflow.Time
	lag   time.Duration // a leaky bucket, which pauses fill and which drains at tolerableLoss
	late  QueueDelay    // of its timers

	suspectUntil, faultyUntil coflow.Time
}

// NewPauses starts watching a host that is running now.
func NewPauses(now coflow.Time) Pauses { return Pauses{ranAt: now} }

// Ran notes that the host is running, so much later than it had asked to.
func (p *Pauses) Ran(now coflow.Time, late time.Duration) {
	gap := now - p.ranAt
	p.ranAt = now
	if late > 0 {
		p.late.update(now, late)
	}
	var pause time.Duration
	if late > routineDelay {
		pause = min(gap, late+MaxSleep) // The pause may have begun while the host slept.
	}
	weight := min(pause.Seconds()/(2*suspectPause).Seconds(), 1) // Short pauses count for less, since any busy machine has them.
	lost := pause.Seconds()*weight - tolerableLoss*gap.Seconds()
	p.lag = max(p.lag+time.Duration(lost*float64(time.Second)), 0)
	if pause >= suspectPause {
		p.suspectUntil = now + FaultMemory
	}
	if p.lag > faultyLag {
		p.lag = faultyLag
		p.faultyUntil = now + FaultMemory
	}
}

// MayExplain reports whether this host's lack of processor could be what delays messages for so long. Those need several
// wake-ups, and a timer one.
func (p *Pauses) MayExplain(now coflow.Time, delay time.Duration) bool {
	return now < p.faultyUntil || delay < 4*p.late.Median || now < p.suspectUntil && delay < routineDelay
}

// Flags returns what the host's messages should say of its pauses.
func (p *Pauses) Flags(now coflow.Time) wire.Flags {
	switch {
	case now < p.faultyUntil:
		return wire.CPUStarved
	case now < p.suspectUntil:
		return wire.Noisy
	}
	return 0
}
