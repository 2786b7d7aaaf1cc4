package coordinator_test

import (
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator"
	"github.com/shufflefair/shufflefair/internal/coordinator/coordinatortest"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
)

// restartUnableToCommit restarts a lone member. Once it has a planner, its log stalls until the result is called.
func restartUnableToCommit(t *testing.T, c *cluster) (heal func()) {
	if err := c.Stop(0); err != nil {
		t.Fatal(err)
	}
	node := must(config.LoadCoordinator(config.Overrides{File: filepath.Join(c.Coordinator("c0"), config.FileName)}))(t)
	var member *coordinator.Coordinator
	started, healed := make(chan struct{}), make(chan struct{})
	member = must(coordinator.Start(node, coordinator.Options{BeforeWrite: func() error {
		<-started
		if member.HasPlanner() {
			<-healed
		}
		return nil
	}}))(t)
	close(started)
	c.Members[0] = member
	heal = sync.OnceFunc(func() { close(healed) })
	t.Cleanup(heal)
	return heal
}

// N88. For all that such a leader knows, it was paused after its election, and a successor gave out IDs before the ledger began.
func TestALeaderDatesNoLedgerByItsOwnStartUntilItHasCommitted(t *testing.T) {
	t.Parallel()
	c := coordinatortest.New(t, 1)
	heal := restartUnableToCommit(t, c)
	var agents uint64
	ask := func() (leads, dated bool) {
		c.Members[0].Inspect(func(p *plan.Planner, now coflow.Time) {
			agents++
			p.Hear(now, &wire.Report{Incarnation: agents, Ledger: agents, Seq: 1, Full: true, RecordsAge: time.Hour})
			leads, dated = true, slices.ContainsFunc(p.Datings(), func(d plan.Dating) bool { return d.From != 0 })
		})
		return leads, dated
	}
	eventually(t, "the member leads", func() bool {
		leads, dated := ask()
		if dated {
			t.Fatal("a leader that has committed nothing has dated a ledger")
		}
		return leads
	})
	heal()
	eventually(t, "the ledger is dated", func() bool {
		_, dated := ask()
		return dated
	})
}

// N61. The agents are blank, so they would take connections once they had a lease.
func TestALeaderThatCannotCommitGivesANewHostNoLease(t *testing.T) {
	t.Parallel()
	c := coordinatortest.New(t, 1)
	heal := restartUnableToCommit(t, c)
	leased := make(chan error, 1)
	go func() { leased <- c.StartAgents() }()
	select {
	case err := <-leased:
		t.Fatal("the agents have their leases:", err)
	case <-time.After(3 * time.Second): // The log has by then given the write up for stalled.
	}
	heal()
	if err := <-leased; err != nil {
		t.Error(err)
	}
}
