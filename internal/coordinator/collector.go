package coordinator

import (
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/shufflefair/shufflefair/internal/sys/hugepages"
	"github.com/shufflefair/shufflefair/internal/sys/stalls"
)

// A leader falls behind during each garbage collection, so that of a large cluster lets its heap grow to four times what
// is live. That must not multiply whatever a burst or a flood has made live, so the runtime is also given a limit. A fixed
// limit would have the collector run without a pause once the live data had reached it, and cost every lease. So the limit
// stays half as much again above that data, and a quarter beyond its first gigabyte, where most needs no scanning.
const (
	baseHeap    = 256 << 20
	heapPerHost = 384 << 10
	// Each host beyond manyHosts adds less. That costs more collections, and keeps 20,000 hosts to 4 GB.
	manyHosts, heapPerFurtherHost = 2000, 112 << 10

	largeCluster                   = 1000 // hosts
	usualGCPercent, largeGCPercent = 100, 300

	populateStep = 128 << 20
)

// keepHeapToBudget steers the process's garbage collector until the member stops, unless the operator does.
func (c *Coordinator) keepHeapToBudget() {
	if os.Getenv("GOGC") != "" || os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	percent := usualGCPercent
	var limit, inHugePages int
	var region hugepages.Region
	for c.awaitHeapReview() {
		hosts := len(c.Setup().Hosts)
		budget := baseHeap + heapPerHost*min(hosts, manyHosts) + heapPerFurtherHost*max(hosts-manyHosts, 0)
		if hosts >= largeCluster && budget > 2*inHugePages {
			inHugePages, region = budget, hugepages.Prefer(budget)
		}
		live, heap, besides := measureMemory()
		room := max(budget-live, min(live/2, baseHeap+live/4))
		needed, wanted := live+room+besides, stalls.GCPercent(live)
		if hosts >= largeCluster && c.leading() != nil {
			// Within a twentieth of its limit, the runtime gives pages back after each collection, and then waits for new ones.
			needed, wanted = needed+needed/16, min(100*room/max(live, 1), largeGCPercent)
		}
		if wanted != percent { // Each change stops the world for a moment.
			percent = wanted
			debug.SetGCPercent(percent)
		}
		if needed > limit || needed < limit-limit/8 {
			limit = needed + needed/32
			debug.SetMemoryLimit(int64(limit))
		}
		region.Populate(min(heap+budget/16, live+live*percent/100)+besides, populateStep)
	}
}

// awaitHeapReview ends at once when a term begins. With a follower's room, the new leader would collect just as every host reports in full.
func (c *Coordinator) awaitHeapReview() bool {
	select {
	case <-c.current.Load().replaced:
	case <-time.After(housekeepingPeriod):
	case <-c.ctx.Done():
	}
	return c.ctx.Err() == nil
}

// measureMemory returns the live heap, the heap with its garbage and free pages, and what else counts towards the
// runtime's limit and cannot be collected.
func measureMemory() (live, heap, besides int) {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/total:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/free:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
	}
	metrics.Read(samples)
	for _, s := range samples[2:] {
		heap += int(s.Value.Uint64())
	}
	return int(samples[0].Value.Uint64()), heap, int(samples[1].Value.Uint64()) - heap
}
