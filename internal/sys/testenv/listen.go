package testenv

import (
	"net"
	"os"
	"syscall"
	"testing"
)

// ListenAs returns a listener that the kernel shows as another user's. It needs root.
func ListenAs(t testing.TB, user int, address string) net.Listener {
	t.Helper()
	if os.Geteuid() != 0 {
		Missing(t, "this test needs root, to act as another user")
	}
	config := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) (err error) {
		_ = raw.Control(func(fd uintptr) { err = syscall.Fchown(int(fd), user, -1) }) // It cannot have been closed yet.
		return err
	}}
	config.SetMultipathTCP(false) // The kernel would show the socket within, which keeps its owner.
	listener, err := config.Listen(t.Context(), "tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	return listener
}
