package tunnel_test

import (
	"strings"
	"testing"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// carryOne opens a tunnel on h0, and carries one connection to its end.
func (b *testbed) carryOne() {
	b.Helper()
	entrance := b.openOnce()
	near, far := b.connect(entrance, b.listen(allowedPort))
	b.finishWell(entrance, near, far)
}

func TestATicketOpensATunnelWithNoLeaderOnAHostThatItDoesNotName(t *testing.T) {
	b := newTestbedFrom(t, client.Registration{Entrances: []string{"h2"}})
	revive := must(b.Inject(b.ctx, fault.KillCoordinators, 0))
	b.carryOne()
	b.check(revive())
	b.sealWithWord(b.coflow)
}

func TestATicketForStreamsIsRefusedAtOnceWithTheRemedy(t *testing.T) {
	b := newTestbedFrom(t, client.Registration{})
	revive := must(b.Inject(b.ctx, fault.KillCoordinators, 0))
	pooled := poolbed{testbed: b, pool: b.openPool()}
	pooled.order(tunnel.OpOpen, 1, b.coflow)
	_, err := tunnel.Open(b.ctx, b.api(), b.request())
	if err == nil {
		t.Fatal("the ticket has opened a tunnel")
	}
	for _, refusal := range []tunnel.Error{*tunnel.WithCode(err), pooled.next(tunnel.Broken, 1, tunnel.BadRequest).Error} {
		if refusal.Code != tunnel.BadRequest || !strings.Contains(refusal.Message, "register it with entrances") {
			t.Errorf("the refusal was %+v", refusal)
		}
	}
	b.check(revive())
	must(b.job.SealAndWait(b.ctx, b.coflow.ID, client.FirstFlows(0)))
}

// A88.
func TestATicketOpensATunnelOnAHostThatHasMissedAnothersRemoval(t *testing.T) {
	b := newTestbedFrom(t, client.Registration{})
	b.cutOffTheUpload()
	must(b.Inject(b.ctx, fault.KillAgent, 2))
	b.check(must(b.Inject(b.ctx, fault.RestartAgent, 0))()) // The next agent is cut off from its start.
	must(b.Admin.Admin().RemoveHost(b.ctx, &apiv1.RemoveHostRequest{Name: "h2"}))
	b.coflow = b.register()
	b.carryOne()
}

// VB14.
func TestAnOlderTicketOpensATunnelAfterARebootInAnOutage(t *testing.T) {
	b := newTestbedFrom(t, client.Registration{Entrances: []string{"h0"}})
	must(b.Inject(b.ctx, fault.KillCoordinators, 0))
	b.check(must(b.Inject(b.ctx, fault.RebootHost, 0))())
	b.carryOne()
}

// VB13. Whatever a host has forgotten, a connection that it opens after the seal is in no complete coflow, and is not cut off.
func TestAConnectionAfterTheSealIsInNoCompleteCoflowWithoutTheWord(t *testing.T) {
	t.Parallel()
	for _, restart := range []fault.Kind{fault.RestartAgent, fault.RebootHost} {
		t.Run(string(restart), func(t *testing.T) {
			b := newTestbedFrom(t, client.Registration{Entrances: []string{"h0"}})
			b.finish()
			start := must(b.Inject(b.ctx, restart, 0))
			revive := must(b.Inject(b.ctx, fault.KillCoordinators, 0))
			b.check(start())
			entrance := b.open(b.request())
			near, far := b.connect(entrance, b.listen(allowedPort))
			b.check(revive())
			b.expect(entrance, tunnel.Closed, tunnel.CoflowClosed)
			b.exchange(near, far, 1000)
			b.finishWell(entrance, near, far)
			b.awaitAllRead(b.coflow)
		})
	}
}
