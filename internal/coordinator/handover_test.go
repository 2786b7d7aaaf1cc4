package coordinator_test

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coordinator/coordinatortest"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
)

func TestALeaderThatIsCutFromTheAgentsHandsOver(t *testing.T) {
	c := coordinatortest.New(t, 3)
	if err := c.StartAgents(); err != nil {
		t.Fatal(err)
	}
	old := c.Leader(t)
	cut := time.Now()
	c.CutFromAgents(old)
	eventually(t, "another member to lead every host", func() bool {
		leader := c.Leader(t)
		status := c.Members[leader].Status(t.Context(), registry.Caller{Admin: true}, false)
		return leader != old && status.HostsLive == coordinatortest.Hosts && status.HostsAtFloor == 0
	})
	t.Logf("every host had a lease %v after the cut", time.Since(cut))
}
