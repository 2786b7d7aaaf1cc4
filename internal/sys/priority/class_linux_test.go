package priority

import (
	"context"
	"errors"
	"os"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

func allThreadsHave(policy uint32) bool {
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		if got, err := unix.SchedGetAttr(id, 0); err == nil && got.Policy != policy {
			return false
		}
	}
	return true
}

func TestABusyProcessLeavesRealTimeUntilItRests(t *testing.T) {
	if err := setClass(realTime); err != nil {
		t.Skip("this user may not run in real time:", err)
	}
	var governing sync.WaitGroup
	defer governing.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	governing.Go(func() { govern(ctx, budget{cores: 0.1}, func(time.Time, time.Duration) bool { return true }) })
	for !allThreadsHave(unix.SCHED_NORMAL) && ctx.Err() == nil {
		runtime.Gosched()
	}
	for !allThreadsHave(unix.SCHED_RR) && ctx.Err() == nil {
		time.Sleep(period)
	}
	if ctx.Err() != nil || Current().Demotions == 0 {
		t.Errorf("it was demoted %d times: %v", Current().Demotions, ctx.Err())
	}
}

func TestAProcessIsInRealTimeOnlyOnCrowdedCores(t *testing.T) {
	if err := setClass(realTime); err != nil {
		t.Skip("this user may not run in real time:", err)
	}
	var governing sync.WaitGroup
	defer governing.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var crowded atomic.Bool
	governing.Go(func() {
		govern(ctx, budget{cores: 1000}, func(time.Time, time.Duration) bool { return crowded.Load() })
	})
	for _, want := range []uint32{unix.SCHED_NORMAL, unix.SCHED_RR, unix.SCHED_NORMAL} {
		crowded.Store(want == unix.SCHED_RR)
		for !allThreadsHave(want) && clock.Pause(ctx, period/10) {
		}
	}
	if own, _ := unix.SchedGetAttr(0, 0); ctx.Err() != nil || own.Nice != 0 {
		t.Errorf("its class is %+v: %v", own, ctx.Err())
	}
}

func TestIdleTimeIsOfTheCoresThatTheProcessMayUse(t *testing.T) {
	if times := ReadCoreTimes(); times.Idle <= 0 || times.Kernel <= 0 || times.Cores != runtime.NumCPU() {
		t.Errorf("%d cores have had %+v", runtime.NumCPU(), times)
	}
}

// A thread in a lower class could keep the others spinning for 0.95 s.
func TestNoThreadIsLeftBelowRealTime(t *testing.T) {
	if err := setClass(realTime); err != nil {
		t.Skip("this user may not run in real time:", err)
	}
	defer setClass(ordinary)
	if !allThreadsHave(unix.SCHED_RR) {
		t.Error("some thread has another class")
	}
}

func TestWakingFirstKeepsTheNiceValue(t *testing.T) {
	before, err := unix.SchedGetAttr(0, 0)
	if err := errors.Join(err, WakeFirst()); err != nil {
		t.Fatal(err)
	}
	after, _ := unix.SchedGetAttr(0, 0)
	if hasSlices := before.Runtime != 0; after.Nice != before.Nice || hasSlices && after.Runtime != uint64(shortSlice) {
		t.Errorf("%+v became %+v", before, after)
	}
}
