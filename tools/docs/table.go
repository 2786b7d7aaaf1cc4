package main

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/shufflefair/shufflefair/tools/internal/results"
)

// runs holds every stored run. Runs of one name and variant are in the order of their seeds, and then of their making.
type runs []results.Run

func loadRuns(root string) (runs, error) {
	var all runs
	for _, kind := range results.Kinds {
		some, err := results.Load(root, kind)
		if err != nil {
			return nil, err
		}
		all = append(all, some...)
	}
	slices.SortStableFunc(all, func(a, b results.Run) int { return cmp.Compare(a.Seed, b.Seed) })
	return all, nil
}

// A series is one figure of several runs. It has NaN for a run that lacks the figure.
type series []float64

// figure returns the named figure of each run, or the sum of several figures.
func (rs runs) figure(names ...string) series {
	s := make(series, len(rs))
	for i, r := range rs {
		for _, name := range names {
			x, ok := r.Figures[name]
			if !ok {
				x = math.NaN()
			}
			s[i] += x
		}
	}
	return s
}

func (rs runs) first() runs { return rs[:min(1, len(rs))] }

// over divides a figure of each run by that of its counterpart among others. The two must have played the same file.
// If others has only one run, that is the counterpart of all.
func (rs runs) over(others runs, name string) series {
	if len(others) == 1 {
		others = slices.Repeat(others, len(rs))
	}
	s := rs[:min(len(rs), len(others))].figure(name)
	for i, divisor := range others[:len(s)].figure(name) {
		s[i] /= divisor
		if rs[i].Digest != others[i].Digest {
			s[i] = math.NaN()
		}
	}
	return s
}

// over divides each figure by its counterpart in another series of the same runs.
func (s series) over(divisors series) series {
	ratios := make(series, len(s))
	for i, x := range s {
		ratios[i] = x / divisors[i]
	}
	return ratios
}

func (s series) times(factor float64) series {
	scaled := make(series, len(s))
	for i, x := range s {
		scaled[i] = x * factor
	}
	return scaled
}

func (s series) median() float64 {
	if len(s) == 0 {
		return math.NaN()
	}
	sorted := slices.Sorted(slices.Values(s))
	return (sorted[(len(s)-1)/2] + sorted[len(s)/2]) / 2
}

// String lists every run's figure, so that the worse runs show too.
func (s series) String() string {
	if !slices.ContainsFunc(s, func(x float64) bool { return !math.IsNaN(x) }) {
		return "not measured"
	}
	words := make([]string, len(s))
	for i, x := range s {
		words[i] = number(x)
	}
	return strings.Join(words, "; ")
}

// number has three significant digits, or all the digits of a large whole number.
func number(x float64) string {
	switch {
	case math.IsNaN(x):
		return "failed"
	case x > 1e100:
		return "never"
	case x == 0:
		return "0"
	case x < 9.995:
		return strconv.FormatFloat(x, 'f', 2, 64)
	case x < 99.95:
		return strconv.FormatFloat(x, 'f', 1, 64)
	}
	digits := strconv.FormatFloat(x, 'f', 0, 64)
	for i := len(digits) - 3; i > 0; i -= 3 {
		digits = digits[:i] + "," + digits[i:]
	}
	return digits
}

// A target is a bound that a figure was meant to keep. The zero target means that there was none.
type target struct {
	text  string
	holds func(float64) bool
}

func atMost(limit float64) target {
	return target{"≤ " + plain(limit), func(x float64) bool { return x <= limit }}
}

func atLeast(limit float64) target {
	return target{"≥ " + plain(limit), func(x float64) bool { return x >= limit }}
}

func plain(x float64) string {
	if x >= 1000 {
		return number(x)
	}
	return strconv.FormatFloat(x, 'f', -1, 64)
}

// judge states the target, and says whether the runs met it.
func (g target) judge(s series) string {
	if g.holds == nil || len(s) == 0 {
		return g.text
	}
	met := 0
	for _, x := range s {
		if g.holds(x) {
			met++
		}
	}
	switch met {
	case len(s):
		return g.text + ": met"
	case 0:
		return g.text + ": **missed**"
	}
	return fmt.Sprintf("%s: **missed in %d of %d**", g.text, len(s)-met, len(s))
}

// A table is one generated block. It remembers the runs that it has used, and its caption says where they came from
// and what went wrong in any of them.
type table struct {
	stored runs
	used   runs
	lines  []string
	terse  bool // The caption leaves out the notes about machines.
}

// find returns the stored runs of one kind, name and variant.
func (t *table) find(kind, name, variant string) runs {
	var found runs
	for _, r := range t.stored {
		if r.Kind == kind && r.Name == name && r.Variant == variant {
			found = append(found, r)
		}
	}
	if !slices.ContainsFunc(t.used, func(r results.Run) bool { return r.Kind == kind && r.Name == name && r.Variant == variant }) {
		t.used = append(t.used, found...)
	}
	return found
}

func (t *table) simulated(name string) runs { return t.find(results.Simulated, name, "default") }

func (t *table) emulated(name string) runs { return t.find(results.Emulated, name, "default") }

// groups returns all runs of one kind, grouped by name and variant in the order in which they were stored.
func (t *table) groups(kind string) []runs {
	var groups []runs
	seen := map[[2]string]bool{}
	for _, r := range t.stored {
		key := [2]string{r.Name, r.Variant}
		if r.Kind == kind && !seen[key] {
			seen[key] = true
			groups = append(groups, t.find(kind, r.Name, r.Variant))
		}
	}
	return groups
}

func (t *table) header(cells ...any) {
	t.row(cells...)
	t.lines = append(t.lines, "|"+strings.Repeat(" --- |", len(cells)))
}

func (t *table) row(cells ...any) {
	line := "|"
	for _, cell := range cells {
		line += fmt.Sprint(" ", cell, " |")
	}
	t.lines = append(t.lines, line)
}

// claim adds a row that ends with this build's figures and their target. Any figures to compare with come before those.
func (t *table) claim(label string, ours series, goal target, beside ...any) {
	t.row(slices.Concat([]any{label}, beside, []any{ours, goal.judge(ours)})...)
}

func (t *table) String() string {
	if len(t.used) == 0 {
		return "This has not been measured.\n"
	}
	return strings.Join(t.lines, "\n") + "\n\n*" + t.caption() + "*\n"
}

var kindWords = map[string]string{
	results.Simulated: "Simulated", results.Emulated: "Emulated", results.Real: "Real", results.Spark: "Emulated, with real Spark,",
}

func (t *table) caption() string {
	var sources, notes, troubles []string
	add := func(list *[]string, format string, args ...any) {
		if sentence := fmt.Sprintf(format, args...); !slices.Contains(*list, sentence) {
			*list = append(*list, sentence)
		}
	}
	audited := false
	for _, r := range t.used {
		switch {
		case r.Kind == results.Ideal:
			continue
		case r.Kind == results.Real:
			add(&sources, "The runs on %s real hosts are of commit `%s`.", plain(float64(r.Hosts)), r.Commit)
		default:
			add(&sources, "%s at commit `%s`.", kindWords[r.Kind], r.Commit)
		}
		if r.Note != "" && !t.terse {
			add(&notes, "%s", r.Note)
		}
		for _, trouble := range troublesOf(r) {
			add(&troubles, "In %s, %s.", t.runsWith(trouble, r), trouble)
		}
		audited = audited || r.Workload != ""
	}
	if audited && !slices.ContainsFunc(t.used, func(r results.Run) bool { return len(r.Broken) > 0 }) {
		add(&sources, "Shufflefair broke no promise.")
	}
	return strings.Join(slices.Concat(sources, notes, troubles), " ")
}

// troublesOf says what went wrong in a run.
func troublesOf(r results.Run) []string {
	var troubles []string
	for _, promise := range r.Broken {
		troubles = append(troubles, "the guarantee named `"+promise+"` broke")
	}
	if undecided := slices.DeleteFunc(slices.Clone(r.Void), func(promise string) bool { return slices.Contains(r.Broken, promise) }); len(undecided) > 0 {
		troubles = append(troubles, "the audit could not decide `"+strings.Join(undecided, "` or `")+"`")
	}
	if r.Figures["unfinished"] > 0 {
		troubles = append(troubles, fmt.Sprintf("%.0f coflows did not finish", r.Figures["unfinished"]))
	}
	if r.Failure != "" {
		troubles = append(troubles, "the benchmark reported an error")
	}
	return troubles
}

// runsWith names r, together with those of its repeats that had the same trouble.
func (t *table) runsWith(trouble string, r results.Run) string {
	what := fmt.Sprintf("`%s` (%s)", r.Name, r.Variant)
	if r.Kind == results.Simulated {
		return fmt.Sprintf("seed %d of %s", r.Seed, what)
	}
	count := 0
	for _, other := range t.used {
		if other.Kind == r.Kind && other.Name == r.Name && other.Variant == r.Variant && slices.Contains(troublesOf(other), trouble) {
			count++
		}
	}
	if count == 1 {
		return "a run of " + what
	}
	return fmt.Sprintf("%d runs of %s", count, what)
}
