package doctor

import (
	"testing"

	"github.com/shufflefair/shufflefair/internal/agent/inplace"
)

func TestOnlyMuchUnscheduledTrafficGetsAWarning(t *testing.T) {
	for traffic, want := range map[inplace.Traffic]Verdict{
		{Unscheduled: 1, Capacity: 100}:                 OK,
		{Scheduled: 80, Unscheduled: 10, Capacity: 100}: OK,
		{Scheduled: 20, Unscheduled: 10, Capacity: 100}: Warning,
	} {
		var e examination
		e.judgeTraffic(traffic)
		if e.findings[0].Verdict != want {
			t.Errorf("%+v gives %+v, want %v", traffic, e.findings[0], want)
		}
	}
}
