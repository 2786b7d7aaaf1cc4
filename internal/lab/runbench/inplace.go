package runbench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/load"
	"github.com/shufflefair/shufflefair/internal/lab/netns"
	"github.com/shufflefair/shufflefair/internal/lab/report"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// These are the terms of port_capacity.
const (
	capacityWindow = 100 * time.Millisecond
	capacityLimit  = 1.05
)

// makeInPlacePlayer opens the jobs' connections, which last as long as the session.
func (s *session) makeInPlacePlayer(c *cluster.Cluster, network *netns.Network, scheduled *load.Scheduled) error {
	agents := c.WarmCallers(s.ctx)
	for _, agent := range agents {
		if state, err := agent.InPlace(s.ctx); err != nil {
			return err
		} else if !state.Enabled {
			return errors.New(state.Reason)
		}
	}
	board, err := newConnector(network, s.Workload.Hosts, serverPort, "")
	context.AfterFunc(s.ctx, board.close)
	if err != nil {
		return err
	}
	s.claimed, err = load.NewClaimedTCP(scheduled, board.connect, agents)
	if err != nil {
		return err
	}
	context.AfterFunc(s.ctx, s.claimed.Close)
	return s.makePlayer(s.claimed, scheduled)
}

// judgeSent holds what TCP sends to the terms of port_capacity, until ctx ends. It excuses nothing.
func judgeSent(ctx context.Context, carrier *load.ClaimedTCP, capacity coflow.Rate, origin coflow.Time) *report.Verdict {
	v := &report.Verdict{Held: true, Limit: capacityLimit, Unit: "of capacity"}
	carrier.WatchSent(ctx, capacityWindow, func(host coflow.Host, side coflow.Side, rate coflow.Rate) {
		load := report.Round(float64(rate / capacity))
		v.Checked++
		v.Worst = max(v.Worst, load)
		if load <= capacityLimit {
			return
		}
		v.Held = false
		v.Broken++
		if len(v.Examples) < 3 {
			what := fmt.Sprintf("TCP sent %.3f of the capacity of host %d's %v port", load, host, side)
			v.Examples = append(v.Examples, report.Violation{AtMS: report.MS(clock.Now() - origin), What: what})
		}
	})
	return v
}

// withSent adds the verdict on what TCP sent to the one on what the gates granted.
func withSent(v, sent report.Verdict) report.Verdict {
	v.Held = v.Held && sent.Held
	v.Checked += sent.Checked
	v.Broken += sent.Broken
	v.Worst = max(v.Worst, sent.Worst)
	v.Examples = append(v.Examples, sent.Examples...)
	return v
}
