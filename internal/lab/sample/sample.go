// Package sample gives a development cluster something to show: a few long shuffles, and many short ones among them.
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
	"github.com/shufflefair/shufflefair/internal/config"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
)

// link is the speed that the default thresholds are meant for.
const link = 25_000 * coflow.Mbps

// Settings make coflows fall through the queues on ports of a capacity as fast as they would on real ones.
func Settings(capacity coflow.Rate) coflow.Settings {
	s := coflow.DefaultSettings()
	s.Scale = float64(link / capacity)
	return s
}

// Tenants differ in weight, so that their guarantees do.
func Tenants() []config.Tenant {
	return []config.Tenant{{Name: "etl", Weight: 3}, {Name: "reports", Weight: 2}, {Name: "adhoc", Weight: 1}}
}

// A habit is a kind of shuffle that each tenant runs, one after another.
type habit struct {
	name              string
	side              int           // at most this many hosts send, and as many receive
	shortest, longest time.Duration // alone
	rest              time.Duration // between two, on average
}

var habits = []habit{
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
		for _, h := range habits {
			jobs.Go(func() {
				for n := 1; ctx.Err() == nil; n++ {
					h.shuffle(ctx, fmt.Sprint(h.name, "-", n), clients, coflow.Rate(c.Config.Hosts[0].Capacity))
					select {
					case <-time.After(rand.N(2 * h.rest)):
					case <-ctx.Done():
					}
				}
			})
		}
	}
	jobs.Wait()
}

func (h habit) shuffle(ctx context.Context, name string, clients []*client.Client, capacity coflow.Rate) {
	side := min(1+rand.N(h.side), len(clients))
	senders, receivers := rand.Perm(len(clients))[:side], rand.Perm(len(clients))[:side]
	alone := time.Duration(float64(h.shortest) * math.Pow(float64(h.longest)/float64(h.shortest), rand.Float64()))
	cf, err := clients[0].Register(ctx, client.Registration{Name: name})
	if err != nil {
		return
	}
	flows, live := errgroup.WithContext(ctx)
	for i := range side * side {
		flow, from, to := client.Flow{ID: uint64(i)}, senders[i/side], receivers[i%side]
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

// A blank reads as whatever the buffer holds, for ever.
type blank struct{}

func (blank) Read(p []byte) (int, error) { return len(p), nil }
