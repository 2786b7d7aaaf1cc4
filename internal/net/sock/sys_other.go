//go:build !linux

package sock

import (
	"errors"
	"io"
	"net"
	"syscall"
	"time"

	"github.com/shufflefair/shufflefair/internal/net/bufchain"
	"github.com/shufflefair/shufflefair/internal/net/compat"
)

// rawIO moves bytes through a socket.
type rawIO struct{}

func (rawIO) read(fd uintptr, p []byte) (int, error) { return syscall.Read(int(fd), p) }

func (rawIO) send(uintptr, []byte) (int, error) { return 0, errors.ErrUnsupported }

func (rawIO) sendBoth(uintptr, []byte, []byte) (int, error) { return 0, errors.ErrUnsupported }

func (rawIO) write(fd uintptr, r *bufchain.Chain) (int, error) {
	for p := range r.Pieces() {
		return syscall.Write(int(fd), p)
	}
	return 0, nil
}

// A SharedPool has no memory to share here.
type SharedPool struct{}

// Clients is how many have shared memory.
func (*SharedPool) Clients() int { return 0 }

// AcceptLocal takes over an agent's end of a connection to a client, and sends the agent's range of protocols.
func AcceptLocal(conn *net.UnixConn, _ *SharedPool) (*Conn, error) {
	protocols := compat.Supported().Bytes()
	if _, err := conn.Write(protocols[:]); err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return New(conn, nil)
}

// JoinLocal takes over a client's end of a connection to its agent, and picks the protocol.
func JoinLocal(conn *net.UnixConn, timeout time.Duration) (*Conn, error) {
	var protocols [2]byte
	_ = conn.SetReadDeadline(time.Now().Add(timeout)) // If this fails, so does the read.
	_, err := io.ReadFull(conn, protocols[:])
	if err := errors.Join(err, conn.SetReadDeadline(time.Time{})); err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	c, err := New(conn, nil)
	if err != nil {
		return nil, err
	}
	return c.agree(protocols)
}

// PeerUser cannot tell here.
func PeerUser(*net.UnixConn) int { return -1 }

// PeerProcess cannot tell here.
func PeerProcess(*net.UnixConn) int { return 0 }

// NamespaceOf is the same for all sockets here.
func NamespaceOf(syscall.Conn) uint64 { return 0 }

// TuneLink does nothing here. Keep-alives find a dead link, later.
func TuneLink(syscall.RawConn, time.Duration) error { return nil }

// HungUp cannot tell here.
func HungUp(net.Conn) bool { return false }

// Unpaced does nothing here.
func Unpaced(string, string, syscall.RawConn) error { return nil }

func setPriority(uintptr, bool) {}

func (*Conn) cork(bool) {}

// ListenStandIn needs Linux's abstract sockets.
func ListenStandIn(string) (*net.UnixListener, error) { return nil, errors.ErrUnsupported }

func dialStandIn(string) *net.UnixConn { return nil }

// Unread is known only on Linux.
func Unread(uintptr) int { return 0 }
