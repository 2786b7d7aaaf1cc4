package tunnel

import (
	"io"
	"net"
)

// PoolOn takes a connection that has been upgraded already.
func PoolOn(control io.ReadWriteCloser) *Pool { return newPool(control) }

// HasUnreadOrders reports whether orders wait in the agent's socket. The pool must be on a TCP connection.
func (p *Pool) HasUnreadOrders() bool {
	unread, _ := (&socket{conn: p.control.(*net.TCPConn)}).hasUnread()
	return unread
}
