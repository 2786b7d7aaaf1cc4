package hugepages

import (
	"runtime/debug"
	"unsafe"

	"golang.org/x/sys/unix"
)

const pageSize = 2 << 20

// Prefer has the next so many bytes of the heap lie in huge pages. The request sticks to addresses, so this makes the heap take
// them now, without touching them.
func Prefer(size int) Region {
	defer debug.FreeOSMemory()
	taken := make([]byte, size)
	if unix.Madvise(taken, unix.MADV_HUGEPAGE) != nil {
		return Region{}
	}
	return Region{start: uintptr(unsafe.Pointer(&taken[0])), size: size}
}

// Populate takes a step of up to so many bytes towards having memory behind the region's first wanted bytes, which the heap
// fills first. The first touch of a huge page can stop its thread for milliseconds. No contents change.
func (r *Region) Populate(wanted, step int) {
	for end := min(wanted, r.populated+step, r.size); r.populated+pageSize <= end; r.populated += pageSize {
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, r.start+uintptr(r.populated), pageSize, unix.MADV_POPULATE_WRITE) // It takes Linux 5.14.
	}
}
