package priority

import (
	"context"
	"errors"
	"os"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// allThreadsHave allows the monitor the batch class in place of real time.
func allThreadsHave(policy uint32) bool {
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		if got, err := unix.SchedGetAttr(id, 0); err == nil && got.Policy != policy && (id != monitorThread() || policy != unix.SCHED_RR || got.Policy != unix.SCHED_BATCH) {
			return false
		}
	}
	return true
}

func TestABusyProcessLeavesRealTimeUntilItRests(t *testing.T) {
	if err := setClass(realTime); err != nil {
		t.Skip("this user may not run in real time:", err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	go govern(ctx, budget{cores: 0.1})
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

// The other threads wait in futex or epoll.
func TestTheMonitorIsTheThreadThatPolls(t *testing.T) {
	path := "/proc/self/task/" + strconv.Itoa(monitorThread()) + "/syscall"
	for began := time.Now(); time.Since(began) < time.Minute; {
		call, err := os.ReadFile(path)
		if err != nil {
			t.Skip("this kernel does not show a thread's system call:", err)
		}
		if strings.HasPrefix(string(call), strconv.Itoa(unix.SYS_NANOSLEEP)+" ") {
			return
		}
	}
	t.Error("it never slept as Go's monitor does")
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
