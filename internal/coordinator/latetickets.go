package coordinator

import (
	"cmp"
	"errors"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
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

// doubtedTickets are from before the term, and were redeemed although silent hosts may know more of their counts.
// The quotas that were out at the term's start bound them.
type doubtedTickets struct{ ids sync.Map }

// lastActive returns the order of the newest such coflow that is active, or 0.
func (d *doubtedTickets) lastActive(r *registry.Registry) (last coflow.Arrival) {
	for id := range d.ids.Range {
		if c, _ := r.Get(registry.Caller{Admin: true}, id.(coflow.ID)); c.State == coflow.Active {
			last = max(last, c.Arrival.Or(c.ID))
		} else if c.State.Ended() {
			d.ids.Delete(id)
		}
	}
	return last
}

// askOfLateTicket does not wait. A ticket from before the term may have had a count under the last leader.
func (t *term) askOfLateTicket(ticket lateTicket, tenant coflow.Tenant, arrival coflow.Arrival, optional bool) {
	isCounted := func(c *inheritedCounts) bool { return c.have(tenant, arrival) }
	if arrival >= t.firstArrival || isCounted(t.inherited.Load()) {
		t.lateTickets.add(ticket, t.askOfLateTickets)
		return
	}
	go func() {
		err := t.awaitInherited(func(c *inheritedCounts) bool { return isCounted(c) || optional && t.lacksOnlySilentHosts(c, tenant) })
		if err != nil {
			ticket.proceed(0, err)
			return
		}
		if !isCounted(t.inherited.Load()) {
			t.doubted.ids.Store(ticket.id, nil)
		}
		t.lateTickets.add(ticket, t.askOfLateTickets)
	}()
}

// askOfLateTickets takes the planner's lock once for all. After a pause every ticket is late, and a queue of tens of
// thousands at that lock would make the next ones late too.
func (t *term) askOfLateTickets(tickets []lateTicket) {
	services, missed := make([]coflow.Bytes, len(tickets)), map[plan.Turnover][]coflow.MissedStart{}
	err := t.awaitInherited(func(c *inheritedCounts) bool { return c.heardLiving })
	if err == nil {
		t.withPlanner(func(p *plan.Planner, now coflow.Time) {
			for i, ticket := range tickets {
				services[i] = p.EarlyService(ticket.id)
				if _, listed := missed[ticket.turnover]; ticket.mayHaveMissed && !listed {
					missed[ticket.turnover] = p.MissedStarts(now, ticket.turnover)
				}
			}
		})
	}
	for i, ticket := range tickets {
		if ticket.mayHaveMissed {
			ticket.proceed(services[i], cmp.Or(err, missedStartsError(missed[ticket.turnover])))
		} else {
			ticket.proceed(services[i], err)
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
