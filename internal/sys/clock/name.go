package clock

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"os"
	"sync"
	"time"
)

// Name tells the clock that Now reads from those of other machines, boots and time namespaces. Where the system does not
// say which boot this is, each process has a name of its own.
var Name = sync.OnceValue(func() uint64 {
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if len(boot) == 0 {
		boot = []byte(rand.Text())
	}
	sum := sha256.Sum256(append(boot, offsets()...))
	return binary.BigEndian.Uint64(sum[:])
})

// Offset is how far this process's time namespace puts Now ahead of the machine's own monotonic clock.
var Offset = sync.OnceValue(func() time.Duration {
	var seconds, nanoseconds time.Duration
	_, _ = fmt.Sscanf(string(offsets()), "monotonic %d %d", &seconds, &nanoseconds)
	return seconds*time.Second + nanoseconds
})

// offsets is empty on a kernel that has no time namespaces.
func offsets() []byte {
	text, _ := os.ReadFile("/proc/self/timens_offsets")
	return text
}
