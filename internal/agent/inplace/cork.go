package inplace

import (
	"github.com/shufflefair/shufflefair/internal/agent/inplace/clamp"
	"github.com/shufflefair/shufflefair/internal/coflow"
)

// Under TCP_CORK, less than a segment leaves only when the persist timer runs out, and each injected ACK restarts that timer.
// So a tail that has ignored a few of them gets none for a while. The timer's length is unknown, so each pause is twice the last.

const (
	nudgesBeforePause = 3
	maxPauseDoublings = 9 // The timer takes at most two minutes.
)

// A cork is what shows that TCP itself keeps a connection's last bytes back.
type cork struct {
	from       clamp.Seq // The tail begins here.
	nudges     int       // So many sweeps have told TCP that it may send the tail.
	quietUntil coflow.Time
}

func (c *connection) seemsCorked(st clamp.State) bool {
	return st.Sent == c.cork.from && c.HasOnlyTail(st) && c.service.locked.Now() < c.cork.quietUntil
}

// noteNudge follows a sweep's injection for bytes that TCP could have sent already.
func (c *connection) noteNudge(st clamp.State) {
	k := &c.cork
	if st.Sent != k.from || !c.HasOnlyTail(st) {
		*k = cork{from: st.Sent}
	}
	k.nudges++
	if k.nudges >= nudgesBeforePause {
		k.quietUntil = c.service.locked.Now() + persistPatience<<min(k.nudges-nudgesBeforePause, maxPauseDoublings)
	}
}
