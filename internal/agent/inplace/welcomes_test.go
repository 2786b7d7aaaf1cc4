package inplace_test

import (
	"net/netip"
	"strings"
	"testing"

	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/lab/netns"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

const earlyAnswers = "in_place_early_answers_total"

// awaitInvitation returns once a host answers the first claim for a server early. Each try has a port of its own, up to lastPort.
func (b *testbed) awaitInvitation(pool claimPool, from, to int) (unusedPort int) {
	port := serverPort + 1
	for ; b.metric(from, earlyAnswers) == "0"; port++ {
		if port == lastPort {
			b.Fatal("no first claim was answered early")
		}
		p, cf := b.dial(from, to, netip.AddrPortFrom(b.network.Addr(to), uint16(port)), b.listen(to, port)), b.register()
		pool.order(tunnel.OpClaim, p, cf)
		b.fetch(p, coflow.KB)
		p.close()
		b.expectCount(cf, requestSize+coflow.KB)
	}
	return port
}

const lastPort = serverPort + 20

func listManyPorts(c *config.Cluster) {
	c.TunnelPorts = config.Ports{{First: serverPort, Last: lastPort}}
}

func TestAServersFirstClaimIsAnsweredEarlyOnlyOnAListedPort(t *testing.T) {
	b := newTestbed(t, cluster.Options{Hosts: 2, Edit: listManyPorts})
	pool := b.openPool()
	b.awaitInvitation(pool, 0, 1)
	unlisted := b.dial(0, 1, netip.AddrPortFrom(b.network.Addr(1), lastPort+1), b.listen(1, lastPort+1))
	if answer := pool.give(tunnel.OpClaim, unlisted, b.register()); answer.Code != tunnel.PortNotAllowed {
		t.Errorf("a claim on a port that is not listed got %+v", answer)
	}
}

func TestAHostThatEncryptsInvitesNoClaim(t *testing.T) {
	b := newTestbed(t, cluster.Options{Hosts: 2, Edit: listManyPorts})
	pool := b.openPool()
	port := b.awaitInvitation(pool, 0, 1)
	restart := b.inject(fault.KillAgent, 1)
	b.setEncryption(1, true)
	restart()
	b.check(b.AwaitLeases(b.ctx))
	server := b.listen(1, port)
	var answer tunnel.Event
	b.eventually("the new agent is reached", func() bool {
		answer = pool.give(tunnel.OpClaim, b.dial(0, 1, netip.AddrPortFrom(b.network.Addr(1), uint16(port)), server), b.register())
		return answer.Code != tunnel.PeerDown
	})
	if answer.Code != tunnel.NotInPlace {
		t.Errorf("the claim got %+v", answer)
	}
}

// The port has turns for ten coflows. Host 2 has had no claim for the last server.
func TestACrowdedHostWithdrawsItsInvitations(t *testing.T) {
	testenv.Long(t)
	b := newTestbedOn(t, netns.Config{MTU: 9000, Congestion: "cubic"}, cluster.Options{Hosts: 3, Edit: func(c *config.Cluster) {
		listManyPorts(c)
		c.Hosts[0].Capacity = config.Rate(coflow.Mbps)
	}})
	pool := b.openPoolOn(2)
	port := b.awaitInvitation(pool, 2, 0)
	b.startCrowd(20, 1, 0)
	late, server := b.connect(1, 0), b.listen(0, port)
	b.eventually("a claim is refused for the crowd", func() bool {
		err := b.caller(1).Claim(b.ctx, late.claimFor(b.register()))
		return err != nil && strings.Contains(err.Error(), "cannot keep more coflows moving")
	})
	p, cf := b.dial(2, 0, netip.AddrPortFrom(b.network.Addr(0), uint16(port)), server), b.register()
	before := b.metric(2, earlyAnswers) // An agent that answers this has read what its links had before.
	pool.give(tunnel.OpClaim, p, cf)
	if b.metric(2, earlyAnswers) != before {
		t.Error("a claim for the full port was answered early")
	}
}
