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

// The client has read its whole answer, and has yet to park the connection. Only the link between the agents fails.
func TestAFailedDialFailsNoCoflowWhosePooledBytesWereAllRead(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "A71", Symptom: "is failed", Sometimes: true, Parallel: true}) {
		return
	}
	b := newPoolbed(t, 0)
	b.dial(1, b.coflow)
	time.Sleep(time.Second) // Both agents hear of the reads.
	mend := must(b.CutLinks())
	b.next(tunnel.Broken, 1, tunnel.PeerUnreachable)
	b.check(mend())
	b.expectCompletes(b.coflow)
}
