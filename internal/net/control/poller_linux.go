package control

import (
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A poller says which sockets have something to read. It is level-triggered: it names a socket until that has been read.
type poller struct {
	fd     int
	events [hostsPerShard]unix.EpollEvent
	ready  []int
}

func newPoller() (*poller, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	return &poller{fd: fd}, nil
}

func (p *poller) add(fd int) error {
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(p.fd, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(fd)}))
}

func (p *poller) remove(fd int) { _ = unix.EpollCtl(p.fd, unix.EPOLL_CTL_DEL, fd, nil) }

func (p *poller) close() { _ = unix.Close(p.fd) }

// wait first looks without blocking, which a busy reader never needs to do. See transfer for what the runtime would add.
func (p *poller) wait(timeout time.Duration) []int {
	found, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.fd), uintptr(unsafe.Pointer(&p.events)), uintptr(len(p.events)), 0, 0, 0)
	n := int(found)
	if errno != 0 || n == 0 {
		n, _ = unix.EpollWait(p.fd, p.events[:], int(timeout.Milliseconds())) // It fails only when interrupted.
	}
	p.ready = p.ready[:0]
	for i := range n {
		p.ready = append(p.ready, int(p.events[i].Fd))
	}
	return p.ready
}

func readNow(fd int, p []byte) (int, error) { return transfer(unix.SYS_RECVFROM, fd, p) }

func writeNow(fd int, p []byte) (int, error) { return transfer(unix.SYS_SENDTO, fd, p) }

// transfer reads or writes without blocking. It bypasses the Go runtime, which would hand the thread's processor to
// another thread.
func transfer(call uintptr, fd int, p []byte) (int, error) {
	n, _, errno := unix.RawSyscall6(call, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)), unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

// sleepBriefly can sleep for less than the millisecond to which the runtime would round d up.
func sleepBriefly(d time.Duration) {
	if d >= time.Millisecond {
		time.Sleep(d)
		return
	}
	spec := unix.NsecToTimespec(int64(d))
	_ = unix.Nanosleep(&spec, nil)
}

// setUserTimeout has the kernel break a connection whose peer acknowledges nothing for d.
func setUserTimeout(fd uintptr, d time.Duration) {
	_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(d.Milliseconds()))
}

// acknowledgeNow sends a delayed acknowledgement. An even value of the option has the kernel delay the next one again.
func acknowledgeNow(fd int) {
	value := int32(2)
	_, _, _ = unix.RawSyscall6(unix.SYS_SETSOCKOPT, uintptr(fd), unix.IPPROTO_TCP, unix.TCP_QUICKACK,
		uintptr(unsafe.Pointer(&value)), unsafe.Sizeof(value), 0)
}

func pollHangUp(fd uintptr) bool {
	watched, noWait := unix.PollFd{Fd: int32(fd), Events: unix.POLLRDHUP}, unix.Timespec{}
	_, _, _ = unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&watched)), 1, uintptr(unsafe.Pointer(&noWait)), 0, 0, 0)
	return watched.Revents != 0
}
