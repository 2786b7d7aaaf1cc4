package agent

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// announcePeriod is how often writers are told that their first bytes have left. Most flows end sooner, and their
// clients are never woken for it.
const announcePeriod = 250 * time.Millisecond

// announceStartedFlows tells writers that their first bytes have left, until the agent stops. Bytes leave only once a
// flow has a reader, so the writer can then tell this agent's successor that the flow has had one. If that reader has
// died with its host, the flow fails, where otherwise it would wait for ever.
func (a *Agent) announceStartedFlows() {
	for a.pause(announcePeriod) {
		a.mu.Lock()
		idle := len(a.started) == 0
		a.mu.Unlock()
		if idle {
			continue
		}
		a.lock()
		for s := range a.started {
			s.send(wire.Local{Op: wire.OpFlush, Offset: s.sent}, nil)
		}
		clear(a.started)
		a.stepAndUnlock()
	}
}
