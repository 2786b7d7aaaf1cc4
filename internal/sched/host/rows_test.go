package host

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/host/quota"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
)

// A throng has host 0 send host 1 many coflows, under the leases of a cluster of 2,000 hosts.
type throng struct {
	*testNet
	streams []*Outbound
	written coflow.Bytes

	// These are what host 1 has reported.
	leader   *plan.Planner
	lease    wire.Fence // the leader's last, which the reports are made to name
	leasedAt coflow.Time
	rows     int
	last     map[coflow.ID]wire.HostCoflow
	counted  map[coflow.ID]coflow.Bytes
	tallies  map[coflow.ID]wire.CoflowTally
	waited   map[coflow.Tenant]bool
}

func newThrong(t *testing.T) *throng {
	s := &throng{
		testNet: newTestNet(t, 2), last: map[coflow.ID]wire.HostCoflow{}, counted: map[coflow.ID]coflow.Bytes{},
		tallies: map[coflow.ID]wire.CoflowTally{}, waited: map[coflow.Tenant]bool{},
	}
	s.elect()
	s.beat()
	return s
}

// elect makes a leader that knows nothing of the last.
func (s *throng) elect() {
	s.leader = plan.New(s.now, plan.Config{StateOf: func(coflow.ID) coflow.State { return coflow.Active }})
	hosts := map[coflow.Host]coflow.Rate{}
	for h := range coflow.Host(2000) {
		hosts[h] = coflow.Mbps
	}
	s.leader.Configure(s.now, plan.Cluster{Settings: coflow.DefaultSettings(), Hosts: hosts})
	s.leader.Started(plan.Start{Host: 1, Incarnation: s.hosts[1].incarnation, Number: 1})
}

func ticketOf(tenant coflow.Tenant, n int) coflow.Ticket {
	return coflow.Ticket{Coflow: coflow.ID(int(tenant)*10_000 + n), Tenant: tenant, Weight: 1}
}

func (s *throng) open(t coflow.Ticket, flow coflow.FlowID) *Outbound {
	out, err := s.hosts[0].Sender.Open(s.now, t, coflow.FlowKey{Coflow: t.Coflow, Flow: flow}, 1, 0, "")
	if err == nil {
		_, err = s.hosts[1].Receiver.Attach(s.now, t, out.Key, 0, coflow.GB)
	}
	if err != nil {
		s.t.Fatal(err)
	}
	return out
}

func (s *throng) stream(tenant coflow.Tenant, coflows int) {
	for n := range coflows {
		s.streams = append(s.streams, s.open(ticketOf(tenant, n), 0))
	}
}

// move has each stream move a byte in one heartbeat.
func (s *throng) move() {
	s.written++
	for _, out := range s.streams {
		s.hosts[0].Sender.Supply(s.now, out, s.written, false)
	}
	s.beat()
}

func (s *throng) beat() {
	for _, a := range s.hosts {
		a.lease(func(l *wire.Lease) { l.MarkBudget, l.AckRate, l.ReportGap = 65, 500, wire.MaxReportGap })
	}
	s.leader.Plan(s.now, func(l *wire.Lease) { s.lease, s.leasedAt = l.Fence, s.now })
	s.run(wire.MaxReportGap)
	for _, r := range s.hosts[1].reports {
		r.Lease, r.LeaseAge = s.lease, r.SentAt-s.leasedAt
	}
	s.leader.Hear(s.now, s.hosts[1].reports...)
	for _, r := range s.hosts[1].reports {
		s.rows += plan.Rows(r)
		for _, row := range r.Coflows {
			s.last[row.Coflow] = row
		}
		for _, m := range r.Marks {
			s.counted[m.Coflow] = max(s.counted[m.Coflow], m.Bytes)
		}
		for _, tally := range r.Tallies {
			s.tallies[tally.Coflow] = tally
		}
		for _, tenant := range r.MoreAcks {
			s.waited[tenant] = true
		}
	}
	s.hosts[0].reports, s.hosts[1].reports = nil, nil
}

// lag is by how many heartbeats the latest of a tenant's counts is behind.
func (s *throng) lag(tenant coflow.Tenant) (most coflow.Bytes) {
	for _, out := range s.streams {
		if out.Tenant() == tenant {
			most = max(most, s.written-s.counted[out.Key.Coflow])
		}
	}
	return most
}

// The honest tenant has twice its part of 3,000 coflows, and each of them is on every host.
func TestOnlyATenantBeyondItsRateHasLateCounts(t *testing.T) {
	const greedy, honest, coflows = 1, 2, 800
	s := newThrong(t)
	s.stream(greedy, coflows)
	s.stream(honest, 2*3000/40)
	for range 15 {
		s.move()
		// A turn takes a row and a sum, so all have had one after four heartbeats, or five with their jitter.
		if s.lag(honest) > 0 || s.lag(greedy) > 5 {
			t.Fatalf("the honest tenant's counts are %d heartbeats late, and the other's %d", s.lag(honest), s.lag(greedy))
		}
	}
	if waited := slices.Collect(maps.Keys(s.waited)); !slices.Equal(waited, []coflow.Tenant{greedy}) {
		t.Errorf("tenants %v have waited", waited)
	}
	for range 10 {
		s.beat()
	}
	if s.lag(greedy) > 0 {
		t.Error("some counts were never told")
	}
}

// N111. Each of the tenant's coflows is on all 2,000 hosts, and the registry would refuse one more.
func TestATenantAtItsBoundHasCurrentCounts(t *testing.T) {
	s := newThrong(t)
	s.stream(1, plan.MaxTenantWidth/2000)
	for range 30 {
		s.move()
		if lag := s.lag(1); lag > 1 {
			t.Fatalf("its counts are %d heartbeats late", lag)
		}
	}
}

// N111. A leader must not vouch for counts that still wait on their hosts, or the next would not wait for a host that is silent.
func TestALeaderKnowsHowLateTheCountsOfATenantBeyondItsBoundAre(t *testing.T) {
	for coflows, isCurrent := range map[int]bool{plan.MaxTenantWidth / 2000 / 2: true, 4 * plan.MaxTenantWidth / 2000: false} {
		s := newThrong(t)
		s.stream(1, coflows)
		age := func() time.Duration { return s.now - s.leader.CountedUpTo(s.now) }
		for range 15 {
			s.move()
			if late := time.Duration(s.lag(1)) * wire.MaxReportGap; age() < late || isCurrent && age() > wire.MaxReportGap {
				t.Fatalf("the counts of %d coflows are %v late, and the leader takes them for %v old", coflows, late, age())
			}
		}
		for range 15 {
			s.beat()
		}
		if age() > wire.MaxReportGap {
			t.Errorf("all counts are told, and the leader takes them for %v old", age())
		}
	}
}

// N111. The tenant's coflows have stated no hosts, and widened after their admission. No rate would keep all their counts current.
func TestANewLeaderShowsNoCountOfATenantBeyondItsBoundUntilItHasThemAll(t *testing.T) {
	s := newThrong(t)
	s.stream(1, 4*plan.MaxTenantWidth/2000)
	for range 30 {
		s.move()
	}
	if s.lag(1) <= 1 {
		t.Fatal("the tenant's counts are current")
	}
	inherited := s.written
	s.elect()
	clear(s.counted)
	s.hosts[1].LeaderChanged(s.now)
	shows := func() bool { gaps := s.leader.Gaps(s.now); return len(gaps.Hosts)+len(gaps.Tenants) == 0 }
	for beat := range 60 {
		if beat < 40 {
			s.move()
		} else {
			s.beat()
		}
		if least := s.written - s.lag(1); shows() && least < inherited {
			t.Fatalf("it would show %d bytes of the %d from before its term", least, inherited)
		}
	}
	if !shows() {
		t.Error("it has all counts, and shows none")
	}
}

// Unlike a count that grows, each of these events bears on when a coflow may complete.
func TestEventsKeepToTheRateAndNoCoflowLooksOverTooSoon(t *testing.T) {
	const tenant, coflows, rounds = 1, 1500, 12
	for name, begin := range map[string]func(*throng, coflow.Ticket, int) (end func()){
		"flows": func(s *throng, own coflow.Ticket, round int) func() {
			out := s.open(own, coflow.FirstTunnelFlow+coflow.FlowID(round))
			return func() { s.hosts[0].Sender.Abort(s.now, out, "") }
		},
		"ports": func(s *throng, own coflow.Ticket, _ int) func() {
			if err := s.hosts[1].Connections.Hold(s.now, own); err != nil {
				s.t.Fatal(err)
			}
			return func() { s.hosts[1].Connections.Release(s.now, own.Coflow) }
		},
		"connections": func(s *throng, own coflow.Ticket, _ int) func() {
			c := s.hosts[1].Connections.Open(s.now, own)
			s.hosts[1].Connections.Begin(s.now, c)
			return func() { s.hosts[1].Connections.End(s.now, c) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newThrong(t)
			looksOver := func(id coflow.ID) bool {
				return !s.last[id].Held && s.last[id].Ports[coflow.Ingress].Open == 0 && !s.tallies[id].Open
			}
			for round := range rounds {
				if round == 1 { // Each coflow's first row is free.
					s.rows = 0
				}
				var ends []func()
				for n := range coflows {
					ends = append(ends, begin(s, ticketOf(tenant, n), round))
				}
				s.beat()
				for n, end := range ends {
					if id := ticketOf(tenant, n).Coflow; looksOver(id) {
						t.Fatalf("in round %d, coflow %d looks over", round, id)
					}
					end()
				}
				s.beat()
			}
			// A turn may be followed by one row that holds the coflow.
			if span := 2 * rounds * wire.MaxReportGap; s.rows > int(2*quota.RowsPerAck*500*span/time.Second) {
				t.Errorf("one host has told %d rows of one tenant in %v", s.rows, span)
			}
			for range 6 * coflows / 400 {
				s.beat()
			}
			for n := range coflows {
				if id := ticketOf(tenant, n).Coflow; !looksOver(id) || name == "connections" && s.tallies[id].Coflow != id {
					t.Fatalf("the last word of coflow %d is %+v and %+v", id, s.last[id], s.tallies[id])
				}
			}
		})
	}
}

func TestTheRowOfASlowlyGrowingCoflowWaitsButItsCountDoesNot(t *testing.T) {
	s := newThrong(t)
	s.stream(1, 100)
	id := s.streams[0].Key.Coflow
	rowLag := func() coflow.Bytes { return s.written - s.last[id].Ports[coflow.Ingress].Bytes }
	s.written = 1000
	s.move()
	s.beat()
	// A flow that drains has a row for that reason, so these bytes pass as those of a standing backlog do.
	grow := func(n coflow.Bytes) {
		s.written += n
		for _, in := range s.hosts[1].Receiver.flows.all {
			in.offset += n
			in.coflow.addService(coflow.Ingress, n)
			s.hosts[1].Counts.passed(&in.flow, n)
		}
		s.beat()
	}
	var most coflow.Bytes
	for range 3 * wire.SlowRowHeartbeats {
		grow(1)
		most = max(most, rowLag())
		if lag := s.lag(1); lag > 0 {
			t.Fatalf("a count is %d heartbeats behind", lag)
		}
	}
	if most < wire.SlowRowHeartbeats/2 || most >= wire.SlowRowHeartbeats {
		t.Errorf("the row was up to %d heartbeats behind", most)
	}
	for range 2 {
		grow(s.written / 8)
		if rowLag() > 0 {
			t.Error("the row of a quickly growing coflow has waited")
		}
	}
}
