package tunnel

import (
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

// T360. Each claim once dialled for itself, and so filled the queue that had made the host suspect.
func TestClaimsShareTheirDialsOfASuspectHost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var s suspects
		var dials atomic.Int64
		silent := func() error {
			dials.Add(1)
			time.Sleep(secondDial)
			return os.ErrDeadlineExceeded
		}
		if s.isDown("h", silent) || dials.Load() > 0 {
			t.Fatal("a host is suspect although no dial has failed")
		}
		var claims sync.WaitGroup
		for end := time.Now().Add(2 * silentFor); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
			s.add("h")
			claims.Go(func() {
				if !s.isDown("h", silent) {
					t.Error("a silent host is not down")
				}
			})
		}
		claims.Wait()
		if dials.Load() != 2 {
			t.Errorf("a thousand claims made %d dials", dials.Load())
		}

		// A host that refuses answers at once, and its agent may be back at the next claim.
		s.add("restarted")
		if !s.isDown("restarted", func() error { return syscall.ECONNREFUSED }) || s.isDown("restarted", func() error { return nil }) {
			t.Error("a host that answers was not dialled for each claim")
		}
	})
}
