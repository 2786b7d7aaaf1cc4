package tunnel

import (
	"syscall"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// The bound is the pool for bytes that tunnels have taken from programs, which leaves these out.
func TestClosedSocketsLeaveNoMoreWithTheAgentThanItsPoolHolds(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	tenants := new(intake)
	const pool, mostSockets = 56 << 20, 40
	var sockets []syscall.RawConn
	for total := 0; total < pool+pool/8 && len(sockets) < mostSockets; {
		program, ours, written := stalledUpload(t, tenants)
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

func TestAClosedSocketIsLetOnOnlyWithinItsTenantsIntake(t *testing.T) {
	t.Parallel()
	program, ours, written := stalledUpload(t, nil)
	program.Close()
	raw, _ := ours.conn.SyscallConn()
	in := new(intake)
	w := &windowWatch{socket: ours, raw: raw, intake: in}
	now := time.Now()
	wait := func() {
		now = now.Add(maxShut)
		w.look(now)
	}
	in.add(maxIntake, maxIntake)
	for range 10 {
		wait()
	}
	if w.tries > 0 || w.extra > 0 {
		t.Fatal("the socket was enlarged beyond the bound")
	}

	in.add(easyIntake-maxIntake, maxIntake)
	awaitArrival(t, ours, w.received+1, wait)
	if n := bytesWaiting(raw); n >= written || w.extra == 0 {
		t.Errorf("the socket has taken %d of %d bytes, of which %d are counted", n, written, w.extra)
	}

	ours.conn.Close()
	if w.look(now) || in.bytes.Load() != easyIntake {
		t.Errorf("%d bytes are still counted for a socket that has gone", in.bytes.Load()-easyIntake)
	}
}
