package shaped_test

import (
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/netns"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// Bob writes one byte at a time to each of many flows, so that nearly all that he sends is headers. Ann has one endless
// flow between the same hosts. Her share of the slice is a twentieth of the port.
func TestOneTenantsTinyFramesDoNotStopAnothersFlow(t *testing.T) {
	testenv.Long(t)
	if errors.Is(isolation, netns.ErrUnavailable) {
		testenv.Missing(t, isolation)
	}
	const port, flows, length = 10 * coflow.Mbps, 20_000, 15 * time.Second
	network := must(netns.New(netns.Config{Hosts: 2, Rate: netns.RateFor(port * 1.05)}))
	t.Cleanup(func() { network.Close() })
	s := cluster.ForTest(t, cluster.Options{
		Hosts: 2, Members: 1, Capacity: port, Network: network, Tenants: []config.Tenant{{Name: "ann", Weight: 1}, {Name: "bob", Weight: 1}},
		Executable: released,
	})
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	ann, bob, bobThere := s.Client("ann", 0), s.Client("bob", 0), s.Client("bob", 1)
	anns, bobs := must(ann.Register(ctx, client.Registration{})), must(bob.Register(ctx, client.Registration{}))
	w, r := must(ann.Send(ctx, anns.Ticket, client.Flow{}, "h1")), must(s.Client("ann", 1).Receive(ctx, anns.Ticket, client.Flow{}))
	var received atomic.Int64
	running.Go(func() {
		for p, err := make([]byte, 64<<10), error(nil); err == nil; {
			_, err = w.Write(p)
		}
	})
	running.Go(func() {
		for p, n, err := make([]byte, 64<<10), 0, error(nil); err == nil; received.Add(int64(n)) {
			n, err = r.Read(p)
		}
	})
	var writers []*client.Writer
	for id := range uint64(flows) {
		r := must(bobThere.Receive(ctx, bobs.Ticket, client.Flow{ID: id}))
		running.Go(func() { _, _ = io.Copy(io.Discard, r) })
		writers = append(writers, must(bob.Send(ctx, bobs.Ticket, client.Flow{ID: id}, "h1")))
	}
	time.Sleep(8 * time.Second) // for the flows to open
	running.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(500 * time.Millisecond) {
			for _, w := range writers {
				_, _ = w.Write([]byte{0})
			}
		}
	})

	var longest time.Duration
	began, before := time.Now(), received.Load()
	for last, movedAt := before, began; time.Since(began) < length; time.Sleep(10 * time.Millisecond) {
		if now := received.Load(); now > last {
			last, movedAt = now, time.Now()
		}
		longest = max(longest, time.Since(movedAt))
	}
	share := float64(received.Load()-before) / float64(port.Over(length))
	t.Logf("ann had %.1f%% of the port, and her longest stall was %v", 100*share, longest.Round(time.Millisecond))
	if longest > time.Second || share < 0.05 {
		t.Error("she is promised a twentieth of the port, and no stall of a second")
	}
}
