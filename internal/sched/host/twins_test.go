package host

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/gate"
	"github.com/shufflefair/shufflefair/internal/sched/lane"
)

// finishTwins ends both directions of a connection. Host 1 has yet to confirm the first, and has put off the Fin of the second.
func (s *laneNet) finishTwins() (first, back *testLane) {
	first, back = s.connectBriefly(0), &testLane{}
	client, server, key := s.hosts[0], s.hosts[1], TwinOf(first.out.Key)
	back.out, _ = server.Sender.Open(s.now, ticket, key, 0, 0, "")
	server.Sender.SendOn(back.out, testLaneEnd{back, coflow.Egress})
	back.out.BeBrief()
	s.run(ms)
	client.Receiver.ExpectBrief(key)
	back.in, _ = client.Receiver.Attach(s.now, ticket, key, 0, lane.Unlimited)
	client.Receiver.ReceiveOn(s.now, back.in, testLaneEnd{back, coflow.Ingress})
	client.Sender.FinishLane(s.now, first.out, 0)
	back.out.AwaitTwin()
	server.Sender.FinishLane(s.now, back.out, 0)
	s.run(ms)
	return first, back
}

func TestADoneIsSureToArriveWithItsTwinsFin(t *testing.T) {
	for name, mishap := range map[string]func(*laneNet, *testLane){
		"none": nil,
		"the twin's link breaks": func(s *laneNet, _ *testLane) {
			s.hosts[1].Step(s.now)
			s.inFlight = nil
			s.hosts[1].LinkDown(s.now, 0, coflow.Egress)
			s.hosts[0].LinkDown(s.now, 1, coflow.Ingress)
		},
		"the twin is given up": func(s *laneNet, back *testLane) { s.hosts[1].Sender.Abort(s.now, back.out, "the test wants it") },
	} {
		s := newLaneNet(t, 2)
		first, back := s.finishTwins()
		client, server := s.hosts[0], s.hosts[1]
		before := server.sent
		server.ConfirmLane(s.now, first.in)
		if mishap != nil {
			mishap(s, back)
		}
		s.run(time.Second)
		if err, ended := client.ends[first.out.Key]; err != nil || !ended {
			t.Errorf("%s: the first flow has ended: %v, with %v", name, ended, err)
		}
		if mishap == nil && (server.sent != before+1 || !back.in.finished) {
			t.Errorf("the server has sent %d messages, and its flow has finished: %v", server.sent-before, back.in.finished)
		}
	}
}

func TestAFinDoesNotWaitLongForASlowReaderOfItsTwin(t *testing.T) {
	s := newLaneNet(t, 2)
	first, back := s.finishTwins()
	s.run(gate.ReviewPeriod)
	if _, ended := s.hosts[0].ends[first.out.Key]; ended || !back.in.finished {
		t.Errorf("the unread flow has ended: %v, and its twin has finished: %v", ended, back.in.finished)
	}
}
