package audit

import (
	"testing"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/report"
)

// The slice alone owes the team 2.5% of the port.
func TestWhatBoundsAddToAShareAndTakeFromIt(t *testing.T) {
	type bounds = map[string]coflow.Bounds
	atLeast := func(part float64) coflow.Bounds { return coflow.Bounds{Min: coflow.PortRate{Part: part}} }
	atMost := func(part float64) coflow.Bounds { return coflow.Bounds{Cap: coflow.PortRate{Part: part}} }
	for name, c := range map[string]struct {
		bounds
		enough, short coflow.Rate
	}{
		"its own minimum":          {bounds{"d/t": atLeast(0.4)}, 0.4, 0.38},
		"its department's":         {bounds{"d": atLeast(0.4)}, 0.4, 0.38},
		"what a sibling leaves":    {bounds{"d": atLeast(0.4), "d/idle": atLeast(0.3)}, 0.1, 0.09},
		"another tenant's minimum": {bounds{"ads": atLeast(0.1)}, 0.025, 0.02},
		"a cap":                    {bounds{"d/t": atMost(0.01)}, 0.01, 0.008},
	} {
		for part, holds := range map[coflow.Rate]bool{c.enough: true, c.short: false} {
			s := newScene(70 * sec)
			s.run.Weights, s.run.Bounds = map[string]float64{"ads": 3, "d": 1, "d/t": 1, "d/idle": 1}, c.bounds
			s.job("ads").send(0, 0, 2, 1e9).serve(0, 70*sec, (capacity / 5).Over(ms))
			s.job("d/t").send(0, 1, 2, 1e9).serve(0, 70*sec, (capacity * part).Over(ms))
			if got := s.audit().Promises[report.TenantShare]; got.Held != holds || got.Checked == 0 {
				t.Errorf("%s, with %g of the port: %+v", name, part, got)
			}
		}
	}
}
