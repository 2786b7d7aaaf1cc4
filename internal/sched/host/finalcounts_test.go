package host

import (
	"fmt"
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
		if parts := c.leader.Checkpoint(); !c.logStalls {
			for _, p := range parts {
				c.saved.Merge(p)
			}
			c.leader.Saved(c.now, c.leader.LastCheckpoint())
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
				c.wantNothingKept()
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

// lateFlows are those of a coflow that ends before its hosts have told of them.
var lateFlows = map[string]coflow.FlowID{"streams": 0, "tunnels": coflow.FirstTunnelFlow}

// The coflow ends in its seal's own entry. The log then takes nothing for a long time, and the leader dies.
func TestHostsKeepAnEndedCoflowsCountsUntilTheLogHasThem(t *testing.T) {
	for kind, firstFlow := range lateFlows {
		t.Run(kind, func(t *testing.T) {
			c := newLedCrowd(t, firstFlow)
			c.lead(Heartbeat, 0, 0)
			c.logStalls = true
			c.write()
			c.leader.End(ticket.Coflow, coflow.Cancelled)
			c.lead(3*counts.KeptFor, 0, 0)
			c.wantFinalCount(0, false)
			c.logStalls = false
			c.inheritEnded()
			c.lead(3*time.Second, 0, 0)
			c.wantFinalCount(1, false)
			c.wantNothingKept()
		})
	}
}

// inheritEnded elects a leader that knows only what the log has of the coflow, which is complete.
func (c *crowd) inheritEnded() {
	c.logged = coflow.Complete
	c.elect()
	if !c.saved.Settled {
		c.leader.Admit(c.now, plan.Admission{Ticket: ticket, Progress: c.saved.Clone(), Inherited: true, Ended: true})
	}
	for _, a := range c.hosts {
		a.LeaderChanged(c.now)
	}
}

func (c *crowd) wantNothingKept() {
	c.t.Helper()
	for _, a := range c.hosts {
		if a.Counts.keeper.Len() > 0 || len(a.Coflows.finalCounts) > 0 {
			c.t.Errorf("host %d has kept the count", a.id)
		}
	}
}

// The two ends hear of the end at different times, and move bytes in between.
func TestFlowsThatOutliveTheirCoflowAreCountedOnceAndNotExactlyUntilTheyEnd(t *testing.T) {
	for kind, firstFlow := range lateFlows {
		for _, failsOver := range []bool{false, true} {
			t.Run(fmt.Sprint(kind, ", with a failover: ", failsOver), func(t *testing.T) {
				const rounds = 150
				c := newLedCrowd(t, firstFlow)
				c.lead(Heartbeat, 0, 0)
				c.leader.End(ticket.Coflow, coflow.Complete)
				for round := range rounds {
					c.write()
					c.lead(100*ms, 0, 0)
					if failsOver && round == rounds/2 {
						c.inheritEnded()
					}
					if c.saved.Settled {
						t.Fatalf("its count of %d is settled while its flows run", c.saved.Service())
					}
				}
				c.finish(c.flows)
				c.lead(3*time.Second, 0, 0)
				c.wantFinalCount(rounds, !failsOver)
				c.wantNothingKept()
				if c.billed() != 0 {
					t.Errorf("%d bytes are billed as well", c.billed())
				}
			})
		}
	}
}

// RG1. The hosts know of the end or have never heard of the coflow, so the first bytes move before the leader's answer.
func TestARetryAfterACountHasSettledIsBilledOnce(t *testing.T) {
	for name, restarts := range map[string][]coflow.Host{"both know": nil, "the sender knows": {1}, "the receiver knows": {0}, "neither knows": {0, 1}} {
		t.Run(name, func(t *testing.T) {
			c := newLedCrowd(t, 0)
			c.write()
			c.finish(c.flows)
			c.leader.End(ticket.Coflow, coflow.Complete)
			c.lead(3*time.Second, 0, 0)
			c.wantFinalCount(1, true)
			for _, h := range restarts {
				c.breakLink(0, 1)
				c.hosts[h].incarnation++
				c.hosts[h].start()
			}
			c.lead(time.Second, 0, 0)
			c.flow(retry, 0, 1, coflow.MB, coflow.MB)
			c.lead(time.Second, 0, 0)
			c.finish(nil)
			c.lead(3*time.Second, 0, 0)
			c.wantEnd(1, retry, nil)
			if c.billed() != coflow.MB || c.saved.Service() != crowdFlows*crowdBytes || !c.saved.Outrun {
				t.Errorf("%d bytes are billed, and the log has %+v", c.billed(), c.saved)
			}
			c.wantNothingKept()
		})
	}
}

// N113. Both hosts of a coflow are cut off from before its registration until after its job has given the word.
func TestTheBytesOfACoflowThatBeganAfterItsHostsLeftReachTheLedger(t *testing.T) {
	for name, failsOver := range map[string]bool{"under one leader": false, "under the next": true} {
		t.Run(name, func(t *testing.T) {
			c := &crowd{testNet: newTestNet(t, 2)}
			c.elect()
			c.lead(time.Second, 0, 0)
			c.leadNobody(10 * time.Second)
			c.leader.Admit(c.now, plan.Admission{Ticket: ticket, Turnover: c.turnover})
			c.open(0)
			c.write()
			c.leadNobody(5 * time.Second)
			c.finish(c.flows)
			c.leader.End(ticket.Coflow, coflow.Complete)
			c.leadNobody(5 * time.Second)
			if failsOver {
				c.inheritEnded()
			}
			c.lead(5*time.Second, 0, 0)
			if got, want := c.saved.Service()+c.billed(), coflow.Bytes(crowdFlows*crowdBytes); got != want || len(c.hosts[1].finished) != crowdFlows {
				t.Errorf("%d flows have arrived, and the ledger has %d bytes of %d", len(c.hosts[1].finished), got, want)
			}
		})
	}
}

// leadNobody is like lead, while no report or lease gets through.
func (c *crowd) leadNobody(span time.Duration) {
	for end := c.now + span; c.now < end; c.run(10 * ms) {
		c.leader.Plan(c.now, func(*wire.Lease) {})
		for _, p := range c.leader.Checkpoint() {
			c.saved.Merge(p)
		}
		c.leader.Saved(c.now, c.leader.LastCheckpoint())
	}
	for _, a := range c.hosts {
		a.reports = nil
	}
}

// billed returns what all hosts have billed after the coflow's end.
func (c *crowd) billed() (n coflow.Bytes) {
	for _, a := range c.hosts {
		n += a.billedLate()
	}
	return n
}
