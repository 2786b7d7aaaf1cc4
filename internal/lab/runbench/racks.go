package runbench

import (
	"context"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/lab/record"
	"github.com/shufflefair/shufflefair/internal/lab/workload"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// declareRacks tells a cluster of a workload's racks, as its operator would.
func declareRacks(ctx context.Context, c *cluster.Cluster, w *workload.Workload) error {
	for rack := range w.Racks.Count(w.Hosts) {
		var names []string
		for _, h := range w.HostsOf(rack) {
			names = append(names, cluster.HostName(int(h)))
		}
		if _, err := c.Admin.Admin().PutHost(ctx, &apiv1.PutHostRequest{Name: names[0], MoreNames: names[1:], Rack: new(workload.RackName(rack))}); err != nil {
			return err
		}
		if err := declareUplink(ctx, c, rack, w.Racks.Uplink); err != nil {
			return err
		}
	}
	return nil
}

// markPackets has the agents use the marks that the switches know.
func markPackets(o *cluster.Options, dscp coflow.DSCP) {
	if dscp.IsZero() {
		return
	}
	edit := o.Edit
	o.Edit = func(c *config.Cluster) {
		c.DSCP = []int{int(dscp[0]), int(dscp[1])}
		if edit != nil {
			edit(c)
		}
	}
}

func declareUplink(ctx context.Context, c *cluster.Cluster, rack int, uplink coflow.Rate) error {
	_, err := c.Admin.Admin().PutRack(ctx, &apiv1.PutRackRequest{Name: workload.RackName(rack), UplinkMbps: float64(uplink / coflow.Mbps)})
	return err
}

// halveUplink takes the start (1) or the end (-1) of such a fault. The caller holds the lock.
func (a *faultPlayer) halveUplink(rack, change int) {
	a.halved[rack] += change
	if err := a.network.SetUplink(rack, fault.Uplink(a.network.Uplink(), a.halved[rack])); err != nil {
		a.stop(err)
	}
	if a.racks.Hosts == 0 {
		return
	}
	wanted := func() coflow.Rate { return fault.Uplink(a.racks.Uplink, a.halved[rack]) }
	committed := a.history.AddChange(record.Change{Setting: record.Uplink, Rack: rack, Value: float64(wanted()), Asked: clock.Now()})
	a.background.Go(func() {
		a.set(wanted, committed, func(uplink coflow.Rate) error { return declareUplink(a.ctx, a.cluster, rack, uplink) })
	})
}
