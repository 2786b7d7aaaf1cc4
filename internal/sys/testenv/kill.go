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
	holder := exec.CommandContext(t.Context(), "sleep", "1000")
	handOver(t, conn, holder)
	if err := holder.Process.Kill(); err != nil {
		t.Fatal(err)
	}
	_ = holder.Wait() // It tells of the signal.
}

// CloseAndThen hands a connection to a shell, which closes it and goes straight on to a command that ends the shell.
func CloseAndThen(t testing.TB, conn *net.TCPConn, ending string) {
	t.Helper()
	holder := exec.CommandContext(t.Context(), "sh", "-c", "read line; exec 3>&-; "+ending)
	input, err := holder.StdinPipe()
	handOver(t, conn, holder)
	if err := errors.Join(err, input.Close()); err != nil {
		t.Fatal(err)
	}
	_ = holder.Wait() // It tells of the ending.
}

func handOver(t testing.TB, conn *net.TCPConn, holder *exec.Cmd) {
	t.Helper()
	file, err := conn.File()
	holder.ExtraFiles = []*os.File{file}
	if err := errors.Join(err, holder.Start(), file.Close(), conn.Close()); err != nil {
		t.Fatal(err)
	}
	time.Sleep(500 * time.Millisecond) // A child that another test has just forked holds the socket until it execs.
}
