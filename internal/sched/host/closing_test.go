package host

import (
	"errors"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// Host 1 is this ticket's home.
var (
	homeTicket = coflow.Ticket{Coflow: 7, Weight: 1, Turnover: 1, Origin: coflow.Origin{Quota: 1, Home: 1}}
	closeIt    = &wire.Message{Kind: wire.Close, Key: first}
)

// takeCleared empties the network, and returns the memory of the Cleared that was on it, or -1.
func (s *testNet) takeCleared() time.Duration {
	memory := time.Duration(-1)
	for _, p := range s.inFlight {
		if p.message.Kind == wire.Cleared {
			memory = p.message.Memory()
		}
	}
	s.inFlight = nil
	return memory
}

func TestACloseWaitsForOlderOrdersAndRefusesNewerOnes(t *testing.T) {
	s := newTestNet(t, 2)
	a := s.hosts[0]
	delay := a.Connections.DelaySeals()
	a.Connections.HearClose(s.now, 1, closeIt)
	if err := a.Connections.HoldForOrder(s.now, homeTicket); err != nil {
		t.Fatal(err)
	}
	a.Connections.Release(s.now, homeTicket.Coflow)
	early := s.takeCleared()
	a.Connections.ResumeSeals(s.now, delay)
	if late := s.takeCleared(); early >= 0 || late < 0 {
		t.Errorf("it answered %v with orders unread, and then %v", early, late)
	}
	a.Connections.DelaySeals()
	a.lease(func(l *wire.Lease) {
		l.Sealed = []wire.Sealed{{Coflow: homeTicket.Coflow, Seal: coflow.Seal{Tunnels: true}}}
	})
	if err := a.Connections.HoldForOrder(s.now, homeTicket); !errors.Is(err, ErrNotSealed) {
		t.Errorf("an order between the answer and the leader's seal gave %v", err)
	}
}

func TestOnlyItsHomeClosesACoflow(t *testing.T) {
	s := newTestNet(t, 3)
	for range 2 { // before the host has seen the ticket, and after
		s.hosts[0].Connections.HearClose(s.now, 2, closeIt)
		if err := s.hosts[0].Connections.Hold(s.now, homeTicket); err != nil {
			t.Fatal(err)
		}
	}
}

func TestALossThatIsForgottenClearsNothing(t *testing.T) {
	s := newTestNet(t, 2)
	a := s.hosts[0]
	s.run(time.Second)
	signed := s.now
	a.Connections.Lose(s.now, homeTicket, "a reset")
	a.lease(func(l *wire.Lease) { l.Ended = []wire.Ended{{Coflow: homeTicket.Coflow, State: coflow.Unverified}} })
	s.run(linger + time.Second)
	a.Connections.HearClose(s.now, 1, closeIt)
	if memory := s.takeCleared(); coflow.Predates(memory, s.now-signed) {
		t.Errorf("it claims to remember %v of a ticket that is %v old", memory, s.now-signed)
	}
}
