package host

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/host/counts"
	"github.com/shufflefair/shufflefair/internal/sched/host/pace"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// lead runs the hosts under the leader's own leases, with a budget and a rate for marks, and makes its endings durable.
func (c *crowd) lead(span time.Duration, budget, rate uint32) (ended coflow.State) {
	for end := c.now + span; c.now < end; c.run(10 * ms) {
		for _, a := range c.hosts {
			c.leader.Hear(c.now, a.reports...)
			a.reports = nil
		}
		for _, start := range c.leader.Starts() {
			c.turnover++
			start.Number = c.turnover
			c.leader.Started(start)
		}
		for _, e := range c.leader.Endings() {
			ended = e.State
			c.leader.End(e.Coflow, e.State)
		}
		c.leader.Plan(c.now, func(l *wire.Lease) {
			l.MarkBudget, l.AckRate, l.AckRates = budget, rate, nil
			c.hosts[l.Host].Lease(c.now, l)
		})
		for _, p := range c.leader.Checkpoint() {
			c.saved.Merge(p)
		}
	}
	return ended
}

// newLedCrowd has a coflow that is admitted after the leader has heard both agents.
func newLedCrowd(t *testing.T, firstFlow coflow.FlowID) *crowd {
	c := &crowd{testNet: newTestNet(t, 2)}
	c.elect()
	c.lead(50*ms, 0, 0)
	c.leader.Admit(c.now, plan.Admission{Ticket: ticket, Turnover: c.turnover})
	c.open(firstFlow)
	return c
}

func (c *crowd) wantFinalCount(rounds int, exact bool) {
	c.t.Helper()
	if want := coflow.Bytes(rounds * crowdFlows * crowdBytes); c.saved.Service() != want || c.saved.Exact != exact {
		c.t.Errorf("the count is %d, and exact is %v; want %d and %v", c.saved.Service(), c.saved.Exact, want, exact)
	}
}

// abortBatches leaves only the sender knowing how far many attempts had come. It then delivers the flows of the seal.
func (c *crowd) abortBatches(batches int) {
	for batch := range coflow.FlowID(batches) {
		c.open((1 + batch) * crowdFlows)
		c.write()
	}
	c.replaceReceiver()
	c.open(0)
	c.write()
	c.finish(c.flows)
}

func TestAFinalCountHasTheMarksThatWaitedForTheirRate(t *testing.T) {
	const batches = 50
	c := &crowd{testNet: newTestNet(t, 2)}
	c.failOver()
	c.leaseAsAmongThousands()
	c.abortBatches(batches)
	c.leader.Seal(c.now, ticket.Coflow, coflow.Seal{Flows: coflow.FirstFlows(crowdFlows)})
	if state := c.lead(20*ms, 65, 500); state != coflow.Complete {
		t.Fatalf("it is %v while marks wait", state)
	}
	c.lead(5*time.Second, 65, 500)
	c.wantFinalCount(1+batches, false)
}

// The same, with no rate: the sender has more such marks than a report has room for.
func TestAFinalCountHasTheMarksThatDidNotFitAReport(t *testing.T) {
	testenv.Long(t)
	const batches = counts.PerReport/crowdFlows + 10
	c := &crowd{testNet: newTestNet(t, 2)}
	c.failOver()
	c.abortBatches(batches)
	c.hosts[0].reports, c.hosts[1].reports = nil, nil
	c.failOver()
	c.leader.Seal(c.now, ticket.Coflow, coflow.Seal{Flows: coflow.FirstFlows(crowdFlows)})
	if state := c.lead(3*time.Second, 0, 0); state != coflow.Complete {
		t.Fatalf("it is %v", state)
	}
	c.wantFinalCount(1+batches, false)
}

func TestAHostTellsItsLastCountsAfterACancellation(t *testing.T) {
	for name, story := range map[string]struct {
		budget uint32
		lost   time.Duration // for how long reports are lost after the end
		rounds int
		exact  bool
	}{
		"marks":                {0, 0, 1, true},
		"sums":                 {4, 0, 1, true},
		"marks that were lost": {0, time.Second, 1, true},
		"sums that were lost":  {4, time.Second, 1, true},
		"N110: marks of a coflow that it has forgotten": {0, linger + time.Second, 1, true},
		"N110: sums of one":                             {4, linger + time.Second, 1, true},
		"N110: marks after a long absence":              {0, 3 * counts.KeptFor, 1, false},
		"N110: sums after one":                          {4, 3 * counts.KeptFor, 1, false},
	} {
		for kind, firstFlow := range map[string]coflow.FlowID{"streams": 0, "tunnels": coflow.FirstTunnelFlow} {
			t.Run(name+" of "+kind, func(t *testing.T) {
				c := newLedCrowd(t, firstFlow)
				c.lead(Heartbeat, story.budget, 0)
				for _, out := range c.flows {
					c.hosts[0].Sender.Supply(c.now, out, crowdBytes, false)
				}
				c.run(pace.Gap / 5) // No report is made so soon.
				c.leader.End(ticket.Coflow, coflow.Cancelled)
				c.lead(10*ms, story.budget, 0)
				c.wantFinalCount(0, false)
				c.run(story.lost)
				c.hosts[0].reports, c.hosts[1].reports = nil, nil
				c.lead(2*time.Second, story.budget, 0)
				c.wantFinalCount(story.rounds, story.exact)
				for _, a := range c.hosts {
					if a.Counts.keeper.Len() > 0 || len(a.reporter.finalCounts) > 0 {
						c.t.Errorf("host %d has kept the count", a.id)
					}
				}
			})
		}
	}
}

// N30 and N32.
func TestACountThatBothEndsHaveLostStaysALowerBound(t *testing.T) {
	c := newLedCrowd(t, 0)
	c.write()
	c.lead(time.Second, 0, 0)
	c.write()
	c.breakLink(0, 1)
	for _, a := range c.hosts {
		a.reports = nil
		a.incarnation++
		a.start()
	}
	c.lead(time.Second, 0, 0)
	c.leader.End(ticket.Coflow, coflow.Cancelled)
	c.lead(2*time.Second, 0, 0)
	c.wantFinalCount(1, false)
}
