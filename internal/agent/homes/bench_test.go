package homes_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
)

// These benchmarks run real processes. Give -benchtime a count, such as 5x.

var sealOfTwo = client.Seal{Tunnels: true, Hosts: []string{"h0", "h1"}}

func reportTimes(b *testing.B, took []time.Duration) {
	slices.Sort(took)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(took[len(took)/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(took[len(took)-1].Seconds()*1000, "worst-ms")
}

// BenchmarkEnding times a seal that asks two entrances, with nothing left open.
func BenchmarkEnding(b *testing.B) {
	ctx := b.Context()
	job := cluster.ForTest(b, cluster.Options{Hosts: 2}).Client(cluster.DefaultTenant, 0)
	var took []time.Duration
	for b.Loop() {
		cf := must(must(job.Register(ctx, client.Registration{Provisional: true})).Durable(ctx))
		time.Sleep(5 * time.Millisecond) // as between real jobs, threads have gone to sleep
		began := time.Now()
		must(job.SealAndWait(ctx, cf.ID, sealOfTwo))
		took = append(took, time.Since(began))
	}
	reportTimes(b, took)
}

// BenchmarkRegister times the wait for a ticket.
func BenchmarkRegister(b *testing.B) {
	ctx := b.Context()
	job := cluster.ForTest(b, cluster.Options{Hosts: 2}).Client(cluster.DefaultTenant, 0)
	for _, provisional := range []bool{false, true} {
		b.Run(fmt.Sprint("provisional=", provisional), func(b *testing.B) {
			var took []time.Duration
			for b.Loop() {
				time.Sleep(5 * time.Millisecond)
				began := time.Now()
				cf := must(job.Register(ctx, client.Registration{Provisional: provisional}))
				took = append(took, time.Since(began))
				must(job.SealAndWait(ctx, cf.ID, client.FirstFlows(0)))
			}
			reportTimes(b, took)
		})
	}
}

// BenchmarkEndingAfterAFailover times such a seal from the loss of a leader that has lasted, until complete.
func BenchmarkEndingAfterAFailover(b *testing.B) {
	for _, kind := range []fault.Kind{fault.KillLeader, fault.PauseLeader, fault.CutLeader} {
		for down := range 2 {
			b.Run(fmt.Sprintf("%s/%d-down", kind, down), func(b *testing.B) {
				ctx := b.Context()
				c := cluster.ForTest(b, cluster.Options{Hosts: 3, Faulty: true, Edit: withAPI})
				job := c.Client(cluster.DefaultTenant, 0)
				if down > 0 {
					must(c.Inject(ctx, fault.KillAgent, 2))
				}
				var took []time.Duration
				for b.Loop() {
					time.Sleep(12 * time.Second)
					cf := must(job.Register(ctx, client.Registration{}))
					must(tunnel.Open(ctx, must(c.TunnelAPI(0)), tunnel.Request{Ticket: cf.Ticket, Host: "h1", Port: 9000})).Close()
					undo := must(c.Inject(ctx, kind, 0))
					began := time.Now()
					time.Sleep(5 * time.Millisecond) // for a cut to reach the processes
					must(job.SealAndWait(ctx, cf.ID, sealOfTwo))
					took = append(took, time.Since(began))
					must(0, undo())
				}
				reportTimes(b, took)
			})
		}
	}
}
