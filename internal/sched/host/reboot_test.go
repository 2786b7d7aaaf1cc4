package host

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// rebooted returns a network on which host 1 has just restarted, in the middle of a flow whose reader had so much room.
func rebooted(t *testing.T, room coflow.Bytes) *testNet {
	s := newTestNet(t, 2)
	s.flow(first, 0, 1, coflow.MB, room)
	s.run(100 * time.Millisecond)
	s.breakLink(0, 1)
	s.hosts[1].start()
	return s
}

func TestAWriterHearsSoonThatItsReaderWentDownWithItsHost(t *testing.T) {
	for _, room := range []coflow.Bytes{0, 100 * coflow.KB} {
		s := rebooted(t, room)
		s.run(6 * time.Second)
		s.wantEnd(0, first, ErrPeerLost)
		s.wantEnd(1, first, ErrPeerLost)
	}
}

func TestAReaderHearsSoonThatItsWriterWentDownWithItsHostThoughItsOwnAgentRestarts(t *testing.T) {
	s := rebooted(t, 100*coflow.KB)
	s.hosts[0].start()
	receiver := s.hosts[1]
	receiver.config.PeerTimeout = time.Minute
	in, err := receiver.Receiver.Attach(s.now, ticket, first, receiver.got, coflow.GB)
	if err != nil {
		t.Fatal(err)
	}
	receiver.Receiver.ExpectSender(in, 0)
	s.run(writerTimeout + 2*inquiryPeriod)
	s.wantEnd(1, first, ErrPeerLost)
}

func TestAReaderMayComeBackAfterItsAgentWasPaused(t *testing.T) {
	s := rebooted(t, 100*coflow.KB)
	receiver := s.hosts[1]
	s.run(time.Second)
	receiver.paused = true
	s.run(6 * time.Second)
	receiver.paused = false
	s.run(time.Second)
	if _, err := receiver.Receiver.Attach(s.now, ticket, first, receiver.got, coflow.GB); err != nil {
		t.Fatal(err)
	}
	s.run(6 * time.Second)
	if receiver.got != coflow.MB || len(receiver.ends) > 0 {
		t.Errorf("%d bytes came, and the flow ended with %v", receiver.got, receiver.ends)
	}
}

func TestAFlowWaitsForItsFirstReaderThroughARestart(t *testing.T) {
	s := newTestNet(t, 2)
	if _, err := s.hosts[0].Sender.Open(s.now, ticket, first, 1, 0, ""); err != nil {
		t.Fatal(err)
	}
	s.run(100 * time.Millisecond)
	s.breakLink(0, 1)
	s.hosts[1].start()
	s.run(10 * time.Second)
	if ends := s.hosts[0].ends; len(ends) > 0 {
		t.Errorf("it ended with %v", ends)
	}
}

// A fault stops a stall's clock and does not reset it, so the wait for a probe must not start afresh.
func TestAStarvedCoflowIsProbedAtOnceAfterItsLinkHasBroken(t *testing.T) {
	s := newFanOut(t, coflow.Ingress, 1)
	s.breakLink(2, 0)
	s.pause(2, time.Second)
	s.run(150 * time.Millisecond)
	if still := s.stall(s.flows...); still > 150*time.Millisecond {
		t.Errorf("150 ms after its sender was back, the coflow had been still for %v", still)
	}
}

func TestARetryIsProbedAtOnce(t *testing.T) {
	s := newFanOut(t, coflow.Ingress, 1)
	s.tenant = 0
	s.weight = 1e-6
	retry := s.between(coflow.Ingress, coflow.FlowKey{Coflow: 4, Attempt: 1}, 2)
	s.run(150 * time.Millisecond)
	if retry.offset == 0 {
		t.Error("it had no byte within 150 ms, though its coflow may have been still for long before")
	}
}

// senderRebooted returns a network on which host 0 has just restarted in the middle of a flow, whose reader can wait a minute.
func senderRebooted(t *testing.T) *testNet {
	s := newTestNet(t, 2)
	s.hosts[1].config.PeerTimeout = time.Minute
	s.flow(first, 0, 1, coflow.MB, 100*coflow.KB)
	s.run(100 * time.Millisecond)
	s.breakLink(0, 1)
	s.hosts[0].start()
	return s
}

func TestAReaderHearsSoonThatItsWriterWentDownWithItsHost(t *testing.T) {
	s := senderRebooted(t)
	s.run(7 * time.Second)
	s.wantEnd(1, first, ErrPeerLost)
}

func TestAWriterMayComeBackAfterItsAgentWasPaused(t *testing.T) {
	s := senderRebooted(t)
	sender := s.hosts[0]
	s.run(time.Second)
	sender.paused = true
	s.run(20 * time.Second)
	sender.paused = false
	s.run(2 * time.Second)
	if _, err := sender.Sender.TakeOver(s.now, ticket, first, 1, 0, ""); err != nil {
		t.Fatal(err)
	}
	s.run(10 * time.Second)
	if ends := s.hosts[1].ends; len(ends) > 0 {
		t.Errorf("it ended with %v", ends)
	}
}

func TestAWriterThatCannotReachItsReaderIsNotTakenForDead(t *testing.T) {
	s := newTestNet(t, 2)
	for _, h := range s.hosts {
		h.config.PeerTimeout = time.Minute
	}
	s.flow(first, 0, 1, coflow.MB, 100*coflow.KB)
	s.run(100 * time.Millisecond)
	s.hosts[1].LinkDown(s.now, 0, coflow.Ingress) // The sender has not noticed, and so does not reopen.
	s.run(20 * time.Second)
	if ends := s.hosts[1].ends; len(ends) > 0 {
		t.Errorf("it ended with %v", ends)
	}
}
