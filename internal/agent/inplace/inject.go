package inplace

import (
	"sync"

	"github.com/shufflefair/shufflefair/internal/agent/inplace/clamp"
)

// An injection is a packet by which the agent makes a connection notice a change. Each kind is one bit, so that a
// connection can wait for several.
type injection uint16

const (
	prompt                 injection = 1 << iota // A limit has risen.
	narrowSendWindow                             // The limit on sending has fallen.
	pingPeer                                     // The other host's kernel must answer.
	hurryAck                                     // The peer's TCP must not delay its ACK.
	advertiseReceiveWindow                       // The peer must hear of the receive window.
	repeatAck                                    // The peer may have missed the last ACK, or have lost its socket.
	endStream                                    // The peer has ended its stream, and its FIN cannot come.
	resetSocket                                  // The connection must end with an error.
	destroySocket                                // The connection ignores resets.
	undoBackoff                                  // TCP must not wait long to retransmit.
	retrySending                                 // This host's own queue may have refused a segment.
)

// An injector holds injections until the agent's lock is released, because TCP does its sending on the thread that injects
// an ACK. The goroutine that has held the lock then delivers them, so no other has to wake.
type injector struct {
	queue []*connection // Each is here at most once. The agent's lock guards it.

	delivering sync.RWMutex // Close waits for it.
}

func (c *connection) inject(n injection) {
	if c.pendingInjections == 0 {
		c.service.injector.queue = append(c.service.injector.queue, c)
	}
	c.pendingInjections |= n
}

// Stepped implements agent.InPlace.
func (s *Service) Stepped() (afterUnlock func()) {
	inject := s.takeInjections()
	if s.external == nil {
		return inject
	}
	serve := s.external.deal()
	switch {
	case serve == nil:
		return inject
	case inject == nil:
		return serve
	}
	return func() {
		inject()
		serve()
	}
}

func (s *Service) takeInjections() (deliverAll func()) {
	q := &s.injector
	if len(q.queue) == 0 {
		return nil
	}
	type delivery struct {
		conn *clamp.Conn
		kind injection
	}
	deliveries := make([]delivery, len(q.queue))
	for i, c := range q.queue {
		deliveries[i] = delivery{c.Conn, c.pendingInjections}
		c.pendingInjections = 0
	}
	clear(q.queue)
	q.queue = q.queue[:0]
	q.delivering.RLock()
	return func() {
		defer q.delivering.RUnlock()
		for _, d := range deliveries {
			deliver(d.conn, d.kind)
		}
	}
}

func deliver(c *clamp.Conn, n injection) {
	if n&advertiseReceiveWindow != 0 {
		c.Advertise()
	}
	if n&endStream != 0 {
		c.EndStream()
	}
	if n&repeatAck != 0 {
		c.RepeatAck()
	}
	switch {
	case n&resetSocket != 0:
		c.Abort()
	case n&(prompt|narrowSendWindow|pingPeer|hurryAck|retrySending) != 0:
		c.Prompt(clamp.Prompting{Narrow: n&narrowSendWindow != 0, Ping: n&pingPeer != 0, Ack: n&hurryAck != 0, Retry: n&retrySending != 0})
	}
	if n&undoBackoff != 0 {
		c.UndoBackoff()
	}
	if n&destroySocket != 0 {
		c.Destroy()
	}
}
