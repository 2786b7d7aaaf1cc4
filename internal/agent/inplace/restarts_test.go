package inplace_test

import (
	"io"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/agent/inplace/clamp"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/sched/verdict"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// forgetKernel takes from a host, whose agent must be dead, all that a reboot would take of its claims.
func (b *testbed) forgetKernel(host int) {
	must(clamp.Remove(b.Config.InPlace.PinsOf(cluster.HostName(host))))
}

// killDuringClaim kills the client's agent while it waits for the server's, which must be paused.
func (b *testbed) killDuringClaim(p pair, cf client.Coflow) (restart func()) {
	refused := make(chan error, 1)
	go func() { refused <- b.caller(p.from).Claim(b.ctx, p.claimFor(cf)) }()
	for b.metric(p.from, "in_place_connections") == "0" && len(refused) == 0 {
		time.Sleep(5 * time.Millisecond)
	}
	time.Sleep(500 * time.Millisecond) // The leader and the disk hear what the agent has to say.
	restart = b.inject(fault.KillAgent, p.from)
	if <-refused == nil {
		b.Fatal("the claim was accepted while the server's agent was paused")
	}
	return restart
}

// Bytes that were written under a claim which only one agent holds could be lost with no trace.
func TestARepeatedClaimWaitsForBothAgents(t *testing.T) {
	testenv.Long(t)
	b := newTestbed(t, cluster.Options{Hosts: 2})
	cf := b.register()
	p := b.connect(0, 1)
	resume := b.inject(fault.PauseAgent, 1)
	b.killDuringClaim(p, cf)()
	if b.caller(0).Claim(b.ctx, p.claimFor(cf)) == nil {
		t.Fatal("the repeated claim was accepted while the server's agent was paused")
	}
	resume()
	for b.caller(0).Claim(b.ctx, p.claimFor(cf)) != nil {
		b.check(b.ctx.Err())
		time.Sleep(100 * time.Millisecond)
	}
	b.transfer(p.client, p.server, 100)
	p.close()
	if got := b.complete(cf); got != 100 {
		t.Errorf("the coflow counts %d bytes, want 100", got)
	}
	b.expectNothingLeft()
}

// No leader hears of the claim before the client's host comes back with an empty disk. Only the server's host knows of it.
// Both hosts are asked, and both have a doubt. The server is on the first, so that the coflow's reason is its word.
func TestTheServersHostSpeaksForAClaimThatItsMakerForgot(t *testing.T) {
	testenv.Long(t)
	b := newTestbed(t, cluster.Options{Hosts: 2})
	cf := must(b.job.Register(b.ctx, client.Registration{Entrances: []string{"h0"}, AnyEntrance: true}))
	endOutage := b.inject(fault.KillCoordinators, 0)
	p := b.claim(b.connect(1, 0), cf)
	must(p.client.Write([]byte("upload")))
	restart := b.inject(fault.WipeAgent, 1)
	b.forgetKernel(1)
	p.client.Close()
	restart()
	endOutage()
	b.check(b.AwaitLeases(b.ctx))
	must(b.job.Seal(b.ctx, cf.ID, client.Seal{Tunnels: true, Hosts: []string{"h0"}}))
	b.expectEnd(cf, client.Unverified, "reboot")
}

func TestARebootDuringAnUnansweredClaimFailsNothing(t *testing.T) {
	testenv.Long(t)
	b := newTestbed(t, cluster.Options{Hosts: 2})
	cf := b.register()
	p := b.connect(0, 1)
	endPause := b.inject(fault.PauseAgent, 1)
	restarts := []func(){b.killDuringClaim(p, cf), b.inject(fault.KillAgent, 1)}
	endPause()
	p.close()
	for host, restart := range restarts {
		b.forgetKernel(host)
		restart()
	}
	b.complete(cf)
}

// A18. The server reads its last byte, and its host reboots before any agent has seen that. It leaves a doubt, and no loss.
func TestARebootJustAfterTheLastReadFailsNothing(t *testing.T) {
	b := newTestbed(t, cluster.Options{Hosts: 2})
	cf := b.register()
	p := b.claim(b.connect(0, 1), cf)
	b.whileDead([]int{1}, func() {
		must(p.client.Write([]byte("upload")))
		p.client.Close()
		must(io.ReadAll(p.server))
		p.server.Close()
		b.forgetKernel(1)
	})
	b.expectEnd(cf, client.Unverified, "host h0 "+verdict.Doubt)
}
