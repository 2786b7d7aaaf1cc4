//go:build !race

package sim

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/report"
	"github.com/shufflefair/shufflefair/internal/lab/workload"
)

func TestATrueHistoryHelpsAndALyingOneSparesSmallCoflows(t *testing.T) {
	t.Parallel()
	with := func(past func(size coflow.Bytes) coflow.Bytes) *report.Report {
		c := scenario(t, "crowded", 12, 5*time.Second, 2, "")
		for i := range c.Workload.Coflows {
			cf := &c.Workload.Coflows[i]
			cf.Job = cf.ID
			n, tenant := past(cf.Bytes()), &c.Workload.Tenants[cf.Tenant]
			tenant.Jobs = append(tenant.Jobs, workload.Job{Name: cf.Job, Runs: []coflow.Bytes{n, n, n}})
		}
		return play(t, c)
	}
	none := with(func(coflow.Bytes) coflow.Bytes { return 0 })
	truth := with(func(size coflow.Bytes) coflow.Bytes { return size })
	lies := with(func(size coflow.Bytes) coflow.Bytes { return coflow.TB / size * coflow.GB })
	atMost(t, "the mean CCT with true histories", truth.Sizes["all"].CCT.Mean, 0.99*none.Sizes["all"].CCT.Mean)
	atMost(t, "the small ones' mean slowdown with lies", lies.Sizes["small"].Slowdown.Mean, 1.1*none.Sizes["small"].Slowdown.Mean)
}
