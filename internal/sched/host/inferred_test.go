package host

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/gate"
	"github.com/shufflefair/shufflefair/internal/sched/policy"
)

func inferred(tenant coflow.Tenant) coflow.Ticket {
	return coflow.Source{Tenant: tenant, Application: "user 1207", Ports: "9000"}.Ticket(1)
}

func (s *laneNet) queue(t coflow.Ticket, host int) uint8 {
	queue, _ := s.hosts[host].Coflows.Queue(t.Coflow, coflow.Egress)
	return queue
}

// timeOf has some lanes carry so much more each.
func (s *laneNet) timeOf(each coflow.Bytes, lanes ...*testLane) time.Duration {
	began := s.now
	for _, l := range lanes {
		l.Ready += each
	}
	for _, l := range lanes {
		for l.Moved < l.Ready {
			s.carry(ms, 0)
		}
	}
	return s.now - began
}

func TestEachBurstOfAConnectionStartsAfresh(t *testing.T) {
	s := newLaneNet(t, 3)
	s.connect(large(1), 2, 1, coflow.TB)
	l := s.connect(inferred(1), 0, 1, 0)
	s.timeOf(100*coflow.MB, l)
	if s.queue(inferred(1), 0) == 0 {
		t.Error("a long burst has not sunk")
	}
	for range 3 {
		s.carry(2*gate.ReviewPeriod, 0)
		if queues := [2]uint8{s.queue(inferred(1), 0), s.queue(inferred(1), 1)}; queues != [2]uint8{} {
			t.Errorf("after a pause it is in queues %v", queues)
		}
		if took, alone := s.timeOf(5*coflow.MB, l), port.Time(5*coflow.MB); took > alone*5/4 {
			t.Errorf("beside a giant a burst took %v, and would take %v alone", took, alone)
		}
	}
}

func TestAStarvedBurstIsNotOver(t *testing.T) {
	s := newLaneNet(t, 3)
	giant := s.connect(inferred(1), 0, 1, 0)
	s.timeOf(100*coflow.MB, giant)
	giant.Ready = coflow.TB
	before := s.queue(inferred(1), 0)
	s.connect(coflow.Ticket{Coflow: 1, Weight: 1}, 2, 1, 70*coflow.MB)
	for range 50 {
		s.carry(10*ms, 0)
		if queue := s.queue(inferred(1), 0); queue < before {
			t.Fatalf("it has risen from queue %d to %d", before, queue)
		}
	}
}

// Host 0 sends much to host 1, and then a little to host 2.
func TestAHostLearnsOfAGiantFromItsPeersAndForgetsIt(t *testing.T) {
	s := newLaneNet(t, 3)
	giant := s.connect(inferred(1), 0, 1, 0)
	s.timeOf(100*coflow.MB, giant)
	thin := s.connect(inferred(1), 0, 2, 0)
	s.timeOf(coflow.MB, giant, thin)
	if here, there := s.queue(inferred(1), 2), s.queue(inferred(1), 0); here == 0 || here+1 < there {
		t.Errorf("it is in queue %d, and in %d on its busiest host", here, there)
	}
	for range 100 { // Heartbeats keep neither the burst nor the rumour of it alive.
		s.timeOf(100, giant, thin)
		s.carry(5*ms, 0)
	}
	for host := range 3 {
		if queue := s.queue(inferred(1), host); queue != 0 {
			t.Errorf("on host %d it is still in queue %d", host, queue)
		}
	}
}

func TestAWideBurstSinksSoonerAndMoreConnectionsDoNotHelp(t *testing.T) {
	queueAfter := func(peers, each int) uint8 {
		s := newLaneNet(t, 1+peers)
		var lanes []*testLane
		for i := range peers * each {
			lanes = append(lanes, s.connect(inferred(1), 0, coflow.Host(1+i%peers), 0))
		}
		s.timeOf(50*coflow.MB/coflow.Bytes(len(lanes)), lanes...)
		return s.queue(inferred(1), 0)
	}
	if one, many, wide := queueAfter(1, 1), queueAfter(1, 16), queueAfter(8, 1); one == 0 || many != one || wide <= one {
		t.Errorf("the queue is %d with one connection, %d with many, and %d with many peers", one, many, wide)
	}
}

func TestAServerThatIsNeverIdleDoesNotSink(t *testing.T) {
	s := newLaneNet(t, 2)
	l := s.connect(inferred(1), 0, 1, 0)
	for l.Moved < 50*coflow.MB {
		l.Ready += port.Over(2 * ms)
		s.carry(20*ms, 0)
	}
	if queue := s.queue(inferred(1), 0); queue != 0 {
		t.Errorf("a tenth of the port has brought it to queue %d", queue)
	}
}

// Two tenants have endless backlogs. One of them may pause after every few seconds' worth, to start afresh.
func TestPausingGainsLittle(t *testing.T) {
	const socketBuffer = 4 * coflow.MB
	share := func(burst coflow.Bytes) float64 {
		s := newLaneNet(t, 3)
		honest := s.connect(coflow.Ticket{Coflow: 1, Weight: 1, Inherited: 300 * coflow.MB}, 2, 1, 0)
		l := s.connect(inferred(1), 0, 1, 0)
		for end := burst; s.now < 18*time.Second; s.carry(10*ms, 0) {
			honest.Ready, l.Ready = max(honest.Ready, honest.Moved+socketBuffer), min(l.Moved+socketBuffer, end)
			if l.Moved == end {
				honest.Ready += port.Over(2 * gate.ReviewPeriod)
				s.carry(2*gate.ReviewPeriod, 0)
				end += burst
			}
		}
		return float64(l.Moved) / float64(l.Moved+honest.Moved)
	}
	steady := share(coflow.TB)
	for _, burst := range []time.Duration{400 * ms, 2 * time.Second} {
		pausing := share(port.Over(burst))
		t.Logf("with bursts of %v it has %.2f of the port, and %.2f with no pause", burst, pausing, steady)
		if pausing > steady*1.25 {
			t.Errorf("bursts of %v gain it too much", burst)
		}
	}
}

func TestInOneQueueARegisteredCoflowGoesFirstAndThenTheOlderBurst(t *testing.T) {
	s := newLaneNet(t, 4)
	old := s.connect(inferred(1), 0, 1, 16*coflow.MB)
	s.carry(gate.ReviewPeriod+ms, 0)
	var young []*testLane
	for range 8 {
		young = append(young, s.connect(inferred(2), 2, 1, coflow.MB))
	}
	registered := s.connect(coflow.Ticket{Coflow: 1, Tenant: 3, Weight: 1, Arrival: coflow.Arrival(0).Add(100 * 365 * 24 * time.Hour)}, 3, 1, 0)
	s.carry(ms, 0)
	rank := func(l *testLane) policy.Rank { return policy.Rank{Coflow: l.in.lane.terms.Rank.Order} }
	if !rank(registered).Before(rank(old)) || !rank(old).Before(rank(young[0])) {
		t.Errorf("their ranks are %v, %v and %v", rank(registered), rank(old), rank(young[0]))
	}
}

func TestABurstsWaitingBytesCountAsARegisteredCoflowsDo(t *testing.T) {
	s := newLaneNet(t, 4)
	registered := coflow.Ticket{Coflow: 1, Weight: 1}
	s.connect(registered, 0, 1, 500*coflow.MB)
	s.connect(inferred(1), 2, 3, 500*coflow.MB)
	s.carry(5*ms, 0)
	if got, want := s.queue(inferred(1), 2), s.queue(registered, 0); got == 0 || got != want {
		t.Errorf("it is in queue %d, and the registered one in %d", got, want)
	}
}

func TestAConnectionThatIsStuckKeepsNoBurstGoing(t *testing.T) {
	s := newLaneNet(t, 2)
	s.connect(inferred(1), 0, 1, coflow.KB).cut = true
	s.timeOf(100*coflow.MB, s.connect(inferred(1), 0, 1, 0))
	s.carry(stuckAfter, 0)
	if queues := [2]uint8{s.queue(inferred(1), 0), s.queue(inferred(1), 1)}; queues != [2]uint8{} {
		t.Errorf("it is still in queues %v", queues)
	}
}
