// Package shaped_test runs agents on links that the kernel holds to their configured rate. It needs network namespaces.
package shaped_test

import (
	"context"
	"errors"
	"flag"
	"os"
	"strings"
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

var isolation error

func TestMain(m *testing.M) {
	cluster.RunChild()
	isolation = netns.Isolate()
	flag.Parse()
	if testing.Short() {
		os.Exit(m.Run())
	}
	os.Exit(cluster.WithBinary(m.Run))
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// released is the program for the nodes. Under the race detector a flood would starve them of processor time, and
// these tests are about the link.
func released(string) string { return cluster.Binary() }

// Bob opens flows and aborts them at once, by the public client. He never writes a byte. Ann has one endless flow between
// the same hosts, and is the only tenant that is backlogged.
func TestOneTenantsAbortsDoNotStopAnothersFlow(t *testing.T) {
	testenv.Long(t)
	if errors.Is(isolation, netns.ErrUnavailable) {
		testenv.Missing(t, isolation)
	}
	program := released
	const port, length = 100 * coflow.Mbps, 20 * time.Second
	for name, c := range map[string]struct {
		eachMillisecond int
		reason          string
	}{
		"control: as many aborts, with a short reason": {10, "no"},
		"10,000 aborts a second, with a long reason":   {10, strings.Repeat("𝄞", 500)},
	} {
		t.Run(name, func(t *testing.T) {
			network := must(netns.New(netns.Config{Hosts: 2, Rate: netns.RateFor(port * 1.05)}))
			t.Cleanup(func() { network.Close() })
			s := cluster.ForTest(t, cluster.Options{
				Hosts: 2, Members: 1, Capacity: port, Network: network, Tenants: []config.Tenant{{Name: "ann", Weight: 1}, {Name: "bob", Weight: 1}},
				Executable: program,
			})
			var running sync.WaitGroup
			defer running.Wait()
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			ann, bob := s.Client("ann", 0), s.Client("bob", 0)
			anns, bobs := must(ann.Register(ctx, client.Registration{})), must(bob.Register(ctx, client.Registration{}))
			w, r := must(ann.Send(ctx, anns.Ticket, client.Flow{}, "h1")), must(s.Client("ann", 1).Receive(ctx, anns.Ticket, client.Flow{}))
			var received, aborts atomic.Int64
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
			time.Sleep(time.Second)

			began, before := time.Now(), received.Load()
			running.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
					for due := time.Since(began).Milliseconds() * int64(c.eachMillisecond); aborts.Load() < due; {
						w, err := bob.Send(ctx, bobs.Ticket, client.Flow{ID: uint64(aborts.Add(1))}, "h1")
						if err != nil {
							return
						}
						w.Abort(c.reason)
					}
				}
			})
			var longest time.Duration
			for last, movedAt := before, began; time.Since(began) < length; time.Sleep(10 * time.Millisecond) {
				if now := received.Load(); now > last {
					last, movedAt = now, time.Now()
				}
				longest = max(longest, time.Since(movedAt))
			}
			share := float64(received.Load()-before) / float64(port.Over(length))
			t.Logf("beside %d aborts ann had %.1f%% of the port, and her longest stall was %v", aborts.Load(), 100*share, longest.Round(time.Millisecond))
			if longest > time.Second || share < 0.1 {
				t.Error("she is promised a tenth of the port, and no stall of a second")
			}
		})
	}
}
