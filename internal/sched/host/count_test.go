package host

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
)

// An incast has three hosts send one coflow to host 0, whose agent keeps dying. Frames take a while to reach its
// readers, and overtake those of other flows.
type incast struct {
	*testNet
	dice   *rand.Rand
	flows  []*incastFlow
	lives  uint64
	handed coflow.Bytes
}

type incastFlow struct {
	key      coflow.FlowKey
	out      *Outbound
	sender   *testHost
	in       *Inbound // nil once the reader is dead
	written  coflow.Bytes
	furthest coflow.Bytes // that has been sent
	held     coflow.Bytes
	transit  []wire.Receipt // of the frames that are still in the agent
	receipts []wire.Receipt // the last from each agent
}

func newIncast(t *testing.T, seed uint64) *incast {
	c := &incast{testNet: newTestNet(t, 4), dice: rand.New(rand.NewPCG(seed, 0))}
	for _, a := range c.hosts {
		c.restart(a)
	}
	c.hosts[0].onFrame = func(in *Inbound, _ coflow.Bytes) {
		f := c.flows[in.Key.Flow]
		f.transit = append(f.transit, c.hosts[0].Receipt(in))
	}
	return c
}

func (c *incast) restart(a *testHost) {
	c.lives++
	a.incarnation = c.lives
	a.start()
	a.config.PeerTimeout = time.Minute
}

func (c *incast) openFlows() {
	for range 5 {
		f := &incastFlow{key: numbered(coflow.FlowID(len(c.flows))), sender: c.hosts[1+c.dice.IntN(3)]}
		var err error
		f.out, err = f.sender.Open(c.now, ticket, f.key, 0, 0, "")
		if err != nil {
			c.t.Fatal(err)
		}
		c.flows = append(c.flows, f)
		c.attach(f)
	}
}

func (c *incast) attach(f *incastFlow) {
	var err error
	f.in, err = c.hosts[0].Attach(c.now, ticket, f.key, f.held, coflow.GB)
	if err != nil {
		c.t.Fatal(err)
	}
}

// move has the writers write, in bursts of up to so many bytes.
func (c *incast) move(span time.Duration, burst int) {
	for end := c.now + span; c.now < end; {
		for _, f := range c.flows {
			if burst > 0 && c.dice.IntN(20) == 0 {
				f.written += coflow.Bytes(c.dice.IntN(burst))
			}
			f.sender.Supply(c.now, f.out, f.written, false)
			if len(f.transit) > 0 && c.dice.IntN(3) == 0 {
				c.handOver(f)
			}
		}
		c.run(100 * time.Microsecond)
		for _, f := range c.flows {
			f.furthest = max(f.furthest, f.out.furthest)
		}
	}
}

func (c *incast) handOver(f *incastFlow) {
	receipt := f.transit[0]
	f.transit = f.transit[1:]
	c.hosts[0].Handed(c.now, f.in, receipt.Offset-f.held)
	c.handed += receipt.Offset - f.held
	f.held = receipt.Offset
	f.receipts = slices.DeleteFunc(f.receipts, func(r wire.Receipt) bool { return r.Incarnation == receipt.Incarnation })
	f.receipts = append(f.receipts, receipt)
}

// killReceiver restarts host 0's agent with no disk. The readers that survive come back with their receipts.
func (c *incast) killReceiver(survives func() bool) {
	for sender := range coflow.Host(3) {
		c.breakLink(1+sender, 0)
	}
	c.restart(c.hosts[0])
	for _, f := range c.flows {
		f.transit = nil
		if f.in == nil || !survives() {
			f.in = nil
			continue
		}
		c.attach(f)
		for _, receipt := range f.receipts {
			c.hosts[0].ShowReceipt(c.now, ticket, f.key, receipt)
		}
	}
}

// wantCount checks what a new leader makes of the reports of some hosts, with no checkpoint.
func (c *incast) wantCount(seed uint64, hosts []*testHost) {
	c.t.Helper()
	for _, a := range hosts {
		a.reports = nil
		a.LeaderChanged(c.now)
	}
	c.run(100 * time.Microsecond)
	leader := plan.New(c.now, plan.Config{})
	leader.Configure(c.now, plan.Cluster{Settings: coflow.DefaultSettings(), Hosts: map[coflow.Host]coflow.Rate{0: port, 1: port, 2: port, 3: port}})
	leader.Admit(c.now, plan.Admission{Ticket: ticket})
	for _, a := range hosts {
		leader.Hear(c.now, a.reports...)
	}
	most := c.handed // The bytes that were lost with a reader may count too.
	for _, f := range c.flows {
		if f.in == nil {
			most += f.furthest - f.held
		}
	}
	if view, _ := leader.Coflow(ticket.Coflow); view.Service < c.handed || view.Service > most || c.handed == 0 {
		c.t.Fatalf("seed %d: the count is %d, and should be from %d to %d", seed, view.Service, c.handed, most)
	}
}

// burstOf alternates between flows that trickle and flows that fill the port.
func burstOf(seed uint64) int { return [...]int{5000, 500_000}[seed%2] }

func TestReadersAloneRebuildTheCountsOfDeadAgents(t *testing.T) {
	for seed := range uint64(20) {
		c := newIncast(t, seed)
		c.openFlows()
		for range 4 {
			c.move(time.Duration(10+c.dice.IntN(30))*ms, burstOf(seed))
			c.killReceiver(func() bool { return true })
		}
		c.wantCount(seed, c.hosts[:1])
	}
}

func TestSendersAloneRebuildTheCountsOfDeadAgents(t *testing.T) {
	for seed := range uint64(10) {
		c := newIncast(t, seed)
		for range 4 {
			c.openFlows()
			c.move(time.Duration(10+c.dice.IntN(20))*ms, burstOf(seed))
			if c.dice.IntN(2) == 0 {
				c.breakLink(1+coflow.Host(c.dice.IntN(3)), 0)
			}
			c.move(time.Duration(c.dice.IntN(8))*ms, burstOf(seed))
			rebooted := c.dice.IntN(2) == 0
			c.killReceiver(func() bool { return !rebooted && c.dice.IntN(4) > 0 })
		}
		c.hosts[0].onFrame = func(*Inbound, coflow.Bytes) {} // The last agent counts nothing itself.
		c.run(readerTimeout + time.Second)
		c.wantCount(seed, c.hosts[1:])
	}
}

func TestNoCountIsRelayedWhileAgentsLive(t *testing.T) {
	c := newIncast(t, 1)
	c.openFlows()
	c.move(Heartbeat, 5000)
	c.breakLink(1, 0)
	c.move(Heartbeat, 5000)
	for _, a := range c.hosts {
		a.reports = nil
		a.LeaderChanged(c.now)
	}
	c.move(Heartbeat, 5000)
	for _, a := range c.hosts {
		if slices.ContainsFunc(a.reports, func(r *wire.Report) bool { return len(r.Counts) > 0 }) {
			t.Errorf("host %d relays a count", a.id)
		}
	}
}

func TestSavedCountsAreHandedOnAndToldToEachLeader(t *testing.T) {
	s := newTestNet(t, 2)
	h := s.hosts[1]
	var want []wire.RelayedCount
	for life := range uint64(20) {
		_, before := h.SaveAcks()
		size := coflow.Bytes(1000 + life)
		s.flow(numbered(coflow.FlowID(life)), 0, 1, size, coflow.GB)
		s.run(2 * Heartbeat)
		saved, version := h.SaveAcks()
		if version <= before {
			t.Fatalf("the version stayed at %d, so a new count would not be written", version)
		}
		want = append(want, wire.RelayedCount{Coflow: first.Coflow, Host: 1, Incarnation: life, Bytes: size})

		s.breakLink(0, 1)
		s.hosts[0].start()
		h.incarnation++
		h.start()
		h.RestoreAcks(s.now, saved)
		for range 2 {
			h.reports = nil
			h.LeaderChanged(s.now)
			s.run(Heartbeat)
			if got := h.reports[0].Counts; !slices.Equal(got, want) {
				t.Fatalf("a new leader is told %v, want %v", got, want)
			}
		}
	}
}

func TestRelayedCountsAreBounded(t *testing.T) {
	s := newTestNet(t, 1)
	h := s.hosts[0]
	for incarnation := range uint64(2 * maxRelayed) {
		h.ShowReceipt(s.now, ticket, first, wire.Receipt{Incarnation: 1 + incarnation, Offset: 1, Tail: 1})
	}
	if saved, _ := h.SaveAcks(); len(saved[0].Counts) != maxRelayed {
		t.Errorf("%d counts are kept", len(saved[0].Counts))
	}
}

func TestABacklogOfCountsIsSpreadOverReports(t *testing.T) {
	const coflows = 2*countsPerReport/maxRelayed + 1
	s := newTestNet(t, 1)
	h := s.hosts[0]
	for id := range coflow.ID(coflows) {
		for incarnation := range uint64(maxRelayed) {
			h.ShowReceipt(s.now, coflow.Ticket{Coflow: 1 + id, Weight: 1}, first, wire.Receipt{Incarnation: 1 + incarnation, Offset: 1, Tail: 1})
		}
	}
	for range 2 {
		h.reports = nil
		h.LeaderChanged(s.now)
		s.run(Heartbeat)
		told := 0
		for _, r := range h.reports {
			told += len(r.Counts)
			if len(r.Counts) > countsPerReport {
				t.Fatalf("one report has %d counts", len(r.Counts))
			}
		}
		if told != coflows*maxRelayed {
			t.Errorf("%d counts were told, of %d", told, coflows*maxRelayed)
		}
	}
}
