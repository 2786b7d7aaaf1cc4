//go:build race

package sock

import "sync/atomic"

var crossings atomic.Uint64

// cross tells the race detector that a write comes before the read of it, as the system calls that we bypass would.
func cross() { crossings.Add(1) }
