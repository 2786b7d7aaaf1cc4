package replica

import (
	"crypto/tls"
	"net"
	"syscall"

	"github.com/shufflefair/shufflefair/internal/net/sock"
)

// socketOf returns nil for a connection that has none.
func socketOf(conn net.Conn) syscall.RawConn {
	if secure, is := conn.(*tls.Conn); is {
		conn = secure.NetConn()
	}
	socket, is := conn.(syscall.Conn)
	if !is {
		return nil
	}
	raw, _ := socket.SyscallConn() // It is nil after an error.
	return raw
}

// hasUnread asks the kernel, since Go may look at a member's socket only after hundreds of callers' sockets.
func (r *Replica) hasUnread(from string) (unread bool) {
	for socket, name := range r.incoming.Range {
		if name == from && !unread {
			_ = socket.(syscall.RawConn).Control(func(fd uintptr) { unread = sock.Unread(fd) > 0 }) // A closed one has none.
		}
	}
	return unread
}
