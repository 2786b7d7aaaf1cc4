package coordinator_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/shufflefair/shufflefair/internal/agent"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/coordinatortest"
	"github.com/shufflefair/shufflefair/internal/coordinator/reach"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// Only some of a large cluster's hosts run an agent, but so many that each member is left out by a few.
const running = 40

func startLargeCluster(t *testing.T) *cluster {
	testenv.Long(t)
	c := coordinatortest.New(t, 3, func(c *config.Cluster) {
		for h := coflow.Host(len(c.Hosts)); h <= reach.LargeCluster; h++ {
			address := fmt.Sprint(strings.Split(c.Hosts[0].Address, ":")[0], ":", 22_000+h)
			c.Hosts = append(c.Hosts, config.Host{Name: fmt.Sprint("h", h), Number: h, Address: address, Capacity: config.Mbps(1000)})
		}
	})
	c.Cluster.Hosts = c.Cluster.Hosts[:running]
	if err := c.StartAgents(); err != nil {
		t.Fatal(err)
	}
	return c
}

func TestLeasesOutlastANewLeaderThatIsSlowToApplyTheLog(t *testing.T) {
	c := startLargeCluster(t)
	old := c.Leader(t)
	const leases = 8 // They come about a heartbeat apart, so every agent has sent its keep-alives since the first.
	eventually(t, "every host to be led", func() bool {
		return !slices.ContainsFunc(c.Agents, func(a *agent.Agent) bool { return a.Stats().Core.Floor })
	})
	wanted := c.Members[old].LeasesSent() + leases*running
	eventually(t, "further leases", func() bool { return c.Members[old].LeasesSent() >= wanted })
	one, other := c.Members[(old+1)%3], c.Members[(old+2)%3]
	defer one.StallLog()()
	defer other.StallLog()()
	const renewals = 5 // They come a third of a lease apart, on two in three of the connections that agents had.
	wanted = one.LeasesSent() + other.LeasesSent() + renewals*running*2*2/3
	must(0, c.Stop(old))(t)
	eventually(t, "the renewals", func() bool { return one.LeasesSent()+other.LeasesSent() >= wanted })
	for h, a := range c.Agents {
		if a.Stats().Core.Floor {
			t.Errorf("host %d has lost its lease", h)
		}
	}
}

func TestALargeClustersAgentsAreLedThroughARollingRestart(t *testing.T) {
	c := startLargeCluster(t)
	allAreLed := func() bool {
		status := c.Members[c.Leader(t)].Status(t.Context(), registry.Caller{Admin: true}, false)
		return status.HostsLive == running && status.HostsAtFloor == 0
	}
	settle := func() {
		eventually(t, "each agent to have two connections", func() bool {
			connections := 0
			for _, m := range c.Members {
				connections += m.Stats().Control.Agents
			}
			return connections == 2*running && c.Members[0].Stats().Replica.CaughtUp && c.Members[1].Stats().Replica.CaughtUp &&
				c.Members[2].Stats().Replica.CaughtUp
		})
		eventually(t, "every host to be led", allAreLed)
	}
	for i := range c.Members {
		settle()
		if err := c.Stop(i); err != nil {
			t.Fatal(err)
		}
		eventually(t, "every host to be led without one member", allAreLed)
		if err := c.Restart(i); err != nil {
			t.Fatal(err)
		}
	}
	settle()
	if !strings.Contains(c.Log(), "relayed=true") {
		t.Error("no agent was relayed")
	}
}
