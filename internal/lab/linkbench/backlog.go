package linkbench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/load"
	"github.com/shufflefair/shufflefair/internal/lab/netns"
	"github.com/shufflefair/shufflefair/internal/lab/report"
	"github.com/shufflefair/shufflefair/internal/ops/config"
)

// BacklogOptions say how to measure throughput against the number of coflows that wait.
type BacklogOptions struct {
	Capacity   config.Rate
	Hosts      int
	Coflows    []int // the backlogs to measure, in coflows for each host
	Transports []load.Transport
	Congestion string // of the programs' connections, or empty for the machine's
	Duration   time.Duration
}

// Validate says what is wrong with the options, if anything.
func (o BacklogOptions) Validate() error {
	switch {
	case o.Hosts < 2 || o.Hosts > 32:
		return fmt.Errorf("%d hosts: use from 2 to 32", o.Hosts)
	case len(o.Coflows) == 0 || slices.Min(o.Coflows) < 1 || slices.Max(o.Coflows) > 8000/o.Hosts:
		return fmt.Errorf("%v coflows for each of %d hosts: use numbers from 1 to %d", o.Coflows, o.Hosts, 8000/o.Hosts)
	case len(o.Transports) == 0:
		return errors.New("name at least one transport")
	case o.Duration <= 0:
		return errors.New("the duration must be above 0")
	}
	return nil
}

// A Backlog is what a cluster carries while so many coflows are under way.
type Backlog struct {
	Transport  load.Transport `json:"transport"`
	Coflows    int            `json:"coflows"`     // for each host
	Load       float64        `json:"load"`        // the bytes that programs read, over the ports' capacity
	Peak       float64        `json:"peak"`        // the most that the kernel carried on a port in 100 ms, likewise
	AgentCores float64        `json:"agent_cores"` // of the busiest agent
	StallMS    float64        `json:"stall_ms"`    // the longest that a coflow waited for its next byte
	DrainS     float64        `json:"drain_s"`     // from the last arrival until every coflow was complete
}

// A BacklogResult is what RunBacklog measured. See journal/decisions/overload.md.
type BacklogResult struct {
	Kind         string    `json:"kind"`
	CapacityGbps float64   `json:"capacity_gbps"`
	Hosts        int       `json:"hosts"`
	Backlogs     []Backlog `json:"backlogs"`
}

// RunBacklog starts a cluster for each transport and backlog. The process must have called netns.Isolate.
func RunBacklog(ctx context.Context, o BacklogOptions, progress io.Writer) (*BacklogResult, error) {
	r := &BacklogResult{Kind: "emulated", CapacityGbps: gbps(float64(o.Capacity)), Hosts: o.Hosts}
	settings := coflow.DefaultSettings()
	settings.Scale = max(float64(25_000*coflow.Mbps)/float64(o.Capacity), 1)
	options := cluster.Options{Hosts: o.Hosts, Members: 1, Capacity: coflow.Rate(o.Capacity), Settings: settings, Tenants: jobTenants}
	for _, transport := range o.Transports {
		for _, coflows := range o.Coflows {
			fmt.Fprintf(progress, "Measuring %s with %d coflows for each host...\n", transport, coflows)
			b := Backlog{Transport: transport, Coflows: coflows}
			err := withNamespaces(ctx, options, o.Congestion, func(c *cluster.Cluster, network *netns.Network) (err error) {
				b.Peak, err = peakDuring(ctx, network, o.Capacity, func() error { return b.measure(ctx, newJobs(c, network), o) })
				return err
			})
			if err != nil {
				return nil, err
			}
			r.Backlogs = append(r.Backlogs, b)
		}
	}
	return r, nil
}

// measure replaces each coflow that completes, and in the end lets the backlog drain.
func (b *Backlog) measure(ctx context.Context, j *jobs, o BacklogOptions) error {
	running, ctx := errgroup.WithContext(ctx)
	arrivals, stop := context.WithCancel(ctx)
	defer stop()
	var pids []int
	for host := range o.Hosts {
		server, err := listenOn(j.network, host)
		if err != nil {
			return err
		}
		defer server.Close()
		go serveFetches(server)
		pids = append(pids, j.AgentPID(host))
	}
	for i := range b.Coflows * o.Hosts {
		running.Go(func() (err error) {
			_ = sleep(arrivals, o.Duration/4*time.Duration(i)/time.Duration(b.Coflows*o.Hosts)) // The loop ends likewise.
			for err == nil && arrivals.Err() == nil {
				err = j.run(ctx, i%o.Hosts, b.Transport)
			}
			return err
		})
	}
	var stoppedAt time.Time
	running.Go(func() error {
		defer stop()
		_ = sleep(ctx, o.Duration/2) // coresOver fails likewise.
		before, began := j.read.Load(), time.Now()
		cores, err := coresOver(ctx, o.Duration, pids...)
		stoppedAt = time.Now()
		b.Load = report.Round(float64(j.read.Load()-before) / float64(o.Hosts) / float64(coflow.Rate(o.Capacity).Over(stoppedAt.Sub(began))))
		b.AgentCores = report.Round(slices.Max(cores))
		return err
	})
	err := running.Wait()
	b.DrainS = report.Round(time.Since(stoppedAt).Seconds())
	b.StallMS = report.MS(j.longestStall)
	return err
}

// Print writes the result for people.
func (r *BacklogResult) Print(w io.Writer) {
	best := map[load.Transport]float64{}
	for _, b := range r.Backlogs {
		best[b.Transport] = max(best[b.Transport], b.Load)
	}
	t := report.NewTable(w)
	fmt.Fprintf(t, "%d hosts of %g Gbps\tcoflows a host\tof the ports\tof its best\tbusiest 100 ms\tagent's cores\tlongest stall, ms\tdrained in, s\n", r.Hosts, r.CapacityGbps)
	for _, b := range r.Backlogs {
		fmt.Fprintf(t, "%s\t%d\t%.0f%%\t%.0f%%\t%.0f%%\t%.2f\t%.0f\t%.1f\n",
			b.Transport, b.Coflows, 100*b.Load, 100*b.Load/best[b.Transport], 100*b.Peak, b.AgentCores, b.StallMS, b.DrainS)
	}
	t.Flush()
}
