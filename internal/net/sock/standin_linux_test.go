package sock

import (
	"errors"
	"net"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

func TestOnlyASocketsOwnerCanStandInForIt(t *testing.T) {
	dir, err := os.MkdirTemp("", "sock") // The test's own may be too long for a socket.
	if err != nil {
		t.Fatal(err)
	}
	defer os.RemoveAll(dir)
	path := filepath.Join(dir, "s")
	dead, err := net.ListenUnix("unix", &net.UnixAddr{Name: path, Net: "unix"})
	if err != nil {
		t.Fatal(err)
	}
	dead.SetUnlinkOnClose(false)
	dead.Close()
	standIn, err := ListenStandIn(path)
	if err != nil {
		t.Fatal(err)
	}
	defer standIn.Close()
	conn, err := DialLocal(path)
	if err != nil {
		t.Fatal(err)
	}
	conn.Close()

	if os.Chown(path, os.Geteuid()+1, -1) != nil {
		testenv.Missing(t, "root")
	}
	if _, err := DialLocal(path); !errors.Is(err, syscall.ECONNREFUSED) {
		t.Errorf("dialling another user's stand-in ended with %v", err)
	}
}
