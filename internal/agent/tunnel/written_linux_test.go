package tunnel

import (
	"math/rand/v2"
	"net"
	"runtime"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

// idleClient returns a program's socket and the agent's, whose port has closed as a pool's does. The caller closes both.
func idleClient(t *testing.T) (program *net.TCPConn, ours *socket) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	config := net.ListenConfig{Control: resetOnClose}
	config.SetMultipathTCP(false)
	listener, err := config.Listen(t.Context(), "tcp", "127.0.0.1:0")
	check(err)
	defer listener.Close()
	raw, err := listener.(*net.TCPListener).SyscallConn()
	check(err)
	defer raw.Control(func(fd uintptr) { syscall.Shutdown(int(fd), syscall.SHUT_RD) }) // Another test's child may have a copy.
	program, err = net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	check(err)
	accepted, err := listener.Accept()
	check(err)
	return program, &socket{conn: accepted.(*net.TCPConn), fault: ClientFailed}
}

func writeAByte(program *net.TCPConn) error {
	_, err := program.Write([]byte{1})
	return err
}

func TestAFINIsNeverCountedAsAByte(t *testing.T) {
	for range 2000 {
		program, ours := idleClient(t)
		raw, _ := program.SyscallConn() // It fails only for a nil connection.
		raw.Control(func(fd uintptr) { unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_CORK, rand.N(2)) })
		if err := writeAByte(program); err != nil {
			t.Fatal(err)
		}
		closed := make(chan struct{})
		go func() {
			defer close(closed)
			program.Close()
		}()
		for last := false; !last; runtime.Gosched() {
			last = isClosed(closed)
			if n := ours.writtenSoFar(); n != 1 {
				t.Errorf("counted %d bytes of a program that wrote one and closed", n)
			}
		}
		ours.reset()
	}
}
