package host

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/lane"
)

func TestOnlyALateAgentOfAFastPortLengthensItsLanesReach(t *testing.T) {
	for name, test := range map[string]struct {
		capacity coflow.Rate
		pause    time.Duration // in every 10 ms
		isLonger bool
	}{
		"late":                {25_000 * coflow.Mbps, 6 * ms, true},
		"punctual":            {25_000 * coflow.Mbps, 0, false},
		"a little late":       {25_000 * coflow.Mbps, ms, false},
		"late on a slow port": {1000 * coflow.Mbps, 6 * ms, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := newLaneNet(t, 2)
			for _, h := range s.hosts {
				h.lease(func(l *wire.Lease) { l.Capacity, l.Settings.Lease = test.capacity, time.Minute })
			}
			s.connect(large(1), 0, 1, 100*coflow.GB)
			for range 50 {
				s.hosts[0].paused = true
				s.run(test.pause)
				s.hosts[0].paused = false
				s.carry(10*ms-test.pause, 1)
			}
			reach := &s.kernel(0).budgets[lane.Send].Reach
			if *reach > 0 != test.isLonger || *reach > test.capacity.Over(laneSendWindow)/4 {
				t.Errorf("its lanes reach %v further", *reach)
			}
			s.carry(3*time.Second, 1)
			if *reach != 0 {
				t.Errorf("once it keeps up, they still reach %v further", *reach)
			}
		})
	}
}
