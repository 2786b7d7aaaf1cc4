package sock

import "syscall"

// SetDSCP marks a TCP connection's later packets. It costs a system call only if that is a change. A packet that keeps its old
// mark still arrives, so errors are ignored.
func (c *Conn) SetDSCP(dscp uint8) {
	socket, isSocket := c.output.(*polledSocket)
	if !isSocket || c.dscp.Swap(uint32(dscp)) == uint32(dscp) {
		return
	}
	_ = socket.Control(func(fd uintptr) { // A socket of IPv6 may carry either version.
		_ = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_IP, syscall.IP_TOS, int(dscp)<<2)
		_ = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_IPV6, syscall.IPV6_TCLASS, int(dscp)<<2)
	})
}
