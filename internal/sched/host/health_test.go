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
	s := newTestNet(t, 4)
	var flows []*Outbound
	for to := coflow.Host(1); to <= 3; to++ {
		flows = append(flows, s.flow(coflow.FlowKey{Coflow: coflow.ID(to)}, 0, to, 100*coflow.GB, 100*coflow.GB))
	}
	for s.now < 6*time.Second {
		s.hosts[2].paused = s.now%(100*ms) < 25*ms
		s.hosts[3].paused = s.hosts[2].paused || s.now > 3*time.Second // Its last word is that it is short too.
		s.run(ms)
	}
	h := s.hosts[0]
	if got, due := h.Host.net.peer(2).Health(s.now), h.due(&flows[1].flow)/port; got != gate.Faulty || due != 0.05 {
		t.Errorf("its health is %d and its flow is due %g of the port, want %d and half of the slice", got, due, gate.Faulty)
	}
}
