package coordinator

import (
	"os"
	"runtime/debug"
	"runtime/metrics"

	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// The garbage collector lets the heap grow by a percentage of what is live. A leader falls behind during each collection,
// so that of a large cluster allows a large percentage. That must not multiply whatever a burst or a flood has made live,
// so the percentage falls as the heap nears its budget. A hard limit would have the collector run without a pause beyond
// that, and cost every lease.
const (
	baseHeap    = 256 << 20
	heapPerHost = 384 << 10

	largeCluster                                  = 1000 // hosts
	leastGCPercent, usualGCPercent, mostGCPercent = 50, 100, 300
)

func gcPercent(live uint64, hosts int, leading bool) int {
	most := usualGCPercent
	if leading && hosts >= largeCluster {
		most = mostGCPercent
	}
	budget := baseHeap + heapPerHost*hosts
	return min(max(100*budget/max(int(live), 1)-100, leastGCPercent), most)
}

// keepHeapToBudget steers the process's garbage collector until the member stops, unless the operator has set GOGC.
func (c *Coordinator) keepHeapToBudget() {
	if os.Getenv("GOGC") != "" {
		return
	}
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for set := usualGCPercent; clock.Pause(c.ctx, housekeepingPeriod); {
		metrics.Read(live)
		if percent := gcPercent(live[0].Value.Uint64(), len(c.Setup().Hosts), c.leading() != nil); percent != set {
			set = percent
			debug.SetGCPercent(percent)
		}
	}
}
