package clock

import (
	"crypto/sha256"
	"encoding/binary"
	"os"
	"sync"
)

// Name tells the clock that Now reads from those of other machines, boots and time namespaces. It is 0 if that cannot be done.
var Name = sync.OnceValue(func() uint64 {
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if len(boot) == 0 {
		return 0
	}
	offsets, _ := os.ReadFile("/proc/self/timens_offsets") // A kernel without this has no time namespaces.
	sum := sha256.Sum256(append(boot, offsets...))
	return binary.BigEndian.Uint64(sum[:])
})
