package load

import (
	"context"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// WatchEgress tells at what rate the pool's TCP has sent in each sliding SentWindow, until ctx ends. It is for a host that
// shares no clock with the others, whose readings cannot be summed by destination.
func (t *TCPPool) WatchEgress(ctx context.Context, hosts int, see func(coflow.Time, coflow.Rate)) {
	counter := sentCounter{pool: t, totals: make([]coflow.Bytes, hosts)}
	var readings []sentReading
	for sleep(ctx, SentWindow/ticksPerWindow) {
		readings = append(readings, counter.read())
		if len(readings) <= ticksPerWindow {
			continue
		}
		first, last := readings[0], readings[ticksPerWindow]
		var sent coflow.Bytes
		for dst, total := range last.Totals {
			sent += total - first.Totals[dst]
		}
		see(last.Ended, coflow.Rate(float64(sent)/(last.Ended-first.Began).Seconds()))
		readings = readings[1:]
	}
}
