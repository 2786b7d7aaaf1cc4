package host

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/lane"
)

const piece = 100 * coflow.KB

// writePieces has each lane's program write a piece in each millisecond. It returns how many of those needed new credit.
func (s *laneNet) writePieces(span time.Duration, lanes ...*testLane) (asked int) {
	for range span / ms {
		for _, l := range lanes {
			l.Ready += piece
			if l.Ready > l.Limits[lane.Credit] {
				asked++
			}
		}
		s.carry(ms, 0)
	}
	return asked
}

// ahead is how much a lane could send that its program has yet to write.
func (l *testLane) ahead() coflow.Bytes { return l.Limits[lane.Send] - l.Ready }

func TestALongFlowOnAnUnfilledFastPortAsksOnceForManyWrites(t *testing.T) {
	s := newFastNet(t, 2)
	l := s.connect(large(1), 1, 0, 0)
	s.writePieces(100*ms, l)
	if asked := s.writePieces(100*ms, l); asked > 10 || l.Ready-l.Moved > piece {
		t.Errorf("%d of 100 writes had to ask, and %v wait", asked, l.Ready-l.Moved)
	}
}

func TestAFlowsFrameInHandIsASmallPartOfWhatItHasMoved(t *testing.T) {
	s := newFastNet(t, 2)
	l := s.connect(ticket, 1, 0, 0)
	for range 50 {
		s.writePieces(ms, l)
		if l.ahead() > max(l.Moved/4, shortMessage+segment) {
			t.Fatalf("it has moved %v, and holds %v more", l.Moved, l.ahead())
		}
	}
}

func TestAFrameInHandGoesBack(t *testing.T) {
	for name, then := range map[string]func(*laneNet, *testLane){
		"when its lane rests": func(s *laneNet, _ *testLane) { s.carry(200*ms, 0) },
		"when its flow ends":  func(s *laneNet, l *testLane) { s.hosts[1].Sender.FinishLane(s.now, l.out, l.Moved) },
		"when the receiver's port fills": func(s *laneNet, l *testLane) {
			s.connect(large(2), 2, 0, 100*coflow.GB)
			s.writePieces(200*ms, l)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newFastNet(t, 3)
			l := s.connect(large(1), 1, 0, 0)
			s.writePieces(100*ms, l)
			for i := 0; l.ahead() < 5*piece; i++ {
				if i == 20 {
					t.Fatalf("it holds only %v", l.ahead())
				}
				s.writePieces(ms, l)
			}
			s.carry(ms, 0)
			then(s, l)
			if l.ahead() > shortMessage+segment {
				t.Errorf("it still holds %v", l.ahead())
			}
		})
	}
}

func TestFramesThatAreAllUsedAtOnceKeepToThePort(t *testing.T) {
	const senders = 100
	s := newFastNet(t, 1+senders)
	for from := range coflow.Host(senders) {
		s.connect(large(1), 1+from, 0, 8*coflow.MB)
	}
	s.carry(400*ms, 0)
	for i := range senders / 10 {
		s.writePieces(4*ms, s.lanes[10*i:][:10]...)
	}
	var held coflow.Bytes
	for _, l := range s.lanes {
		held += l.ahead()
		l.Ready += coflow.GB
	}
	if held < fastPort.Over(mostFramePool/2) || held > fastPort.Over(mostFramePool+3*ms) {
		t.Errorf("they hold %v", held)
	}
	if load := float64(s.carry(100*ms, 0)) / float64(fastPort.Over(100*ms)); load < 0.95 || load > 1.05 {
		t.Errorf("the port has carried %.3f of its capacity", load)
	}
}
