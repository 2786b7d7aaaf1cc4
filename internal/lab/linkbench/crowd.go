package linkbench

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
)

const (
	crowdFlowSize   = 1_000_000 // several times what an agent could hold for each of thousands
	peersPerProcess = 100
	readersDelay    = 2 * time.Second
)

// A Crowd is what one agent takes to serve many peers.
type Crowd struct {
	Peers     int     `json:"peers"`
	Streams   int     `json:"streams"`
	PeakRSSMB float64 `json:"peak_rss_mb"`
	IdleCores float64 `json:"idle_cores"` // afterwards, with the links still open
}

// measureCrowd opens every stream at once with bytes to spare. The readers come late, so the agent first holds all that
// it ever will, and then has to deliver it.
func measureCrowd(ctx context.Context, o Options) (*Crowd, error) {
	// The hub is the last host, and has a process to itself if the others fill theirs.
	perProcess := min(peersPerProcess, o.Peers)
	for o.Peers%perProcess != 0 {
		perProcess--
	}
	hub := o.Peers
	result := &Crowd{Peers: o.Peers, Streams: o.Open}
	crowd := cluster.Options{Hosts: o.Peers + 1, HostsPerProcess: perProcess, WarmLinks: -1, Capacity: coflow.Rate(o.Capacity)}
	return result, withCluster(ctx, crowd, func(c *cluster.Cluster) error {
		sender := c.Client(cluster.DefaultTenant, hub)
		cf, err := sender.Register(ctx, client.Registration{})
		if err != nil {
			return err
		}
		flows, flowsCtx := errgroup.WithContext(ctx)
		for peer := range o.Peers {
			receiver := c.Client(cluster.DefaultTenant, peer)
			for flow := peer; flow < o.Open; flow += o.Peers {
				flows.Go(func() error { return send(flowsCtx, sender, cf.Ticket, flow, peer, crowdFlowSize) })
				flows.Go(func() error {
					_ = sleep(flowsCtx, readersDelay) // receive fails likewise
					return receive(flowsCtx, receiver, cf.Ticket, flow, crowdFlowSize)
				})
			}
		}
		flows.Go(func() error { return sealAndWait(flowsCtx, sender, cf.ID, o.Open) })
		if err := flows.Wait(); err != nil {
			return err
		}
		result.PeakRSSMB = peakMegabytes(c.AgentPID(hub))
		result.IdleCores, err = idleCores(ctx, c.AgentPID(hub), o.Duration)
		return err
	})
}
