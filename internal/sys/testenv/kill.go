package testenv

import (
	"errors"
	"net"
	"os"
	"os/exec"
	"testing"
	"time"
)

// KillWith leaves a socket to a new process, and kills that.
func KillWith(t testing.TB, conn *net.TCPConn) {
	t.Helper()
	file, err := conn.File()
	holder := exec.CommandContext(t.Context(), "sleep", "1000")
	holder.ExtraFiles = []*os.File{file}
	if err := errors.Join(err, holder.Start(), file.Close(), conn.Close()); err != nil {
		t.Fatal(err)
	}
	time.Sleep(500 * time.Millisecond) // A child that another test has just forked holds the socket until it execs.
	if err := holder.Process.Kill(); err != nil {
		t.Fatal(err)
	}
	_ = holder.Wait() // It tells of the signal.
}
