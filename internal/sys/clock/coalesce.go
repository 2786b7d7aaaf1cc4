package clock

import (
	"time"

	"golang.org/x/sync/singleflight"
)

// A Coalescer lets any number of goroutines nap on one Alarm, and wakes them together.
type Coalescer struct {
	alarm *Alarm // It is nil if the process had no file to spare.
	naps  singleflight.Group
}

// NewCoalescer returns one that must be closed.
func NewCoalescer() *Coalescer {
	alarm, _ := NewAlarm() // A nap may be cut short, also to nothing.
	return &Coalescer{alarm: alarm}
}

// Nap sleeps for d, or until the end of a nap that is under way.
func (c *Coalescer) Nap(d time.Duration) {
	if c != nil && c.alarm != nil {
		_, _, _ = c.naps.Do("", func() (any, error) {
			c.alarm.sleep(d)
			return nil, nil
		})
	}
}

// Close ends all naps. Like Nap, it does nothing on nil.
func (c *Coalescer) Close() {
	if c != nil && c.alarm != nil {
		c.alarm.Close()
	}
}
