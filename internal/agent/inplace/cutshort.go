package inplace

import (
	"fmt"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// A coflow that is cut short resets the connections that it claims. Only a claim's judge knows whether it still does, since the
// judge answers a release or a move alone. So the other host goes on holding the connection, and asks. Its question is a flow,
// which the judge always refuses: with ErrCutShort if the connection must be reset. While the judge is away, the floor applies.
//
// The agent's lock guards all of this. See journal/bugs/in-place/a-cancel-reset-released-connections.md.

// questionTicket carries that flow, which the ended coflow's own ticket no longer can.
var questionTicket = coflow.Source{Tenant: noTenant.Tenant}.Ticket(noTenant.Weight)

// endWithCoflow follows the news that the coflow of a program's claim has been cut short.
func (cl *claim) endWithCoflow() {
	c := cl.conn
	switch {
	case cl.closed:
		cl.abort(nil)
	case cl.decidesReset():
		c.mustReset, c.resetsPeer = true, true
		cl.awaitsReset = cl.isAnswered() && cl.sender != nil
		if !cl.awaitsReset {
			cl.abort(nil)
		}
	case cl.sender == nil:
		cl.awaitsReset, cl.sender = true, &sender{claim: cl, stage: finished}
	default:
		cl.awaitsReset, cl.sender.reopenAt = true, 0
	}
}

// decidesReset reports whether this host knows that a claim is current if it seems so. A reserved one is never released.
func (cl *claim) decidesReset() bool { return cl.Ours || cl.Reserved }

func (cl *claim) asksJudge() bool { return cl.awaitsReset && !cl.decidesReset() }

// answerQuestion returns the refusal of a flow that asks about a claim, which is nil if this host no longer has it.
func (s *Service) answerQuestion(cl *claim) error {
	if cl != nil && cl.Ours {
		defer cl.conn.update()
		cl.endWithCoflow() // This host may have yet to hear from the leader.
		if cl.conn.mustReset {
			return ErrCutShort
		}
	}
	return fmt.Errorf("%w: its claim is over on %s", ErrBroken, s.node.Self.Name)
}
