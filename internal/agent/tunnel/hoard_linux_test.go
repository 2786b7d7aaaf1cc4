package tunnel

import (
	"syscall"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// The bound is the pool for bytes that tunnels have taken from programs, which leaves these out.
func TestClosedSocketsLeaveNoMoreWithTheAgentThanItsPoolHolds(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "K112", Symptom: "the agent's sockets hold", Sometimes: true, Parallel: true}) {
		return
	}
	const pool, mostSockets = 56 << 20, 40
	var sockets []syscall.RawConn
	for total := 0; total < pool+pool/8 && len(sockets) < mostSockets; {
		program, ours, written := stalledUpload(t)
		program.Close()
		raw, _ := ours.conn.SyscallConn()
		sockets = append(sockets, raw)
		total += written
	}
	for began := time.Now(); time.Since(began) < 4*windowLookPeriod; time.Sleep(100 * time.Millisecond) {
		held := 0
		for _, raw := range sockets {
			held += bytesWaiting(raw)
		}
		if held > pool {
			t.Fatalf("the agent's sockets hold %d MB of %d that one program has closed", held>>20, len(sockets))
		}
	}
}
