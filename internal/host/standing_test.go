package host

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/policy"
)

func TestAStandingCoflowRanksLastIsNeverReportedAndIsForgottenOnceUnused(t *testing.T) {
	s := newStage(t, 1)
	a, standing := s.hosts[0], coflow.StandingTicket(ticket.Tenant, 1)
	if err := a.Hold(s.now, standing); err != nil {
		t.Fatal(err)
	}
	s.run(2 * linger)
	if got := a.uses[standing.Coflow].ports[coflow.Egress].gated.Queue(); got != policy.MaxQueues-1 {
		t.Errorf("it is in queue %d, want the lowest", got)
	}
	a.Release(s.now, standing.Coflow)
	s.run(linger + time.Second)
	if len(a.uses) > 0 {
		t.Error("it is still remembered")
	}
	for _, r := range a.reports {
		if len(r.Uses) > 0 {
			t.Errorf("the leader was told %+v", r.Uses)
		}
	}
}
