package tunnel_test

import (
	"testing"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// VB13. The completion shows that h0 has answered the seal.
func TestANewAgentTakesNoConnectionAfterItsHostsAnswer(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for name, c := range map[string]struct {
		restart            fault.Kind
		muted, servesOther bool
	}{
		"a restart with no leader": {fault.RestartAgent, true, true},
		"a reboot with no leader":  {fault.RebootHost, true, false},
		"a reboot with a leader":   {fault.RebootHost, false, true},
	} {
		t.Run(name, func(t *testing.T) {
			b := newTestbedFrom(t, client.Registration{Entrances: []string{"h0"}})
			unsealed := must(b.job.Register(b.ctx, client.Registration{Entrances: []string{"h0"}}))
			b.sealEntrance()
			b.expectEnd(allRead)
			start := must(b.Inject(b.ctx, c.restart, 0))
			if c.muted {
				must(b.Inject(b.ctx, fault.KillCoordinators, 0))
			}
			b.check(start())
			if entrance, err := tunnel.Open(b.ctx, b.api(), b.request()); err == nil {
				entrance.Close()
				t.Error("h0 has opened a tunnel for which no seal will wait")
			}
			if c.servesOther {
				b.coflow = unsealed
				entrance := b.openOnce()
				near, far := b.connect(entrance, b.listen(allowedPort))
				b.finishWell(entrance, near, far)
			}
		})
	}
}

func TestATicketOpensATunnelOnAHostThatHasMissedAnothersRemoval(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "A88", Symptom: "it may be this one", Parallel: true}) {
		return
	}
	b := newTestbedFrom(t, client.Registration{})
	b.cutOffTheUpload()
	must(b.Inject(b.ctx, fault.KillAgent, 2))
	b.check(must(b.Inject(b.ctx, fault.RestartAgent, 0))()) // The next agent is cut off from its start.
	must(b.Admin.Admin().RemoveHost(b.ctx, &apiv1.RemoveHostRequest{Name: "h2"}))
	b.coflow = must(b.job.Register(b.ctx, client.Registration{Entrances: []string{"h0"}}))
	b.openOnce()
}

func TestAnOlderTicketOpensATunnelAfterARebootInAnOutage(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "VB14", Symptom: "no leader has answered", Parallel: true}) {
		return
	}
	b := newTestbedFrom(t, client.Registration{Entrances: []string{"h0"}})
	must(b.Inject(b.ctx, fault.KillCoordinators, 0))
	b.check(must(b.Inject(b.ctx, fault.RebootHost, 0))())
	b.openOnce()
}
