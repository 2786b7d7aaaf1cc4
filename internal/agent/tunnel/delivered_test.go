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

var withWord = client.Seal{Tunnels: true, Received: true}

// moveHome moves the job to a host, whose agent admits its next coflow.
func (b *testbed) moveHome(host int) {
	b.job = b.Client(cluster.DefaultTenant, host)
	for b.admit(host); !b.coflow.Provisional; b.admit(host) { // until its home has a quota
	}
}

// leaveToHome also kills the coordinators.
func (b *testbed) leaveToHome(host int) (revive func() error) {
	b.moveHome(host)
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

func TestATunnelIsDeliveredOnceItHasBeenRead(t *testing.T) {
	t.Parallel()
	for home := range 2 {
		b := newTestbed(t)
		revive := b.leaveToHome(home)
		b.coflow = must(b.job.Register(b.ctx, client.Registration{Entrances: []string{cluster.HostName(home)}, AnyEntrance: home != 0, Provisional: true}))
		port := b.open(b.request())
		near, far := b.connect(port, b.listen(allowedPort))
		must(near.Write(make([]byte, 100)))
		b.check(errors.Join(near.CloseWrite(), far.CloseWrite()))
		b.awaitUnread(far, 100)
		delivered := make(chan error, 1)
		go func() { delivered <- b.job.SealAndWaitDelivered(b.ctx, b.coflow.ID, withWord) }()
		b.check(revive())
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
		b.expectService(b.coflow.ID, 102)
	}
}

func TestNoSealMakesAnOpenOrBrokenTunnelDelivered(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	b.moveHome(1)
	target := b.listen(allowedPort)
	for _, seal := range []client.Seal{
		client.FirstFlows(0), {Tunnels: true}, {Tunnels: true, Hosts: []string{"h1"}},
		{Tunnels: true, Hosts: []string{"h0"}, Received: true, Caller: 7}, {Tunnels: true, Hosts: []string{"h0", "h1"}, Received: true},
	} {
		b.admit(1)
		b.connect(b.open(b.request()), target) // Its bytes follow the news of its entrance.
		b.expectUndelivered(seal)
		b.admit(1)
		b.coflow = must(b.job.Get(b.ctx, b.coflow.ID)) // M2: this ticket is the leader's.
		b.connect(b.open(b.request()), target)
		b.expectUndelivered(seal)
	}
	for _, word := range []bool{false, true} { // Only both words together say that the job has made up for a loss.
		b.admit(1)
		port := b.open(b.request())
		near, far := b.connect(port, target)
		must(near.Write([]byte{1}))
		b.awaitUnread(far, 1)
		b.check(far.Close())
		b.expect(port, tunnel.Broken, tunnel.TargetFailed)
		b.expectUndelivered(client.Seal{Tunnels: true, Hosts: []string{"h0"}, Received: word, AcceptBroken: !word})
	}
}

func TestAnEntrancesRestartDeliversNothing(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	b.moveHome(1)
	near, far := b.connect(b.open(b.request()), b.listen(allowedPort))
	must(near.Write([]byte{1}))
	b.awaitUnread(far, 1)
	b.restart(0)
	older := b.coflow
	b.moveHome(0) // Its quota comes behind the new agent's start.
	b.moveHome(1)
	b.check(b.job.SealAndWaitDelivered(b.ctx, b.coflow.ID, withWord))
	b.coflow = older
	b.expectUndelivered(client.Seal{Tunnels: true})
}

func TestASealThatRacesAMoveNeitherDeliversNorCutsItOff(t *testing.T) {
	t.Parallel()
	b := newPoolbed(t, 0)
	near, far := b.dial(1, b.coflow)
	b.park(1, b.coflow)
	b.moveHome(0)
	const rounds = 50
	answers := make(chan error, rounds)
	for round := range rounds {
		revive := func() error { return nil }
		if round%10 == 0 {
			revive = must(b.Inject(b.ctx, fault.KillCoordinators, 0))
		}
		b.admit(0)
		b.order(tunnel.OpMove, 1, b.coflow)
		id := b.coflow.ID
		go func() { answers <- b.job.SealAndWaitDelivered(b.ctx, id, client.Seal{Tunnels: true}) }()
		b.exchange(near, far, 1000)
		b.check(revive())
		b.order(tunnel.OpPark, 1, client.Coflow{})
		must(b.coflow.Durable(b.ctx)) // This frees its slot.
	}
	for range rounds {
		if ended, is := errors.AsType[*client.EndedError](<-answers); !is || cluster.Judged(ended.Coflow) != allRead {
			t.Errorf("a seal without the word gave %v", ended)
		}
	}
}

// RG4. There are more blocks than their home has slots.
func TestGoBlocksStartAndEndWithNoCoordinator(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	b.serveSink()
	revive := b.leaveToHome(0)
	upload := func(s *client.Scope) error {
		conn := must(s.Connect("h1", allowedPort))
		must(conn.Write([]byte("early")))
		b.check(conn.CloseWrite())
		_, err := io.ReadAll(conn)
		s.ConfirmReceived() // The sink closes only once it has read everything.
		return err
	}
	var all []client.Coflow
	for range 12 {
		cf := must(b.job.Coflow(b.ctx, "", upload, client.UntilDelivered()))
		if cf.State != client.Active {
			t.Fatalf("with no coordinator, the coflow is %v", cf.State)
		}
		all = append(all, cf)
	}
	b.check(revive())
	for _, cf := range all {
		must(b.job.Wait(b.ctx, cf.ID))
		b.expectService(cf.ID, 5)
	}
}

func TestAGoBlockWithoutTheWordIsNotDeliveredInAnOutage(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	b.serveSink()
	b.leaveToHome(0)
	brief, cancel := context.WithCancel(b.ctx)
	defer cancel()
	_, err := b.job.Coflow(brief, "", func(s *client.Scope) error {
		conn := must(s.Connect("h1", allowedPort))
		b.check(conn.CloseWrite())
		_, err := io.ReadAll(conn)
		time.AfterFunc(time.Second, cancel)
		return err
	}, client.UntilDelivered())
	if err == nil {
		t.Error("the block has read a server's end, has not confirmed it, and has succeeded")
	}
}
