//go:build !linux

package clock

import "time"

// An Alarm is a timer.
type Alarm struct {
	timer  *time.Timer
	closed chan struct{}
}

// NewAlarm returns an alarm that is not set.
func NewAlarm() (*Alarm, error) {
	a := &Alarm{time.NewTimer(time.Hour), make(chan struct{})}
	a.timer.Stop()
	return a, nil
}

// Set replaces the time at which the alarm rings.
func (a *Alarm) Set(after time.Duration) { a.timer.Reset(after) }

// Run calls ring once, and then each time that the alarm goes off, until Close.
func (a *Alarm) Run(ring func()) {
	for {
		ring()
		select {
		case <-a.timer.C:
		case <-a.closed:
			return
		}
	}
}

// Close ends Run.
func (a *Alarm) Close() { close(a.closed) }

// Nap sleeps as precisely as an Alarm.
func Nap(d time.Duration) { time.Sleep(d) }

func (*Alarm) sleep(d time.Duration) { time.Sleep(d) }
