package coordinator

import (
	"cmp"
	"context"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// maxJobsPut keeps one entry of the log small.
const maxJobsPut = 1000

func (s adminService) PutJobs(ctx context.Context, request *apiv1.PutJobsRequest) (*apiv1.PutJobsResponse, error) {
	if len(request.Jobs) > maxJobsPut {
		return nil, invalid("jobs: give at most %d in one call", maxJobsPut)
	}
	_, err := await(ctx, call.putJobs, request)
	if err == nil {
		s.log.Info("an administrator replaced the history of jobs", "from", callOf(ctx).from, "tenant", request.Tenant, "jobs", len(request.Jobs))
	}
	return &apiv1.PutJobsResponse{}, err
}

func (c call) putJobs(request *apiv1.PutJobsRequest, done reply) (_ func()) {
	var put registry.PutJobs
	for _, job := range request.Jobs {
		runs := registry.JobRuns{Job: job.Job}
		for _, n := range job.Bytes {
			runs.Bytes = append(runs.Bytes, coflow.Bytes(n))
		}
		put.Jobs = append(put.Jobs, runs)
	}
	bad := put.Validate()
	c.readOrWrite(done, func(r *registry.Registry) (registry.Coflow, registry.Command, error) {
		t, unknown := tenantNamed(r.Setup(), request.Tenant)
		if err := cmp.Or(bad, unknown); err != nil {
			return registry.Coflow{}, nil, err
		}
		return registry.Coflow{}, registry.PutJobs{Tenant: t.ID, Jobs: put.Jobs}, nil
	})
	return nil
}
