package streams_test

import (
	"context"
	"io"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/probe"
	"github.com/shufflefair/shufflefair/internal/lab/record"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// A host that has no links yet, as after its agent's restart, opens flows to every other host. Small coflows that
// start meanwhile must not wait behind all those handshakes.
func TestSmallCoflowsMoveWhileAHostDialsAllOthers(t *testing.T) {
	testenv.Long(t)
	const peers, wide, small = 500, 2500, 20
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	// The source is the last host, and so has a process of its own.
	c := cluster.ForTest(t, cluster.Options{Hosts: peers + 1, HostsPerProcess: 50, Members: 1, WarmLinks: -1, Capacity: 1000 * coflow.Mbps})
	check := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	source := c.Client(cluster.DefaultTenant, peers)
	var sinks []*client.Client
	for h := range peers {
		sinks = append(sinks, c.Client(cluster.DefaultTenant, h))
	}
	var all sync.WaitGroup
	// prepare makes a reader wait. The result sends it a byte, and notes how long that took.
	prepare := func(cf client.Coflow, id, to int, took *time.Duration) (send func()) {
		flow := client.Flow{ID: uint64(id)}
		r, err := sinks[to].Receive(ctx, cf.Ticket, flow)
		check(err)
		return func() {
			w, err := source.Send(ctx, cf.Ticket, flow, cluster.HostName(to))
			if err == nil {
				_, err = w.Write([]byte{1})
			}
			began := time.Now()
			if err == nil {
				_, err = io.ReadFull(r, make([]byte, 1))
			}
			*took = time.Since(began)
			if err != nil && !t.Failed() {
				t.Error(err)
			}
		}
	}
	register := func() client.Coflow {
		cf, err := source.Register(ctx, client.Registration{})
		check(err)
		return cf
	}
	var sends []func()
	took := make([]time.Duration, wide+small)
	giant := register()
	for id := range wide {
		sends = append(sends, prepare(giant, id, id%peers, &took[id]))
	}
	for i := range small {
		sends = append(sends, prepare(register(), 0, peers-1-i, &took[wide+i]))
	}
	time.Sleep(time.Second)
	began, stalled := time.Now(), watchForStalls(ctx)
	for i, send := range sends {
		if i >= wide {
			time.Sleep(25 * time.Millisecond)
		}
		all.Go(send)
	}
	all.Wait()
	backlogged, stalls := time.Since(began), stalled()
	// A machine that is too slow to open so many sockets in a second must still let the small coflows overtake.
	slices.Sort(took[wide:])
	median, longest, lastOfWide := took[wide+small/2], took[wide+small-1], slices.Max(took[:wide])
	t.Logf("small coflows waited %v in the median and %v at most, and the wide one's flows %v", median, longest, lastOfWide)
	if stalls > backlogged/20 {
		t.Skipf("void: the machine stalled for %v of %v", stalls, backlogged)
	}
	if longest-stalls > time.Second && median > lastOfWide*2/3 {
		t.Errorf("a small coflow got no byte for %v, and the machine stalled for %v", longest, stalls)
	}
}

// watchForStalls adds up the stalls of the machine that the promises excuse, until the result is called.
func watchForStalls(ctx context.Context) (stop func() time.Duration) {
	ctx, cancel := context.WithCancel(ctx)
	var total time.Duration
	var watching sync.WaitGroup
	watching.Go(func() { probe.Machine(ctx, clock.Now, func(s record.Stall) { total += s.End - s.Start }) })
	return func() time.Duration {
		cancel()
		watching.Wait()
		return total
	}
}
