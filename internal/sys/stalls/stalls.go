// Package stalls spares a daemon two pauses that a small shuffle would notice: frequent collections of a small heap, and the
// growth of its table of descriptors. See journal/decisions/the-agent-yields-to-its-jobs.md.
package stalls

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

const (
	// A collection takes a lone thread 5 to 15 ms, however small the heap. So a small one may gather this much garbage.
	garbage = 24 << 20
	// The runtime's least heap is 4 MB at the usual percentage, and grows with it.
	usualPercent, mostPercent = 100, 600
)

// GCPercent is the value of GOGC for a heap with so many live bytes.
func GCPercent(live int) int {
	return min(max(garbage/max(live, 1)*100, usualPercent), mostPercent)
}

// SpaceCollections applies GCPercent after each collection from now on, unless the operator steers the collector.
func SpaceCollections() {
	if os.Getenv("GOGC") == "" && os.Getenv("GOMEMLIMIT") == "" {
		followHeap(0)
	}
}

func followHeap(was int) {
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	percent := GCPercent(int(live[0].Value.Uint64()))
	if percent != was { // Each change stops the world for a moment.
		debug.SetGCPercent(percent)
	}
	runtime.AddCleanup(new(*byte), followHeap, percent) // The next collection frees that.
}
