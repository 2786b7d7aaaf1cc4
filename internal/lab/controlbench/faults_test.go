package controlbench

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

func TestEveryCoflowCompletesThroughADarkRackOrARollingRestart(t *testing.T) {
	testenv.Long(t)
	for _, o := range []Options{{DarkRack: true}, {RollingRestart: true}} {
		o.Agents, o.Coflows, o.Churn, o.Duration, o.Seed = 200, 300, 1, 2*time.Second, 1
		r, err := Run(t.Context(), o, t.Output())
		if err != nil {
			t.Fatal(err)
		}
		if r.Unfinished > 0 || r.Complete.P50 == 0 {
			t.Errorf("%+v: the median completion took %v ms; %v", o, r.Complete.P50, r.Err())
		}
	}
}
