package whatif

import (
	"context"
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/record"
	"github.com/shufflefair/shufflefair/internal/lab/report"
	"github.com/shufflefair/shufflefair/internal/lab/sim"
	"github.com/shufflefair/shufflefair/internal/lab/workload"
)

// A Result sets enforcing beside sharing each port equally among flows, which is about what TCP does unaided.
type Result struct {
	Kind     string         `json:"kind"`
	Hosts    int            `json:"hosts"`
	SpanMS   float64        `json:"span_ms"`
	Partial  int            `json:"partial_coflows"`
	All      Row            `json:"all"`
	Tenants  map[string]Row `json:"tenants"`
	Sizes    map[string]Row `json:"sizes"`
	Notes    []string       `json:"notes,omitempty"`
	ordering []string       // of the tenants
}

// A Row has the completion times of some coflows.
type Row struct {
	Coflows  int            `json:"coflows"`
	Observed report.Summary `json:"observed_cct_ms"` // This one is measured, and includes the jobs' own time.
	Fair     report.Summary `json:"fair_cct_ms"`
	Enforced report.Summary `json:"enforced_cct_ms"`
	// Predicted is what was observed, with the network's part of it replaced by Enforced.
	Predicted report.Summary `json:"predicted_cct_ms"`
	// Speedup is the observed mean over the predicted one. Below 1, enforcing would have cost time.
	Speedup float64 `json:"speedup"`
}

// Play simulates the traffic under both policies, with at most so many threads for each, or 0 to suit the machine.
func (o *Observed) Play(ctx context.Context, threads int) (*Result, error) {
	w := *o.Workload
	w.Coflows = slices.Clone(w.Coflows)
	for i := range w.Coflows {
		w.Coflows[i].Flows = slices.Clone(w.Coflows[i].Flows)
	}
	w.ScaleDown(o.Settings.Scale)

	var fair, enforced *report.Report
	both, ctx := errgroup.WithContext(ctx)
	play := func(policy coflow.Policy, into **report.Report) {
		settings := o.Settings
		settings.Policy = policy
		both.Go(func() (err error) {
			*into, err = sim.Run(ctx, sim.Config{Workload: &w, Settings: settings, Seed: 1, Threads: threads})
			if err == nil && (*into).Unfinished > 0 {
				err = fmt.Errorf("%d coflows did not finish under the %v policy: export the traffic, and play it with 'shufflefair sim'", (*into).Unfinished, policy)
			}
			return err
		})
	}
	play(coflow.Fair, &fair)
	play(coflow.Default, &enforced)
	if err := both.Wait(); err != nil {
		return nil, err
	}
	return o.compare(w.Coflows, fair, enforced), nil
}

// times are completion times in milliseconds.
type times struct{ observed, fair, enforced, predicted []float64 }

func (t times) row() Row {
	r := Row{Coflows: len(t.fair), Observed: report.Summarize(t.observed), Fair: report.Summarize(t.fair), Enforced: report.Summarize(t.enforced)}
	r.Predicted = report.Summarize(t.predicted)
	if r.Predicted.Mean > 0 {
		r.Speedup = report.Round(r.Observed.Mean / r.Predicted.Mean)
	}
	return r
}

func (o *Observed) compare(coflows []workload.Coflow, fair, enforced *report.Report) *Result {
	r := &Result{
		Kind: record.Simulated, Hosts: fair.Hosts, SpanMS: report.MS(o.Span), Notes: o.Notes,
		Tenants: map[string]Row{}, Sizes: map[string]Row{},
	}
	row := func(chosen func(report.Outcome) bool) Row {
		var t times
		for i, outcome := range fair.Outcomes {
			if outcome.Class != Partial && chosen(outcome) {
				took := o.Took[coflows[i].ID]
				// Real TCP also loses time to queues and losses, which only the measured backlog shows.
				jobsOwn := max(took-max(o.Busy[coflows[i].ID], outcome.CCT), 0)
				t.observed = append(t.observed, report.MS(took))
				t.predicted = append(t.predicted, report.MS(jobsOwn+enforced.Outcomes[i].CCT))
				t.fair = append(t.fair, report.MS(outcome.CCT))
				t.enforced = append(t.enforced, report.MS(enforced.Outcomes[i].CCT))
			}
		}
		return t.row()
	}
	r.All = row(func(report.Outcome) bool { return true })
	if r.All.Observed.Mean < r.All.Fair.Mean*2/3 {
		r.Notes = append(slices.Clone(r.Notes), "the jobs were faster than the hosts' capacities allow. Raise those before you enforce, or jobs will slow down to the simulated times")
	}
	r.Partial = len(coflows) - r.All.Coflows
	for _, t := range o.Workload.Tenants {
		if found := row(func(c report.Outcome) bool { return c.Tenant == t.Name }); found.Coflows > 0 {
			r.Tenants[t.Name] = found
			r.ordering = append(r.ordering, t.Name)
		}
	}
	for _, size := range report.Sizes {
		if found := row(func(c report.Outcome) bool { return fair.Size(c) == size }); found.Coflows > 0 {
			r.Sizes[size] = found
		}
	}
	return r
}

// Print writes the result for people.
func (r *Result) Print(w io.Writer) {
	span := (time.Duration(r.SpanMS) * time.Millisecond).Round(time.Second)
	fmt.Fprintf(w, "%d coflows began and completed in %v on %d hosts. %d more ran for a part of it, and only load the ports.\n",
		r.All.Coflows, span, r.Hosts, r.Partial)
	if r.All.Coflows == 0 {
		fmt.Fprintln(w, "There is nothing to compare yet: observe for longer, or raise --last.")
		return
	}
	fmt.Fprintln(w)
	t := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(t, "MEAN / P99, IN MS\tCOFLOWS\tOBSERVED\tSIMULATED FAIR\tSIMULATED ENFORCED\tPREDICTED\tENFORCING WOULD BE")
	line := func(name string, row Row) {
		fmt.Fprintf(t, "%s\t%d\t%s\t%s\t%s\t%s\t%s\n", name, row.Coflows, brief(row.Observed), brief(row.Fair), brief(row.Enforced), brief(row.Predicted), row.verdict())
	}
	for _, name := range r.ordering {
		line("tenant "+name, r.Tenants[name])
	}
	for _, size := range report.Sizes {
		if row, found := r.Sizes[size]; found {
			line(size+" coflows", row)
		}
	}
	line("all", r.All)
	t.Flush()
	fmt.Fprintln(w, "\nThe simulations have only the network's time. The prediction adds the time that each coflow spent on its own work,")
	fmt.Fprintln(w, "and is compared with what was observed. A job's time outside its coflows would not change.")
	for _, note := range r.Notes {
		fmt.Fprintf(w, "Note: %s.\n", note)
	}
}

func brief(s report.Summary) string { return fmt.Sprintf("%.1f / %.1f", s.Mean, s.P99) }

func (r Row) verdict() string {
	const noticeable = 1.02
	switch {
	case r.Speedup >= noticeable:
		return fmt.Sprintf("%.2f× faster", r.Speedup)
	case r.Speedup <= 1/noticeable:
		return fmt.Sprintf("%.2f× slower", 1/r.Speedup)
	}
	return "the same"
}
