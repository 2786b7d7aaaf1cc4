package host

import (
	"fmt"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// maxClosed bounds each of the two generations of closedCoflows.
const maxClosed = 50_000

var errRevoked = fmt.Errorf("%w: its tenant has been removed, or the token behind its ticket revoked", ErrAborted)

// Revoke fails the flows that were opened with tickets which no longer give access.
func (h *Host) Revoke(now coflow.Time, revoked func(coflow.Ticket) bool) {
	chosen := func(f *flow) bool {
		ticket := f.coflow.ticket
		ticket.Token = f.token
		return f.coflow.ticketed && revoked(ticket)
	}
	h.outbound.each(func(out *Outbound) {
		if chosen(&out.flow) {
			h.failOutbound(now, out, errRevoked)
		}
	})
	h.inbound.each(func(in *Inbound) {
		if chosen(&in.flow) {
			h.failInbound(now, in, errRevoked)
		}
	})
}

// closedCoflows remembers the coflows that the host has forgotten and that did not complete, since their tickets outlast
// them. It has two generations, the newer first.
type closedCoflows [2]map[coflow.ID]coflow.State

func (c *closedCoflows) add(id coflow.ID, state coflow.State) {
	if state.Finished() { // A late retry is still let in, and the leader ends it if need be.
		return
	}
	if c[0] == nil || len(c[0]) >= maxClosed {
		*c = closedCoflows{{}, c[0]}
	}
	c[0][id] = state
}

// stateOf returns Unknown for a coflow that is not among them.
func (c *closedCoflows) stateOf(id coflow.ID) coflow.State { return max(c[0][id], c[1][id]) }
