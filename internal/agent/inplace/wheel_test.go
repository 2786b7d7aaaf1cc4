package inplace

import (
	"slices"
	"testing"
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
