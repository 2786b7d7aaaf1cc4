package coordinator

import (
	"runtime"
	"testing"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
)

func TestCallsThatWaitForThePlannerShareOneTurn(t *testing.T) {
	var shared sharedTurn
	turns := make(chan coflow.Time)
	answers := make(chan coflow.Time)
	for turn := coflow.Time(1); turn <= 2; turn++ {
		for range 100 {
			go func() {
				var seen coflow.Time
				shared.run(func(use plannerTask) { use(nil, <-turns) }, func(_ *plan.Planner, now coflow.Time) { seen = now })
				answers <- seen
			}()
		}
		for waiting := 0; waiting < 100; runtime.Gosched() {
			shared.mu.Lock()
			waiting = len(shared.tasks)
			shared.mu.Unlock()
		}
		turns <- turn
		for range 100 {
			if seen := <-answers; seen != turn {
				t.Errorf("a call of turn %d was answered in turn %d", turn, seen)
			}
		}
	}
}
