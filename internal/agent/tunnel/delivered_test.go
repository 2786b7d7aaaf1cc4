package tunnel_test

import (
	"context"
	"errors"
	"io"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
)

var sealOfH0 = client.Seal{Tunnels: true, Hosts: []string{"h0"}}

// leaveToHome moves the job to a host, and kills the coordinators, so that only that host's agent can answer it.
func (b *testbed) leaveToHome(host int) (revive func() error) {
	b.job = b.Client(cluster.DefaultTenant, host)
	for b.admit(host); !b.coflow.Provisional; b.admit(host) { // until its home has a quota
	}
	return must(b.Inject(b.ctx, fault.KillCoordinators, 0))
}

func (b *testbed) admit(home int) {
	b.coflow = must(b.job.Register(b.ctx, client.Registration{Entrances: []string{cluster.HostName(home)}, Provisional: true}))
}

func (b *testbed) expectUndelivered(seal client.Seal) {
	b.Helper()
	brief, cancel := context.WithTimeout(b.ctx, 500*time.Millisecond)
	defer cancel()
	if b.job.SealAndWaitDelivered(brief, b.coflow.ID, seal) == nil {
		b.Errorf("the coflow is delivered after %+v", seal)
	}
}

func TestATunnelIsDeliveredWithNoCoordinatorOnceItHasBeenRead(t *testing.T) {
	t.Parallel()
	for home := range 2 {
		b := newTestbed(t)
		revive := b.leaveToHome(home)
		port := b.open(b.request())
		near, far := b.connect(port, b.listen(allowedPort))
		must(near.Write(make([]byte, 100)))
		b.check(errors.Join(near.CloseWrite(), far.CloseWrite()))
		b.awaitUnread(far, 100)
		delivered := make(chan error, 1)
		go func() { delivered <- b.job.SealAndWaitDelivered(b.ctx, b.coflow.ID, sealOfH0) }()
		b.expect(port, tunnel.Closed, tunnel.CoflowClosed)
		if _, err := tunnel.Open(b.ctx, b.api(), b.request()); err == nil || tunnel.WithCode(err).Code != tunnel.CoflowClosed {
			t.Errorf("after the seal, a new tunnel gave %v", err)
		}
		if len(delivered) > 0 {
			t.Fatalf("before the server had read, the answer was %v", <-delivered)
		}
		must(io.ReadAll(far))
		must(io.ReadAll(near))
		b.check(<-delivered)
		b.check(revive())
		if ended := must(b.job.Wait(b.ctx, b.coflow.ID)); ended.Service != 102 {
			t.Errorf("it ended as %+v", ended)
		}
	}
}

func TestNoSealMakesAnOpenOrBrokenTunnelDelivered(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	b.leaveToHome(1)
	target := b.listen(allowedPort)
	for _, seal := range []client.Seal{
		client.FirstFlows(0), {Tunnels: true}, {Tunnels: true, Hosts: []string{"h1"}},
		{Tunnels: true, Hosts: []string{"h0"}, Received: true, Caller: 7}, {Tunnels: true, Hosts: []string{"h0", "h1"}, Received: true},
	} {
		b.admit(1)
		b.connect(b.open(b.request()), target) // Its bytes follow the news of its entrance.
		b.expectUndelivered(seal)
	}
	b.admit(1)
	port := b.open(b.request())
	near, far := b.connect(port, target)
	must(near.Write([]byte{1}))
	b.awaitUnread(far, 1)
	b.check(far.Close())
	b.expect(port, tunnel.Broken, tunnel.TargetFailed)
	b.expectUndelivered(client.Seal{Tunnels: true, Hosts: []string{"h0"}, Received: true, AcceptBroken: true})
}

func TestARestartedEntranceVouchesOnlyForNewerTickets(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	b.check(b.leaveToHome(1)())
	near, far := b.connect(b.open(b.request()), b.listen(allowedPort))
	must(near.Write([]byte{1}))
	b.awaitUnread(far, 1)
	b.restart(0)
	must(b.Inject(b.ctx, fault.KillCoordinators, 0))
	older := b.coflow
	b.admit(1)
	b.check(b.job.SealAndWaitDelivered(b.ctx, b.coflow.ID, sealOfH0))
	b.coflow = older
	b.expectUndelivered(sealOfH0)
}

func TestDeliveredDoesNotOvertakeAPoolsOrder(t *testing.T) {
	t.Parallel()
	b := newPoolbed(t, 0)
	near, far := b.dial(1, b.coflow)
	b.park(1, b.coflow)
	b.leaveToHome(0)
	for range 50 {
		b.admit(0)
		b.order(tunnel.OpMove, 1, b.coflow)
		delivered := make(chan error, 1)
		go func() { delivered <- b.job.SealAndWaitDelivered(b.ctx, b.coflow.ID, sealOfH0) }()
		b.exchange(near, far, 1000)
		if len(delivered) > 0 {
			t.Fatalf("before its connection was parked, the answer was %v", <-delivered)
		}
		b.order(tunnel.OpPark, 1, client.Coflow{})
		b.check(<-delivered)
	}
}

func TestAGoBlockStartsAndFinishesWithNoCoordinator(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	b.serveSink()
	revive := b.leaveToHome(0)
	cf := must(b.job.Coflow(b.ctx, "", func(s *client.Scope) error {
		_, err := must(s.Connect("h1", allowedPort)).Write([]byte("early"))
		return err
	}, client.UntilDelivered()))
	b.check(revive())
	if ended := must(b.job.Wait(b.ctx, cf.ID)); ended.Service != 5 {
		t.Errorf("it ended as %+v", ended)
	}
}

func TestAHomeAsksAgainIfItsQuestionIsLostInAnOutage(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	b := &testbed{T: t, Cluster: cluster.ForTest(t, cluster.Options{Hosts: 2, Faulty: true}), ctx: ctx}
	b.leaveToHome(1)
	heal := must(b.CutLinks())
	delivered := make(chan error, 1)
	go func(id client.ID) { delivered <- b.job.SealAndWaitDelivered(b.ctx, id, sealOfH0) }(b.coflow.ID)
	for range 4 { // This outlasts the dial, for which the question waits.
		b.admit(1)
		b.expectUndelivered(sealOfH0)
	}
	b.check(heal())
	b.check(<-delivered)
}
