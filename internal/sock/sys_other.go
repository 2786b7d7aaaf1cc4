//go:build !linux

package sock

import (
	"net"
	"syscall"
	"time"

	"github.com/shufflefair/shufflefair/internal/rope"
)

// kernel moves bytes through a socket.
type kernel struct{}

func (kernel) read(fd uintptr, p []byte) (int, error) { return syscall.Read(int(fd), p) }

func (kernel) write(fd uintptr, r *rope.Rope) (int, error) {
	for p := range r.Pieces() {
		return syscall.Write(int(fd), p)
	}
	return 0, nil
}

// A Store has no memory to share here.
type Store struct{}

// Clients is how many have shared memory.
func (*Store) Clients() int { return 0 }

// Welcome takes over an agent's end of a connection to a client.
func Welcome(conn *net.UnixConn, _ *Store) (*Conn, error) { return New(conn, nil) }

// Enter takes over a client's end of a connection to its agent.
func Enter(conn *net.UnixConn, _ time.Duration) (*Conn, error) { return New(conn, nil) }

// TuneLink does nothing here. Keep-alives find a dead link, later.
func TuneLink(syscall.RawConn, time.Duration) error { return nil }

// HungUp cannot tell here.
func HungUp(net.Conn) bool { return false }

func unpaced(string, string, syscall.RawConn) error { return nil }

func (*Conn) cork(bool) {}
