package load

import (
	"context"
	"slices"
	"sort"
	"sync"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// alarms wake goroutines on time. Go's own timers are up to a millisecond late in an idle process, which is a third of
// a small shuffle, and would count against the scheduler. One exact timer, set for the earliest, serves them all.
type alarms struct {
	timer *clock.Alarm

	mu      sync.Mutex
	waiting []alarm // the earliest last
}

type alarm struct {
	at   coflow.Time
	ring chan struct{}
}

func newAlarms() (*alarms, error) {
	timer, err := clock.NewAlarm()
	if err != nil {
		return nil, err
	}
	a := &alarms{timer: timer}
	go timer.Run(a.ringDue)
	return a, nil
}

// await reports whether the time came before ctx ended.
func (a *alarms) await(ctx context.Context, at coflow.Time) bool {
	if at > clock.Now() {
		ring := make(chan struct{})
		a.mu.Lock()
		i := sort.Search(len(a.waiting), func(i int) bool { return a.waiting[i].at < at })
		a.waiting = slices.Insert(a.waiting, i, alarm{at, ring})
		if i == len(a.waiting)-1 {
			a.timer.Set(at - clock.Now())
		}
		a.mu.Unlock()
		select {
		case <-ring:
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

func (a *alarms) ringDue() {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, next := range slices.Backward(a.waiting) {
		if next.at > clock.Now() {
			a.timer.Set(next.at - clock.Now())
			return
		}
		close(next.ring)
		a.waiting = a.waiting[:len(a.waiting)-1]
	}
}
