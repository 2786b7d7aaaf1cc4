package host

import (
	"errors"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/gate"
	"github.com/shufflefair/shufflefair/internal/sched/lane"
)

// connectBriefly opens a brief lane from host 0 to host 1, whose shell takes it once it is offered.
func (s *laneNet) connectBriefly(written coflow.Bytes) *testLane {
	l := s.openBriefly(written)
	s.acceptBriefly(l)
	return l
}

func (s *laneNet) openBriefly(written coflow.Bytes) *testLane {
	l := &testLane{State: lane.State{Written: written}}
	key := coflow.FlowKey{Coflow: ticket.Coflow, Flow: coflow.FirstTunnelFlow}
	l.out, _ = s.hosts[0].Sender.Open(s.now, ticket, key, 1, 0, "")
	s.hosts[0].Sender.SendOn(l.out, testLaneEnd{l, coflow.Egress})
	l.out.BeBrief()
	s.run(ms)
	return l
}

func (s *laneNet) acceptBriefly(l *testLane) {
	key := l.out.Key
	s.hosts[1].Receiver.ExpectBrief(key)
	l.in, _ = s.hosts[1].Receiver.Attach(s.now, ticket, key, 0, lane.Unlimited)
	s.hosts[1].Receiver.ReceiveOn(s.now, l.in, testLaneEnd{l, coflow.Ingress})
}

func TestABriefLaneTakesThreeMessagesUnlessItsReaderIsSlow(t *testing.T) {
	for _, isSlow := range []bool{false, true} {
		s := newLaneNet(t, 2)
		l, from, to := s.connectBriefly(100), s.hosts[0], s.hosts[1]
		from.Sender.ReleaseLane(s.now, l.out)
		s.run(ms)
		l.Moved = 100
		from.Sender.FinishLane(s.now, l.out, 100)
		if isSlow {
			s.run(gate.ReviewPeriod)
		} else {
			to.Receiver.FinishReleased(s.now, l.in)
		}
		s.run(ms)
		to.Receiver.Confirm(s.now, l.in)
		s.run(ms)
		if err, ended := from.ends[l.out.Key]; err != nil || !ended || l.out.Delivered != 100 {
			t.Errorf("it has ended: %v, with %v and %d bytes", ended, err, l.out.Delivered)
		}
		if sent := from.sent + to.sent; !isSlow && sent != 3 {
			t.Errorf("it took %d messages", sent)
		}
	}
}

func TestABriefLaneDoesNotGoOnWithARestartedReceiver(t *testing.T) {
	s := newLaneNet(t, 2)
	l, to := s.connectBriefly(0), s.hosts[1]
	to.incarnation++
	to.start()
	to.Kernel.Use(&testKernel{})
	s.hosts[0].Sender.linkDown(s.now, 1)
	s.run(time.Second)
	to.Receiver.ExpectBrief(l.out.Key)
	in, _ := to.Receiver.Attach(s.now, ticket, l.out.Key, 0, lane.Unlimited)
	to.Receiver.ReceiveOn(s.now, in, testLaneEnd{l, coflow.Ingress})
	s.run(ms)
	if err := s.hosts[0].ends[l.out.Key]; !errors.Is(err, ErrAborted) {
		t.Errorf("its sender has %v", err)
	}
}

func TestABriefLaneOutlivesItsLink(t *testing.T) {
	s := newLaneNet(t, 2)
	l := s.connectBriefly(100)
	s.hosts[0].Sender.linkDown(s.now, 1)
	s.hosts[1].Receiver.linkDown(s.now, 0)
	s.run(time.Second)
	if err, ended := s.hosts[0].ends[l.out.Key]; ended || !l.out.IsResumed() {
		t.Errorf("it was not resumed, and has %v", err)
	}
}

func TestABriefLaneRepeatsWhatItsReceiverHasMissed(t *testing.T) {
	s := newLaneNet(t, 2)
	l := s.openBriefly(100)
	s.hosts[0].Sender.ReleaseLane(s.now, l.out)
	s.run(ms)
	s.acceptBriefly(l)
	s.run(ms)
	if !l.in.Released() || l.in.Foretold() != 100 {
		t.Errorf("its receiver knows of a release: %v, and of %d bytes", l.in.Released(), l.in.Foretold())
	}
}
