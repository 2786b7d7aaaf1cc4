package tunnel

import (
	"bytes"
	"encoding/json"
	"slices"

	"github.com/shufflefair/shufflefair/internal/agent"
	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/coflow"
)

const (
	// These bound what a lease waits for, whatever one tenant's pools hold.
	maxBytesScouted, maxTicketsRefused = 256 << 10, 16
	// shortestMove is less than the length of any ticket.
	shortestMove = 100
)

// A scout looks through the unread orders of one tenant's pools, before one lease, for moves to other tenants. Such a move
// may be refused, but its program may have written by then, so its coflow must not complete first.
type scout struct {
	agent                   *agent.Agent
	bytesLeft, refusalsLeft int
}

// addTenants adds to a pool's tenants those for which an unread move has a good ticket.
func (s *scout) addTenants(tenants []coflow.Tenant, orders *orderReader) []coflow.Tenant {
	if s.bytesLeft <= 0 {
		return tenants
	}
	text := orders.lookAhead(s.bytesLeft)
	s.bytesLeft -= len(text)
	for line := range bytes.Lines(text) {
		var o Order
		if len(line) < shortestMove || json.NewDecoder(bytes.NewReader(line)).Decode(&o) != nil || o.Op != OpMove {
			continue
		}
		claimed, err := trust.ReadTicket(o.Ticket)
		switch {
		case err != nil || slices.Contains(tenants, claimed.Tenant) || s.refusalsLeft == 0:
		case s.agent.MayDelaySeals(o.Ticket):
			tenants = append(tenants, claimed.Tenant)
		default:
			s.refusalsLeft--
		}
	}
	return tenants
}
