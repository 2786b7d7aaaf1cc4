package report

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"text/tabwriter"
)

// Print writes the report as tables for people.
func (r *Report) Print(w io.Writer) {
	fmt.Fprintf(w, "%s, policy %s, %d hosts at %s Mbps (scale %g)\n", r.Kind, r.Policy, r.Hosts, Figure(r.LinkMbps), r.Scale)
	fmt.Fprintf(w, "%d coflows, %d unfinished, at most %d at once; makespan %s\n\n",
		r.Sizes["all"].Coflows, r.Unfinished, r.PeakActive, Duration(r.MakespanMS))

	t := NewTable(w)
	fmt.Fprintln(t, "\tcoflows\tmean CCT\tp99 CCT\tslowdown: mean\tp50\tp95\tp99\tlongest stall")
	rows := func(prefix string, groups map[string]Group, names ...string) {
		for _, name := range names {
			if g := groups[name]; g.Coflows > 0 {
				stall := "–"
				if r.Audited() {
					stall = Duration(g.MaxStallMS)
				}
				fmt.Fprintf(t, "%s%s\t%d\t%s\t%s\t%s\t%s\t%s\t%s\t%s\n", prefix, name, g.Coflows, Duration(g.CCT.Mean), Duration(g.CCT.P99),
					Figure(g.Slowdown.Mean), Figure(g.Slowdown.P50), Figure(g.Slowdown.P95), Figure(g.Slowdown.P99), stall)
			}
		}
	}
	rows("", r.Sizes, "all", Sizes[0])
	rows("  until ", map[string]Group{"delivered": r.Delivered[Sizes[0]]}, "delivered")
	rows("  after faults: ", r.AfterFaults, Sizes[0], "delivered")
	rows("  flows: ", r.SmallByWidth, Widths...)
	if len(r.SmallByTenant) > 1 {
		rows("  worst tenant: ", r.SmallByTenant, r.WorstTenant())
	}
	rows("", r.Sizes, Sizes[1:]...)
	rows("class ", r.Classes, slices.Sorted(maps.Keys(r.Classes))...)
	t.Flush()

	if r.UntilMS > 0 {
		fmt.Fprintf(w, "\nThe run was cut short at %s. After its first quarter, these were the parts of host 0's ingress:\n", Duration(r.UntilMS))
		for _, name := range slices.Sorted(maps.Keys(r.Shares)) {
			if part := r.Shares[name].Part; part != nil {
				fmt.Fprintf(t, "%s\t%.1f%%\n", name, 100**part)
			}
		}
		t.Flush()
	}
	if r.Audited() {
		fmt.Fprintln(w)
		r.Findings.Print(w)
	}
}

// WorstTenant is the tenant whose small coflows have the highest p99 slowdown.
func (r *Report) WorstTenant() (worst string) {
	for _, name := range slices.Sorted(maps.Keys(r.SmallByTenant)) {
		if worst == "" || r.SmallByTenant[name].Slowdown.P99 > r.SmallByTenant[worst].Slowdown.P99 {
			worst = name
		}
	}
	return worst
}

// Print writes the verdicts as a table for people, and under it the violations.
func (f Findings) Print(w io.Writer) {
	t := NewTable(w)
	fmt.Fprintln(t, "promise\tverdict\tchecked\tworst")
	for _, name := range Promises {
		v, judged := f.Promises[name]
		if !judged {
			continue
		}
		worst := ""
		if v.Limit > 0 && v.Checked > 0 {
			worst = fmt.Sprintf("%.3f %s (limit %g)", v.Worst, v.Unit, v.Limit)
		}
		fmt.Fprintf(t, "%s\t%s\t%d\t%s\n", name, v.Word(), v.Checked, worst)
	}
	t.Flush()

	if e := f.Excused; e.FaultMS+e.FlowStallMS+e.UnrecordedMS > 0 {
		fmt.Fprintf(w, "\nOf %s of coflows' backlog, %s fell in injected faults, %s in stalls of machines, %s in stalls of paths and %s in gaps of the record.\n",
			Duration(e.BacklogMS), Duration(e.FaultMS), Duration(e.StallMS), Duration(e.PathMS), Duration(e.UnrecordedMS))
	}
	if e := f.Excused; e.FlowStallMS > 0 {
		fmt.Fprintf(w, "Counted by flows, %s of %s fell in stalls.\n", Duration(e.FlowStallMS), Duration(e.FlowBacklogMS))
	}
	if e := f.Excused; e.FlowSlowPathMS > 0 {
		fmt.Fprintf(w, "Counted by flows, %s of %s fell on paths that are too long for tenant_share.\n", Duration(e.FlowSlowPathMS), Duration(e.FlowBacklogMS))
	}
	for _, name := range Promises {
		v, judged := f.Promises[name]
		if v.Note != "" {
			fmt.Fprintf(w, "%s: %s\n", name, v.Note)
		}
		if !judged || !v.Fails() {
			continue
		}
		fmt.Fprintf(w, "\nViolations of %s (%d in all):\n", name, v.Broken)
		for _, e := range v.Examples {
			fmt.Fprintf(w, "  at %.3f s: %s\n", e.AtMS/1e3, e.What)
		}
	}
}

// Word puts the verdict in a word or two.
func (v Verdict) Word() string {
	switch {
	case v.Fails():
		return "BROKEN"
	case !v.Held:
		return "not kept (baseline)"
	case v.Void:
		return "void"
	case v.Checked == 0:
		return "nothing to check"
	}
	return "held"
}

// NewTable returns a writer that lines up tab-separated columns when it is flushed.
func NewTable(w io.Writer) *tabwriter.Writer { return tabwriter.NewWriter(w, 0, 0, 2, ' ', 0) }

// Figure writes x with at least three significant digits.
func Figure(x float64) string {
	decimals := 2
	switch size := max(x, -x); {
	case size >= Infinite:
		return "∞"
	case size >= 100:
		decimals = 0
	case size >= 10:
		decimals = 1
	}
	return strconv.FormatFloat(x, 'f', decimals, 64)
}

// Duration writes milliseconds in the unit that suits them.
func Duration(ms float64) string {
	switch size := max(ms, -ms); {
	case size >= Infinite:
		return "∞"
	case size >= 1e4:
		return Figure(ms/1e3) + " s"
	}
	return Figure(ms) + " ms"
}
