package control

import (
	"errors"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A poller says which sockets have something to read. It is level-triggered: it names a socket until that has been read.
//
// Its reader waits in the runtime's own poller, since a thread that blocks keeps the runtime's monitor awake. But that poller would
// wake a thread for each message, also while the reader is busy. So it watches a bell, which rings once each time that it is set.
type poller struct {
	fd     int
	bell   *os.File // another epoll, which holds only fd
	events [hostsPerShard]unix.EpollEvent
	ready  []int
}

func newPoller() (*poller, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	bell, err := newBell(fd)
	if err != nil {
		_ = unix.Close(fd)
		return nil, err
	}
	return &poller{fd: fd, bell: bell}, nil
}

func newBell(watched int) (*os.File, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	err = errors.Join(unix.SetNonblock(fd, true), unix.EpollCtl(fd, unix.EPOLL_CTL_ADD, watched, &unix.EpollEvent{Events: unix.EPOLLONESHOT}))
	bell := os.NewFile(uintptr(fd), "bell")
	if err = errors.Join(err, bell.SetReadDeadline(time.Time{})); err != nil { // That fails unless the runtime watches it.
		return nil, errors.Join(err, bell.Close())
	}
	return bell, nil
}

func (p *poller) add(fd int) error {
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(p.fd, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(fd)}))
}

func (p *poller) remove(fd int) { _ = unix.EpollCtl(p.fd, unix.EPOLL_CTL_DEL, fd, nil) }

func (p *poller) close() {
	_ = p.bell.Close()
	_ = unix.Close(p.fd)
}

// interrupt ends the present wait, and all later ones.
func (p *poller) interrupt() { _ = p.bell.SetReadDeadline(time.Unix(1, 0)) }

func (p *poller) wait() []int {
	var n int
	var isSet bool
	raw, _ := p.bell.SyscallConn() // It fails only for a nil file.
	_ = raw.Read(func(bell uintptr) (done bool) {
		if isSet {
			takeEvents(bell, p.events[:1]) // It goes on ringing until that is taken.
		}
		n = takeEvents(uintptr(p.fd), p.events[:])
		isSet = n == 0
		if isSet {
			p.setBell(bell)
		}
		return n > 0
	})
	p.ready = p.ready[:0]
	for i := range n {
		p.ready = append(p.ready, int(p.events[i].Fd))
	}
	return p.ready
}

// setBell has it ring at once if something has come meanwhile.
func (p *poller) setBell(bell uintptr) {
	once := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT}
	_, _, _ = unix.RawSyscall6(unix.SYS_EPOLL_CTL, bell, unix.EPOLL_CTL_MOD, uintptr(p.fd), uintptr(unsafe.Pointer(&once)), 0, 0)
}

// takeEvents does not block. See transfer for what the runtime would add.
func takeEvents(epoll uintptr, into []unix.EpollEvent) int {
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, epoll, uintptr(unsafe.Pointer(unsafe.SliceData(into))), uintptr(len(into)), 0, 0, 0)
	if errno != 0 {
		return 0
	}
	return int(n)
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
