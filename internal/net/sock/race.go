//go:build race

package sock

import "sync/atomic"

var crossings atomic.Uint64

// syncForRaceDetector tells the race detector that a write to a socket comes before the read of it, as the system calls
// that this package bypasses would.
func syncForRaceDetector() { crossings.Add(1) }
