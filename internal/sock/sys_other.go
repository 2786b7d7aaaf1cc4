//go:build !linux

package sock

import (
	"net"
	"syscall"
	"time"

	"github.com/shufflefair/shufflefair/internal/rope"
)

func read(fd uintptr, p []byte) (int, error) { return syscall.Read(int(fd), p) }

type gather struct{}

func (gather) write(fd uintptr, r *rope.Rope) (int, error) {
	for p := range r.Pieces() {
		return syscall.Write(int(fd), p)
	}
	return 0, nil
}

// Local takes over a connection between a client and its agent.
func Local(socket *net.UnixConn) (*Conn, error) { return New(socket, nil) }

// TuneLink does nothing here. Keep-alives find a dead link, later.
func TuneLink(syscall.RawConn, time.Duration) error { return nil }

func (polled) expect(uintptr, int) {}
