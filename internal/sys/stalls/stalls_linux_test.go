package stalls

import (
	"os"
	"regexp"
	"runtime"
	"runtime/metrics"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestOnlyASmallHeapGathersMoreGarbage(t *testing.T) {
	t.Setenv("GOGC", "")
	t.Setenv("GOMEMLIMIT", "")
	await := func(want uint64) {
		t.Helper()
		percent := []metrics.Sample{{Name: "/gc/gogc:percent"}}
		for end := time.Now().Add(time.Minute); time.Now().Before(end); {
			runtime.GC()
			metrics.Read(percent)
			if percent[0].Value.Uint64() == want {
				return
			}
		}
		t.Fatalf("GOGC is %d, and not %d", percent[0].Value.Uint64(), want)
	}
	SpaceCollections()
	await(mostPercent)
	burst := make([]byte, garbage)
	await(usualPercent)
	runtime.KeepAlive(burst)
	await(mostPercent)
}

func TestTheTableOfDescriptorsGrowsAndNoneStaysOpen(t *testing.T) {
	before, _ := os.ReadDir("/proc/self/fd")
	GrowDescriptors()
	after, _ := os.ReadDir("/proc/self/fd")
	status, err := os.ReadFile("/proc/self/status")
	if err != nil {
		t.Fatal(err)
	}
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit)
	size, _ := strconv.ParseUint(string(regexp.MustCompile(`FDSize:\s*(\d+)`).FindSubmatch(status)[1]), 10, 64)
	if size < min(limit.Cur, descriptors) || len(after) != len(before) {
		t.Errorf("the table has room for %d, and %d are open where %d were", size, len(after), len(before))
	}
}
