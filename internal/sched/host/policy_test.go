package host

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

func (s *testNet) changePolicy(to coflow.Policy) {
	for _, a := range s.hosts {
		a.lease(func(l *wire.Lease) { l.Settings.Policy = to })
	}
}

// Aalo has fewer queues than the default policy, and a gate knows nothing of a coflow between its flows.
func TestACoflowThatIsBetweenFlowsSurvivesAChangeOfPolicy(t *testing.T) {
	s := newTestNet(t, 2)
	s.attained = 100 * coflow.TB
	s.hosts[0].Sender.Abort(s.now, s.flow(first, 0, 1, coflow.MB, coflow.MB), "a test")
	s.run(ms)
	s.changePolicy(coflow.Aalo)
	s.flow(coflow.FlowKey{Coflow: first.Coflow, Flow: 1}, 0, 1, coflow.MB, coflow.MB)
	s.run(50 * ms)
	if got := s.hosts[1].got; got != coflow.MB {
		t.Errorf("%d bytes arrived, want all %d", got, coflow.MB)
	}
}

// Only the default policy has allowances, so what is left of one must not rank a flow under another.
func TestATenantOverItsAllowanceSurvivesAChangeOfPolicy(t *testing.T) {
	s := newTestNet(t, 2)
	s.tenant = 2
	s.flow(coflow.FlowKey{Coflow: 1}, 0, 1, coflow.KB, coflow.KB)
	s.tenant = 1
	var last *Outbound
	for id := coflow.ID(2); last == nil || last.gated.Queue() <= 5; id++ {
		if s.now > time.Minute {
			t.Fatal("a flood of small coflows did not use up their tenant's allowance")
		}
		last = s.flow(coflow.FlowKey{Coflow: id}, 0, 1, 12*coflow.MB, 12*coflow.MB)
		s.run(100 * ms)
	}
	s.changePolicy(coflow.Aalo)
	small := s.flow(coflow.FlowKey{Coflow: 1000}, 0, 1, coflow.MB, coflow.MB)
	s.run(time.Second)
	if small.offset != coflow.MB {
		t.Errorf("%d bytes were sent, want all %d", small.offset, coflow.MB)
	}
}

func TestFlowsFinishWhateverSettingsChangeUnderThem(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		s := newTestNet(t, 3)
		var flows []*Outbound
		for id := range coflow.FlowID(60) {
			key := coflow.FlowKey{Coflow: coflow.ID(1 + random.IntN(12)), Flow: id}
			s.tenant = coflow.Tenant(key.Coflow % 3)
			s.attained = coflow.Bytes(key.Coflow%4) * 20 * coflow.GB
			from := random.IntN(3)
			size := coflow.Bytes(1 + random.IntN(3e6))
			flows = append(flows, s.flow(key, coflow.Host(from), coflow.Host((from+1+random.IntN(2))%3), size, size))
			s.hosts[random.IntN(3)].lease(func(l *wire.Lease) {
				l.Settings.Policy = coflow.Policy(random.IntN(int(coflow.AaloStrict) + 1))
				l.Settings.Mode = coflow.Mode(random.IntN(int(coflow.Observe) + 1))
				l.Settings.Slice = 0.01 + 0.39*random.Float64()
				l.Settings.Scale = math.Pow(10, float64(random.IntN(5)))
				l.Capacity = port / coflow.Rate(1+random.IntN(4))
			})
			if random.IntN(4) == 0 {
				s.hosts[random.IntN(3)].expireLease()
			}
			s.run(time.Duration(random.IntN(40)) * ms)
		}
		s.changePolicy(coflow.Default)
		s.run(1500 * ms)
		for _, out := range flows {
			if out.offset != out.ready {
				t.Errorf("seed %d: %v stands at byte %d of %d", seed, out.Key, out.offset, out.ready)
			}
		}
	}
}

// The fair policy has one queue, which no coflow ever leaves. No leader places a standing coflow, nor any at the floor.
func TestACoflowThatIsBetweenFlowsGetsTheNewPolicysThresholds(t *testing.T) {
	s := newTestNet(t, 2)
	s.changePolicy(coflow.Fair)
	s.hosts[0].Sender.Abort(s.now, s.flow(first, 0, 1, coflow.MB, coflow.MB), "a test")
	s.run(ms)
	s.changePolicy(coflow.Default)
	out := s.flow(coflow.FlowKey{Coflow: first.Coflow, Flow: 1}, 0, 1, coflow.GB, coflow.GB)
	s.run(time.Second)
	if out.gated.Queue() == 0 {
		t.Errorf("after %d bytes the coflow is still in the top queue", out.offset)
	}
}
