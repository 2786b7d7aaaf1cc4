package coordinator_test

import (
	"testing"

	"github.com/shufflefair/shufflefair/internal/coordinator/coordinatortest"
)

func TestLeasesAreRenewedWhileThePlannerAndTheLogStandStill(t *testing.T) {
	c := coordinatortest.New(t, 1)
	startAgents(t, c)
	leader := c.Members[0]
	defer leader.StallPlanner()()
	const renewals = 10 // They come at least a heartbeat apart, so these outlast a lease.
	wanted := leader.LeasesSent() + uint64(renewals*len(c.Agents))
	eventually(t, "the renewals", func() bool { return leader.LeasesSent() >= wanted })
	for h, a := range c.Agents {
		if core := a.Stats().Core; core.Floor || core.LeasesExpired > 0 {
			t.Errorf("host %d has lost its lease", h)
		}
	}
}
