package coordinator

import (
	"os"
	"runtime/debug"
	"runtime/metrics"

	"github.com/shufflefair/shufflefair/internal/sys/clock"
	"github.com/shufflefair/shufflefair/internal/sys/hugepages"
)

// A leader falls behind during each garbage collection, so that of a large cluster lets its heap grow to four times what
// is live. That must not multiply whatever a burst or a flood has made live, so the runtime is also given a limit. A fixed
// limit would have the collector run without a pause once the live data had reached it, and cost every lease. So the limit
// stays half as much again above that data.
const (
	baseHeap    = 256 << 20
	heapPerHost = 384 << 10
	// Each host beyond manyHosts adds less. That costs more collections, and keeps 20,000 hosts to 4 GB.
	manyHosts, heapPerFurtherHost = 2000, 144 << 10

	largeCluster                   = 1000 // hosts
	usualGCPercent, largeGCPercent = 100, 300
)

// keepHeapToBudget steers the process's garbage collector until the member stops, unless the operator does.
func (c *Coordinator) keepHeapToBudget() {
	if os.Getenv("GOGC") != "" || os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	percent := usualGCPercent
	var limit int64
	var inHugePages int
	for clock.Pause(c.ctx, housekeepingPeriod) {
		hosts := len(c.Setup().Hosts)
		wanted := usualGCPercent
		if hosts >= largeCluster && c.leading() != nil {
			wanted = largeGCPercent
		}
		if wanted != percent {
			percent = wanted
			debug.SetGCPercent(percent)
		}
		budget := baseHeap + heapPerHost*min(hosts, manyHosts) + heapPerFurtherHost*max(hosts-manyHosts, 0)
		if hosts >= largeCluster && budget > 2*inHugePages {
			inHugePages = budget
			hugepages.Prefer(budget)
		}
		live, besides := measureMemory()
		needed := max(int64(budget), live*3/2) + besides
		if needed > limit || needed < limit-limit/8 { // Each change stops the world for a moment.
			limit = needed + needed/32
			debug.SetMemoryLimit(limit)
		}
	}
}

// measureMemory returns the live heap, and what else counts towards the runtime's limit and cannot be collected.
func measureMemory() (live, besides int64) {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/total:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/free:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
	}
	metrics.Read(samples)
	besides = int64(samples[1].Value.Uint64())
	for _, s := range samples[2:] {
		besides -= int64(s.Value.Uint64())
	}
	return int64(samples[0].Value.Uint64()), besides
}
