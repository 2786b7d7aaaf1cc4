package tunnel_test

import (
	"errors"
	"net"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// Neither complete nor unverified cuts off a connection. It stays scheduled, and its tenant pays for it.

// enginesSeal ends a coflow in its own commit, whatever is open.
var enginesSeal = client.Seal{Tunnels: true, Received: true, AcceptBroken: true}

// awaitEndHeard returns once both hosts have heard that the testbed's coflow has ended.
func (b *testbed) awaitEndHeard() {
	b.Helper()
	for host := range 2 {
		b.await("a host has heard of the end", func() bool {
			entrance, err := tunnel.Open(b.ctx, must(b.TunnelAPI(host)), b.request())
			if err == nil {
				entrance.Close()
			}
			return err != nil && strings.Contains(err.Error(), "the coflow has ended")
		})
	}
}

// expectGoesOn moves more over a connection of which so many bytes have passed before both hosts heard of its coflow's end.
func (b *testbed) expectGoesOn(near, far net.Conn, before coflow.Bytes) {
	b.Helper()
	const size = 2 * coflow.MB
	ended := must(b.job.Get(b.ctx, b.coflow.ID)).State
	b.awaitEndHeard()
	began := time.Now()
	b.exchange(near, far, size)
	if took, least := time.Since(began), capacity.Time(size)*8/10; took < least {
		b.Errorf("it took %v, and the port allows no less than %v", took, least)
	}
	b.check(b.AwaitUsage(b.ctx, before+1+size))
	if now := must(b.job.Get(b.ctx, b.coflow.ID)).State; now != ended {
		b.Errorf("the coflow was %v, and is %v", ended, now)
	}
}

func TestATunnelGoesOnAfterItsCoflowHasFinished(t *testing.T) {
	t.Parallel()
	t.Run("complete", func(t *testing.T) {
		t.Parallel()
		b := newTestbed(t)
		entrance := b.open(b.request())
		near, far := b.connect(entrance, b.listen(allowedPort))
		must(b.job.SealAndWait(b.ctx, b.coflow.ID, enginesSeal))
		b.expect(entrance, tunnel.Closed, tunnel.CoflowClosed)
		b.expectGoesOn(near, far, 2)
		b.finishWell(entrance, near, far)
	})
	for name, end := range map[string]func(*testbed){
		"opened just after complete":   func(b *testbed) { b.sealWithWord(b.coflow) },
		"opened just after unverified": func(b *testbed) { b.finish() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := newTestbed(t)
			end(b)
			revive := must(b.Inject(b.ctx, fault.KillCoordinators, 0)) // Or the port could close before the dial.
			entrance := b.open(b.request())
			near, far := b.connect(entrance, b.listen(allowedPort))
			b.check(revive())
			b.expectGoesOn(near, far, 2)
			b.finishWell(entrance, near, far)
		})
	}
}

func TestAPooledConnectionGoesOnAfterItsCoflowHasFinished(t *testing.T) {
	t.Parallel()
	t.Run("bound to it", func(t *testing.T) {
		t.Parallel()
		b := newPoolbed(t, 0)
		near, far := b.dial(1, b.coflow)
		must(b.job.SealAndWait(b.ctx, b.coflow.ID, enginesSeal))
		b.expectGoesOn(near, far, 2)
		next := b.register()
		b.order(tunnel.OpMove, 1, next)
		b.exchange(near, far, 1)
		b.park(1, next)
	})
	t.Run("moved to it afterwards", func(t *testing.T) {
		t.Parallel()
		b := newPoolbed(t, 0)
		near, far := b.dial(1, b.coflow)
		b.park(1, b.coflow)
		b.awaitEndHeard()
		b.order(tunnel.OpMove, 1, b.coflow)
		b.expectGoesOn(near, far, 2)
	})
}

// No host hears of the ending until the leader has forgotten which it was.
func TestATunnelGoesOnThoughItsFinishedCoflowIsForgottenUnheard(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	mendNear, mendFar := must(b.Inject(b.ctx, fault.CutAgent, 0)), must(b.Inject(b.ctx, fault.CutAgent, 1))
	entrance := b.open(b.request())
	near, far := b.connect(entrance, b.listen(allowedPort))
	b.finish()
	must(b.Admin.Admin().UpdateSettings(b.ctx, &apiv1.UpdateSettingsRequest{Limits: &apiv1.Limits{RetainFor: durationpb.New(time.Second)}}))
	b.await("the coflow was forgotten", func() bool {
		_, err := b.job.Get(b.ctx, b.coflow.ID)
		return errors.Is(err, client.ErrNotFound)
	})
	b.check(must(b.Inject(b.ctx, fault.KillCoordinators, 0))()) // The next leader has only the log.
	b.check(errors.Join(mendNear(), mendFar()))
	b.awaitEndHeard()
	if _, err := near.Write([]byte{1}); err != nil {
		t.Fatal("the ending has cut the connection off:", err)
	}
	if _, err := far.Read(make([]byte, 1)); err != nil {
		t.Fatal("the ending has cut the connection off:", err)
	}
	b.finishWell(entrance, near, far)
}
