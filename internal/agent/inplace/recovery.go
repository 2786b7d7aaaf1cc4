package inplace

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/agent/inplace/clamp"
	"github.com/shufflefair/shufflefair/internal/coflow"
)

const (
	// TCP doubles its timers with each loss, and would soon wait for longer than the promise of progress allows. So the
	// agent looks at each connection this often, and undoes the back-off of one that stands still.
	recoveryPeriod = 200 * time.Millisecond
	// A window update is repeated less often than the sender's persist timer runs out, since each one restarts that timer.
	advertisePeriod = 800 * time.Millisecond
	// The trickle leaves when TCP's persist timer runs out, which is after one retransmission timeout. A handshake during a
	// cut can make that many seconds. So a waiting connection that has sent nothing for this long is let send a segment.
	longestSilence = 400 * time.Millisecond
)

// A recovery is what the agent needs in order to repeat segments that a connection has lost.
type recovery struct {
	dueAt       coflow.Time
	advertiseAt coflow.Time
	acked       clamp.Seq   // The peer had acknowledged this much at the last look.
	movedAt     coflow.Time // The peer's ACK had advanced, or the connection had nothing to send, at this look.
}

// recoverFromLoss keeps a connection from waiting for its own timers after the path has healed.
func (c *connection) recoverFromLoss(st clamp.State) {
	now := c.service.locked.Now()
	if now < c.recovery.dueAt {
		return
	}
	if st.Acked == c.recovery.acked && st.Acked != st.Sent {
		c.inject(undoBackoff)
	}
	if c.WindowReopened() && now >= c.recovery.advertiseAt {
		c.recovery.advertiseAt = now + advertisePeriod
		c.inject(advertiseReceiveWindow)
	}
	if st.Acked != c.recovery.acked || st.Acked != st.Sent || st.Written.Since(st.Sent) <= 0 {
		c.recovery.movedAt = now
	} else if now >= c.recovery.movedAt+longestSilence {
		c.overdraft += max(st.Sent.Plus(c.SegmentWindow()).Since(c.limit()), 0)
		c.grant(0)
	}
	c.recovery.dueAt = now + recoveryPeriod
	c.recovery.acked = st.Acked
}
