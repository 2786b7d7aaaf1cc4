package clamp

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"os"

	"golang.org/x/sys/unix"
)

// No lookup finds a socket once both ends have shut down writing, although its program may still be reading from it.
// But sock_diag(7) announces each socket that the kernel destroys, and that comes only after the program has closed it.

const (
	// These are the bits of SKNLGRP_INET_TCP_DESTROY and SKNLGRP_INET6_TCP_DESTROY.
	destroyGroups = 1<<0 | 1<<2
	// This holds the announcements of a full table.
	closingsBuffer = 32 << 20
)

// A closing is the start of an announcement.
type closing struct {
	Header              unix.NlMsghdr
	Family              uint8
	_                   [3]uint8
	LocalPort, PeerPort [2]byte
	Local, Peer         [16]byte
}

func (c closing) tuple() Tuple {
	key := tuple{Local: c.Local, Peer: c.Peer, LocalPort: c.LocalPort, PeerPort: c.PeerPort}
	if c.Family == unix.AF_INET {
		key.Local = netip.AddrFrom4([4]byte(c.Local[:])).As16()
		key.Peer = netip.AddrFrom4([4]byte(c.Peer[:])).As16()
	}
	return key.parse()
}

func subscribeToClosings() (*os.File, error) {
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return nil, fmt.Errorf("opening sock_diag: %w", err)
	}
	_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, closingsBuffer) // The default only overflows sooner.
	err = unix.Bind(fd, &unix.SockaddrNetlink{Family: unix.AF_NETLINK, Groups: destroyGroups})
	if err != nil {
		unix.Close(fd)
		return nil, fmt.Errorf("asking sock_diag for news of closed sockets: %w", err)
	}
	return os.NewFile(uintptr(fd), "sock_diag"), nil
}

// WaitForClosing blocks until any TCP socket of this network namespace has been destroyed. It may run beside other
// calls, and fails after StopWaiting. Announcements that overflow the buffer are lost.
func (k *Kernel) WaitForClosing() (Tuple, error) {
	var message [256]byte // The kernel drops the rest of a longer one.
	for {
		n, err := k.closings.Read(message[:])
		if errors.Is(err, unix.ENOBUFS) {
			continue
		}
		if err != nil {
			return Tuple{}, err
		}
		var c closing
		_, err = binary.Decode(message[:n], binary.NativeEndian, &c)
		if err == nil {
			return c.tuple(), nil
		}
	}
}
