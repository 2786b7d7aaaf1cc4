package host

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/lane"
)

const fastPort = 25_000 * coflow.Mbps

func newFastNet(t *testing.T, hosts int) *laneNet {
	s := newLaneNet(t, hosts)
	for _, h := range s.hosts {
		h.lease(func(l *wire.Lease) { l.Capacity, l.Settings.Lease = fastPort, time.Minute })
	}
	return s
}

// underWay gives 20 lanes a few bytes, and counts those that get a grant before the first one's TCP has sent any.
func (s *laneNet) underWay(from, to func(lane coflow.Host) coflow.Host) (granted int) {
	earlier := len(s.lanes)
	for i := range coflow.Host(20) {
		s.connect(large(1), from(i), to(i), 20*coflow.KB).cut = true
	}
	s.carry(3*ms, 0)
	for _, l := range s.lanes[earlier:] {
		if l.Limits[lane.Send] >= l.Ready {
			granted++
		}
		l.cut = false
	}
	s.carry(20*ms, 0)
	for _, l := range s.lanes {
		if l.Moved < l.Ready {
			s.t.Errorf("a lane has had no turn: %+v", l.State)
		}
	}
	return granted
}

func TestOnlyCoresThatTheKernelFillsLimitTheLanesUnderWay(t *testing.T) {
	type use struct{ idle, kernel float64 }
	full, roomy, computing := use{0.05, 0.8}, use{0.3, 0.6}, use{0, 0.3}
	hub := func(coflow.Host) coflow.Host { return 0 }
	spoke := func(i coflow.Host) coflow.Host { return 1 + i%2 }
	for name, test := range map[string]struct {
		uses               []use
		silence            time.Duration
		sending, receiving int
	}{
		"full once":        {[]use{full}, 0, 4, 5},
		"full for long":    {[]use{full, full, full, full}, 0, 4, 5},
		"with room again":  {[]use{full, full, full, roomy, roomy}, 0, 6, 7},
		"full again":       {[]use{full, roomy, roomy, roomy, roomy, roomy, roomy, full}, 0, 5, 6},
		"with room":        {[]use{roomy, roomy}, 0, 20, 20},
		"full of a job":    {[]use{computing, computing}, 0, 20, 20},
		"no longer looked": {[]use{full, full}, placesTTL + CoreUsePeriod, 20, 20},
	} {
		t.Run(name, func(t *testing.T) {
			s := newFastNet(t, 3)
			s.connect(large(1), 0, 1, 0)
			for _, u := range test.uses {
				s.hosts[0].CoresUsed(s.now, u.idle, u.kernel)
			}
			s.carry(test.silence, 0)
			if sending, receiving := s.underWay(hub, spoke), s.underWay(spoke, hub); sending != test.sending || receiving != test.receiving {
				t.Errorf("%d lanes send and %d receive, want %d and %d", sending, receiving, test.sending, test.receiving)
			}
		})
	}
}

func TestASmallCoflowNeedsNoLargeOnesPlace(t *testing.T) {
	s := newFastNet(t, 2)
	for _, h := range s.hosts {
		for range 3 {
			h.CoresUsed(s.now, 0, 1)
		}
	}
	for range 5 {
		s.connect(large(1), 0, 1, 20*coflow.KB).cut = true
	}
	s.carry(ms, 1)
	small := s.connect(ticket, 0, 1, 200*coflow.KB)
	s.carry(ms, 1)
	if small.Moved < small.Ready {
		t.Errorf("its lane is %+v", small.State)
	}
}

func TestOnlyAFastPortWithWaitingLanesAsksAboutItsCores(t *testing.T) {
	asks := func(s *laneNet, written coflow.Bytes) (n int) {
		s.connect(large(1), 0, 1, written).cut = true
		for range 6 {
			s.carry(CoreUsePeriod/2, 1)
			if s.hosts[0].WantsCoreUse(s.now) {
				n++
			}
		}
		return n
	}
	if busy, idle, slow := asks(newFastNet(t, 2), coflow.GB), asks(newFastNet(t, 2), 0), asks(newLaneNet(t, 2), coflow.GB); busy != 3 || idle+slow > 0 {
		t.Errorf("in three periods a busy host has asked %d times, an idle one %d, and a slow one %d", busy, idle, slow)
	}
}
