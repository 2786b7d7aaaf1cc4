package tunnel

import (
	"math/rand/v2"
	"net"
	"runtime"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shufflefair/shufflefair/internal/sys/testenv"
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

func needTrap(t *testing.T) {
	program, ours := idleClient(t)
	defer program.Close()
	defer ours.reset()
	if raw, _ := ours.conn.SyscallConn(); dropPayload(raw, 1) != nil {
		testenv.Missing(t, "the right to filter a socket")
	}
}

// raceResets has a program act at random moments around its reset. It returns how often the act succeeded, by whether the agent
// then vouched that nothing was written.
func raceResets(t *testing.T, act func(*net.TCPConn) error) (vouched, doubted int) {
	span := 100 * time.Microsecond
	for range 2000 {
		program, ours := idleClient(t)
		var err error
		var acting sync.WaitGroup
		began, wait := time.Now(), rand.N(span)
		acting.Go(func() {
			for time.Since(began) < wait {
				runtime.Gosched()
			}
			err = act(program)
		})
		reset, missed := ours.resetIfWritten(0)
		span = min((7*span+2*time.Since(began))/8, time.Millisecond)
		acting.Wait()
		if err == nil && reset && !missed {
			vouched++
		} else if err == nil {
			doubted++
		}
		ours.reset()
		program.Close()
	}
	return vouched, doubted
}

func writeAByte(program *net.TCPConn) error {
	_, err := program.Write([]byte{1})
	return err
}

func TestAWriteThatMeetsAResetIsSeenOrFails(t *testing.T) {
	needTrap(t)
	if unseen, seen := raceResets(t, writeAByte); unseen > 0 {
		t.Errorf("%d of %d writes succeeded unseen", unseen, unseen+seen)
	}
}

func TestAnEndThatMeetsAResetIsNoWrite(t *testing.T) {
	needTrap(t)
	program, ours := idleClient(t)
	defer ours.reset()
	trap := ours.setTrap()
	if stranger, err := net.Dial("tcp", ours.conn.LocalAddr().String()); err == nil {
		defer stranger.Close()
		_ = writeAByte(stranger.(*net.TCPConn)) // It only has to try.
	}
	program.Close()
	if trap.spring() {
		t.Error("a close, or a stranger's byte, has passed for the program's write")
	}
}

func TestACorkedWriteThatMeetsAResetIsSeenOrFails(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "K100", Symptom: "succeeded unseen", Sometimes: true}) {
		return
	}
	unseen, seen := raceResets(t, func(program *net.TCPConn) error {
		raw, _ := program.SyscallConn() // It fails only for a nil connection.
		raw.Control(func(fd uintptr) { unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_CORK, 1) })
		return writeAByte(program)
	})
	if unseen > 0 {
		t.Errorf("%d of %d writes succeeded unseen", unseen, unseen+seen)
	}
}
