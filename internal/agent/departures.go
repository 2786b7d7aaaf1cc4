package agent

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/wire"
)

// departurePeriod is how often writers are told that their first bytes have left. Most flows end sooner, and their
// clients are never woken for it.
const departurePeriod = 250 * time.Millisecond

// announceDepartures runs until the agent stops. Bytes leave only for a reader, so a writer that is told of them can
// tell this agent's successor that the flow has had one. If that reader has died with its host, the flow then fails,
// where otherwise it would wait for ever.
func (a *Agent) announceDepartures() {
	for a.pause(departurePeriod) {
		a.mu.Lock()
		idle := len(a.departed) == 0
		a.mu.Unlock()
		if idle {
			continue
		}
		a.enter()
		for s := range a.departed {
			s.tell(wire.Local{Op: wire.OpFlush, Offset: s.sent}, nil)
		}
		clear(a.departed)
		a.settle()
	}
}
