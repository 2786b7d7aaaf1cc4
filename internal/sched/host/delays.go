package host

import (
	"cmp"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// toldDelays bounds a report's wire.PathDelays.
const toldDelays = 8

// pathDelays covers the senders for which flows have long been waiting. Of many it takes the slowest, which show a congested
// path, and the quickest, which show where that is not. Nothing is scheduled by them.
func (r *Receiver) pathDelays(now coflow.Time) (delays []wire.PathDelay) {
	bySender := map[coflow.Host]time.Duration{}
	for _, in := range r.flows.all {
		if in.peer == nil || !in.backlogged() || now-in.backloggedAt < longWait {
			continue
		}
		switch delay, known := in.peer.PathDelay(now); {
		case !known:
		case r.sched.gate.IsSlowedByPath(&in.gated) && r.net.pauses.Flags(now) == 0: // Yielding hides the queue.
			bySender[in.Peer] = max(delay, wire.CongestedDelay)
		case delay < wire.CongestedDelay || !r.net.pauses.MayExplain(now, delay):
			bySender[in.Peer] = max(delay, bySender[in.Peer])
		}
	}
	if len(bySender) == 0 {
		return nil
	}
	for from, delay := range bySender {
		delays = append(delays, wire.PathDelay{From: from, Delay: delay})
	}
	slices.SortFunc(delays, func(a, b wire.PathDelay) int {
		return cmp.Or(cmp.Compare(b.Delay, a.Delay), cmp.Compare(a.From, b.From))
	})
	switch {
	case delays[0].Delay < wire.CongestedDelay && !r.net.paths.HasRacks():
		return nil
	case len(delays) > toldDelays:
		return slices.Delete(delays, toldDelays/2, len(delays)-toldDelays/2)
	}
	return delays
}
