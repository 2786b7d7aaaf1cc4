package coordinator

import (
	"errors"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// lateAfter is the age from which a ticket of this term is registered with its count. A younger one has nothing that a failover must keep.
const lateAfter = 500 * time.Millisecond

// A lateTicket is a provisional one that cannot be redeemed until the planner has been asked about it.
type lateTicket struct {
	id            coflow.ID
	turnover      plan.Turnover
	mayHaveMissed bool // some agents' starts
	// proceed gets what the ticket's flows have moved, so that no answer about its coflow shows less.
	proceed func(coflow.Bytes, error)
}

// askOfLateTickets takes the planner's lock once for all. After a pause every ticket is late, and a queue of tens of
// thousands at that lock would make the next ones late too.
func (t *term) askOfLateTickets(tickets []lateTicket) {
	services, missed := make([]coflow.Bytes, len(tickets)), map[plan.Turnover][]coflow.MissedStart{}
	t.withPlanner(func(p *plan.Planner, now coflow.Time) {
		for i, ticket := range tickets {
			services[i] = p.EarlyService(ticket.id)
			if _, listed := missed[ticket.turnover]; ticket.mayHaveMissed && !listed {
				missed[ticket.turnover] = p.MissedStarts(now, ticket.turnover)
			}
		}
	})
	for i, ticket := range tickets {
		if ticket.mayHaveMissed {
			ticket.proceed(services[i], missedStartsError(missed[ticket.turnover]))
		} else {
			ticket.proceed(services[i], nil)
		}
	}
}

// missedStartsError lists the starts which a ticket's home has missed, if any. Only the ticket's holder can tell which of them
// came before it, since a request may be delayed for any time.
func missedStartsError(starts []coflow.MissedStart) error {
	if len(starts) == 0 {
		return nil
	}
	missed := new(apiv1.MissedStarts)
	for _, s := range starts {
		missed.Starts = append(missed.Starts, &apiv1.MissedStart{Turnover: s.Turnover, Uptime: durationpb.New(s.Uptime)})
	}
	return detailed(connect.CodeAborted, errors.New("the ticket's home has missed the starts of some agents"), missed)
}
