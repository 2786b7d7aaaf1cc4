// Package sample gives a development cluster something to show: a few long shuffles, and many short ones among them.
// Each tenant repeats three kinds of shuffle through the public client, with random hosts and sizes.
package sample

import (
	"context"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/ops/config"
)

// link is the speed that the default thresholds are meant for.
const link = 25_000 * coflow.Mbps

// Settings make coflows move down the queues on ports of the given capacity as fast as they would at 25 Gbps.
func Settings(capacity coflow.Rate) coflow.Settings {
	s := coflow.DefaultSettings()
	s.Scale = float64(link / capacity)
	return s
}

// Tenants returns three tenants with different weights, and so with different guarantees.
func Tenants() []config.Tenant {
	return []config.Tenant{{Name: "etl", Weight: 3}, {Name: "reports", Weight: 2}, {Name: "adhoc", Weight: 1}}
}

// A shuffleKind is a kind of shuffle that each tenant runs, one after another.
type shuffleKind struct {
	name              string
	side              int           // at most this many hosts send, and as many receive
	shortest, longest time.Duration // how long it takes with the ports to itself
	pause             time.Duration // the mean pause between two shuffles
}

var shuffleKinds = []shuffleKind{
	{"lookup", 2, 3 * time.Millisecond, 30 * time.Millisecond, 300 * time.Millisecond},
	{"join", 3, 50 * time.Millisecond, time.Second, 2 * time.Second},
	{"nightly", 3, 10 * time.Second, 40 * time.Second, 2 * time.Second},
}

// Play runs until ctx ends. A shuffle that fails is cancelled and forgotten, since killing nodes is one of the things to try.
func Play(ctx context.Context, c *cluster.Cluster) {
	var jobs sync.WaitGroup
	for _, tenant := range c.Config.Tenants {
		clients := make([]*client.Client, len(c.Config.Hosts))
		for h := range clients {
			clients[h] = c.Client(tenant.Name, h)
		}
		for _, kind := range shuffleKinds {
			jobs.Go(func() {
				for n := 0; ctx.Err() == nil; n++ {
					kind.shuffle(ctx, fmt.Sprintf("%s/sample/run-1/query-%d/stage-%d", kind.name, 1+n/3, n%3), clients, coflow.Rate(c.Config.Hosts[0].Capacity))
					select {
					case <-time.After(rand.N(2 * kind.pause)):
					case <-ctx.Done():
					}
				}
			})
		}
	}
	jobs.Wait()
}

func (k shuffleKind) shuffle(ctx context.Context, name string, clients []*client.Client, capacity coflow.Rate) {
	side := min(1+rand.N(k.side), len(clients))
	senders := rand.Perm(len(clients))[:side]
	receivers := rand.Perm(len(clients))[:side]
	alone := time.Duration(float64(k.shortest) * math.Pow(float64(k.longest)/float64(k.shortest), rand.Float64()))
	cf, err := clients[0].Register(ctx, client.Registration{Name: name})
	if err != nil {
		return
	}
	flows, live := errgroup.WithContext(ctx)
	for i := range side * side {
		flow := client.Flow{ID: uint64(i)}
		from := senders[i/side]
		to := receivers[i%side]
		flows.Go(func() error {
			w, err := clients[from].Send(live, cf.Ticket, flow, cluster.HostName(to))
			if err == nil {
				_, err = io.CopyN(w, blank{}, int64(capacity.Over(alone))/int64(side))
			}
			if err != nil {
				return err
			}
			return w.Close()
		})
		flows.Go(func() error {
			r, err := clients[to].Receive(live, cf.Ticket, flow)
			if err == nil {
				_, err = io.Copy(io.Discard, r)
			}
			return err
		})
	}
	flows.Go(func() error {
		_, err := clients[0].Seal(live, cf.ID, client.FirstFlows(side*side))
		return err
	})
	if flows.Wait() != nil {
		_, _ = clients[0].Cancel(ctx, cf.ID, "one of its flows failed")
	}
}

// A blank is an endless reader that leaves the caller's buffer as it is.
type blank struct{}

func (blank) Read(p []byte) (int, error) { return len(p), nil }
