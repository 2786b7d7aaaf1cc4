//go:build race

package replica

import "runtime"

// In Go 1.26 the timers of a synctest bubble share one context of the race detector, which crashes when two threads
// fire them at once. The detector finds races just as well on one thread.
func init() { runtime.GOMAXPROCS(1) }
