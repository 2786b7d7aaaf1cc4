package cli

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// BenchmarkFailover times, on real processes, a registration that begins as the leader fails, and then how long the
// old leader takes to be a full member again. One election for each fault is the least there can be.
func BenchmarkFailover(b *testing.B) {
	for _, kind := range []fault.Kind{fault.KillLeader, fault.PauseLeader, fault.CutLeader, fault.MuteLeader, fault.DeafenLeader} {
		b.Run(string(kind), func(b *testing.B) {
			ctx, cancel := context.WithTimeout(b.Context(), 5*time.Minute)
			defer cancel()
			c := cluster.ForTest(b, cluster.Options{Hosts: 1, Faulty: true})
			must := func(err error) {
				if err != nil {
					b.Fatal(err)
				}
			}
			healthy := func() (term uint64) {
				for {
					status, err := c.Admin.Admin().GetStatus(ctx, &apiv1.GetStatusRequest{})
					must(err)
					if status.Leader != "" && !slices.ContainsFunc(status.Members, func(m *apiv1.Member) bool { return m.Problem != "" || m.LastTerm != status.Term }) {
						return status.Term
					}
				}
			}
			var failovers, returns []time.Duration
			firstTerm := healthy()
			for b.Loop() {
				time.Sleep(300 * time.Millisecond) // for the client to find every member again
				undo, err := c.Inject(ctx, kind, 0)
				must(err)
				time.Sleep(5 * time.Millisecond) // for a cut to reach the processes
				began := time.Now()
				_, err = c.Client(cluster.DefaultTenant, 0).Register(ctx, client.Registration{})
				must(err)
				failovers = append(failovers, time.Since(began))
				began = time.Now()
				must(undo())
				healthy()
				returns = append(returns, time.Since(began))
			}
			for name, took := range map[string][]time.Duration{"failover": failovers, "return": returns} {
				slices.Sort(took)
				b.ReportMetric(float64(took[len(took)/2].Milliseconds()), name+"-p50-ms")
				b.ReportMetric(float64(took[len(took)-1].Milliseconds()), name+"-max-ms")
			}
			b.ReportMetric(float64(healthy()-firstTerm)/float64(b.N), "terms/fault")
		})
	}
}
