package tunnel

import (
	"bytes"
	"maps"

	"github.com/shufflefair/shufflefair/internal/auth/trust"
)

const (
	// ordersRoom is what the agent's socket should hold of a pool's orders: a move and a park for each of defaultMaxTunnels.
	ordersRoom = 3 << 20
	// shortestTicket is less than the length of any.
	shortestTicket = 64
)

// lookAhead holds each coflow that a pool's waiting orders name, until they have been applied. It reports whether that
// covers all orders before a position, so that no other seal need wait for them.
func (p *pool) lookAhead(due int64) bool {
	p.lookingAhead.Lock()
	defer p.lookingAhead.Unlock()
	if p.lookedTo >= due {
		return true
	}
	if !p.orders.hasApplied(p.opaqueTo) {
		return false
	}
	lines, end, whole := p.orders.peek(p.lookedTo, due)
	if !p.holdNamed(lines) {
		p.opaqueTo = end
		return false
	}
	p.lookedTo = end
	return whole
}

// holdNamed takes every long string for a ticket, which is far quicker than decoding. It gives up on what only the
// orders' turn can settle: an escape, and a bad ticket that may raise a doubt.
func (p *pool) holdNamed(lines []byte) bool {
	if bytes.ContainsRune(lines, '\\') {
		return false
	}
	p.mu.Lock()
	maps.Copy(p.named, p.tenants)
	p.mu.Unlock()
	seen, bad := map[string]bool{}, 0
	for field := range bytes.SplitSeq(lines, []byte{'"'}) {
		if len(field) < shortestTicket || seen[string(field)] {
			continue
		}
		text := string(field)
		claimed, malformed := trust.ReadTicket(text)
		if malformed != nil {
			continue
		}
		seen[text] = true
		if ticket, genuine := p.node.Trust.WasGenuine(text); genuine {
			p.named[ticket.Tenant] = ticket
			p.orders.onceApplied(p.agent.AwaitOrder(ticket))
			continue
		}
		bad++
		if _, own := p.named[claimed.Tenant]; own || bad == maxBadTickets {
			return false
		}
	}
	return true
}
