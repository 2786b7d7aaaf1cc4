package tunnel_test

import (
	"cmp"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/agent"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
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
