package inplace

import (
	"context"
	"time"

	"github.com/shufflefair/shufflefair/internal/agent/inplace/clamp"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

const (
	// TCP doubles its timers with each loss, and would soon wait for longer than the promise of progress allows. So the
	// agent looks at each connection this often, and undoes the back-off of one that stands still.
	recoveryPeriod = 200 * time.Millisecond
	// A window update is repeated less often than the sender's persist timer runs out, since each one restarts that timer.
	advertisePeriod = 800 * time.Millisecond
	// The window of a connection that waits must be shut before TCP tries to send through its last unit.
	shutAfter = 100 * time.Millisecond
	// TCP waits for up to 0.5 s each time that its own host's queue refuses a segment. Any ACK makes it try again, so the agent
	// gives it a few, at doubling intervals. See journal/bugs/in-place/a-full-queue-cost-half-a-second.md.
	firstRetry  = 50 * time.Millisecond
	mostRetries = 6
)

// A recovery is what the agent needs in order to repeat segments that a connection has lost.
type recovery struct {
	dueAt       coflow.Time
	advertiseAt coflow.Time
	acked       clamp.Seq // The peer had acknowledged this much at the last look.

	sent          clamp.Seq   // The connection had sent this much at the last look.
	sentAt        coflow.Time // That last grew at this time.
	shut          bool        // The window has been shut since then.
	retries       int         // TCP has been told to try again so often since then.
	retryAt       coflow.Time
	acknowledgeAt coflow.Time
}

func (c *connection) noteSending(st clamp.State) {
	if r := &c.recovery; st.Sent != r.sent {
		now := c.service.locked.Now()
		r.retries, r.retryAt = 0, now+firstRetry
		if now-r.sentAt >= recoveryPeriod { // This may be a probe, which has no time to spare.
			c.visitAt(r.retryAt)
		}
		r.sent, r.sentAt, r.shut = st.Sent, now, false
		if st.Written != st.Sent {
			c.visitAt(r.sentAt + shutAfter)
		}
	}
}

// standsStill reports whether a connection has bytes to send, and none under way.
func standsStill(st clamp.State) bool { return st.Acked == st.Sent && st.Written.Since(st.Sent) > 0 }

// attendToWait keeps TCP ready to send while the connection waits for grants, and delivers an ACK that was held back.
func (c *connection) attendToWait(st clamp.State) {
	r := &c.recovery
	now := c.service.locked.Now()
	c.noteSending(st)
	waits := standsStill(st)
	// An ACK that narrows the window can overtake the one that widens it. TCP would then wait for its next probe.
	if waits && (c.LetsSend(st) || c.IsHeld()) {
		c.inject(prompt)
	}
	if waits && !r.shut && c.hasCome(r.sentAt+shutAfter) {
		r.shut = true
		c.inject(narrowSendWindow)
	}
	if c.OwesAck() && c.hasCome(r.acknowledgeAt) {
		r.acknowledgeAt = now + recoveryPeriod/4
		c.inject(advertiseReceiveWindow)
	}
}

// recoverFromLoss keeps a connection from waiting for its own timers after the path has healed.
func (c *connection) recoverFromLoss(st clamp.State) {
	now := c.service.locked.Now()
	if r := &c.recovery; st.Acked != st.Sent && r.retries < mostRetries && c.hasCome(r.retryAt) {
		r.retries++
		r.retryAt = now + min(now-r.sentAt, recoveryPeriod)
		c.visitAt(r.retryAt)
		c.inject(retrySending)
	}
	if now < c.recovery.dueAt {
		if st.Acked != st.Sent {
			c.visitAt(c.recovery.dueAt)
		}
		return
	}
	if st.Acked == c.recovery.acked && st.Acked != st.Sent {
		c.inject(undoBackoff | prompt) // If this host's own queue dropped the bytes, TCP waits for its window.
	}
	if st.Has(clamp.FinSeen) && st.Acked == c.recovery.acked && st.Written.Since(st.Acked) > 0 {
		c.inject(pingPeer) // If its socket is gone, only a relayed signal can reach it.
	}
	if cl := c.current(); (c.WindowReopened() || cl != nil && cl.endedThere) && now >= c.recovery.advertiseAt {
		c.recovery.advertiseAt = now + advertisePeriod
		c.inject(repeatAck)
	}
	c.recovery.dueAt = now + recoveryPeriod
	c.recovery.acked = st.Acked
}

// restartBBR keeps BBR from pacing a connection too slowly for the promise of progress. Each pass visits every socket, so they are spaced.
func (s *Service) restartBBR(ctx context.Context) {
	for warned := false; clock.Pause(ctx, recoveryPeriod); {
		select {
		case <-s.kernel.MisledBBR():
		case <-ctx.Done():
		}
		if err := s.kernel.RestartBBR(); err != nil && !warned {
			warned = true
			s.log.Warn("cannot restart BBR, so a connection may crawl after a cut", "error", err)
		}
	}
}
