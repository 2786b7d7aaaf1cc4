package audit

import (
	"cmp"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/report"
)

const maxExamples = 10

// A tally gathers the evidence on one promise. The order in which it comes does not matter.
type tally struct {
	checked int64
	broken  int64
	// undecided counts the looks at which the record could show neither a breach nor that there was none.
	undecided int64
	worst     float64
	examples  []violation // the earliest
}

type violation struct {
	at   coflow.Time
	what string
}

// measure counts one look at a figure that must stay under a limit.
func (t *tally) measure(figure float64) {
	t.checked++
	if figure > t.worst {
		t.worst = figure
	}
}

func (t *tally) breach(at coflow.Time, format string, args ...any) {
	t.broken++
	if len(t.examples) < maxExamples || at <= t.examples[maxExamples-1].at {
		t.keep(violation{at, fmt.Sprintf(format, args...)})
	}
}

func (t *tally) add(more tally) {
	t.checked += more.checked
	t.broken += more.broken
	t.undecided += more.undecided
	t.worst = max(t.worst, more.worst)
	t.keep(more.examples...)
}

func (t *tally) keep(more ...violation) {
	t.examples = append(t.examples, more...)
	slices.SortFunc(t.examples, func(a, b violation) int { return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(a.what, b.what)) })
	t.examples = t.examples[:min(len(t.examples), maxExamples)]
}

// verdict takes a limit of 0 for a promise that has no margin.
func (t *tally) verdict(limit float64, unit string) report.Verdict {
	v := report.Verdict{
		Held: t.broken == 0, Void: t.undecided > 0, Checked: max(t.checked, t.broken), Broken: t.broken,
		Worst: report.Round(t.worst), Limit: limit, Unit: unit,
	}
	if limit == 0 {
		v.Worst = float64(t.broken)
		v.Unit = "violations"
	}
	for _, e := range t.examples {
		v.Examples = append(v.Examples, report.Violation{AtMS: report.MS(e.at), What: e.what})
	}
	return v
}

// parallel calls do for 0 to n-1, on several cores if n is worth it.
func parallel(n int, do func(i int)) {
	var next atomic.Int64
	work := func() {
		for i := int(next.Add(1)) - 1; i < n; i = int(next.Add(1)) - 1 {
			do(i)
		}
	}
	var helpers sync.WaitGroup
	for range min(n/64, runtime.GOMAXPROCS(0)-1, 7) {
		helpers.Go(work)
	}
	work()
	helpers.Wait()
}
