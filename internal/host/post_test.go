package host

import (
	"slices"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/wire"
)

// queuedPath has host 0 send a giant to host 1, and find that their path queues for so long. Nothing is in the mail.
func queuedPath(t *testing.T, queue time.Duration) (*stage, *Outbound) {
	s := newStage(t, 2)
	giant := s.flow(first, 0, 1, 100*coflow.GB, 100*coflow.GB)
	s.run(5 * time.Second)
	s.hosts[1].paused = true
	s.run(50 * time.Millisecond)
	s.mail = nil
	for range 100 {
		s.hosts[0].strain.delay(s.now, 1, s.hosts[0].strain.paths[1].shortest+queue)
	}
	return s, giant
}

// ask mails a message that its Offset tells from others.
func (a *actor) ask(out *Outbound, number coflow.Bytes) {
	m := wire.Message{Kind: wire.Ask, Offset: number, Clock: wire.StampAt(a.stage.now), Echo: 1}
	a.mail(a.stage.now, &out.flow, &m)
}

func (s *stage) numbers() (numbers []coflow.Bytes) {
	for _, l := range s.mail {
		numbers = append(numbers, l.message.Offset)
	}
	return numbers
}

func TestMessagesGatherForHalfOfWhatTheirPathQueuesTooLong(t *testing.T) {
	for queue, want := range map[time.Duration]time.Duration{
		tolerated - time.Millisecond:    0,
		tolerated + 20*time.Millisecond: 10 * time.Millisecond,
		100 * time.Millisecond:          longestGather,
		time.Second:                     farGather,
	} {
		s, giant := queuedPath(t, queue)
		sender, began := s.hosts[0], s.now
		sender.ask(giant, 1)
		for sender.sendBundles(s.now); len(s.mail) == 0; sender.sendBundles(s.now) {
			s.now += time.Millisecond
			sender.ask(giant, 2)
		}
		m := s.mail[0].message
		if waited := s.now - began; waited != want || len(s.mail) != 1+int(want/time.Millisecond) || m.Offset != 1 {
			t.Errorf("behind a queue of %v, messages %v left after %v, want %v", queue, s.numbers(), waited, want)
		}
		if m.Clock != wire.StampAt(s.now) || m.Echo.Since(1) != want {
			t.Errorf("behind a queue of %v, the wait would count as the path's: %+v", queue, m)
		}
	}
}

func TestWhatCannotWaitTakesTheBundleAlong(t *testing.T) {
	for name, send := range map[string]func(s *stage, giant *Outbound){
		"payload": func(s *stage, giant *Outbound) {
			s.hosts[0].dispatch(s.now, giant.link(), &wire.Message{Kind: wire.Data, Offset: 2}, giant)
		},
		"a small coflow's message": func(s *stage, _ *Outbound) {
			s.hosts[0].ask(s.flow(coflow.FlowKey{Coflow: 9}, 0, 1, coflow.KB, coflow.KB), 2)
		},
	} {
		s, giant := queuedPath(t, 30*time.Millisecond)
		s.hosts[0].ask(giant, 1)
		send(s, giant)
		atOnce := s.numbers()
		if s.hosts[0].sendBundles(s.now + longestGather); !slices.Equal(atOnce, []coflow.Bytes{1, 2}) || len(s.mail) > 2 {
			t.Errorf("with %s, messages %v left at once, of %v", name, atOnce, s.numbers())
		}
	}
}

func TestASmallCoflowWaitsOnlyWhileTheQueueIsLongAndKnown(t *testing.T) {
	for name, c := range map[string]struct {
		then  func(*stage)
		waits bool
	}{
		"nothing changes":        {func(*stage) {}, true},
		"a round trip is prompt": {func(s *stage) { s.hosts[0].strain.delay(s.now, 1, time.Millisecond) }, false},
		"none is timed for long": {func(s *stage) { s.now += severeFor }, false},
	} {
		s, _ := queuedPath(t, 200*time.Millisecond)
		c.then(s)
		if s.hosts[0].ask(s.flow(coflow.FlowKey{Coflow: 9}, 0, 1, coflow.KB, coflow.KB), 1); (len(s.mail) == 0) != c.waits {
			t.Errorf("when %s, messages %v leave at once", name, s.numbers())
		}
	}
}

func TestABundleIsBoundedAndEndsWithItsLink(t *testing.T) {
	s, giant := queuedPath(t, time.Second)
	sender := s.hosts[0]
	for range fullBundle + 1 {
		sender.ask(giant, 1)
	}
	sender.LinkDown(s.now, 1, coflow.Egress)
	if sender.sendBundles(s.now + longestGather); len(s.mail) != fullBundle || len(sender.bundles) > 0 {
		t.Errorf("%d messages left, and %d bundles remain", len(s.mail), len(sender.bundles))
	}
}

func TestARescueLeavesAFlowsAskStanding(t *testing.T) {
	s := newStage(t, 2)
	sender, waiting := s.hosts[0], s.flow(coflow.FlowKey{Coflow: 2}, 0, 1, coflow.GB, coflow.GB)
	sender.Step(s.now)
	asked := waiting.want
	s.flow(coflow.FlowKey{Coflow: 1}, 0, 1, coflow.GB, coflow.GB) // which now comes first
	sender.fund(s.now, waiting, &wire.Message{Bytes: 1, Flags: wire.Starving})
	if sender.send(s.now, waiting, 1); asked == 0 || waiting.want != asked {
		t.Errorf("it had asked for %d bytes, and now does for %d", asked, waiting.want)
	}
}

func TestNothingOvertakesABundle(t *testing.T) {
	for kind, send := range map[wire.Kind]func(s *stage, giant *Outbound){
		wire.Data:      func(s *stage, giant *Outbound) { s.hosts[0].tell(s.now, giant, wire.Data, 1) },
		wire.AbortSend: func(s *stage, giant *Outbound) { s.hosts[0].AbortSend(s.now, giant, "") },
	} {
		s, giant := queuedPath(t, time.Second)
		s.hosts[0].ask(giant, 1)
		if send(s, giant); len(s.mail) != 2 || s.mail[1].message.Kind != kind {
			t.Errorf("want an ask and then a message of kind %d, got %+v", kind, s.mail)
		}
	}
}

func TestAHostWakesForItsBundleAndInventsNoEcho(t *testing.T) {
	s, giant := queuedPath(t, tolerated+2*time.Millisecond)
	sender := s.hosts[0]
	sender.mail(s.now, &giant.flow, &wire.Message{Kind: wire.Ask, Clock: wire.StampAt(s.now)})
	next := sender.Step(s.now)
	if sender.Step(next); next > s.now+time.Millisecond || len(s.mail) == 0 || s.mail[0].message.Echo != 0 {
		t.Errorf("it slept for %v, and then sent %+v", next-s.now, s.mail)
	}
}

func TestAnOpeningAndARescueLeaveInTheirStep(t *testing.T) {
	for _, m := range []wire.Message{{Kind: wire.Open, Offset: 2}, {Kind: wire.Ask, Flags: wire.Starving, Offset: 2}} {
		s, giant := queuedPath(t, 300*time.Millisecond)
		sender := s.hosts[0]
		sender.ask(giant, 1)
		sender.mail(s.now, &giant.flow, &m)
		if sender.sendBundles(s.now); !slices.Equal(s.numbers(), []coflow.Bytes{1, 2}) {
			t.Errorf("with %+v, messages %v left", m, s.numbers())
		}
	}
}
