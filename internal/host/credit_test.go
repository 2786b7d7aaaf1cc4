package host

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/wire"
)

// A sender with many flows is stopped just after each of them has asked for credit.
func stoppedSender(t *testing.T) (s *stage, credit func() coflow.Bytes) {
	s = newStage(t, 3)
	s.hosts[0].paused = true
	for id := range coflow.FlowID(100) {
		s.flow(coflow.FlowKey{Coflow: 1, Flow: id}, 1, 0, coflow.GB, coflow.GB)
	}
	s.run(100 * time.Millisecond)
	s.hosts[0].paused, s.hosts[1].paused = false, true
	s.run(200 * time.Millisecond)
	return s, func() (sum coflow.Bytes) {
		for _, in := range s.hosts[0].inbound.all {
			sum += in.credit
		}
		return sum
	}
}

func TestCreditDoesNotPileUpAtASenderThatUsesNone(t *testing.T) {
	s, credit := stoppedSender(t)
	if out := credit(); out < port.Over(bulkCredit) || out > port.Over(2*urgentCredit) {
		t.Errorf("it has credit for %v of the port", port.Time(out))
	}
	s.flow(coflow.FlowKey{Coflow: 2}, 2, 0, port.Over(3*time.Millisecond), coflow.GB)
	if s.run(4 * time.Millisecond); len(s.hosts[0].finished) != 1 {
		t.Error("another sender had to wait for it")
	}
}

func TestFlowsThatWaitedForArrearsAllGoOn(t *testing.T) {
	for name, settle := range map[string]func(*stage){
		"the sender runs again": func(*stage) {},
		"the link breaks":       func(s *stage) { s.breakLink(1, 0) },
		"the debtors are aborted": func(s *stage) {
			s.hosts[0].inbound.each(func(in *Inbound) {
				if in.credit > coflow.KB || in.Key.Flow%2 == 0 {
					s.hosts[0].AbortReceive(s.now, in, "")
				}
			})
		},
	} {
		s, _ := stoppedSender(t)
		settle(s)
		s.hosts[1].paused = false
		s.run(20 * time.Millisecond)
		receiver := s.hosts[0]
		if receiver.got < port.Over(10*time.Millisecond) || len(receiver.arrears) > 0 {
			t.Errorf("when %s, %d bytes come in 20 ms, and %d peers have arrears", name, receiver.got, len(receiver.arrears))
		}
		for _, in := range receiver.inbound.all {
			if in.withheld || in.want > in.offset+in.credit && receiver.gates[coflow.Ingress].First(&receiver.asking) == nil {
				t.Fatalf("when %s, %v is forgotten", name, in.Key)
			}
		}
	}
}

func TestArrearsHoldBackTheSliceButNotARescue(t *testing.T) {
	s, _ := stoppedSender(t)
	receiver, key := s.hosts[0], coflow.FlowKey{Coflow: 2}
	s.flow(key, 1, 0, coflow.GB, coflow.GB)
	in := receiver.inbound.byKey[key]
	m := wire.Message{Key: key, Kind: wire.Open, Ready: coflow.GB, Want: coflow.MB, Owed: coflow.MB}
	receiver.Receive(s.now, 1, &m)
	if s.run(time.Millisecond); !in.gated.Behind() || in.credit > 32 { // its first bytes
		t.Errorf("the slice owes it: %v; it has %d bytes of credit", in.gated.Behind(), in.credit)
	}
	had := in.credit
	m.Kind, m.Flags = wire.Ask, wire.Starving
	receiver.Receive(s.now, 1, &m)
	if s.run(time.Millisecond); in.credit == had {
		t.Error("its rescue was given no credit")
	}
}

func TestFlowsGoOnBeforeTheLastOfTheArrearsIsPaid(t *testing.T) {
	s, _ := stoppedSender(t)
	receiver := s.hosts[0]
	owed := receiver.arrears[1]
	waited := len(owed.waiting)
	receiver.inbound.each(func(in *Inbound) {
		if in.expired > 0 && in.expired < owed.bytes {
			receiver.AbortReceive(s.now, in, "")
		}
	})
	if waited == 0 || owed.bytes == 0 || len(owed.waiting) > 0 {
		t.Errorf("of %d flows, %d still wait for arrears of %d bytes", waited, len(owed.waiting), owed.bytes)
	}
}

func TestASenderThatIsFarIsNotKeptWaitingForItsArrears(t *testing.T) {
	s, credit := stoppedSender(t)
	receiver := s.hosts[0]
	receiver.strain.delay(s.now, 1, 2*farTrip)
	receiver.addArrears(s.now, 1, -1) // a byte has come
	if s.run(100 * time.Millisecond); credit() < port.Over(4*urgentCredit) {
		t.Errorf("it has credit for %v of the port", port.Time(credit()))
	}
}

// Until a round trip has been timed on it, such a path looks like a sender that has stopped.
func TestAFirstByteDoesNotWaitOnAPathThatHasJustGrownLong(t *testing.T) {
	const oneWay = 150 * time.Millisecond
	s := newStage(t, 2)
	for id := range coflow.ID(30) {
		s.flow(coflow.FlowKey{Coflow: 10 + id}, 1, 0, coflow.GB, coflow.GB)
	}
	s.run(1500 * time.Millisecond)
	s.hosts[1].away, s.tenant = oneWay, 1
	s.flow(first, 1, 0, coflow.MB, coflow.GB)
	if s.run(3*oneWay + 20*time.Millisecond); s.hosts[0].inbound.byKey[first].offset == 0 {
		t.Error("it has not come after a round trip and a half")
	}
}
