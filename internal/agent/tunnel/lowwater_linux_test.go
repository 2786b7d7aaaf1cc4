package tunnel_test

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

func TestTheEndOfATunnelWakesAReaderWithALowWaterMark(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "T28", Symptom: "was not woken", Parallel: true}) {
		return
	}
	b := newTestbed(t)
	near, far := b.connect(b.open(b.request()), b.listen(allowedPort))
	b.check(must(near.SyscallConn()).Control(func(fd uintptr) {
		b.check(unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVLOWAT, 1000))
		must(far.Write([]byte("ab")))
		b.check(far.Close())
		for began := time.Now(); time.Since(began) < 10*time.Second; {
			if ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 100); ready > 0 {
				return
			}
		}
		t.Error("the reader was not woken")
	}))
}
