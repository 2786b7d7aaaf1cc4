package runbench

import (
	"context"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/lab/record"
	"github.com/shufflefair/shufflefair/internal/lab/report"
)

// playForProgress demands that the audit judges progress. One stall that the promise excuses voids so short a run, and a test cannot
// prevent that. So a run may be void if a witness that shares no code with the audit has lost as much time. The audit must still
// have had a backlog to judge, in which any breach stands.
func playForProgress(t *testing.T, x Trial, bed Testbed) *Result {
	t.Helper()
	var r *Result
	lost := timeLostDuring(func() { r = must(Run(t.Context(), x, bed)) })
	v, e := r.Promises[report.Progress], r.Excused
	if judged := e.BacklogMS - e.FaultMS - e.StallMS - e.PathMS - e.UnrecordedMS; v.Void && e.FlowStallMS > 0 && judged >= 1 && lost > record.StallThreshold {
		t.Logf("the witness lost %v, and the audit judged %.0f ms of backlog: %s", lost, judged, v.Note)
		check(t, r, x.Workload)
	} else {
		t.Logf("the witness lost %v", lost)
		check(t, r, x.Workload, report.Progress)
	}
	return r
}

// timeLostDuring is what a hypervisor took from this process's cores, and the longest of many short naps.
func timeLostDuring(work func()) time.Duration {
	const nap = 5 * time.Millisecond
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	naps := make(chan time.Duration, 1)
	go func() {
		var longest time.Duration
		for before := time.Now(); ctx.Err() == nil; {
			time.Sleep(nap)
			now := time.Now()
			longest, before = max(longest, now.Sub(before)), now
		}
		naps <- longest
	}()
	before := readTicks().stolen
	work()
	stop()
	return <-naps + time.Duration((readTicks().stolen-before)*float64(time.Second))
}
