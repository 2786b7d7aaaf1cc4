package agent

import (
	"context"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// LongestAnswer is how long a new connection waits for a far agent that is alive but overloaded.
const LongestAnswer = 45 * time.Second

// AwaitAnswer waits until answered is closed, and reports whether it was. It gives up once the peer's agent has been
// silent for all of patience. One that goes on sending is only behind with its work, and has LongestAnswer.
func (a *Agent) AwaitAnswer(ctx context.Context, peer coflow.Host, answered <-chan struct{}, patience time.Duration) bool {
	latest := time.Now().Add(LongestAnswer)
	for left := patience; left > 0; {
		select {
		case <-answered:
			return true
		case <-ctx.Done():
			return false
		case <-time.After(left):
		}
		a.lock()
		left = min(a.core.HeardAt(peer)+patience-a.now, time.Until(latest))
		a.unlock()
	}
	return false
}
