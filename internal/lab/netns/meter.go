package netns

import (
	"context"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// A Meter turns readings of a byte counter into rates over a sliding window. Each span is timed from outside both of its
// readings, so a delay can only lower the result.
type Meter struct{ readings []reading }

type reading struct {
	began time.Time
	count coflow.Bytes
}

// Add takes a reading that has just ended, and returns the rate over the shortest span that covers a window, if any does.
func (m *Meter) Add(began time.Time, count coflow.Bytes, window time.Duration) (_ coflow.Rate, full bool) {
	now := time.Now()
	for len(m.readings) > 1 && now.Sub(m.readings[1].began) >= window {
		m.readings = m.readings[1:]
	}
	m.readings = append(m.readings, reading{began, count})
	span := now.Sub(m.readings[0].began)
	if span < window {
		return 0, false
	}
	return coflow.Rate(float64(count-m.readings[0].count) / span.Seconds()), true
}

// Watch reads Counters in each period until ctx ends, and calls see with each link's rates over the last window.
func (n *Network) Watch(ctx context.Context, window, period time.Duration, see func(coflow.Side, coflow.Rate)) error {
	meters := make([][2]Meter, len(n.hosts))
	for ; ctx.Err() == nil; time.Sleep(period) {
		began := time.Now()
		counters, err := n.Counters()
		if err != nil {
			return err
		}
		for host, sides := range counters {
			for side, count := range sides {
				if rate, full := meters[host][side].Add(began, count, window); full {
					see(coflow.Side(side), rate)
				}
			}
		}
	}
	return nil
}

// Peak watches the links until ctx ends, and returns the highest rate that any carried, either way, over about a window.
func (n *Network) Peak(ctx context.Context, window time.Duration) (peak coflow.Rate, err error) {
	err = n.Watch(ctx, window, window/50, func(_ coflow.Side, rate coflow.Rate) { peak = max(peak, rate) })
	return peak, err
}
