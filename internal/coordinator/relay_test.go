package coordinator_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/coordinatortest"
	"github.com/shufflefair/shufflefair/internal/coordinator/reach"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// Only some of the hosts run an agent, but so many that each member is left out by a few.
func TestALargeClustersAgentsAreLedThroughARollingRestart(t *testing.T) {
	testenv.Long(t)
	const running = 40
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
