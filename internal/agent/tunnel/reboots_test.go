package tunnel_test

import (
	"cmp"
	"context"
	"errors"
	"path/filepath"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/agent"
	"github.com/shufflefair/shufflefair/internal/coordinator"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// No lease tells the agent that its ledger is older than the coflow, so only the log can tell the next leader.
func TestTheLogTellsTheNextLeaderHowOldALedgerIs(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for kind, covered := range map[fault.Kind]bool{"": true, fault.KillAgent: true, fault.RebootHost: false} {
		t.Run("then "+cmp.Or(string(kind), "nothing"), func(t *testing.T) {
			t.Parallel()
			b := newTestbed(t)
			expectForgotten := func(cf client.Coflow) {
				b.coflow = cf
				b.sealEntrance()
				b.expectFailure("has lost its record of connections")
			}
			older := b.register()
			b.suffer(mishap{near: fault.RebootHost}, func() {})
			expectForgotten(b.coflow) // So the leader has heard the new agent.
			hear := must(b.Inject(b.ctx, fault.DeafenAgent, 0))
			younger := b.register()
			time.Sleep(3 * time.Second) // The leader saves what it knows.
			b.suffer(mishap{near: kind, outage: true}, func() { b.check(hear()) })
			b.check(b.AwaitLeases(b.ctx))
			expectForgotten(older)
			if !covered {
				expectForgotten(younger)
			} else if _, err := b.job.SealAndWait(b.ctx, younger.ID, client.Seal{Tunnels: true}); err != nil {
				t.Error(err)
			}
		})
	}
}

// No leader hears the rebooted host until the one that registered both coflows is gone.
func TestALaterLeaderKnowsWhichCoflowsAreYoungerThanAnUnheardReboot(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	b := newTestbed(t)
	speak := must(b.Inject(b.ctx, fault.MuteAgent, 0))
	b.suffer(mishap{near: fault.RebootHost}, func() {})
	time.Sleep(3 * time.Second) // A report that is delayed makes the ledger seem younger.
	younger := b.register()
	b.suffer(mishap{outage: true}, func() { b.check(speak()) })
	b.check(b.AwaitLeases(b.ctx))
	b.sealEntrance()
	b.expectFailure("has lost its record of connections")
	if _, err := b.job.SealAndWait(b.ctx, younger.ID, client.Seal{Tunnels: true}); err != nil {
		t.Error(err)
	}
}

// h1 has its first agent only under the second leader. Once that has had a lease, a blank successor has a past.
func TestAHostThatALaterLeaderHearsFirstFailsNoCoflow(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	c := cluster.ForTest(t, cluster.Options{Hosts: 2, Members: 1, NoAgents: true})
	job := c.Client(cluster.DefaultTenant, 0)
	b := &testbed{t, c, ctx, job, must(job.Register(ctx, client.Registration{}))}
	runAgent := func() *agent.Agent {
		node := must(config.LoadAgent(config.Overrides{File: filepath.Join(c.Layout.Host("h1"), config.FileName)}))
		b.check(errors.Join(agent.ForgetMemory(c.Layout.Host("h1")), agent.Forget(node.Paths.Data)))
		return must(agent.Start(node, agent.Options{}))
	}
	second := b.register()
	for _, turn := range []struct {
		id   client.ID
		want client.State
	}{{b.coflow.ID, client.Complete}, {second.ID, client.Failed}} {
		b.check(must(b.Inject(ctx, fault.KillCoordinators, 0))())
		a := runAgent()
		cf, err := job.SealAndWait(ctx, turn.id, client.Seal{Tunnels: true, Hosts: []string{"h1"}})
		if cf.State != turn.want {
			t.Errorf("the coflow is %v (%v), want %v", cf.State, err, turn.want)
		}
		b.check(a.Close())
	}
}

// Agents forget the tallies of a coflow that has failed, and a log that has lost its end makes that coflow active again.
func TestARecoveryCompletesNoCoflowThatHadFailed(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	b := newTestbed(t)
	lenient := b.register()
	b.check(b.KeepDisk(0))
	near, far := b.connect(b.openOnce(), b.listen(allowedPort))
	must(near.Write([]byte("never read")))
	b.check(near.Close())
	must(far.Read(make([]byte, 1)))
	b.check(far.Close())
	b.expectLoss()
	time.Sleep(time.Second) // The agents hear of the end.
	start := must(b.Inject(b.ctx, fault.RewindMember, 0))
	node := must(config.LoadCoordinator(config.Overrides{File: filepath.Join(b.Layout.Coordinator("c0"), config.FileName)}))
	must(coordinator.Refound(b.ctx, node, nil))
	b.check(start())
	b.check(b.AwaitLeases(b.ctx))
	b.sealEntrance()
	b.expectFailure("restored")
	for id, accept := range map[client.ID]bool{lenient.ID: true, b.register().ID: false} {
		if _, err := b.job.SealAndWait(b.ctx, id, client.Seal{Tunnels: true, AcceptBroken: accept}); err != nil {
			t.Error(err)
		}
	}
}

// The agent is stopped gracefully, with nothing open, and a leader is in contact before and after.
func TestAPlannedRebootFailsNoCoflow(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "N62", Symptom: "has lost its record of connections", Parallel: true}) {
		return
	}
	b := newTestbed(t)
	start := must(b.Inject(b.ctx, fault.RestartAgent, 0))
	b.check(agent.ForgetMemory(b.Layout.Host("h0")))
	b.check(start())
	b.check(b.AwaitLeases(b.ctx))
	if _, err := b.job.SealAndWait(b.ctx, b.coflow.ID, client.Seal{Tunnels: true, Hosts: []string{"h0"}}); err != nil {
		t.Error(err)
	}
}
