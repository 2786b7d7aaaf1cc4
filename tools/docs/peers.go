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
	{"in-place", "shufflefair", true}, {"in-place-dscp", "shufflefair, `dscp`", true},
}

// A contest is a workload that every rival plays. Its targets for the tail are without and with classes in the switch.
type contest struct {
	name, title, subtitle string
	tail                  [2]target
	mean, makespan        target // over CUBIC's
}

var contests = []contest{
	{name: "peak", title: "Peak load", subtitle: "70% busy; 10 MB to 8 TB", tail: [2]target{atMost(3), atMost(2.5)}},
	{name: "crowded", title: "Mixed sizes", subtitle: "90% busy; 10 MB to 4 GB", tail: [2]target{atMost(12), atMost(8)}, mean: atMost(0.42), makespan: atMost(1.04)},
	{name: "habits", title: "Similar sizes", subtitle: "80% busy; 300 to 900 MB", tail: [2]target{atMost(20), atMost(20)}, mean: atMost(0.55)},
}

// A headline is one of the figures that the README shows. Lower is better.
type headline struct {
	figure, title, unit string
	factor              float64
}

var headlines = []headline{
	{"small_p99", "p99 slowdown of small shuffles", "×", 1},
	{"cct_ms", "mean completion time", " s", 1e-3},
	{"stall_ms", "longest stall of any shuffle", " s", 1e-3},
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
		title := c.title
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
	for _, workload := range []string{"peak", "crowded", "fetched", "habits"} {
		title := "`" + workload + "`"
		for _, h := range []headline{
			{"small_p50", "small p50 slowdown", "", 1}, {"small_p99", "small p99 slowdown", "", 1}, {"cct_ms", "mean CCT, ms", "", 1},
			{"makespan_ms", "makespan, s", "", 1e-3}, {"stall_ms", "longest stall, s", "", 1e-3}, {"stolen", "time stolen, %", "", 100},
		} {
			cells := []any{title, h.title}
			for _, r := range rivals {
				cells = append(cells, t.played(workload, r).figure(h.figure).times(h.factor))
			}
			t.row(cells...)
			title = ""
		}
	}
}

func peerTargets(t *table) {
	const hosts = 16
	t.terse = true
	t.header("", rivals[2].label, "target", rivals[3].label, "target")
	for _, c := range contests {
		cubic := t.played(c.name, rivals[0])
		row := func(label string, goals [2]target, of func(ours runs) series) {
			cells := []any{"`" + c.name + "`: " + label}
			for i, goal := range goals {
				ours := of(t.played(c.name, rivals[2+i]))
				cells = append(cells, number(ours.median()), goal.judge(ours))
			}
			if goals[0].holds != nil {
				t.row(cells...)
			}
		}
		row("small p99 slowdown", c.tail, func(ours runs) series { return ours.figure("small_p99") })
		row("mean CCT over CUBIC's", [2]target{c.mean, c.mean}, func(ours runs) series { return ours.over(cubic, "cct_ms") })
		row("makespan over CUBIC's", [2]target{c.makespan, c.makespan}, func(ours runs) series { return ours.over(cubic, "makespan_ms") })
		if c.name == "crowded" {
			row("cores of one agent", [2]target{atMost(0.12), atMost(0.12)}, func(ours runs) series { return ours.figure("agent_cores").times(1.0 / hosts) })
		}
	}
}
