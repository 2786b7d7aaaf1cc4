package priority

import (
	"context"
	"os"
	"runtime"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sys/unix"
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
