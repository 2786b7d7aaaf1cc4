package tunnel

import (
	"errors"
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
	return raceResetsAfter(t, func(*net.TCPConn, *socket) uint64 { return 0 }, act)
}

// raceResetsAfter first prepares each connection, which tells how many bytes the program has written by then.
func raceResetsAfter(t *testing.T, prepare func(*net.TCPConn, *socket) uint64, act func(*net.TCPConn) error) (vouched, doubted int) {
	span := 100 * time.Microsecond
	for range 2000 {
		program, ours := idleClient(t)
		written := prepare(program, ours)
		var err error
		var acting sync.WaitGroup
		began, wait := time.Now(), rand.N(span)
		acting.Go(func() {
			for time.Since(began) < wait {
				runtime.Gosched()
			}
			err = act(program)
		})
		reset, missed := ours.resetIfWritten(written)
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

// Nagle's algorithm holds the second byte back while the agent's kernel delays its ACK of the first.
func TestAWriteThatWaitsForAnAckIsSeenOrFails(t *testing.T) {
	needTrap(t)
	unseen, seen := raceResetsAfter(t, func(program *net.TCPConn, ours *socket) uint64 {
		raw, _ := ours.conn.SyscallConn() // It fails only for a nil connection.
		raw.Control(func(fd uintptr) { unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0) })
		if err := errors.Join(program.SetNoDelay(false), writeAByte(program)); err != nil {
			t.Fatal(err)
		}
		if _, err := ours.conn.Read(make([]byte, 1)); err != nil {
			t.Fatal(err)
		}
		return 1
	}, writeAByte)
	if unseen > 0 {
		t.Errorf("%d of %d writes succeeded unseen", unseen, unseen+seen)
	}
}

func TestACloseAtTheMomentOfAResetIsNoWrite(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "K153", Symptom: "closes passed for writes", Sometimes: true}) {
		return
	}
	if sound, doubted := raceResets(t, (*net.TCPConn).Close); doubted > 0 {
		t.Errorf("%d of %d closes passed for writes", doubted, sound+doubted)
	}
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
