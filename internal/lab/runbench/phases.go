package runbench

import (
	"cmp"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/load"
	"github.com/shufflefair/shufflefair/internal/lab/report"
	"github.com/shufflefair/shufflefair/internal/lab/workload"
)

// Phases says where the time of the finished coflows of one size went, in milliseconds.
type Phases struct {
	Coflows int   `json:"coflows"`
	Whole   Phase `json:"whole"`
	Limit   Phase `json:"limit"` // the ideal time

	// These add up to the whole.
	Late     Phase `json:"generator_late"`
	Register Phase `json:"register"`
	Open     Phase `json:"open"` // from when its last flow could have been opened until it was
	Bytes    Phase `json:"bytes"`
	Word     Phase `json:"word"`
	Seal     Phase `json:"seal_to_complete"`

	// These are the time that Bytes took beyond the limit.
	Behind  Phase `json:"bytes_behind_others"` // The port of its last receiver carried other coflows.
	Senders Phase `json:"bytes_for_senders"`   // That port had room: the wait was for senders' gates, for credit or for TCP.
}

// A Phase has the percentiles of one span, and its mean among the hundredth of the coflows with the highest slowdowns.
type Phase struct {
	P50     float64 `json:"p50"`
	P99     float64 `json:"p99"`
	Slowest float64 `json:"slowest_1_percent"`
}

type namedPhase struct {
	name string
	*Phase
}

// rows are in the order of the spans that divide returns.
func (p *Phases) rows() []namedPhase {
	return []namedPhase{
		{"whole", &p.Whole}, {"limit", &p.Limit}, {"generator late", &p.Late}, {"register", &p.Register}, {"open", &p.Open}, {"bytes", &p.Bytes},
		{"– behind others at the last receiver", &p.Behind}, {"– for senders, credit or TCP", &p.Senders},
		{"receivers' word", &p.Word}, {"seal to complete", &p.Seal},
	}
}

// A lastStay is a coflow's stay at the receiver that finished it last.
type lastStay struct {
	load.Stay
	host coflow.Host
}

// divide splits a finished coflow's time. An event that the run did not see, or saw out of order, leaves its phase empty.
func divide(w *workload.Workload, t load.Timing, ideal time.Duration, last lastStay) []time.Duration {
	c := &w.Coflows[t.Index]
	lastByte := min(max(cmp.Or(t.LastByte, t.Complete), t.Admitted), t.Complete)
	word := min(max(t.Word, lastByte), t.Complete)
	open := max(0, min(t.Opened, lastByte)-max(t.Admitted, c.Flows[len(c.Flows)-1].After))
	bytes := lastByte - t.Admitted - open
	others := last.Bytes
	for _, f := range c.Flows {
		if f.Dst == last.host {
			others -= f.Carried()
		}
	}
	excess := max(0, bytes-ideal)
	behind := min(w.Link.Time(max(0, others)), excess)
	return []time.Duration{t.Complete, ideal, t.Asked, t.Admitted - t.Asked, open, bytes, behind, excess - behind, word - lastByte, t.Complete - word}
}

// phasesBySize leaves out the sizes of which no coflow finished.
func (r *Result) phasesBySize(w *workload.Workload, timings []load.Timing, hosts map[coflow.Host]*hostRecord) map[string]*Phases {
	last := map[coflow.ID]lastStay{}
	for h, record := range hosts {
		for _, stay := range record.Stays {
			if stay.To > last[stay.ID].To {
				last[stay.ID] = lastStay{stay, h}
			}
		}
	}
	timings = slices.SortedStableFunc(slices.Values(timings), func(a, b load.Timing) int {
		return cmp.Compare(r.Slowdown(r.Outcomes[b.Index]), r.Slowdown(r.Outcomes[a.Index]))
	})
	spans := map[string][][]time.Duration{}
	for _, t := range timings {
		if o := r.Outcomes[t.Index]; o.Finished {
			spans[r.Size(o)] = append(spans[r.Size(o)], divide(w, t, o.Ideal, last[t.ID]))
		}
	}
	sizes := map[string]*Phases{}
	for size, coflows := range spans {
		sizes[size] = &Phases{Coflows: len(coflows)}
		for i, row := range sizes[size].rows() {
			var values []float64
			for _, c := range coflows {
				values = append(values, report.MS(c[i]))
			}
			slowest := report.Summarize(values[:(len(values)+99)/100]).Mean
			all := report.Summarize(values)
			*row.Phase = Phase{all.P50, all.P99, slowest}
		}
	}
	return sizes
}
