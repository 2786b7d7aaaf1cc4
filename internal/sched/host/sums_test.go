package host

import (
	"maps"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/host/quota"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
)

const (
	crowdFlows = 40
	crowdBytes = 1000 // each flow's, in each round
)

// A crowd has host 0 send host 1 more flows than their budget for marks. A leader hears both.
type crowd struct {
	*testNet
	terms     uint64
	logged    coflow.State // the coflow's, once a later leader is to know that it has ended
	logStalls bool         // No checkpoint of lead is saved.
	leader    *plan.Planner
	saved     plan.Progress
	turnover  plan.Turnover
	flows     []*Outbound
	written   coflow.Bytes
	marksTold int
}

func newCrowd(t *testing.T, firstFlow coflow.FlowID) *crowd {
	c := &crowd{testNet: newTestNet(t, 2)}
	c.failOver()
	for _, a := range c.hosts {
		c.limit(a, ticket.Turnover)
	}
	c.open(firstFlow)
	return c
}

// finish ends flows well.
func (c *crowd) finish(flows []*Outbound) {
	for _, out := range flows {
		c.hosts[0].Sender.Supply(c.now, out, c.written, true)
	}
	c.run(10 * ms)
	for _, in := range c.hosts[1].finished {
		c.hosts[1].Receiver.Confirm(c.now, in)
	}
	c.run(10 * ms)
}

func (c *crowd) limit(a *testHost, start uint32) {
	a.leases++ // A gap brings a full report.
	a.lease(func(l *wire.Lease) { l.MarkBudget, l.Start = 4, start })
}

func (c *crowd) open(firstFlow coflow.FlowID) {
	c.flows, c.written = nil, 0
	for i := range coflow.FlowID(crowdFlows) {
		key := numbered(firstFlow + i)
		out, err := c.hosts[0].Sender.Open(c.now, ticket, key, 1, 0, "")
		if err == nil {
			_, err = c.hosts[1].Receiver.Attach(c.now, ticket, key, 0, coflow.GB)
		}
		if err != nil {
			c.t.Fatal(err)
		}
		c.flows = append(c.flows, out)
	}
}

func (c *crowd) elect() {
	c.terms++
	c.leader = plan.New(c.now, plan.Config{Term: 2 + c.terms, StateOf: func(coflow.ID) coflow.State { return c.logged }})
	c.leader.Configure(c.now, plan.Cluster{Settings: coflow.DefaultSettings(), Hosts: map[coflow.Host]coflow.Rate{0: port, 1: port}})
	for _, a := range c.hosts { // A host gets no lease until some start of it is in the log.
		c.turnover++
		c.leader.Started(plan.Start{Host: a.id, Incarnation: a.incarnation, Number: c.turnover})
	}
}

func (c *crowd) failOver() {
	c.elect()
	c.leader.Admit(c.now, plan.Admission{Ticket: ticket, Progress: c.saved, Inherited: true})
	for _, a := range c.hosts {
		a.LeaderChanged(c.now)
	}
}

func (c *crowd) write() {
	c.written += crowdBytes
	for _, out := range c.flows {
		c.hosts[0].Sender.Supply(c.now, out, c.written, false)
	}
	c.run(20 * ms)
}

// wantRounds checks the saved count after the time that a failover may roll back.
func (c *crowd) wantRounds(rounds coflow.Bytes) {
	c.t.Helper()
	c.run(time.Second / 2)
	for _, a := range c.hosts {
		for _, r := range a.reports {
			c.marksTold += len(r.Marks)
		}
		c.leader.Hear(c.now, a.reports...)
		a.reports = nil
	}
	for range 20 {
		for _, p := range c.leader.Checkpoint() {
			c.saved.Merge(p)
		}
	}
	if got, want := c.saved.Service(), rounds*crowdFlows*crowdBytes; got != want {
		c.t.Fatalf("the count is %d, want %d", got, want)
	}
}

// replaceReceiver starts an agent with an empty disk, whose readers are gone.
func (c *crowd) replaceReceiver() {
	c.breakLink(0, 1)
	a := c.hosts[1]
	a.reports = nil
	a.incarnation++
	a.start()
	c.limit(a, ticket.Turnover+1)
}

func forStreamsAndTunnels(t *testing.T, test func(*crowd, coflow.FlowID)) {
	for name, first := range map[string]coflow.FlowID{"streams": 0, "tunnels": coflow.FirstTunnelFlow} {
		t.Run(name, func(t *testing.T) { test(newCrowd(t, first), first) })
	}
}

func TestWhatACrowdedHostTellsDoesNotGrowWithItsFlows(t *testing.T) {
	forStreamsAndTunnels(t, func(c *crowd, _ coflow.FlowID) {
		const rounds = 6
		for round := range coflow.Bytes(rounds) {
			c.write()
			c.wantRounds(round + 1)
			if round%2 == 0 {
				c.failOver()
			}
		}
		if c.marksTold > 3*rounds || len(c.saved.Marks) > 0 {
			c.t.Errorf("%d marks and sums were told, and %d marks are saved", c.marksTold, len(c.saved.Marks))
		}
	})
}

func TestSendersTellWithheldMarksOnceTheirReceiverIsGone(t *testing.T) {
	forStreamsAndTunnels(t, func(c *crowd, first coflow.FlowID) {
		c.write()
		c.wantRounds(1)
		c.write()
		c.replaceReceiver()
		c.wantRounds(2)

		// The next agent's sum starts from nothing, and its bytes count on top of the others.
		c.failOver()
		c.open(first + crowdFlows)
		c.write()
		c.wantRounds(3)
	})
}

func TestSendersTellWithheldMarksOnceTheirReceiverIsSilent(t *testing.T) {
	forStreamsAndTunnels(t, func(c *crowd, _ coflow.FlowID) {
		c.write()
		c.wantRounds(1)
		c.write()
		sender := c.hosts[0]
		c.hosts[1].paused = true
		c.hosts[1].reports = nil
		for range 60 {
			c.run(10 * ms)
			c.leader.Hear(c.now, sender.reports...)
			sender.reports = nil
			c.leader.Plan(c.now, func(l *wire.Lease) {
				if l.Host == sender.id {
					sender.lease(func(to *wire.Lease) { to.MarkBudget, to.Missing = 4, l.Missing })
				}
			})
		}
		c.hosts[0].paused = true
		c.wantRounds(2)
	})
}

func TestAReceiverTellsWithheldMarksOnceTheirSenderIsGone(t *testing.T) {
	forStreamsAndTunnels(t, func(c *crowd, first coflow.FlowID) {
		c.write()
		c.breakLink(0, 1)
		c.hosts[0].incarnation++
		c.hosts[0].start()
		c.wantRounds(1)
		c.replaceReceiver()
		c.open(first + crowdFlows)
		c.write()
		c.wantRounds(2)
	})
}

func TestFinishedFlowsCountOnceBesideASum(t *testing.T) {
	forStreamsAndTunnels(t, func(c *crowd, _ coflow.FlowID) {
		c.write()
		c.wantRounds(1)
		c.finish(c.flows[:crowdFlows/2])
		c.flows = c.flows[crowdFlows/2:]
		for rounds := range coflow.Bytes(3) {
			c.wantRounds(1 + rounds)
			c.failOver()
			c.write()
			c.write()
		}
	})
}

func TestASumStandsInForTheMarksOfConnectionsInPlace(t *testing.T) {
	for side := range coflow.Side(2) {
		c := newCrowd(t, 0)
		c.run(20 * ms)
		opener := c.hosts[1]
		var numbers [crowdFlows]coflow.FlowID
		for i := range numbers {
			numbers[i] = opener.Counts.NewNumber(c.now, ticket)
		}
		for round := coflow.Bytes(1); round <= 3; round++ {
			for i, number := range numbers {
				mark := InPlaceMark{Number: number, Side: side, Bytes: round * crowdBytes, Final: round == 3 && i%2 == 0}
				opener.Counts.MovedInPlace(c.now, ticket, mark, crowdBytes)
			}
			c.wantRounds(round)
		}
		if c.marksTold != 3+crowdFlows/2 {
			t.Errorf("%v: %d marks and sums were told, want three sums and the final marks", side, c.marksTold)
		}
	}
}

// XE1. An agent of protocol 14 has told what it had received in place as a part of its host's sum.
func TestAnUploadThatBeganUnderProtocol14IsNotAddedToItsReceiversSum(t *testing.T) {
	for _, standsIn := range []bool{false, true} {
		c := newCrowd(t, 0)
		c.run(20 * ms)
		sender, receiver := c.hosts[0], c.hosts[1]
		var numbers [crowdFlows]coflow.FlowID
		for i := range numbers {
			numbers[i] = sender.Counts.NewNumber(c.now, ticket)
			receiver.Counts.MovedInPlace(c.now, ticket, InPlaceMark{Number: numbers[i], Side: coflow.Ingress, Bytes: crowdBytes}, crowdBytes)
		}
		c.wantRounds(1)
		for round := coflow.Bytes(2); round <= 3; round++ {
			for _, number := range numbers {
				mark := InPlaceMark{Number: number, Side: coflow.Egress, Bytes: round * crowdBytes, StandsIn: standsIn, IsFormer: true}
				if standsIn {
					receiver.Counts.MovedInPlace(c.now, ticket, mark, 0)
				} else {
					mark.Peer = 1
					sender.Counts.MovedInPlace(c.now, ticket, mark, crowdBytes)
				}
			}
			c.wantRounds(round)
		}
	}
}

func TestTunnelsToAnUnheardExitCountByTheirCrowdedEntrancesSum(t *testing.T) {
	c := newCrowd(t, coflow.FirstTunnelFlow)
	c.write()
	c.finish(c.flows[:crowdFlows/2])
	c.hosts[1].paused = true
	c.hosts[1].reports = nil
	c.wantRounds(1)
	c.hosts[1].paused = false
	c.failOver()
	c.wantRounds(1)
}

// An agent forgets only the marks that it has told.
func TestTheMarksOfEndedConnectionsInPlaceAreNotWithheld(t *testing.T) {
	c := newCrowd(t, coflow.FirstTunnelFlow)
	c.run(20 * ms)
	receiver := c.hosts[1]
	for range c.flows {
		mark := InPlaceMark{Number: receiver.Counts.NewNumber(c.now, ticket), Side: coflow.Ingress, Bytes: crowdBytes}
		receiver.Counts.MovedInPlace(c.now, ticket, mark, crowdBytes)
		mark.Final = true
		receiver.Counts.MovedInPlace(c.now, ticket, mark, 0)
	}
	c.finish(c.flows)
	c.wantRounds(1)
	if left := receiver.Counts.keeper.Untold(); left > 0 {
		t.Errorf("%d marks are withheld for good", left)
	}
}

// N33.
func TestARestartedReceiverTellsNoMoreThanAnother(t *testing.T) {
	c := newCrowd(t, 0)
	c.replaceReceiver()
	c.open(crowdFlows)
	const rounds = 6
	for round := range coflow.Bytes(rounds) {
		c.write()
		c.wantRounds(round + 1)
	}
	if c.marksTold > 2*crowdFlows+3*rounds {
		t.Errorf("%d marks and sums were told", c.marksTold)
	}
}

// Half of the first agent's flows end before it dies. The others go on under each of its successors.
func TestSubtotalsKeepACountExactThroughRestartsAndFailovers(t *testing.T) {
	rapid.Check(t, func(rt *rapid.T) {
		c := newCrowd(t, 0)
		c.write()
		c.finish(c.flows[:crowdFlows/2])
		c.flows = c.flows[crowdFlows/2:]
		for rounds, event := range rapid.SliceOfN(rapid.SampledFrom([]string{"restart", "failover", "calm"}), 5, 5).Draw(rt, "events") {
			c.write()
			switch event {
			case "restart":
				c.replaceReceiver()
				for _, out := range c.flows {
					in, err := c.hosts[1].Receiver.Attach(c.now, ticket, out.Key, c.written, coflow.GB)
					if err != nil {
						t.Fatal(err)
					}
					c.hosts[1].Counts.Proven(in)
				}
			case "failover":
				c.failOver()
			}
			c.write()
			c.wantRounds(coflow.Bytes(2 + rounds))
		}
		for rounds := range coflow.Bytes(2) {
			c.marksTold = 0
			c.write()
			c.write()
			c.wantRounds(7 + rounds)
		}
		if c.marksTold > 3 {
			t.Errorf("%d marks and sums were told in a calm round", c.marksTold)
		}
	})
}

// Neither of the entrance's sums has both ways.
func TestATallyHasWhatItsTunnelsCarriedBothWays(t *testing.T) {
	c := newCrowd(t, coflow.FirstTunnelFlow)
	entrance, exit := c.hosts[0], c.hosts[1]
	counted := [...]*Connection{entrance.Connections.Open(c.now, ticket), exit.Connections.Open(c.now, ticket)}
	entrance.Connections.Begin(c.now, counted[0])
	exit.Connections.Begin(c.now, counted[1])
	key := numbered(coflow.FirstTunnelFlow + crowdFlows)
	answer, err := exit.Sender.Open(c.now, ticket, key, 0, 0, Back+" 1")
	if err == nil {
		_, err = entrance.Receiver.Attach(c.now, ticket, key, 0, coflow.GB)
	}
	if err != nil {
		t.Fatal(err)
	}
	exit.Sender.Supply(c.now, answer, crowdFlows*crowdBytes, false)
	c.write()
	c.run(100 * ms)
	entrance.Connections.End(c.now, counted[0])
	exit.Connections.End(c.now, counted[1]) // None of the tunnels has entered there.
	exit.paused = true
	exit.reports = nil
	c.wantRounds(2)
	exit.paused = false
	c.failOver()
	c.wantRounds(2)
}

// No sum is known to stand in for these marks, so none is withheld. The lease is that of 2,000 hosts.
func TestAFloodOfMarksKeepsToItsTenantsRate(t *testing.T) {
	const flows, rounds, rate = 3000, 5, 500
	for name, story := range map[string]struct {
		from              int
		aborts, restarted bool
	}{"within one host": {from: 1}, "aborted": {aborts: true}, "after a restart": {restarted: true}} {
		t.Run(name, func(t *testing.T) {
			c := &crowd{testNet: newTestNet(t, 2)}
			c.failOver()
			sender, receiver := c.hosts[story.from], c.hosts[1]
			lease := func(rate uint32) {
				for _, a := range c.hosts {
					a.lease(func(l *wire.Lease) {
						l.MarkBudget, l.AckRate, l.Start = 65, rate, ticket.Turnover
						if story.restarted {
							l.Start++
						}
					})
				}
			}
			toldOf := func(a *testHost, id coflow.ID) (n int, highest map[coflow.FlowID]coflow.Bytes, sum coflow.Bytes) {
				highest = map[coflow.FlowID]coflow.Bytes{}
				for _, r := range a.reports {
					for _, m := range r.Marks {
						if m.Coflow == id && m.Sum && m.Subtotal == 0 {
							sum = m.Bytes
						} else if m.Coflow == id && !m.Sum {
							n++
							highest[m.Flow] = m.Bytes
						}
					}
				}
				return n, highest, sum
			}
			open := func(ticket coflow.Ticket, from *testHost, id coflow.FlowID) *Outbound {
				key := coflow.FlowKey{Coflow: ticket.Coflow, Flow: id}
				out, err := from.Sender.Open(c.now, ticket, key, 1, 0, "")
				if err == nil {
					_, err = receiver.Receiver.Attach(c.now, ticket, key, 0, coflow.GB)
				}
				if err != nil {
					t.Fatal(err)
				}
				return out
			}
			for _, a := range c.hosts {
				a.leases++ // A gap brings a full report.
			}
			lease(rate)
			for id := range coflow.FlowID(flows) {
				c.flows = append(c.flows, open(ticket, sender, id))
			}
			for round := range coflow.Bytes(rounds) {
				for _, out := range c.flows {
					sender.Sender.Supply(c.now, out, round+1, false)
				}
				c.run(Heartbeat)
				lease(rate)
			}
			if story.aborts {
				for _, out := range c.flows {
					sender.Sender.Abort(c.now, out, "on purpose")
				}
			}
			other := coflow.Ticket{Coflow: ticket.Coflow + 1, Tenant: ticket.Tenant + 1, Weight: 1}
			receiver.Sender.Supply(c.now, open(other, receiver, 0), 1, false)
			c.run(2 * Heartbeat)
			for _, a := range c.hosts {
				if n, _, _ := toldOf(a, ticket.Coflow); n > quota.MinBurst+2*rate {
					t.Errorf("host %d has told %d marks", a.id, n)
				}
			}
			if _, _, sum := toldOf(receiver, ticket.Coflow); sum != flows*rounds {
				t.Errorf("meanwhile its sum is %d", sum)
			}
			if n, _, _ := toldOf(receiver, other.Coflow); n != 1 {
				t.Errorf("%d marks of another tenant were told", n)
			}
			last := receiver.reports[len(receiver.reports)-1]
			if !slices.Equal(last.MoreAcks, []coflow.Tenant{ticket.Tenant}) {
				t.Errorf("the leader was told that the tenants %v have more", last.MoreAcks)
			}

			lease(1_000_000)
			c.run(Heartbeat)
			if story.restarted { // Its marks and their subtotal must do without its sum.
				c.leader.Admit(c.now, plan.Admission{Ticket: other})
				for _, r := range receiver.reports {
					r.Marks = slices.DeleteFunc(r.Marks, func(m wire.Watermark) bool { return m.Sum && m.Subtotal == 0 })
					c.leader.Hear(c.now, r)
				}
				saved, _ := c.leader.FullCheckpoint()
				saved = slices.DeleteFunc(saved, func(p plan.Progress) bool { return p.Coflow != ticket.Coflow })
				if saved[0].Service() != flows*rounds {
					t.Errorf("at a higher rate, the count is %d", saved[0].Service())
				}
				return
			}
			_, highest, _ := toldOf(receiver, ticket.Coflow)
			maps.DeleteFunc(highest, func(_ coflow.FlowID, n coflow.Bytes) bool { return n != rounds })
			if len(highest) != flows || len(receiver.reports[len(receiver.reports)-1].MoreAcks) > 0 {
				t.Errorf("at a higher rate, %d of the last marks were told", len(highest))
			}
		})
	}
}

// leaseAsAmongThousands gives both hosts the budget and the rate that each of 2,000 has.
func (c *crowd) leaseAsAmongThousands() {
	for _, a := range c.hosts {
		a.lease(func(l *wire.Lease) { l.MarkBudget, l.AckRate, l.Start = 65, 500, ticket.Turnover })
	}
}

// Each coflow has one flow, which moves a byte in each heartbeat.
func TestATenantsCoflowsKeepToARate(t *testing.T) {
	const coflows, rounds = 800, 10
	c := &crowd{testNet: newTestNet(t, 2)}
	c.leaseAsAmongThousands()
	sender, receiver := c.hosts[0], c.hosts[1]
	for id := range coflow.ID(coflows) {
		own := coflow.Ticket{Coflow: ticket.Coflow + id, Tenant: ticket.Tenant, Weight: 1, Turnover: ticket.Turnover}
		out, err := sender.Sender.Open(c.now, own, coflow.FlowKey{Coflow: own.Coflow}, 1, 0, "")
		if err == nil {
			_, err = receiver.Receiver.Attach(c.now, own, out.Key, 0, coflow.GB)
		}
		if err != nil {
			t.Fatal(err)
		}
		c.flows = append(c.flows, out)
	}
	for round := range coflow.Bytes(rounds) {
		for _, out := range c.flows {
			sender.Sender.Supply(c.now, out, round+1, false)
		}
		c.run(Heartbeat)
		c.leaseAsAmongThousands()
	}
	rows := 0
	for _, r := range receiver.reports {
		rows += plan.Rows(r)
	}
	const marksAndAcks = 2 * (quota.MinBurst + 500*rounds*Heartbeat/time.Second) // as many as both may be together
	if rows > int(marksAndAcks) {
		t.Errorf("one host has told %d rows of one tenant in %v", rows, rounds*Heartbeat)
	}
}
