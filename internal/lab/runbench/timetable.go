package runbench

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/load"
	"github.com/shufflefair/shufflefair/internal/lab/report"
	"github.com/shufflefair/shufflefair/internal/lab/workload"
)

const listedStragglers = 5

// A TimeTable says where a run's time went, beside the least that its links need. It is worked out afterwards, from the jobs' timings,
// each host's ledger and the kernel's counts. docs/benchmarks.md defines its rows.
type TimeTable struct {
	// A host has finished when it has taken its last byte, and the run when the last job knows. Lost hosts are left out.
	Half   Milestone `json:"half_of_hosts"`
	Ninety Milestone `json:"ninety_percent_of_hosts"`
	All    Milestone `json:"all_hosts"`
	Run    Milestone `json:"run"`

	Sizes map[string]*Phases `json:"sizes"`
	// These two end at Ninety.
	Ports Ports `json:"ports"`
	Cores Cores `json:"cores"`

	Reasons map[string]int `json:"reasons"` // of the last tenth of the hosts
	Last    []Straggler    `json:"last"`    // a few of those
}

// A Milestone counts from the run's start.
type Milestone struct {
	MS      float64 `json:"ms"`
	LimitMS float64 `json:"limit_ms"`
}

// tabulate returns nil if no host took a byte.
func (r *Result) tabulate(w *workload.Workload, timings []load.Timing, hosts map[coflow.Host]*hostRecord) *TimeTable {
	hostLimits, runLimit := limits(w, r.Outcomes)
	var ends, bounds []coflow.Time
	for h, record := range hosts {
		ends, bounds = append(ends, record.finished()), append(bounds, hostLimits[h])
	}
	slices.Sort(ends)
	slices.Sort(bounds)
	if len(ends) == 0 || ends[len(ends)-1] <= 0 {
		return nil
	}
	rank := func(percent int) int { return (percent*len(ends)+99)/100 - 1 }
	milestone := func(percent int) Milestone {
		return Milestone{report.MS(ends[rank(percent)]), report.MS(bounds[rank(percent)])}
	}
	until := ends[rank(90)]
	if until <= 0 { // Nine hosts in ten had nothing to receive.
		until = ends[rank(100)]
	}
	t := &TimeTable{
		Half: milestone(50), Ninety: milestone(90), All: milestone(100), Run: Milestone{r.MakespanMS, report.MS(runLimit)},
		Sizes: r.phasesBySize(w, timings, hosts), Ports: dividePortTime(w, timings, hosts, until), Cores: divideCoreTime(hosts, until),
		Reasons: map[string]int{},
	}
	last := stragglers(w, timings, hosts, hostLimits, r.Faults)
	for _, s := range last {
		t.Reasons[s.Why]++
	}
	t.Last = last[:min(len(last), listedStragglers)]
	return t
}

// print writes Markdown that also lines up on a terminal.
func (t *TimeTable) print(w io.Writer) {
	table := func(rows ...[]string) {
		out := report.NewTable(w)
		fmt.Fprintln(out)
		for _, row := range slices.Insert(rows, 1, slices.Repeat([]string{"---"}, len(rows[0]))) {
			fmt.Fprintf(out, "| %s\t|\n", strings.Join(row, "\t| "))
		}
		out.Flush()
	}
	fmt.Fprintln(w, "\nWhere the time went. A limit has every link carry bytes as soon as they are due, and nothing else take time.")
	rows := [][]string{{"finished", "after", "limit", "times the limit"}}
	for i, m := range []Milestone{t.Half, t.Ninety, t.All, t.Run} {
		name := []string{"half of the hosts", "90%", "all", "the run"}[i]
		rows = append(rows, []string{name, report.Duration(m.MS), report.Duration(m.LimitMS), report.Figure(m.MS / max(m.LimitMS, 1e-3))})
	}
	table(rows...)

	rows = [][]string{{"ms: typical / slowest 1%"}}
	for _, row := range new(Phases).rows() {
		rows = append(rows, []string{row.name})
	}
	for _, size := range report.Sizes {
		if p := t.Sizes[size]; p != nil {
			rows[0] = append(rows[0], fmt.Sprintf("%d %s", p.Coflows, size))
			for i, row := range p.rows() {
				rows[i+1] = append(rows[i+1], report.Figure(row.P50)+" / "+report.Figure(row.Slowest))
			}
		}
	}
	table(rows...)

	percent := func(part float64) string { return fmt.Sprintf("%.1f%%", 100*part) }
	p, c := t.Ports, t.Cores
	table(
		[]string{"ports, up to the 90%", "of their time", "cores", "of their time"},
		[]string{"sending", percent(p.Sending), "busy", percent(c.Busy)},
		[]string{"– while other coflows queued", percent(p.Contested), "– agents / jobs / coordinators", percent(c.Agent) + " / " + percent(c.Job) + " / " + percent(c.Coordinators)},
		[]string{"waiting for senders, credit or TCP", percent(p.Senders), "– in the kernel, for any", percent(c.Kernel)},
		[]string{"waiting for producers", percent(p.Producers), "– stolen", percent(c.Stolen)},
		[]string{"waiting for the coordinator", percent(p.Coordinator), "on disk", percent(c.Disk)},
		[]string{"idle", percent(p.Idle), "agents / jobs waiting for one", percent(c.AgentQueued) + " / " + percent(c.JobQueued)},
	)

	rows = [][]string{{"the last hosts", "after", "limit", "denied a core", "why"}}
	for _, s := range t.Last {
		rows = append(rows, []string{fmt.Sprint(s.Host), report.Duration(s.MS), report.Duration(s.LimitMS), report.Duration(s.DeniedMS), s.Why})
	}
	table(rows...)
	if len(t.Last) == listedStragglers {
		fmt.Fprintf(w, "\nOf the last tenth, %d had more work, %d a slower machine and %d a fault, and %d waited for others.\n",
			t.Reasons[byWork], t.Reasons[byMachine], t.Reasons[byFault], t.Reasons[byOthers])
	}
}
