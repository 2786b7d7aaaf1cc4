//go:build !linux

package sock

import (
	"syscall"
	"time"

	"github.com/shufflefair/shufflefair/internal/rope"
)

func read(fd uintptr, p []byte) (int, error) { return syscall.Read(int(fd), p) }

type gather struct{}

func (gather) write(fd uintptr, r *rope.Rope) (int, error) {
	for p := range r.Pieces() {
		return syscall.Write(int(fd), p)
	}
	return 0, nil
}

// TuneLink does nothing here. Keep-alives find a dead link, later.
func TuneLink(syscall.RawConn, time.Duration) error { return nil }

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
