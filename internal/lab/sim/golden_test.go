//go:build !race

package sim

import (
	"flag"
	"fmt"
	"os"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/report"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// This spares editing the figures by hand. It is off because the test then accepts any change. Turn it on when the scheduler is
// meant to behave differently. No gain was measured, and no journal entry covers it.
var update = flag.Bool("update", false, "write the simulator's headline figures to testdata, instead of comparing them")

// A headline is a small version of a run whose figures the documents quote.
type headline struct {
	kind      string
	hosts     int
	length    time.Duration
	policy    coflow.Policy
	roundTrip time.Duration
}

var headlines = []headline{
	{"peak", 20, 10 * time.Second, coflow.Default, DefaultRoundTrip},
	{"peak", 20, 10 * time.Second, coflow.AaloStrict, DefaultRoundTrip},
	{"peak", 20, 10 * time.Second, coflow.Aalo, DefaultRoundTrip},
	{"peak", 20, 10 * time.Second, coflow.NCDRF, DefaultRoundTrip},
	{"peak", 20, 10 * time.Second, coflow.Fair, DefaultRoundTrip},
	{"mesh", 16, 3 * time.Second, coflow.Default, DefaultRoundTrip},
	{"hol", 40, 2 * time.Second, coflow.Default, DefaultRoundTrip},
	{"greedy", 8, 10 * time.Second, coflow.Default, DefaultRoundTrip},
	{"alltoall", 32, 0, coflow.Default, DefaultRoundTrip},
	{"alltoall", 32, 0, coflow.Default, 2 * time.Millisecond},
	{"alltoall", 32, 0, coflow.Default, 5 * time.Millisecond},
	{"crowded", 16, 5 * time.Second, coflow.Default, DefaultRoundTrip},
	{"crowded", 16, 5 * time.Second, coflow.Default, 2 * time.Millisecond},
	{"habits", 16, 5 * time.Second, coflow.Default, DefaultRoundTrip},
	{"habits", 16, 5 * time.Second, coflow.Default, 2 * time.Millisecond},
	{"lone", 4, 0, coflow.Default, DefaultRoundTrip},
}

// One seed gives one result, so any change in how the scheduler behaves shows here, and then in the diff of its commit.
func TestHeadlineFigures(t *testing.T) {
	if runtime.GOARCH != "amd64" {
		t.Skip("the figures are those of amd64: other processors fuse floating-point operations, and so round differently")
	}
	t.Parallel()
	rows := make([]string, len(headlines))
	t.Run("play", func(t *testing.T) {
		for i, h := range headlines {
			t.Run(fmt.Sprintf("%s,%v,%v", h.kind, h.policy, h.roundTrip), func(t *testing.T) {
				t.Parallel()
				rows[i] = h.row(t)
			})
		}
	})
	if t.Failed() {
		return
	}
	var got strings.Builder
	table := report.NewTable(&got)
	fmt.Fprintln(table, "simulated\thosts\tpolicy\tround trip\tsmall p99 slowdown\tmean slowdown\tmean CCT\tmakespan\tlongest stall")
	fmt.Fprintln(table, strings.Join(rows, "\n"))
	table.Flush()

	const path = "testdata/headlines.golden"
	if *update {
		if err := os.WriteFile(path, []byte(got.String()), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	want, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	if got.String() != string(want) {
		t.Errorf("the figures have changed. If you meant that, run: go test ./internal/lab/sim -run Headline -update\nnow:\n%sbefore:\n%s", &got, want)
	}
}

// The documents' headline, with a sixth of its arrivals. Twenty hosts have too few small shuffles for a p99 to show what
// delays only some of them. See journal/decisions/a-count-rises-after-the-end.md.
func TestSmallShufflesKeepTheirTailAtPeakOn400Hosts(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	const limit = 3.0
	if tail := play(t, scenario(t, "peak", 400, 5*time.Second, 1, "")).Sizes["small"].Slowdown.P99; !(tail >= 1 && tail < limit) {
		t.Errorf("the small shuffles' p99 slowdown is %.2f, want under %.1f", tail, limit)
	}
}

func (h headline) row(t *testing.T) string {
	c := under(h.policy, scenario(t, h.kind, h.hosts, h.length, 1, ""))
	c.RoundTrip = h.roundTrip
	name := h.kind
	if h.kind == "lone" { // 50 MB on links of 200 Mbps
		name += " beside outside TCP"
		c.Workload.ScaleDown(125)
		c.Outside = []coflow.Host{1}
	}
	r := play(t, c)
	all := r.Sizes["all"]
	tail := "-"
	if small, ok := r.Sizes["small"]; ok {
		tail = report.Figure(small.Slowdown.P99)
	}
	return fmt.Sprintf("%s\t%d\t%v\t%v\t%s\t%s\t%s\t%s\t%s", name, h.hosts, h.policy, h.roundTrip,
		tail, report.Figure(all.Slowdown.Mean), report.Duration(all.CCT.Mean), report.Duration(r.MakespanMS), report.Duration(all.MaxStallMS))
}
