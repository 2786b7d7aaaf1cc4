package hugepages

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// Prefer has the next so many bytes of the heap lie in huge pages. A member waits mostly for memory, and on a virtual
// machine much of that is for page tables. Go never asks for huge pages, and many systems give them only on request. The request
// sticks to addresses, so this makes the heap take them now, without touching them.
func Prefer(size int) {
	_ = unix.Madvise(make([]byte, size), unix.MADV_HUGEPAGE) // The kernel may have none.
	debug.FreeOSMemory()
}
