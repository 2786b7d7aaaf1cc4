package clock

import "time"

// A Pacer is a token bucket for a loop whose rounds are costly. It allows one round for each Gap, after a Burst.
type Pacer struct {
	Gap   time.Duration
	Burst int

	refilledAt time.Duration // when the bucket will be full again
}

// Take spends a token at a monotonic time, and returns how long to wait before the next round.
func (p *Pacer) Take(now time.Duration) time.Duration {
	if p.refilledAt == 0 || p.refilledAt < now { // A clock may also read below zero.
		p.refilledAt = now
	}
	p.refilledAt += p.Gap
	return max(p.refilledAt-now-time.Duration(p.Burst)*p.Gap, 0)
}
