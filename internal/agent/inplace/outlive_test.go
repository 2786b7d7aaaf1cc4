package inplace_test

import (
	"strings"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/agent"
	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// VF7.
func TestAClaimMayBeRepeatedAtAnAgentWithNoMemoryAndNoLeader(t *testing.T) {
	testenv.Long(t)
	movesLittle(t)
	b := newTestbed(t, cluster.Options{Hosts: 2})
	cf := b.register()
	p := b.claim(b.connect(0, 1), cf)
	b.inject(fault.KillCoordinators, 0)
	start := b.inject(fault.RestartAgent, 0)
	b.check(agent.ForgetMemory(b.Layout.Host("h0")))
	start()
	b.claim(p, cf)
	b.transfer(p.client, p.server, coflow.KB)
}

func TestATicketForStreamsClaimsNothing(t *testing.T) {
	b := newTestbed(t, cluster.Options{Hosts: 2})
	claim := b.connect(0, 1).claimFor(must(b.job.Register(b.ctx, client.Registration{})))
	b.expectRefusal(b.caller(0).Claim(b.ctx, claim), tunnel.BadRequest, "register it with entrances")
}

// awaitEndHeard returns once two hosts have heard that a coflow has ended.
func (b *testbed) awaitEndHeard(cf client.Coflow) {
	for host := range 2 {
		spare := b.connect(host, 1-host)
		b.eventually("a host has heard of the end", func() bool {
			err := b.caller(host).Claim(b.ctx, spare.claimFor(cf))
			b.check(b.caller(host).Release(b.ctx, spare.claimFor(cf)))
			return err != nil && strings.Contains(err.Error(), "the coflow has ended")
		})
	}
}

// It stays scheduled, and its tenant pays for each byte once.
func TestAClaimGoesOnAfterItsCoflowHasFinished(t *testing.T) {
	t.Parallel()
	const before = coflow.MB
	enginesSeal := client.Seal{Tunnels: true, Received: true, AcceptBroken: true}
	whileOpen := func(b *testbed, cf client.Coflow, p pair) {
		b.claim(p, cf)
		b.transfer(p.server, p.client, before)
		must(b.job.SealAndWait(b.ctx, cf.ID, enginesSeal))
	}
	claimLate := func(b *testbed, cf client.Coflow, p pair) {
		revive := b.inject(fault.KillCoordinators, 0) // Or h1 could hear of the end between two bytes that h0 has counted.
		b.claim(p, cf)
		b.transfer(p.server, p.client, before)
		revive()
	}
	for name, end := range map[string]func(*testbed, client.Coflow, pair){
		"complete": whileOpen,
		"claimed just after complete": func(b *testbed, cf client.Coflow, p pair) {
			b.sealWithWord(cf)
			claimLate(b, cf, p)
		},
		"claimed just after unverified": func(b *testbed, cf client.Coflow, p pair) {
			b.complete(cf)
			claimLate(b, cf, p)
		},
		"both agents restart": func(b *testbed, cf client.Coflow, p pair) {
			whileOpen(b, cf, p)
			b.expectUsage(before, time.Minute)
			b.killAndRestart(0, 1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			b := newTestbed(t, cluster.Options{Hosts: 2})
			cf, p := b.register(), b.connect(0, 1)
			end(b, cf, p)
			b.awaitEndHeard(cf)
			b.claim(p, cf) // A repeat is no new claim.
			b.expectScheduled(p)
			b.expectUsage(before+2*scheduledSize, time.Minute)
			p.close()
			b.expectNothingLeft()
		})
	}
}
