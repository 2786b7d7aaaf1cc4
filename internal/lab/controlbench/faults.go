package controlbench

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/reach"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/lab/workload"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

const (
	// rackSize is how many hosts go dark. They are the first ones.
	rackSize = 40
	// A restarted member gets returnWithin, and returnPerAgent more for each agent of the cluster.
	returnWithin, returnPerAgent = 8 * time.Second, 150 * time.Microsecond
)

func (o Options) takeDown(ctx context.Context, c *cluster.Cluster, member int) (restart func() error, _ error) {
	if o.Planned {
		return c.StopMember(member)
	}
	return c.Inject(ctx, fault.KillMember, member)
}

// restartMembers kills and restarts each member, and waits until it has caught up and has its agents back. It returns
// when it killed leaders, since origin.
func restartMembers(ctx context.Context, c *cluster.Cluster, o Options, origin coflow.Time, progress io.Writer) (kills []time.Duration, _ error) {
	agents := agentsByAddress(c.Config)
	for m, member := range c.Config.Coordinators {
		leader, err := c.Leader(ctx)
		if err != nil {
			return nil, err
		}
		began, wanted := clock.Now(), agents[member.Agents]
		if m == leader {
			kills = append(kills, began-origin)
		}
		restart, err := o.takeDown(ctx, c, m)
		if err == nil {
			err = restart()
		}
		if err != nil {
			return nil, err
		}
		_ = prioritizeMembers(c) // Run has said if that is not allowed.
		o.confine(c.MemberPID(m), membersHalf)
		for hostsHeard(ctx, c, member.Name) < wanted {
			if !clock.Pause(ctx, 200*time.Millisecond) || clock.Now() > origin+o.length() {
				return nil, fmt.Errorf("coordinator %s was not back with its %d agents by the end of the load", member.Name, wanted)
			}
		}
		fmt.Fprintf(progress, "restarted %s in %v\n", member.Name, (clock.Now() - began).Round(time.Millisecond))
	}
	return kills, nil
}

// agentsByAddress counts the agents that connect to each member.
func agentsByAddress(c *config.Cluster) map[string]uint32 {
	var addresses []string
	for _, m := range c.Coordinators {
		addresses = append(addresses, m.Agents)
	}
	agents := map[string]uint32{}
	for _, h := range c.Hosts {
		for _, address := range reach.Links(h.Number, addresses, reach.Unlinked(len(c.Hosts), len(addresses))) {
			agents[address]++
		}
	}
	return agents
}

// hostsHeard is 0 for a member that does not do its part.
func hostsHeard(ctx context.Context, c *cluster.Cluster, name string) uint32 {
	status, _ := c.Admin.Admin().GetStatus(ctx, &apiv1.GetStatusRequest{}) // A failure lists no members.
	for _, m := range status.GetMembers() {
		if m.Name == name && m.Problem == "" {
			return m.HostsHeard
		}
	}
	return 0
}

// isDark reports whether a host has fallen silent. That happens a quarter into the window, before peak's burst.
func (c *worker) isDark(h coflow.Host, now coflow.Time) bool {
	return c.DarkRack && h < rackSize && now-coflow.Time(c.origin.Load()) >= c.Duration/4
}

// losesAFlow reports whether a shuffle has a flow within the rack that goes dark, of which nobody may be left to tell.
func (c *worker) losesAFlow(s shuffle) bool {
	return c.DarkRack && slices.ContainsFunc(s.Flows, func(f workload.Flow) bool { return c.First+max(f.Src, f.Dst) < rackSize })
}
