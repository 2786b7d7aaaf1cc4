package host

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/gate"
	"github.com/shufflefair/shufflefair/internal/sched/lane"
)

// messagesIn counts those of all hosts.
func (s *laneNet) messagesIn(span time.Duration) (sent int) {
	for _, h := range s.hosts {
		h.sent = 0
	}
	s.carry(span, 0)
	for _, h := range s.hosts {
		sent += h.sent
	}
	return sent
}

// Each port serves the tenant by rank, since the slice has messages of its own for each turn.
func TestTenTimesTheWaitingLanesAddNoMessage(t *testing.T) {
	for name, wait := range map[string]func(s *laneNet){
		"for each other":     func(s *laneNet) { s.connect(large(1), 0, 2, coflow.GB) },
		"for their sender":   func(s *laneNet) { s.connect(large(3), 0, 1, coflow.GB) },
		"for their receiver": func(s *laneNet) { s.connect(large(3), 3, 2, coflow.GB) },
	} {
		t.Run(name, func(t *testing.T) {
			var sent [2]int
			for run, lanes := range [2]int{20, 200} {
				s := newLaneNet(t, 4)
				s.connect(large(1), 0, 2, coflow.GB)
				s.connect(large(4), 3, 1, coflow.GB)
				for range lanes {
					wait(s)
				}
				s.carry(time.Second, 0)
				sent[run] = s.messagesIn(time.Second)
			}
			if sent[1] > sent[0] {
				t.Errorf("20 lanes cost %d messages in a second, and 200 cost %d", sent[0], sent[1])
			}
		})
	}
}

func TestReservationsForManyLanesPingTheirPeerAsSeldomAsOne(t *testing.T) {
	s := newLaneNet(t, 3)
	s.connect(large(1), 0, 2, coflow.GB)
	for range 100 {
		s.connect(large(2), 1, 2, coflow.GB)
	}
	s.carry(time.Second, 2)
	reservations, pings := 0, 0
	for range 10_000 {
		s.carry(100*time.Microsecond, 2)
		for _, p := range s.inFlight {
			if p.from == 1 && p.message.Reserved > 0 {
				reservations++
			}
			if p.from == 1 && p.message.Flags&wire.Ping != 0 {
				pings++
			}
		}
	}
	if reservations < 20 || pings > 4 {
		t.Errorf("%d messages have told of reservations in a second, and %d were pings", reservations, pings)
	}
}

func TestEveryLaneThatMovesIsAnnouncedInTurn(t *testing.T) {
	s := newLaneNet(t, 2)
	s.connect(large(1), 0, 1, coflow.GB)
	s.carry(time.Second/2, 1)
	for range 3 {
		s.connect(ticket, 0, 1, coflow.MB)
	}
	s.carry(2*time.Second, 1)
	for i, l := range s.lanes {
		if behind := l.Moved - l.in.Announced(); behind > port.Over(2*gate.ReviewPeriod) || i > 0 && behind > 0 {
			t.Errorf("lane %d has moved %v, and has announced %v", i, l.Moved, l.in.Announced())
		}
	}
}

func TestAPausedReceiverIsNoticedAmongThoseThatAreBusy(t *testing.T) {
	s := newLaneNet(t, 6)
	s.connect(large(1), 0, 1, coflow.GB)
	for to := range coflow.Host(4) {
		s.connect(large(1), 0, 2+to, coflow.GB).cut = true
	}
	s.carry(time.Second/2, 1)
	s.hosts[5].paused = true
	s.carry(2*time.Second, 1)
	if silence := s.hosts[0].Silence(s.now, 5); silence < time.Second/2 {
		t.Errorf("it has owed an answer for %v", silence)
	}
}

// Each lane's credit expires, since its TCP is cut off.
func TestExpiredCreditIsRepeatedAtOnceOnlyWhereSignalsAreLost(t *testing.T) {
	for _, isLossy := range []bool{false, true} {
		s := newLaneNet(t, 2)
		var repeated int
		for range 10 {
			l := s.connect(large(1), 0, 1, segment)
			l.cut, l.isNews = true, isLossy
			s.carry(creditTTL+5*ms, 1)
			if l.Limits[lane.Credit] < segment {
				t.Fatalf("the lane is %+v", l.State)
			}
			if l.in.inquiredAt != 0 {
				repeated++
			}
		}
		if want := map[bool]int{false: 1, true: 10}[isLossy]; repeated != want {
			t.Errorf("with losses: %v, %d of 10 credits were repeated, want %d", isLossy, repeated, want)
		}
	}
}
