package coordinator

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
)

// lateAfter is the age from which a ticket is registered with its count. A younger one has nothing that a failover must keep, not even one
// that has just happened. So it does not wait for the planner, which a new leader keeps busy with every host's full report.
const lateAfter = 500 * time.Millisecond

// A lateTicket is a provisional one that cannot be redeemed until the planner has been asked about it.
type lateTicket struct {
	id coflow.ID
	// proceed gets what the ticket's flows have moved, so that no answer about its coflow shows less.
	proceed func(coflow.Bytes)
}

// askOfLateTickets takes the planner's lock once for all. After a pause every ticket is late, and a queue of tens of
// thousands at that lock would make the next ones late too.
func (t *term) askOfLateTickets(tickets []lateTicket) {
	services := make([]coflow.Bytes, len(tickets))
	t.withPlanner(func(p *plan.Planner, _ coflow.Time) {
		for i, ticket := range tickets {
			services[i] = p.EarlyService(ticket.id)
		}
	})
	for i, ticket := range tickets {
		ticket.proceed(services[i])
	}
}
