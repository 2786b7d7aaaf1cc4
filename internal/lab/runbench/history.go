package runbench

import (
	"context"
	"fmt"
	"slices"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/lab/workload"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// putHistory gives a cluster what it would have counted before the workload began.
func putHistory(ctx context.Context, admin *client.Client, w *workload.Workload) error {
	for _, tenant := range w.Tenants {
		for jobs := range slices.Chunk(tenant.Jobs, 100) {
			request := &apiv1.PutJobsRequest{Tenant: tenant.Name}
			for _, job := range jobs {
				runs := &apiv1.JobRuns{Job: job.Name}
				for _, n := range job.Last(registry.RunsKept) {
					runs.Bytes = append(runs.Bytes, int64(n))
				}
				request.Jobs = append(request.Jobs, runs)
			}
			if _, err := admin.Admin().PutJobs(ctx, request); err != nil {
				return fmt.Errorf("giving the cluster the history of %s's jobs: %w", tenant.Name, err)
			}
		}
	}
	return nil
}
