package homes_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// There are more jobs than slots, and each is over before the next begins.
func TestJobsOfStreamsKeepStartingInAnOutage(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "RG5", Symptom: "gets no ticket", Parallel: true}) {
		return
	}
	b := newTestbed(t)
	must(b.Inject(b.ctx, fault.KillCoordinators, 0))
	within := func(d time.Duration) context.Context {
		ctx, cancel := context.WithTimeout(b.ctx, d)
		t.Cleanup(cancel)
		return ctx
	}
	for i := range 100 {
		cf, err := b.job.Register(within(3*time.Second), client.Registration{Name: fmt.Sprint("stage-", i), Provisional: true})
		if err != nil {
			t.Fatalf("job %d gets no ticket: %v", i, err)
		}
		b.move(cf, 0)()
		_, _ = b.job.Seal(within(10*time.Millisecond), cf.ID, client.FirstFlows(1)) // No leader answers.
	}
}
