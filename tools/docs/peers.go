package main

import (
	"math"

	"github.com/shufflefair/shufflefair/tools/internal/results"
)

// A rival is one way to play a workload on the tuned links.
type rival struct {
	variant, label string
	ours           bool
}

var rivals = []rival{
	{"cubic", "tuned CUBIC", false}, {"marks", "priority marks", false},
	{"in-place", "shufflefair", true},
}

// A contest is a workload that the rivals have played in turn, on one machine.
type contest struct{ name, title, subtitle string }

var contests = []contest{
	{"peak", "Peak load", "16 hosts of 1 Gbps"},
	{"crowded", "Mixed sizes", "16 hosts of 1 Gbps"},
	{"fast", "Mixed sizes, fast ports", "8 hosts of 25 Gbps"},
	{"many", "Peak load, many hosts", "160 hosts of 25 Mbps"},
}

// A headline is one of the figures that the README shows. Lower is better.
type headline struct {
	figure, title, unit string
	factor              float64
}

var headlines = []headline{
	{"small_p99", "p99 slowdown of small shuffles", "×", 1},
	{"cct_ms", "mean completion time", " s", 1e-3},
}

func (t *table) played(workload string, r rival) runs {
	return t.find(results.Emulated, "peers-"+workload, r.variant)
}

// medians has a headline's figure for each rival.
func (t *table) medians(c contest, h headline) (medians []float64) {
	for _, r := range rivals {
		medians = append(medians, t.played(c.name, r).figure(h.figure).times(h.factor).median())
	}
	return medians
}

func (h headline) format(x float64) string {
	if math.IsNaN(x) {
		return "not measured"
	}
	return number(x) + h.unit
}

func (t *table) rivalsHeader(first ...any) {
	for _, r := range rivals {
		first = append(first, r.label)
	}
	t.header(first...)
}

// summary is the README's table. It gives the median of the runs, and performance.md gives each run.
func summary(t *table) {
	t.terse = true
	t.rivalsHeader("workload", "figure")
	for _, c := range contests {
		title := c.title + ": " + c.subtitle
		for _, h := range headlines {
			medians := t.medians(c, h)
			best := math.Inf(1)
			for _, x := range medians {
				if x < best {
					best = x
				}
			}
			cells := []any{title, h.title}
			for _, x := range medians {
				if x == best {
					cells = append(cells, "**"+h.format(x)+"**")
				} else {
					cells = append(cells, h.format(x))
				}
			}
			t.row(cells...)
			title = ""
		}
	}
}

func againstPeers(t *table) {
	t.rivalsHeader("workload", "figure")
	for _, c := range contests {
		title := c.title + ": " + c.subtitle
		for _, h := range []headline{{"small_p99", "small p99 slowdown", "", 1}, {"cct_ms", "mean CCT, ms", "", 1}, {"stolen", "time stolen, %", "", 100}} {
			cells := []any{title, h.title}
			for _, r := range rivals {
				cells = append(cells, t.played(c.name, r).figure(h.figure).times(h.factor))
			}
			t.row(cells...)
			title = ""
		}
	}
}
