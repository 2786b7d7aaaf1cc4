package host

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/gate"
	"github.com/shufflefair/shufflefair/internal/sched/health"
)

func TestAPeerIsFaultyWhileItOwesAnAnswer(t *testing.T) {
	s := newTestNet(t, 2)
	out := s.giantFlow(first, 1, 0)
	s.run(time.Second)
	p := s.hosts[0].Host.net.peer(1)
	for _, c := range []struct {
		paused bool
		span   time.Duration
		health gate.Health
	}{{true, health.AnswerTimeout - 10*ms, gate.Healthy}, {true, 20 * ms, gate.Silent}, {false, health.FaultMemory + 10*ms, gate.Healthy}} {
		s.hosts[1].paused = c.paused
		s.run(c.span)
		if got := p.Health(s.now); got != c.health {
			t.Fatalf("at %v its health is %d, want %d", s.now, got, c.health)
		}
	}
	s.hosts[1].Sender.Supply(s.now, out, out.offset+coflow.MB, false)
	s.run(5 * time.Second)
	if got := p.Health(s.now); got != gate.Healthy {
		t.Errorf("with nothing to send, its health is %d", got)
	}
}

func TestAPeerIsFaultyForASecondAfterItsLinkBreaks(t *testing.T) {
	s := newTestNet(t, 2)
	s.run(time.Second)
	s.breakLink(0, 1)
	if p := s.hosts[0].Host.net.peer(1); p.Health(s.now+health.FaultMemory-ms) != gate.Faulty || p.Health(s.now+health.FaultMemory) != gate.Healthy {
		t.Error("it is not")
	}
}

func TestASilentPeerLessensNoShareOfOneThatIsShortOfProcessor(t *testing.T) {
	s := giants(t, 2)
	h := s.hosts[0]
	starved := &h.Receiver.flows.byKey[coflow.FlowKey{Coflow: 2}].flow
	s.hosts[1].paused = true
	s.runImpaired(impairment{pause: 25 * ms, every: 100 * ms}, 3*time.Second, func() {})
	if got := h.Host.net.peer(2).Health(s.now); got != gate.Faulty || h.due(starved) != 0.1*port {
		t.Errorf("its health is %d and its flow is due %g of the port, want %d and the whole slice", got, h.due(starved)/port, gate.Faulty)
	}
}
