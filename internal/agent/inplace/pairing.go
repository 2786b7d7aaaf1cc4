package inplace

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// Two kernels hear each other once each has the other's key, which comes with a claim's first flow or signal, and a ping has been answered.
// The cores relay the signals of any other connection. On a new one that would be in vain: the other kernel ignores a signal that
// lacks its key, and the ping carries the first ask sooner than two agents can. So a connection passes for one whose signals get
// through until the answer is overdue, unless the last one with that host had none. The agent's lock guards all of this.

// pairingPatience is how long the first ask of a connection waits if a firewall drops its signals.
const pairingPatience = 20 * time.Millisecond

// A pairing is the time from a connection's first claim until its kernel has heard the other. The zero value is over.
type pairing struct {
	peer      coflow.Host
	overdueAt coflow.Time // It is Never until this host has the other's key.
	isAwaited bool        // Nothing is relayed meanwhile.
}

// beginPairing leaves out a connection that the kernel has held by itself. The floor may have opened its window unasked.
func (cl *claim) beginPairing() {
	c := cl.conn
	l := c.Lane(coflow.Ingress)
	isNew := l.TheirKey == 0 || cl.Promised && !c.InBand() // The kernel may have had an introduction just now.
	if isNew && l.FloorUntil == 0 && !cl.isUnclaimed() && !cl.Reserved {
		c.pairing = pairing{cl.Peer, coflow.Never, !c.service.deafPeers[cl.Peer]}
	}
}

func (c *connection) isPairing() bool { return c.pairing.isAwaited }

// greetPeer follows a new key. The kernel addresses its signals like the ACK that this causes.
func (c *connection) greetPeer(h header) {
	c.inject(advertiseReceiveWindow)
	if c.pairing.overdueAt != coflow.Never || !h.Ours { // The judge of a new pair could not answer yet, and will ping by itself.
		c.inject(pingPeer)
	}
}

func (c *connection) followPairing() {
	p := &c.pairing
	if p.overdueAt == coflow.Never && c.Lane(coflow.Ingress).TheirKey != 0 {
		p.overdueAt = c.service.locked.Now() + pairingPatience
	}
	switch {
	case p.overdueAt == 0:
	case c.InBand():
		delete(c.service.deafPeers, p.peer)
		*p = pairing{}
	case p.isAwaited && p.overdueAt != coflow.Never && c.hasCome(p.overdueAt):
		c.service.deafPeers[p.peer] = true
		p.isAwaited = false
	}
}
