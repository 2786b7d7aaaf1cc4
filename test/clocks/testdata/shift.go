package time

import (
	"sync/atomic"
	"syscall"
	"unsafe"
)

// shift is mapped from the file that WALL_CLOCK_SHIFT names, so a write to that file sets the clock at once.
var shift = func() *atomic.Int64 {
	path, set := syscall.Getenv("WALL_CLOCK_SHIFT")
	if !set {
		return new(atomic.Int64)
	}
	file, err := syscall.Open(path, syscall.O_RDONLY|syscall.O_CLOEXEC, 0)
	if err != nil {
		panic(err)
	}
	defer syscall.Close(file)
	mapped, err := syscall.Mmap(file, 0, 8, syscall.PROT_READ, syscall.MAP_SHARED)
	if err != nil {
		panic(err)
	}
	return (*atomic.Int64)(unsafe.Pointer(&mapped[0]))
}()

// wallShift is how many seconds the wall clock is ahead. The monotonic clock stays as it is, as on a real machine.
func wallShift() int64 { return shift.Load() }
