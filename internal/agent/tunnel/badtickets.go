package tunnel

import (
	"crypto/sha256"
	"fmt"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// maxBadTickets is how many different tickets that cannot be verified a pool may give. Each costs the check of a signature.
const maxBadTickets = 64

var errBadTickets = &Error{BadToken, "its pool has given too many tickets that cannot be verified"}

// A badTicket is one that a pool has given, and that cannot be verified.
type badTicket struct {
	why      error
	reported bool // refuseMove has dealt with it.
}

// checkOrder is checkTicket with a bound on the work that bad tickets can cause.
func (p *pool) checkOrder(o Order) (coflow.Ticket, error) {
	digest := sha256.Sum256([]byte(o.Ticket))
	if bad := p.badTickets[digest]; bad != nil {
		return coflow.Ticket{}, bad.why
	}
	if len(p.badTickets) == maxBadTickets {
		return coflow.Ticket{}, errBadTickets
	}
	ticket, err := p.checkTicket(o.Ticket)
	if err != nil && err != errStandingExpired && WithCode(err).Code == BadToken {
		p.badTickets[digest] = &badTicket{why: err}
		if len(p.badTickets) == maxBadTickets {
			p.limiter.Refuse("closed a pool", p.control.RemoteAddr().String(), errBadTickets)
			p.hangUp(errBadTickets)
		}
	}
	return ticket, err
}

// refuseMove tells a coflow that a client may have written for it in vain. Only a ticket that was once genuine can do that,
// or anybody could fail any coflow.
func (p *pool) refuseMove(o Order, why error) {
	bad := p.badTickets[sha256.Sum256([]byte(o.Ticket))]
	if why == errBadTickets || bad != nil && bad.reported {
		return
	}
	if bad != nil {
		bad.reported = true
	}
	if ticket, genuine := p.node.Trust.WasGenuine(o.Ticket); genuine {
		p.agent.Break(ticket, fmt.Errorf("the agent refused to move a pooled connection there: %v", why))
	}
}
