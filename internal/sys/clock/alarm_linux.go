package clock

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// An Alarm is a timer that is good to tens of microseconds. Go's own round a sleep up to a millisecond.
type Alarm struct {
	file *os.File
	raw  syscall.RawConn
	spec unix.ItimerSpec
	arm  func(fd uintptr)
}

// NewAlarm returns an alarm that is not set.
func NewAlarm() (*Alarm, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	a := &Alarm{file: os.NewFile(uintptr(fd), "alarm")}
	a.arm = func(fd uintptr) {
		_, _, _ = syscall.RawSyscall6(unix.SYS_TIMERFD_SETTIME, fd, 0, uintptr(unsafe.Pointer(&a.spec)), 0, 0, 0)
	}
	a.raw, err = a.file.SyscallConn()
	return a, err
}

// Set replaces the time at which the alarm rings. Calls must not overlap.
func (a *Alarm) Set(after time.Duration) {
	a.spec.Value = unix.NsecToTimespec(int64(max(after, 1)))
	_ = a.raw.Control(a.arm) // it fails only once closed
}

// Run calls ring once, and then each time that the alarm goes off, until Close. Every expiry is a new edge to the
// poller, so the timer is never read.
func (a *Alarm) Run(ring func()) {
	_ = a.raw.Read(func(uintptr) bool { ring(); return false })
}

// Close ends Run. It waits for a call to ring that is under way.
func (a *Alarm) Close() { _ = a.file.Close() }

// Nap sleeps as precisely as an Alarm. It holds a file meanwhile, so it suits only sleeps of under a millisecond.
func Nap(d time.Duration) {
	a, err := NewAlarm()
	if err != nil {
		time.Sleep(d)
		return
	}
	defer a.Close()
	a.sleep(d)
}

// sleep is for an alarm that has no Run. Calls must not overlap.
func (a *Alarm) sleep(d time.Duration) {
	a.Set(d)
	_ = a.raw.Read(func(fd uintptr) (done bool) { // A failure only cuts the sleep short.
		var expiries uint64
		_, _, errno := syscall.RawSyscall(unix.SYS_READ, fd, uintptr(unsafe.Pointer(&expiries)), unsafe.Sizeof(expiries))
		return errno != syscall.EAGAIN
	})
}
