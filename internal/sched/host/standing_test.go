package host

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/policy"
)

func TestAStandingCoflowRanksLastIsNeverReportedAndIsForgottenOnceUnused(t *testing.T) {
	s := newTestNet(t, 1)
	a := s.hosts[0]
	standing := coflow.StandingTicket(ticket.Tenant, 1)
	if err := a.Connections.Hold(s.now, standing); err != nil {
		t.Fatal(err)
	}
	s.run(2 * linger)
	if got := a.Coflows.byID[standing.Coflow].ports[coflow.Egress].gated.Queue(); got != policy.MaxQueues-1 {
		t.Errorf("it is in queue %d, want the lowest", got)
	}
	a.Connections.Release(s.now, standing.Coflow)
	s.run(linger + time.Second)
	if len(a.Coflows.byID) > 0 {
		t.Error("it is still remembered")
	}
	for _, r := range a.reports {
		if len(r.Coflows) > 0 {
			t.Errorf("the leader was told %+v", r.Coflows)
		}
	}
}
