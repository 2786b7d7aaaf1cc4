package tunnel

import (
	"io"
	"net"
	"os"
	"testing"
	"time"
)

// stalledUpload returns a program that has filled its own socket and the agent's, and how much it has written.
func stalledUpload(t *testing.T, in *intake) (program *net.TCPConn, ours *socket, written int) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(err)
	defer listener.Close()
	program, err = net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	check(err)
	t.Cleanup(func() { program.Close() })
	accepted, err := listener.Accept()
	check(err)
	t.Cleanup(func() { accepted.Close() })
	ours = newSocket(accepted.(*net.TCPConn), ClientFailed, in)
	for !os.IsTimeout(err) {
		check(err)
		var n int
		program.SetWriteDeadline(time.Now().Add(500 * time.Millisecond))
		n, err = program.Write(make([]byte, 64<<10))
		written += n
	}
	return program, ours, written
}

func awaitArrival(t *testing.T, ours *socket, n uint64, meanwhile func()) {
	t.Helper()
	for began := time.Now(); ; time.Sleep(50 * time.Millisecond) {
		meanwhile()
		if own, _ := stateOf(ours.conn); own.received >= n {
			return
		} else if time.Since(began) > 30*time.Second {
			t.Fatalf("%d of %d bytes have left the program's socket", own.received, n)
		}
	}
}

// The kernel would abort the program's socket after six minutes.
func TestAClosedSocketIsEmptiedWhileItsFlowWaits(t *testing.T) {
	t.Parallel()
	program, ours, written := stalledUpload(t, new(intake))
	if os.Geteuid() != 0 && written > 2<<20 {
		t.Skip("without CAP_NET_ADMIN, tcp_rmem may allow less than the program has written")
	}
	program.Close()
	ours.conn.SetReadDeadline(time.Unix(1, 0)) // A pool does that at a move.
	awaitArrival(t, ours, uint64(written), func() {})
	ours.conn.SetReadDeadline(time.Time{})
	if n, err := io.Copy(io.Discard, ours.conn); n != int64(written) || err != nil {
		t.Errorf("read %d of %d bytes: %v", n, written, err)
	}
}

func TestAnOpenSocketIsLetOnALittleNowAndThen(t *testing.T) {
	t.Parallel()
	_, ours, written := stalledUpload(t, new(intake))
	raw, _ := ours.conn.SyscallConn()
	w := &windowWatch{socket: ours, raw: raw, intake: new(intake)}
	now := time.Now()
	for range 3 {
		w.look(now)
		awaitArrival(t, ours, w.received+1, func() {
			now = now.Add(maxShut)
			w.look(now)
		})
	}
	if n := bytesWaiting(raw); n >= written {
		t.Errorf("the agent's socket has taken all %d bytes of a program that may write without end", n)
	}
}
