package inplace_test

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// ZK2. Each would otherwise keep its slot, and count against its tenant's limit, for a minute.
func TestClosedConnectionsWaitForNoAbsentAgent(t *testing.T) {
	testenv.Long(t)
	const connections, size = 20, 100
	b := newTestbed(t, intercepting(2))
	older := b.connect(0, 1)
	b.exchange(older, size)
	b.inject(fault.KillAgent, 1)
	older.close()
	for range connections {
		p := b.connect(0, 1)
		b.exchange(p, size)
		p.close()
	}
	waitedFrom := time.Now()
	b.eventually("the agent has forgotten them", func() bool { return b.metric(0, "in_place_connections") == "0" })
	if waited := time.Since(waitedFrom); waited > 30*time.Second {
		t.Errorf("that took %v, as if it had waited for the other agent", waited)
	}
	b.expectUsage((1+connections)*2*size, time.Minute)
}
