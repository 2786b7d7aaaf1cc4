package host

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/host/counts"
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
	transit  []coflow.Bytes // the ends of the frames that are still in the agent
}

func newIncast(t *testing.T, seed uint64) *incast {
	c := &incast{testNet: newTestNet(t, 4), dice: rand.New(rand.NewPCG(seed, 0))}
	for _, a := range c.hosts {
		c.restart(a)
	}
	c.hosts[0].onFrame = func(in *Inbound, _ coflow.Bytes) {
		f := c.flows[in.Key.Flow]
		f.transit = append(f.transit, in.offset)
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
		f.out, err = f.sender.Sender.Open(c.now, ticket, f.key, 0, 0, "")
		if err != nil {
			c.t.Fatal(err)
		}
		c.flows = append(c.flows, f)
		c.attach(f)
	}
}

func (c *incast) attach(f *incastFlow) {
	var err error
	f.in, err = c.hosts[0].Receiver.Attach(c.now, ticket, f.key, f.held, coflow.GB)
	if err != nil {
		c.t.Fatal(err)
	}
	c.hosts[0].Counts.Proven(f.in)
}

// move has the writers write, in bursts of up to so many bytes.
func (c *incast) move(span time.Duration, burst int) {
	for end := c.now + span; c.now < end; {
		for _, f := range c.flows {
			if burst > 0 && c.dice.IntN(20) == 0 {
				f.written += coflow.Bytes(c.dice.IntN(burst))
			}
			f.sender.Sender.Supply(c.now, f.out, f.written, false)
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
	c.handed += f.transit[0] - f.held
	f.held = f.transit[0]
	f.transit = f.transit[1:]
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
	var most coflow.Bytes
	for _, f := range c.flows {
		most += f.furthest
	}
	if count := savedBy(leader); count < c.handed || count > most || c.handed == 0 {
		c.t.Fatalf("seed %d: the count is %d, and should be from %d to %d", seed, count, c.handed, most)
	}
}

// savedBy is the count in a leader's next checkpoints.
func savedBy(leader *plan.Planner) coflow.Bytes {
	var saved plan.Progress
	for range 20 {
		for _, p := range leader.Checkpoint() {
			saved.Merge(p)
		}
	}
	return saved.Service()
}

// markedIn adds up the highest of each mark in some hosts' reports.
func markedIn(hosts ...*testHost) (total coflow.Bytes) {
	highest := map[coflow.FlowKey]coflow.Bytes{}
	raise := func(key coflow.FlowKey, bytes coflow.Bytes) {
		total += max(bytes-highest[key], 0)
		highest[key] = max(highest[key], bytes)
	}
	for _, a := range hosts {
		for _, r := range a.reports {
			for _, m := range r.Marks {
				raise(coflow.FlowKey{Coflow: m.Coflow, Flow: m.Flow, Attempt: m.Attempt}, m.Bytes)
			}
			for _, ack := range r.Acks {
				raise(coflow.FlowKey{Coflow: ack.Coflow, Flow: ack.Flow, Attempt: ack.Attempt}, ack.Bytes)
			}
		}
	}
	return total
}

func (a *testHost) marked() coflow.Bytes { return markedIn(a) }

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
		c.wantCount(seed, c.hosts[1:])
	}
}

func TestSavedMarksAreHandedOnAndToldToEachLeader(t *testing.T) {
	for teller := range 2 {
		s := newTestNet(t, 2)
		h := s.hosts[teller]
		var saved []counts.Saved
		var want coflow.Bytes
		for life := range coflow.FlowID(20) {
			_, before := h.Acks.Save()
			size := coflow.Bytes(1000 + life)
			s.flow(numbered(life), 0, 1, size, coflow.GB)
			s.flow(numbered(coflow.FirstTunnelFlow+life), 0, 1, size, coflow.GB)
			want += 2 * size
			s.run(10 * ms)
			if _, version := h.Acks.Save(); version <= before {
				t.Fatalf("the version stayed at %d, so a new mark would not be written", version)
			}
			saved = h.Counts.AppendUnsaved(saved)
			if life%5 == 0 {
				saved = h.Counts.All()
			}

			s.breakLink(0, 1)
			for _, a := range s.hosts {
				a.incarnation++
				a.start()
			}
			h.Counts.Restore(s.now, saved)
			for range 2 {
				h.reports = nil
				h.LeaderChanged(s.now)
				s.run(ms)
				if got := h.marked(); got != want {
					t.Fatalf("host %d tells a new leader of %d bytes, want %d", teller, got, want)
				}
			}
		}
	}
}

func TestTunnelsBetweenTwoAgentsShareOneMark(t *testing.T) {
	const size, tunnels = 1000, 50
	s := newTestNet(t, 2)
	id := coflow.FirstTunnelFlow
	for range tunnels {
		for _, path := range [][2]coflow.Host{{0, 1}, {1, 0}, {0, 0}} {
			id++
			s.flow(numbered(id), path[0], path[1], size, coflow.GB)
		}
		s.run(2 * ms)
	}
	s.run(2 * Heartbeat)
	if both, one := markedIn(s.hosts...), s.hosts[1].marked(); both != 3*tunnels*size || one != 2*tunnels*size || s.hosts[0].Counts.keeper.Len() != 3 {
		t.Errorf("both hosts count %d bytes, and one %d; the other keeps %d marks", both, one, s.hosts[0].Counts.keeper.Len())
	}
}

func TestAnInventedOffsetRaisesNoMark(t *testing.T) {
	const invented, size = coflow.GB, 1000
	s := newTestNet(t, 2)
	out, err := s.hosts[0].Sender.TakeOver(s.now, ticket, first, 1, invented, "")
	if err == nil {
		s.hosts[0].Sender.Supply(s.now, out, invented+size, false)
		_, err = s.hosts[1].Receiver.Attach(s.now, ticket, first, invented, 2*invented)
	}
	s.run(2 * Heartbeat)
	if got := markedIn(s.hosts...); err != nil || got != size {
		t.Errorf("%d bytes count, of %d: %v", got, size, err)
	}
}

func TestMarksAreBoundedForEachTenantUntilALeaderHasSavedThem(t *testing.T) {
	s := newTestNet(t, 2)
	sender := s.hosts[0]
	sender.Counts.keeper = counts.New(sender.id, sender.incarnation, 10)
	for id := range coflow.FlowID(10) {
		out := s.flow(numbered(id), 0, 1, 1000, coflow.GB)
		s.run(ms)
		sender.Sender.Abort(s.now, out, "")
	}
	s.run(counts.KeptFor + time.Second)
	if _, err := sender.Sender.Open(s.now, ticket, numbered(10), 1, 0, ""); !errors.Is(err, ErrTooManyFlows) {
		t.Errorf("with no leader, one more flow got %v", err)
	}
	s.tenant++
	s.flow(coflow.FlowKey{Coflow: first.Coflow + 1}, 0, 1, 0, coflow.GB)

	sender.lease(func(l *wire.Lease) { l.Resync = true })
	s.run(time.Second)
	sender.lease(func(*wire.Lease) {})
	s.run(Heartbeat)
	if sender.Counts.keeper.Len() != 10 {
		t.Errorf("%d marks are left just after a leader has asked for all", sender.Counts.keeper.Len())
	}
	s.run(counts.KeptFor)
	sender.lease(func(*wire.Lease) {})
	s.run(Heartbeat)
	if _, err := sender.Sender.Open(s.now, ticket, numbered(10), 1, 0, ""); err != nil || sender.Counts.keeper.Len() != 0 {
		t.Errorf("%d marks are left, and one more flow got %v", sender.Counts.keeper.Len(), err)
	}
}

func TestABacklogOfMarksIsSpreadOverReportsThatSaySo(t *testing.T) {
	const marks = 2*counts.PerReport + 1
	s := newTestNet(t, 1)
	h := s.hosts[0]
	for range marks {
		h.Counts.MovedInPlace(s.now, ticket, InPlaceMark{Number: h.Counts.NewNumber(s.now, ticket), Bytes: 1, Final: true}, 0)
	}
	for range 2 {
		h.reports = nil
		h.LeaderChanged(s.now)
		s.run(Heartbeat)
		told := 0
		for _, r := range h.reports {
			told += len(r.Marks)
			if more := len(r.MoreAcks) > 0; len(r.Marks) > counts.PerReport || more != (told < marks) {
				t.Fatalf("one report has %d marks; after %d, more is %v", len(r.Marks), told, more)
			}
		}
		if told != marks {
			t.Errorf("%d marks were told, of %d", told, marks)
		}
	}
}
