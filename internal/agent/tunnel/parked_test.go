package tunnel_test

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// Both programs have read all their bytes, and the connection is parked. But its agents cannot tell each other so before
// the entrance's is killed.
func TestAConnectionThatWasParkedInACutFailsNothingWhenItsAgentDies(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "A70", Symptom: "is failed", Sometimes: true, Parallel: true}) {
		return
	}
	b := newPoolbed(t, 0)
	b.dial(1, b.coflow) // It exchanges a byte each way.
	mend := must(b.CutLinks())
	b.orderAt(tunnel.OpPark, client.Coflow{}, 1)
	time.Sleep(2 * time.Second)
	b.restart(0)
	b.check(mend())
	b.expectCompletes(b.coflow)
}
