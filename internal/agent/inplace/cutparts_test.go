package inplace_test

import (
	"fmt"
	"io"
	"net"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/agent/handshake"
	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// In these tests a claim ends while one of its hosts cannot follow, or its count is cut short. The ledger must have each byte
// once, or say that it is a lower bound.

func (b *testbed) whyLowerBound() string {
	return must(b.job.Insight().GetUsage(b.ctx, new(apiv1.GetUsageRequest))).LowerBound
}

// expectExactUsage is expectFinalUsage for a ledger that has no reason to doubt itself.
func (b *testbed) expectExactUsage(cf client.Coflow, moved coflow.Bytes) {
	b.Helper()
	b.expectFinalUsage(cf, moved)
	if why := b.whyLowerBound(); strings.Contains(why, "lost") {
		b.Errorf("the ledger is a lower bound: %s", why)
	}
}

func (b *testbed) agentPort(host int) uint16 {
	return netip.MustParseAddrPort(b.Config.Hosts[host].Address).Port()
}

// cutLink drops all packets of the link that a host's agent has dialled.
func (s lossySwitch) cutLink(from int) {
	to := 1 - from
	s.drop(from, fmt.Sprint("ip daddr ", s.network.Addr(to), " tcp dport ", s.agentPort(to)))
	s.drop(to, fmt.Sprint("tcp sport ", s.agentPort(to)))
}

// MB1. The server's agent never hears of the release, and the judge gives the claim up after a minute.
func TestUsageHasNothingTwiceOfAClaimWhoseAgentsAreCutApart(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	waitsAMinute(t)
	const size = 100 * coflow.KB
	for name, diallers := range map[string][]int{"both links": {0, 1}, "the judge's link": {0}} {
		t.Run(name, func(t *testing.T) {
			s := newLossySwitch(t, intercepting(2))
			cf := s.register()
			p := s.claim(s.connect(0, 1), cf)
			s.exchange(p, size)
			for _, host := range diallers {
				s.cutLink(host)
			}
			s.check(s.caller(0).Release(s.ctx, p.claimFor(cf)))
			s.exchange(p, size)
			s.eventually("the judge has given up", func() bool { return s.metric(0, inboundFlows) == "0" })
			s.exchange(p, size)
			s.heal()
			s.exchange(p, size)
			p.close()
			s.expectExactUsage(cf, 8*size)
		})
	}
}

// MB1. Neither program reads, so both sockets have bytes of the claim left to send when its coflow is cancelled.
func TestUsageHasOnceWhatACancelledClaimHadYetToSend(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	const size = 300 * coflow.KB
	for _, name := range []string{"both hosts hear", "the server's hears late", "both agents are down", "another claim follows"} {
		t.Run(name, func(t *testing.T) {
			b := newTestbed(t, intercepting(2))
			cf, next, p := b.register(), b.register(), b.connect(0, 1)
			b.claim(p, cf)
			for _, conn := range []*net.TCPConn{p.client, p.server} {
				b.check(conn.SetReadBuffer(64 << 10))
				b.check(conn.SetWriteBuffer(int(size)))
			}
			must(p.client.Write(make([]byte, size)))
			must(p.server.Write(make([]byte, size)))
			b.check(b.caller(0).Release(b.ctx, p.claimFor(cf)))
			b.eventually("the server's host has heard of the release", func() bool { return b.metric(0, inboundFlows) == "2" })
			var mends []func()
			switch name {
			case "the server's hears late":
				mends = append(mends, b.inject(fault.PauseAgent, 1))
			case "both agents are down":
				mends = append(mends, b.inject(fault.KillAgent, 0), b.inject(fault.KillAgent, 1))
			}
			must(b.job.Cancel(b.ctx, cf.ID, "the test wants it"))
			if name != "both agents are down" {
				b.eventually("the judge has heard of the end", func() bool { return b.metric(0, inboundFlows) == "1" })
			}
			if name == "another claim follows" {
				b.claim(p, next)
			}
			must(io.CopyN(io.Discard, p.client, int64(size)))
			must(io.CopyN(io.Discard, p.server, int64(size)))
			for _, mend := range mends {
				mend()
			}
			b.exchange(p, size)
			p.close()
			b.expectExactUsage(next, 4*size)
		})
	}
}

// The judge's successor hears from no flow where the first claim's bytes end, since the server's agent stands still.
func TestUsageHasNothingTwiceOfACancelledClaimThatARestartHasPartedFromTheNext(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	const size = 10 * coflow.KB
	for name, between := range map[string]coflow.Bytes{"at once": 0, "after unclaimed bytes": size} {
		t.Run(name, func(t *testing.T) {
			b := newTestbed(t, intercepting(2))
			first, next, p := b.register(), b.register(), b.connect(0, 1)
			b.claim(p, first)
			must(p.server.Write(make([]byte, size))) // The claim lasts while these are unread.
			if between > 0 {
				b.awaitAnswer(p)
				b.check(b.caller(0).Release(b.ctx, p.claimFor(first)))
				b.eventually("the server's host has heard of the release", func() bool { return b.metric(0, inboundFlows) == "2" })
				must(p.server.Write(make([]byte, between)))
				b.expectUsage(size+between, time.Minute)
			}
			b.claim(p, next)
			must(p.server.Write(make([]byte, size)))
			b.expectUsage(2*size+between, time.Minute)
			resume := b.inject(fault.PauseAgent, 1)
			restart := b.inject(fault.KillAgent, 0)
			must(b.job.Cancel(b.ctx, first.ID, "the test wants it"))
			must(io.CopyN(io.Discard, p.client, int64(2*size+between)))
			p.close()
			restart()
			b.eventually("the judge has only the next claim's flow", func() bool { return b.metric(0, `port_flows{side="egress"}`) == "1" })
			resume()
			b.expectExactUsage(next, 2*size+between)
		})
	}
}

// The server's agent stands still until the socket has ended and the first claim is cancelled. It then takes the promised one up.
func TestUsageHasNothingTwiceOfAnAnswerToAPromiseThatFollowsACancelledClaim(t *testing.T) {
	testenv.Long(t)
	const size = 4 * coflow.KB
	b := newTestbed(t, intercepting(2))
	first, next, pool, p := b.register(), b.register(), b.openPool(), b.connect(0, 1)
	pool.order(tunnel.OpClaim, p, first)
	b.fetch(p, size)
	resume := b.inject(fault.PauseAgent, 1)
	pool.order(tunnel.OpClaim, p, next)
	b.fetch(p, size)
	p.close()
	must(b.job.Cancel(b.ctx, first.ID, "the test wants it"))
	b.eventually("the judge has heard of the end", func() bool { return b.metric(0, inboundFlows) == "0" })
	resume()
	b.expectExactUsage(next, 2*(requestSize+size))
}

// claimSettled claims a connection for a coflow that is complete and has its exact count. Its hosts have never heard of it.
func (b *testbed) claimSettled(p pair) client.Coflow {
	cf := b.register()
	b.sealWithWord(cf)
	b.check(cluster.AwaitFinalCounts(b.ctx, b.job))
	b.claim(p, cf)
	return cf
}

// MB1.
func TestUsageHasTheBytesOfASettledCoflowOrSaysSo(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	const size = 300 * coflow.KB
	t.Run("no agent is down", func(t *testing.T) {
		b := newTestbed(t, intercepting(2))
		p := b.connect(0, 1)
		cf := b.claimSettled(p)
		go p.server.Write(make([]byte, 2*size))
		go p.client.Write(make([]byte, 2*size))
		for _, change := range []func(){func() { b.check(b.caller(0).Release(b.ctx, p.claimFor(cf))) }, p.close} {
			must(io.CopyN(io.Discard, p.client, int64(size)))
			must(io.CopyN(io.Discard, p.server, int64(size)))
			change()
		}
		b.expectExactUsage(cf, 4*size)
	})
	t.Run("the judge is", func(t *testing.T) {
		b := newTestbed(t, cluster.Options{Hosts: 2})
		p := b.connect(0, 1)
		b.claimSettled(p)
		b.transfer(p.client, p.server, size)
		b.expectUsage(size, time.Minute)
		restart := b.inject(fault.KillAgent, 1)
		b.transfer(p.client, p.server, size)
		b.expectUsage(2*size, time.Minute)
		restart()
		restart = b.inject(fault.KillAgent, 0)
		b.transfer(p.client, p.server, size)
		restart()
		b.transfer(p.client, p.server, size)
		p.close()
		b.eventually("the answer names the loss", func() bool { return strings.Contains(b.whyLowerBound(), "lost") })
	})
}

// A claim's note is all that a kill leaves of it, until its count is saved. Here no leader hears of the count, and no disk keeps it.
func TestACountOutlivesTheAgentsThatHaveJustEndedItsClaim(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	const size = 4337
	for name, killed := range map[string][]int{"the judge's word never comes": {0}, "both die": {0, 1}} {
		t.Run(name, func(t *testing.T) {
			s := newLossySwitch(t, intercepting(2))
			first, cf, pool, p := s.register(), s.register(), s.openPool(), s.connect(0, 1)
			pool.order(tunnel.OpClaim, p, first)
			s.fetch(p, size)
			pool.order(tunnel.OpRelease, p, client.Coflow{})
			s.complete(first)
			s.expectUsage(requestSize+size, time.Minute)
			endOutage := s.inject(fault.KillCoordinators, 0)
			if len(killed) == 1 { // These are the answers on the link that the server's agent has dialled.
				s.drop(0, fmt.Sprintf("tcp sport %d tcp flags & psh == psh", s.agentPort(0)))
			}
			pool.order(tunnel.OpClaim, p, cf)
			s.fetch(p, size)
			p.close()
			breaksAt := time.Now().Add(handshake.UserTimeout)
			for _, host := range killed {
				s.eventually("the claim is over", func() bool {
					if time.Now().After(breaksAt) { // The machine is so slow that the agents need a new link.
						s.heal()
					}
					return s.metric(host, "in_place_connections") == "0"
				})
			}
			var restarts []func()
			for _, host := range killed {
				restarts = append(restarts, s.inject(fault.RebootHost, host), s.inject(fault.WipeAgent, host)) // Only its kernel's pins are left.
			}
			s.run(1, "ss", "--kill", "--tcp", fmt.Sprint("dport = :", s.agentPort(0))) // The judge's kernel would repeat those answers.
			s.heal()
			for _, restart := range restarts {
				restart()
			}
			endOutage()
			s.check(s.AwaitLeases(s.ctx))
			s.expectNothingLeft()
			s.complete(cf)
			s.check(cluster.AwaitService(s.ctx, s.job, cf.ID, requestSize+size))
			s.expectExactUsage(cf, 2*(requestSize+size))
		})
	}
}
