package inplace

import (
	"slices"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/ops/config"
)

func TestALateSweepVisitsAllThatHaveBecomeDue(t *testing.T) {
	var w timingWheel
	var soon, later connection
	w.bringForward(&soon, 5)
	w.bringForward(&later, 15)
	if due := w.advanceTo(10 * sweepPeriod); !slices.Equal(due, []*connection{&soon}) {
		t.Errorf("%d connections are due after ten periods, and not just the first", len(due))
	}
	if due := w.advanceTo(1000 * sweepPeriod); !slices.Equal(due, []*connection{&later}) {
		t.Errorf("%d connections are due after a long pause, and not just the second", len(due))
	}
}

func TestLateSweepsDoNotStretchARest(t *testing.T) {
	var w timingWheel
	var c connection
	w.bringForward(&c, 3)
	w.advanceTo(sweepPeriod * 3 / 2)
	if due := w.advanceTo(3 * sweepPeriod); !slices.Equal(due, []*connection{&c}) {
		t.Error("a rest of three periods is not over after three")
	}
}

func TestASweepWakesTheAgentOnlyIfNoOtherStepComesInTime(t *testing.T) {
	const began = time.Hour
	for name, c := range map[string]struct {
		plan          func(*timingWheel, *connection, int)
		planned, want time.Duration
	}{
		"no connection":        {nil, time.Second, time.Second},
		"one that dozes":       {(*timingWheel).enter, time.Second, quietSweepPeriod},
		"no other step":        {(*timingWheel).bringForward, time.Second, sweepPeriod},
		"an earlier step":      {(*timingWheel).bringForward, time.Millisecond, time.Millisecond},
		"a slightly later one": {(*timingWheel).bringForward, sweepPeriod + sweepSlack, sweepPeriod + sweepSlack},
	} {
		s := newService(&config.Node[config.Host]{Cluster: new(config.Cluster)}, nil)
		s.wheel.advanceTo(began)
		if c.plan != nil {
			s.byNumber[0] = new(connection)
			c.plan(&s.wheel, s.byNumber[0], longestRest)
		}
		if got := s.NextStep(began+c.planned) - began; got != c.want {
			t.Errorf("with %s, the next step comes after %v, want %v", name, got, c.want)
		}
	}
}
