// Package compare sets runs of one workload side by side: as a table, a page of charts, or one small chart. It reads only
// the runs' reports, and draws its charts as inline SVG.
package compare

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/report"
)

// A Run is one column of a comparison: a report and its label.
type Run struct {
	Label string `json:"label"`
	*report.Report
	Isolation *Isolation `json:"isolation,omitempty"` // nil without a run of ncdrf and both runs' outcomes
}

// Isolation says how much later the coflows finished than under ncdrf, the policy that isolates them best. A scheduler
// isolates in the long term if no coflow is later by more than the workload's longest ideal time.
type Isolation struct {
	WorstMS    float64 `json:"worst_later_ms"`
	P99MS      float64 `json:"p99_later_ms"`
	MaxIdealMS float64 `json:"max_ideal_ms"`
	Beyond     int     `json:"coflows_beyond"` // later by more than MaxIdealMS

	later []float64 // how much later each coflow finished, in ms, sorted
}

// A Comparison is runs of the same workload.
type Comparison struct {
	Runs []Run `json:"runs"`
}

// New compares reports. Each is labelled by its policy, and also by its source if another has the same.
func New(reports []*report.Report, sources []string) (*Comparison, error) {
	if len(reports) == 0 {
		return nil, errors.New("there is nothing to compare")
	}
	c := new(Comparison)
	var reference *report.Report
	for i, r := range reports {
		if !sameWorkload(reports[0], r) {
			return nil, fmt.Errorf("%s and %s are runs of different workloads: compare runs of one", sources[0], sources[i])
		}
		label := r.Policy
		if slices.ContainsFunc(reports, func(other *report.Report) bool { return other != r && other.Policy == r.Policy }) {
			label += " (" + sources[i] + ")"
		}
		c.Runs = append(c.Runs, Run{Label: label, Report: r})
		if reference == nil && r.Policy == coflow.NCDRF.String() && len(r.Outcomes) > 0 {
			reference = r
		}
	}
	for i, r := range reports {
		if reference != nil && r != reference && len(r.Outcomes) == len(reference.Outcomes) {
			c.Runs[i].Isolation = isolation(r, reference)
		}
	}
	return c, nil
}

func sameWorkload(a, b *report.Report) bool {
	same := func(x, y report.Outcome) bool { return x.At == y.At && x.Flows == y.Flows && x.Tenant == y.Tenant }
	return a.Hosts == b.Hosts && a.Sizes["all"].Coflows == b.Sizes["all"].Coflows &&
		(len(a.Outcomes) == 0 || len(b.Outcomes) == 0 || slices.EqualFunc(a.Outcomes, b.Outcomes, same))
}

func isolation(r, reference *report.Report) *Isolation {
	found := &Isolation{MaxIdealMS: r.MaxIdealMS}
	for i, o := range r.Outcomes {
		later := report.Infinite
		switch {
		case !reference.Outcomes[i].Finished:
			later = 0
		case o.Finished:
			later = report.MS(o.CCT - reference.Outcomes[i].CCT)
		}
		found.later = append(found.later, later)
		if later > r.MaxIdealMS {
			found.Beyond++
		}
	}
	found.P99MS = report.Summarize(found.later).P99
	found.WorstMS = slices.Max(found.later)
	return found
}

// Err is nil if in every run each coflow finished and no promise broke.
func (c *Comparison) Err() error {
	var errs []error
	for _, r := range c.Runs {
		if err := r.Err(); err != nil {
			errs = append(errs, fmt.Errorf("%s: %w", r.Label, err))
		}
	}
	return errors.Join(errs...)
}

// Setting says what was run and how. It belongs beside every figure that is quoted from the comparison.
func (c *Comparison) Setting() string {
	var kinds []string
	for _, r := range c.Runs {
		kind := r.Kind
		if r.Scale != 1 {
			kind += fmt.Sprintf(" at scale %g", r.Scale)
		}
		if !slices.Contains(kinds, kind) {
			kinds = append(kinds, kind)
		}
	}
	r := c.Runs[0]
	return strings.TrimPrefix(fmt.Sprintf("%s, %s, %d hosts at %.4g Gbps, %d coflows",
		r.Workload, strings.Join(kinds, " and "), r.Hosts, r.LinkMbps*r.Scale/1e3, r.Sizes["all"].Coflows), ", ")
}

// A row is one figure for every run. Lower is better.
type row struct {
	Name  string
	Cells []cell
}

type cell struct {
	Text string
	Best bool
}

func (c *Comparison) rows() (rows []row) {
	add := func(name string, format func(float64) string, figure func(Run) (float64, bool)) {
		r := row{Name: name, Cells: make([]cell, len(c.Runs))}
		best := report.Infinite
		for _, run := range c.Runs {
			if x, ok := figure(run); ok {
				best = min(best, x)
			}
		}
		for i, run := range c.Runs {
			r.Cells[i].Text = "–"
			if x, ok := figure(run); ok {
				r.Cells[i] = cell{format(x), format(x) == format(best)}
			}
		}
		if slices.ContainsFunc(r.Cells, func(c cell) bool { return c.Text != "–" }) {
			rows = append(rows, r)
		}
	}
	p99 := func(groups map[string]report.Group, name string) (float64, bool) {
		return groups[name].Slowdown.P99, groups[name].Coflows > 0
	}
	add("p99 slowdown, small", report.Figure, func(r Run) (float64, bool) { return p99(r.Sizes, "small") })
	for _, width := range report.Widths {
		add("  of "+width+" flows", report.Figure, func(r Run) (float64, bool) { return p99(r.SmallByWidth, width) })
	}
	add("  of the worst tenant", report.Figure, func(r Run) (float64, bool) { return p99(r.SmallByTenant, r.WorstTenant()) })
	for _, size := range append([]string{"all"}, report.Sizes...) {
		add("mean CCT, "+size, report.Duration, func(r Run) (float64, bool) { return r.Sizes[size].CCT.Mean, r.Sizes[size].Coflows > 0 })
	}
	for _, class := range sortedKeys(c.Runs[0].Classes) {
		add("mean slowdown, class "+class, report.Figure, func(r Run) (float64, bool) { return r.Classes[class].Slowdown.Mean, true })
		add("p99 slowdown, class "+class, report.Figure, func(r Run) (float64, bool) { return p99(r.Classes, class) })
	}
	add("makespan", report.Duration, func(r Run) (float64, bool) { return r.MakespanMS, true })
	add("longest stall", report.Duration, func(r Run) (float64, bool) { return r.Sizes["all"].MaxStallMS, r.Audited() })
	later := func(pick func(*Isolation) float64) func(Run) (float64, bool) {
		return func(r Run) (float64, bool) {
			if r.Isolation == nil {
				return 0, false
			}
			return pick(r.Isolation), true
		}
	}
	add("later than under ncdrf, p99", report.Duration, later(func(i *Isolation) float64 { return i.P99MS }))
	add("  at worst (longest ideal time: "+report.Duration(c.Runs[0].MaxIdealMS)+")", report.Duration, later(func(i *Isolation) float64 { return i.WorstMS }))
	return rows
}

// Print writes the comparison as a table for people.
func (c *Comparison) Print(w io.Writer) {
	fmt.Fprintf(w, "%s\n\n", c.Setting())
	t := report.NewTable(w)
	line := func(name string, text func(i int, r Run) any) {
		fmt.Fprint(t, name)
		for i, r := range c.Runs {
			fmt.Fprint(t, "\t", text(i, r))
		}
		fmt.Fprintln(t)
	}
	line("", func(_ int, r Run) any { return r.Label })
	for _, row := range c.rows() {
		line(row.Name, func(i int, _ Run) any { return row.Cells[i].Text })
	}
	line("unfinished", func(_ int, r Run) any { return r.Unfinished })
	for _, name := range report.Promises {
		if slices.ContainsFunc(c.Runs, func(r Run) bool { return r.Promises[name].Checked > 0 || r.Promises[name].Void }) {
			line(name, func(_ int, r Run) any {
				if !r.Audited() {
					return "–"
				}
				return r.Promises[name].Word()
			})
		}
	}
	t.Flush()
}
