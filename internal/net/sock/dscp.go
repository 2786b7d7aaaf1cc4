package sock

import (
	"net"
	"syscall"
)

// SetDSCP marks a TCP connection's later packets. It costs a system call only if that is a change. A packet that keeps its old
// mark still arrives, so errors are ignored.
func (c *Conn) SetDSCP(dscp uint8) {
	socket, isSocket := c.output.(*polledSocket)
	if !isSocket || c.dscp.Swap(uint32(dscp)) == uint32(dscp) {
		return
	}
	c.first.Store(false)                  // The kernel derives a new priority from the mark.
	_ = socket.Control(func(fd uintptr) { // A socket of IPv6 may carry either version.
		_ = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_IP, syscall.IP_TOS, int(dscp)<<2)
		_ = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_IPV6, syscall.IPV6_TCLASS, int(dscp)<<2)
	})
}

// GoFirst says whether a TCP connection's later packets pass the others in this host's own queue. It costs a system call only
// if that is a change.
func (c *Conn) GoFirst(first bool) {
	if socket, isSocket := c.output.(*polledSocket); isSocket && c.first.Swap(first) != first {
		_ = socket.Control(func(fd uintptr) { setPriority(fd, first) }) // It fails only once closed.
	}
}

// GoFirst has a connection's packets pass the others in this host's own queue. It is for calls and reports, and not for payload.
func GoFirst(conn net.Conn) {
	if socket, isSocket := conn.(syscall.Conn); isSocket {
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { setPriority(fd, true) }) // It fails only once closed.
		}
	}
}
