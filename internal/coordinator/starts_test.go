package coordinator_test

import (
	"path/filepath"
	"sync"
	"testing"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coordinator"
	"github.com/shufflefair/shufflefair/internal/coordinator/coordinatortest"
	"github.com/shufflefair/shufflefair/internal/ops/config"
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

// The log has yet to commit the agents' starts when they get their leases.
func TestACoflowThatIsRegisteredAsSoonAsItsAgentsAreReadyCompletes(t *testing.T) {
	t.Parallel()
	c := coordinatortest.New(t, 1)
	job, ctx := connect(t, c, "ads"), patient(t)
	startAgents(t, c) // A host's very first agent gets no lease until its start is committed.
	must(0, c.StopAgents())(t)
	heal := restartUnableToCommit(t, c)
	startAgents(t, c)
	heal()
	cf := must(job.Register(ctx, client.Registration{Entrances: []string{"h0"}, Provisional: true}))(t)
	if ended, err := job.SealAndWait(ctx, cf.ID, client.Seal{Tunnels: true, Received: true}); ended.State != client.Complete {
		t.Errorf("the coflow is %v: %v", ended.State, err)
	}
	eventually(t, "an exact count, which shows that it is behind the starts", func() bool { return !must(job.Get(ctx, cf.ID))(t).ServiceIsLowerBound })
}
