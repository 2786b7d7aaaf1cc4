package registry

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// runOnce registers a run of tenant 0's job, ends it, and returns what was expected of it.
func runOnce(t *testing.T, r *Registry, reg Register, state coflow.State, size coflow.Bytes) coflow.Bytes {
	t.Helper()
	reg.Name = fmt.Sprint("run-", r.LastID()+1)
	c := apply(t, r, 0, reg)
	apply(t, r, 0, Seal{By: Caller{Admin: true}, Coflow: c.ID, Seal: coflow.Seal{Flows: coflow.FirstFlows(1)}})
	apply(t, r, 0, End{{Coflow: c.ID, State: state, Service: size, Busiest: size}})
	return c.Expected
}

func TestAJobIsExpectedToBeLikeTheSmallestOfItsLastRuns(t *testing.T) {
	r := newCluster(t, Limits{}, 2, 1, 1)
	etl := Register{Job: "etl"}
	for i, run := range []struct {
		reg          Register
		state        coflow.State
		size, expect coflow.Bytes
	}{
		{etl, coflow.Complete, 50, 0},
		{etl, coflow.Unverified, 70, 0},
		{etl, coflow.Failed, 1, 0},
		{Register{Job: "etl", Continues: "run-3"}, coflow.Complete, 2, 0},
		{etl, coflow.Complete, 60, 0},
		{Register{Tenant: 1, Job: "etl"}, coflow.Complete, 3, 0},
		{Register{}, coflow.Complete, 4, 0},
		{etl, coflow.Complete, 90, 50},
		{etl, coflow.Complete, 90, 50},
		{etl, coflow.Complete, 90, 50},
		{etl, coflow.Complete, 5, 60},
		{etl, coflow.Complete, 90, 5},
	} {
		if got := runOnce(t, r, run.reg, run.state, run.size); got != run.expect {
			t.Errorf("run %d was expected to move %d bytes, want %d", i+1, got, run.expect)
		}
	}
}

func TestATenantKeepsTheJobsThatRanLastAlsoThroughASnapshot(t *testing.T) {
	r := newCluster(t, Limits{}, 2, 1, 1)
	put := func(tenant coflow.Tenant, job string) {
		apply(t, r, 0, PutJobs{tenant, []JobRuns{{job, []coflow.Bytes{7, 8, 9}}}})
	}
	put(1, "modest")
	for i := range MaxJobs {
		put(0, fmt.Sprint("job-", i))
	}
	runOnce(t, r, Register{Job: "job-0"}, coflow.Complete, 10)
	saved := r.Snapshot().Encode()
	r, err := Restore(saved)
	if err != nil || !bytes.Equal(r.Snapshot().Encode(), saved) {
		t.Fatalf("the restored registry differs: %v", err)
	}
	put(0, "one more")
	apply(t, r, 0, PutJobs{0, []JobRuns{{Job: "job-2"}}})
	for reg, want := range map[*Register]coflow.Bytes{
		{Job: "job-0"}: 7, {Job: "job-1"}: 0, {Job: "job-2"}: 0, {Job: "job-3"}: 7, {Tenant: 1, Job: "modest"}: 7,
	} {
		reg.Name = reg.Job
		if c := apply(t, r, 0, *reg); observe(r).active[c.ID].Expected != want {
			t.Errorf("%s is expected to move %d bytes, want %d", reg.Job, c.Expected, want)
		}
	}
}

func TestBadJobsAreRefusedWhole(t *testing.T) {
	r := newCluster(t, Limits{}, 2, 1)
	good := JobRuns{"good", []coflow.Bytes{1, 1, 1}}
	for _, command := range []Command{
		Register{Name: "c", Job: "line\nbreak"},
		PutJobs{0, []JobRuns{good, {"", nil}}},
		PutJobs{0, []JobRuns{good, {"negative", []coflow.Bytes{-1}}}},
		PutJobs{0, []JobRuns{good, {"long", make([]coflow.Bytes, RunsKept+1)}}},
	} {
		if _, err := r.Apply(0, command); !errors.Is(err, ErrInvalid) {
			t.Errorf("%+v gave %v", command, err)
		}
	}
	if c := apply(t, r, 0, Register{Name: "c", Job: "good"}); c.Expected != 0 {
		t.Errorf("a refused command left a history of %d bytes", c.Expected)
	}
}
