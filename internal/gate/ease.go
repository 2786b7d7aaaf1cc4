package gate

import (
	"os"
	"strconv"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

func knob(n string, d float64) float64 {
	if v, err := strconv.ParseFloat(os.Getenv(n), 64); err == nil {
		return v
	}
	return d
}

var (
	strainedAt = time.Duration(knob("EASE_LATE", 3) * 1e6)
	easeStep   = knob("EASE_STEP", 0)
	mostEase   = knob("EASE_MOST", 1.5)
	recovery   = knob("EASE_RECOVERY", 1)
)

// An ease holds large coflows back while the host is short of processor time, which late timers show.
type ease struct {
	rest  float64 // after a frame, as a multiple of its time
	at    coflow.Time
	until coflow.Time
}

func (e *ease) decay(now coflow.Time) {
	e.rest, e.at = max(e.rest-recovery*(now-e.at).Seconds(), 0), now
}

func (e *ease) late(now coflow.Time, by time.Duration) {
	if by >= strainedAt {
		e.decay(now)
		e.rest = min(e.rest+easeStep, mostEase)
	}
}

func (e *ease) take(now coflow.Time, frame time.Duration) {
	if e.decay(now); e.rest > 0 {
		e.until = max(e.until, now-maxDepth) + time.Duration((1+e.rest)*float64(frame))
	}
}
