package host

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/gate"
	"github.com/shufflefair/shufflefair/internal/sched/host/lease"
)

// A sender with many flows is stopped just after each of them has asked for credit.
func stoppedSender(t *testing.T) (s *testNet, credit func() coflow.Bytes) {
	s = newTestNet(t, 3)
	s.hosts[0].paused = true
	for id := range coflow.FlowID(100) {
		s.flow(coflow.FlowKey{Coflow: 1, Flow: id}, 1, 0, coflow.GB, coflow.GB)
	}
	s.run(100 * time.Millisecond)
	s.hosts[0].paused = false
	s.hosts[1].paused = true
	s.run(200 * time.Millisecond)
	return s, func() (sum coflow.Bytes) {
		for _, in := range s.hosts[0].Receiver.flows.all {
			sum += in.credit
		}
		return sum
	}
}

func TestCreditDoesNotPileUpAtASenderThatUsesNone(t *testing.T) {
	s, credit := stoppedSender(t)
	if out := credit(); out < port.Over(2500*time.Microsecond) || out > port.Over(6*ms) {
		t.Errorf("it has credit for %v of the port", port.Time(out))
	}
	s.flow(coflow.FlowKey{Coflow: 2}, 2, 0, port.Over(3*time.Millisecond), coflow.GB)
	s.run(4 * time.Millisecond)
	if len(s.hosts[0].finished) != 1 {
		t.Error("another sender had to wait for it")
	}
}

func TestFlowsThatWaitedForExpiredCreditAllGoOn(t *testing.T) {
	for name, settle := range map[string]func(*testNet){
		"the sender runs again": func(*testNet) {},
		"the link breaks":       func(s *testNet) { s.breakLink(1, 0) },
		"those with credit are aborted": func(s *testNet) {
			s.hosts[0].Receiver.flows.each(func(in *Inbound) {
				if in.credit > coflow.KB || in.Key.Flow%2 == 0 {
					s.hosts[0].Receiver.Abort(s.now, in, "")
				}
			})
		},
	} {
		s, _ := stoppedSender(t)
		settle(s)
		s.hosts[1].paused = false
		s.run(20 * time.Millisecond)
		receiver := s.hosts[0]
		if receiver.got < port.Over(10*time.Millisecond) || receiver.Host.net.peer(1).expired > 0 {
			t.Errorf("when %s, %d bytes come in 20 ms, and %d bytes of credit are expired", name, receiver.got, receiver.Host.net.peer(1).expired)
		}
		for _, in := range receiver.Receiver.flows.all {
			if in.peer.withheld || in.want > in.offset+in.credit && receiver.gates[coflow.Ingress].First(gate.NeedGrant) == nil {
				t.Fatalf("when %s, %v is forgotten", name, in.Key)
			}
		}
	}
}

func TestExpiredCreditHoldsBackAllButAProbe(t *testing.T) {
	s, _ := stoppedSender(t)
	receiver := s.hosts[0]
	key := coflow.FlowKey{Coflow: 2}
	s.flow(key, 1, 0, coflow.GB, coflow.GB)
	in := receiver.Receiver.flows.byKey[key]
	receiver.Receive(s.now, 1, &wire.Message{Key: key, Kind: wire.Open, Ready: coflow.GB, Want: coflow.MB, Reserved: coflow.MB, Share: port})
	s.run(probeAfter - ms)
	if in.credit > 32 {
		t.Errorf("it has %d bytes of credit", in.credit)
	}
	s.run(2 * gate.ReviewPeriod)
	if in.credit == 0 || in.credit > 32 {
		t.Errorf("its probe was given %d bytes of credit", in.credit)
	}
}

func TestASenderThatIsFarIsNotTakenForStopped(t *testing.T) {
	s := newTestNet(t, 2)
	s.hosts[1].delay = 150 * ms
	s.flow(first, 1, 0, coflow.GB, coflow.GB)
	s.run(2 * time.Second)
	before := s.hosts[0].got
	s.run(3 * time.Second)
	if s.hosts[0].got-before < (0.1 * port).Over(2*time.Second) {
		t.Errorf("in 3 s it got %v of its share", (0.1 * port).Time(s.hosts[0].got-before))
	}
}

// Until a round trip has been timed on it, such a path looks like a sender that has stopped.
func TestAFirstByteDoesNotWaitOnAPathThatHasJustGrownLong(t *testing.T) {
	const oneWay = 150 * time.Millisecond
	s := newTestNet(t, 2)
	for id := range coflow.ID(30) {
		s.flow(coflow.FlowKey{Coflow: 10 + id}, 1, 0, coflow.GB, coflow.GB)
	}
	s.run(1500 * time.Millisecond)
	s.hosts[1].delay = oneWay
	s.tenant = 1
	s.flow(first, 1, 0, coflow.MB, coflow.GB)
	s.run(3*oneWay + 20*time.Millisecond)
	if s.hosts[0].Receiver.flows.byKey[first].offset == 0 {
		t.Error("it has not come after a round trip and a half")
	}
}

// Whatever is under way when a reader's process pauses must wait in the agent, which hangs up at 96 MB.
func TestAnObservingHostsSendersShareOneWindow(t *testing.T) {
	t.Run("together", func(t *testing.T) { shareOneWindow(t, 8, 0) })
	t.Run("one after another", func(t *testing.T) { shareOneWindow(t, 32, 2*time.Millisecond) })
}

func shareOneWindow(t *testing.T, senders int, gap time.Duration) {
	s := newTestNet(t, 1+senders)
	for _, a := range s.hosts {
		a.lease(func(l *wire.Lease) {
			l.Settings.Lease, l.Settings.Mode, l.Capacity = time.Minute, coflow.Observe, 25*port
		})
	}
	for h := range coflow.Host(senders) {
		s.hosts[1+h].delay = 50 * time.Millisecond
		s.flow(numbered(coflow.FlowID(h)), 1+h, 0, coflow.GB, coflow.GB)
		s.run(gap)
	}
	var most coflow.Bytes
	for range 500 {
		s.run(time.Millisecond)
		var held coflow.Bytes
		for _, p := range s.hosts[0].Host.net.peers {
			held += p.credit
		}
		most = max(most, held)
	}
	if most > 80*coflow.MB || most < lease.MaxPeerWindow/2 {
		t.Errorf("the senders held %d bytes of credit at once", most)
	}
}
