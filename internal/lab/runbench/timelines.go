package runbench

import (
	"cmp"
	"fmt"
	"io"
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/load"
	"github.com/shufflefair/shufflefair/internal/lab/report"
	"github.com/shufflefair/shufflefair/internal/lab/workload"
)

const (
	keptTimelines    = 20
	printedTimelines = 5
)

// A Timeline is the life of one coflow. Its events are in milliseconds since it was due, and left out if the run did not see them.
type Timeline struct {
	Name     string       `json:"name"`
	AtMS     float64      `json:"at_ms"` // when it was due
	Bytes    coflow.Bytes `json:"bytes"`
	Flows    int          `json:"flows"`
	IdealMS  float64      `json:"ideal_ms"`
	Slowdown float64      `json:"slowdown"`

	Asked    float64 `json:"asked"`
	Admitted float64 `json:"admitted"`
	Opened   float64 `json:"opened,omitempty"` // Its last flow was open, and in place claimed.
	LastByte float64 `json:"last_byte,omitempty"`
	Word     float64 `json:"word,omitempty"` // The job had heard from its last receiver.
	Complete float64 `json:"complete"`
}

// slowestSmall returns the timelines of the finished small coflows with the highest slowdowns, the highest first.
func (r *Result) slowestSmall(w *workload.Workload, timings []load.Timing) (timelines []Timeline) {
	for _, t := range timings {
		if o := r.Outcomes[t.Index]; o.Finished && r.Size(o) == report.Sizes[0] {
			timelines = append(timelines, Timeline{
				Name: w.Coflows[t.Index].ID, AtMS: report.MS(o.At), Bytes: o.Bytes, Flows: o.Flows, IdealMS: report.MS(o.Ideal),
				Slowdown: report.Round(float64(o.CCT) / float64(max(o.Ideal, w.Unit()))),
				Asked:    report.MS(t.Asked), Admitted: report.MS(t.Admitted), Opened: report.MS(t.Opened),
				LastByte: report.MS(t.LastByte), Word: report.MS(t.Word), Complete: report.MS(t.Complete),
			})
		}
	}
	slices.SortStableFunc(timelines, func(a, b Timeline) int { return cmp.Compare(b.Slowdown, a.Slowdown) })
	return timelines[:min(len(timelines), keptTimelines)]
}

func printTimelines(w io.Writer, timelines []Timeline) {
	if len(timelines) == 0 {
		return
	}
	t := report.NewTable(w)
	fmt.Fprint(t, "\nthe slowest small coflows, in ms\tdue at\tflows\tideal\tadmitted\topened\tlast byte\tword\tcomplete\n")
	for _, l := range timelines[:min(len(timelines), printedTimelines)] {
		fmt.Fprintf(t, "%s\t%.0f\t%d", l.Name, l.AtMS, l.Flows)
		for _, ms := range []float64{l.IdealMS, l.Admitted, l.Opened, l.LastByte, l.Word, l.Complete} {
			fmt.Fprint(t, "\t")
			if ms > 0 {
				fmt.Fprint(t, report.Figure(ms))
			}
		}
		fmt.Fprintln(t)
	}
	t.Flush()
}
