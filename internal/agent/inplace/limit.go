package inplace

import (
	"fmt"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// A tenant's limit is on its open connections. A closed claim can outlast its connection by a minute if the other agent is away,
// so those have a bound of their own, which refuses only programs' claims and never resets a connection.

const (
	// maxPerTenant keeps one tenant from filling the kernel's table.
	maxPerTenant = 8192
	// maxClosedPerTenant does the same for claims that wait for their readers, or for the other host.
	maxClosedPerTenant = 8192
)

// A claimTally counts one tenant's claims on this host. The agent's lock guards it.
type claimTally struct{ open, closed int }

// checkRoom returns the reason why a tenant may not have another claim, or nil.
func (s *Service) checkRoom(tenant coflow.Tenant, m membership) error {
	switch n := s.claims[tenant]; {
	case n.open >= maxPerTenant:
		return fmt.Errorf("%w: the tenant has %d on %s; close some connections", ErrFull, maxPerTenant, s.node.Self.Name)
	case n.closed >= maxClosedPerTenant && !m.isUnclaimed():
		return fmt.Errorf("%w: %d of the tenant's on %s wait for their readers, or for other agents; try again later", ErrFull, n.closed, s.node.Self.Name)
	}
	return nil
}

// tally adds n to the count that the claim is in.
func (cl *claim) tally(n int) {
	claims := cl.conn.service.claims
	t := claims[cl.ticket.Tenant]
	if cl.closed {
		t.closed += n
	} else {
		t.open += n
	}
	claims[cl.ticket.Tenant] = t
}

func (cl *claim) setClosed(closed bool) {
	cl.tally(-1)
	cl.closed = closed
	cl.tally(1)
}

// outstaysItsSocket reports whether a claim whose socket has ended would wait for an absent agent although nothing is at stake.
// It would keep its slot meanwhile, and short connections would soon fill the kernel's table.
func (cl *claim) outstaysItsSocket() bool {
	return cl.isUnclaimed() && cl.Ours && (!cl.Established || !cl.conn.service.locked.Linked(cl.Peer))
}
