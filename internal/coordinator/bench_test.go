package coordinator_test

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	lab "github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// These benchmarks run three coordinators and two agents as real processes. Give -benchtime a count, such as 2000x.

func realCluster(b *testing.B, faulty bool) *lab.Cluster {
	return lab.ForTest(b, lab.Options{Hosts: 2, Faulty: faulty, Edit: func(c *config.Cluster) {
		c.Admission.MaxActive = 1_000_000
		c.Tenants[0].MaxActive = 1_000_000
	}})
}

func reportSpread(b *testing.B, took []time.Duration) {
	slices.Sort(took)
	b.ReportMetric(0, "ns/op")
	for unit, part := range map[string]float64{"p50-µs": 0.5, "p99-µs": 0.99, "worst-µs": 1} {
		b.ReportMetric(float64(took[int(part*float64(len(took)-1))].Microseconds()), unit)
	}
}

// BenchmarkPath times lone calls that each add one thing to the last, so the differences say where the time goes.
func BenchmarkPath(b *testing.B) {
	c := realCluster(b, false)
	ctx := b.Context()
	sender := c.Client(lab.DefaultTenant, 0)
	receiver := c.Client(lab.DefaultTenant, 1)
	api := client.Service(sender, apiv1.NewCoflowServiceClient)
	register := func() client.Coflow {
		return must(sender.Register(ctx, client.Registration{Hosts: []string{"h0", "h1"}}))(b)
	}
	ended := must(sender.Cancel(ctx, register().ID, ""))(b)
	file := must(os.Create(filepath.Join(b.TempDir(), "probe")))(b)
	defer file.Close()

	// Each prepares, untimed, and returns what to time.
	for _, step := range []struct {
		name    string
		prepare func() func()
	}{
		{"fsync", func() func() {
			return func() { must(file.WriteAt(make([]byte, 4096), 0))(b); must(0, file.Sync())(b) }
		}},
		{"call", func() func() { return func() { must(api.WatchLeader(ctx, &apiv1.WatchLeaderRequest{}))(b) } }},
		{"call+confirm", func() func() { return func() { must(sender.Get(ctx, ended.ID))(b) } }},
		{"call+commit", func() func() {
			id := register().ID
			return func() { must(sender.Cancel(ctx, id, ""))(b) }
		}},
		{"call+commit+ticket", func() func() { return func() { register() } }},
		{"ack+commit+answer", func() func() {
			cf := register()
			done := make(chan error)
			must(sender.Seal(ctx, cf.ID, client.FirstFlows(1)))(b)
			go func() { _, err := sender.Wait(ctx, cf.ID); done <- err }()
			w := must(sender.Send(ctx, cf.Ticket, client.Flow{}, "h1"))(b)
			r := must(receiver.Receive(ctx, cf.Ticket, client.Flow{}, client.ConfirmExplicitly))(b)
			go w.Close()
			must(io.ReadAll(r))(b)
			return func() {
				go func() { done <- r.Confirm(ctx) }()
				must(0, errors.Join(<-done, <-done))(b)
			}
		}},
	} {
		b.Run(step.name, func(b *testing.B) {
			var took []time.Duration
			for b.Loop() {
				timed := step.prepare()
				time.Sleep(time.Millisecond) // as between real jobs, threads have gone to sleep
				began := time.Now()
				timed()
				took = append(took, time.Since(began))
			}
			reportSpread(b, took)
		})
	}
}

// BenchmarkBurst registers 10,000 coflows a second, open loop, and times each from when it was due.
func BenchmarkBurst(b *testing.B) {
	job := realCluster(b, false).Client(lab.DefaultTenant, 0)
	must(job.Register(b.Context(), client.Registration{}))(b)
	var calls sync.WaitGroup
	var mu sync.Mutex
	var took []time.Duration
	for due := time.Now(); b.Loop(); due = due.Add(100 * time.Microsecond) {
		time.Sleep(time.Until(due))
		calls.Go(func() {
			if _, err := job.Register(b.Context(), client.Registration{Hosts: []string{"h0", "h1"}}); err != nil {
				b.Error(err)
			}
			mu.Lock()
			defer mu.Unlock()
			took = append(took, time.Since(due))
		})
	}
	calls.Wait()
	reportSpread(b, took)
}

// BenchmarkFailover times a registration that starts as the leader is lost, and then the end of a wait from before.
func BenchmarkFailover(b *testing.B) {
	for _, kind := range []fault.Kind{fault.KillLeader, fault.PauseLeader, fault.CutLeader} {
		b.Run(string(kind), func(b *testing.B) {
			c := realCluster(b, true)
			ctx := b.Context()
			job := c.Client(lab.DefaultTenant, 0)
			var took []time.Duration
			for b.Loop() {
				awaited := must(job.Register(ctx, client.Registration{}))(b)
				done := make(chan error)
				go func() { _, err := job.Wait(ctx, awaited.ID); done <- err }()
				time.Sleep(time.Second) // for the member that was lost last to catch up
				undo := must(c.Inject(ctx, kind, 0))(b)
				began := time.Now()
				must(job.Register(ctx, client.Registration{}))(b)
				must(job.Seal(ctx, awaited.ID, client.FirstFlows(0)))(b)
				must(0, <-done)(b)
				took = append(took, time.Since(began))
				must(0, undo())(b)
			}
			reportSpread(b, took)
		})
	}
}
