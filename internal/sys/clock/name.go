package clock

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"os"
	"sync"
)

// Name tells the clock that Now reads from those of other machines, boots and time namespaces. Where the system does not
// say which boot this is, each process has a name of its own.
var Name = sync.OnceValue(func() uint64 {
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if len(boot) == 0 {
		boot = []byte(rand.Text())
	}
	offsets, _ := os.ReadFile("/proc/self/timens_offsets") // A kernel with no time namespaces has none.
	sum := sha256.Sum256(append(boot, offsets...))
	return binary.BigEndian.Uint64(sum[:])
})
