package control

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// ackHold is longer than the wait for a plan. It is under the 40 ms after which the kernel acknowledges by itself, and stops holding
// that connection's acknowledgements back.
const ackHold = 20 * time.Millisecond

// heldAcks are TCP's acknowledgements of what agents have sent. Each waits for a lease that could carry it for nothing.
// They belong to a shard's reader, which sets no timer for them: a member that hears little leaves them to the kernel.
type heldAcks []heldAck // the oldest first

type heldAck struct {
	agent *agentConn
	since coflow.Time // It is void unless this is the agent's ackHeldAt.
}

// hold follows each read. It holds only one for an agent, since TCP stalls a sender that gets none.
func (h *heldAcks) hold(now coflow.Time, a *agentConn) {
	if a.lacksAck() {
		a.acknowledge()
		return
	}
	a.ackHeldAt = now
	*h = append(*h, heldAck{a, now})
}

// release sends those that have waited in vain.
func (h *heldAcks) release(now coflow.Time) {
	for ; len(*h) > 0 && now-(*h)[0].since >= ackHold; *h = (*h)[1:] {
		if held := &(*h)[0]; held.since == held.agent.ackHeldAt && held.agent.lacksAck() {
			held.agent.acknowledge()
		}
		(*h)[0].agent = nil
	}
}

func (a *agentConn) lacksAck() bool { return a.ackHeldAt > coflow.Time(a.leasedAt.Load()) }

func (a *agentConn) acknowledge() {
	a.ackHeldAt = 0
	a.socket.acknowledge()
}
