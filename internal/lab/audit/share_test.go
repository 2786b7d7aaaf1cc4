package audit

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/record"
	"github.com/shufflefair/shufflefair/internal/lab/report"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// A pacedFlow gives a flow's offsets at the end of each step of 10 ms. Some bytes are always waiting.
type pacedFlow struct{ ready, delivered []coflow.Bytes }

// drawPacedFlow changes the speeds of a flow's producer and of its delivery about every 15 s.
func drawPacedFlow(dice *rand.Rand, steps int) (f pacedFlow) {
	speeds := []coflow.Bytes{0, 40, 100, 120, 130, 400, 3000} // bytes in a step, of which 125 are due
	var ready, delivered, produced, served coflow.Bytes = 1000, 0, 3000, 3000
	for range steps {
		if dice.IntN(1500) == 0 {
			produced = speeds[dice.IntN(len(speeds))]
			served = speeds[dice.IntN(len(speeds))]
		}
		ready += produced
		delivered = min(delivered+served, ready-1)
		f.ready = append(f.ready, ready)
		f.delivered = append(f.delivered, delivered)
	}
	return f
}

// addShortfalls follows the promise's words step by step, and adds what the flow is short in the window after each step.
// The flow accrues its due, but never more than the bytes that it has had ready, whether those are counted from its own
// start or from the window's.
func (f pacedFlow) addShortfalls(short []coflow.Bytes, due coflow.Bytes) {
	accrued := make([]coflow.Bytes, len(f.ready))
	var sinceStart coflow.Bytes
	for step := 1; step < len(accrued); step++ {
		accrued[step] = min(due, f.ready[step]-sinceStart)
		sinceStart += accrued[step]
	}
	width := len(f.ready) - len(short)
	for before := range short {
		var owed coflow.Bytes
		for step := before + 1; step <= before+width; step++ {
			owed = min(owed+accrued[step], f.ready[step]-f.delivered[before])
		}
		short[before] += owed - (f.delivered[before+width] - f.delivered[before])
	}
}

func TestTheShortfallOfPacedFlowsMatchesAPlainSum(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	const (
		steps = 13_000
		width = 6000
		share = 25_000 // bytes a second for tenant search, on the ingress port of host 2
		due   = 125    // bytes in a step for each of its two flows
	)
	for seed := range uint64(20) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			dice := rand.New(rand.NewPCG(seed, 0))
			s := newScene(steps * 10 * ms)
			s.job("ads").send(0, 0, 2, 1e9).serve(0, steps*10*ms, 100)
			search := s.job("search")
			short := make([]coflow.Bytes, steps-width)
			for range 2 {
				paced := drawPacedFlow(dice, steps)
				paced.addShortfalls(short, due)
				f := search.open(0, 1, 2)
				for step := range steps {
					at := coflow.Time(step) * 10 * ms
					f.atSender(at, record.Ready, paced.ready[step], 0)
					if n := paced.delivered[step] - f.offset; n > 0 {
						f.frame(at, n)
					}
				}
			}
			want := float64(max(slices.Max(short), 0)) / share
			if got := s.audit().Promises[report.TenantShare].Worst; math.Abs(got-want) > 0.02 {
				t.Errorf("the audit finds %.3f s of the share short, and a plain sum %.3f s", got, want)
			}
		})
	}
}
