package inplace_test

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// In these tests the two hosts cannot tell each other where a claim has begun or ended. The ledger must still have each byte once.

// exchange moves so many bytes each way.
func (b *testbed) exchange(p pair, size coflow.Bytes) {
	b.Helper()
	b.transfer(p.client, p.server, size)
	b.transfer(p.server, p.client, size)
}

// expectFinalUsage lets the coflow's count settle first, so that a byte which is counted twice cannot go unseen.
func (b *testbed) expectFinalUsage(cf client.Coflow, moved coflow.Bytes) {
	b.Helper()
	b.check(b.AwaitLeases(b.ctx))
	b.expectNothingLeft()
	b.job.SealAndWait(b.ctx, cf.ID, client.Seal{Tunnels: true, Received: true, AcceptBroken: true})
	b.check(cluster.AwaitFinalCounts(b.ctx, b.job))
	b.expectUsage(moved, time.Minute)
}

const inboundFlows = `port_flows{side="ingress"}`

// claimUnanswered returns once the client's agent has a claim that the paused server's has not seen. The function awaits its end.
func (b *testbed) claimUnanswered(p pair, cf client.Coflow) (awaitEnd func()) {
	caller, ended := b.caller(0), make(chan struct{})
	go func() {
		defer close(ended)
		caller.Claim(b.ctx, p.claimFor(cf))
	}()
	b.eventually("the agent has the claim", func() bool {
		select {
		case <-ended:
			return true
		default:
			return b.metric(0, inboundFlows) == "0" // The claim has ended that of the unclaimed bytes.
		}
	})
	return func() { <-ended }
}

// LB2.
func TestUsageHasWhatMovesUnderAClaimThatIsNeverAnswered(t *testing.T) {
	t.Parallel()
	const size = 100 * coflow.KB
	for _, name := range []string{"both agents die", "the server's takes it up too late", "it is given up"} {
		t.Run(name, func(t *testing.T) {
			if name != "both agents die" {
				testenv.Long(t)
			}
			b := newTestbed(t, intercepting(2))
			cf, p := b.register(), b.connect(0, 1)
			b.exchange(p, size)
			b.eventually("both agents hold the connection", func() bool { return b.metric(0, inboundFlows) == "1" })
			resume := b.inject(fault.PauseAgent, 1)
			awaitEnd := b.claimUnanswered(p, cf)
			mends := []func(){resume}
			switch name {
			case "both agents die":
				mends = append(mends, b.inject(fault.KillAgent, 0), b.inject(fault.KillAgent, 1))
			case "the server's takes it up too late":
				mends = []func(){b.inject(fault.KillAgent, 0)}
				resume()
			}
			b.exchange(p, size)
			awaitEnd()
			for _, mend := range mends {
				mend()
			}
			b.exchange(p, size)
			p.close()
			b.expectFinalUsage(cf, 6*size)
		})
	}
}

// No agent sees the bytes move, and the server's host forgets them.
func TestTheJudgeCountsWhatItsServersHostNeverTellsOf(t *testing.T) {
	testenv.Long(t)
	const size = 100 * coflow.KB
	b := newTestbed(t, intercepting(2))
	cf, p := b.register(), b.connect(0, 1)
	b.exchange(p, size)
	b.claim(p, cf)
	restartClients, restartServers := b.inject(fault.KillAgent, 0), b.inject(fault.KillAgent, 1)
	b.exchange(p, size)
	b.forgetKernel(1)
	restartServers()
	restartClients()
	b.exchange(p, size)
	p.close()
	b.expectFinalUsage(cf, 6*size)
}

// The judge gives the released claim up after a minute, and the server's agent comes back with it still open.
func TestUsageHasNothingTwiceOfAClaimThatAnAbsentAgentStillHolds(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	waitsAMinute(t)
	const size = 100 * coflow.KB
	for _, kind := range []fault.Kind{fault.KillAgent, fault.PauseAgent} {
		t.Run(string(kind), func(t *testing.T) {
			b := newTestbed(t, intercepting(2))
			cf := b.register()
			p := b.claim(b.connect(0, 1), cf)
			b.exchange(p, size)
			mend := b.inject(kind, 1)
			b.inject(fault.KillAgent, 0)() // A paused agent's link would stay up.
			b.check(b.caller(0).Release(b.ctx, p.claimFor(cf)))
			b.exchange(p, size)
			b.seal(cf)
			b.job.Wait(b.ctx, cf.ID)
			b.exchange(p, size)
			mend()
			b.exchange(p, size)
			p.close()
			b.expectFinalUsage(cf, 8*size)
		})
	}
}

// The new agent has yet to look up the hosts' addresses when the release comes.
func TestAConnectionThatIsReleasedAsItsAgentStartsStaysOnTheBill(t *testing.T) {
	testenv.Long(t)
	const size = 100 * coflow.KB
	b := newTestbed(t, intercepting(2))
	cf := b.register()
	p := b.claim(b.connect(0, 1), cf)
	b.exchange(p, size)
	restart := b.inject(fault.KillAgent, 0)
	endOutage, resume := b.inject(fault.KillCoordinators, 0), b.inject(fault.PauseAgent, 1) // It then waits longest for their answers.
	restart()
	b.check(b.caller(0).Release(b.ctx, p.claimFor(cf)))
	resume()
	endOutage()
	b.check(b.AwaitLeases(b.ctx))
	b.exchange(p, size)
	p.close()
	b.expectFinalUsage(cf, 4*size)
}

func TestUsageHasWhatAStandingClaimMovesWhileItsAgentsAreDown(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	const size = 100 * coflow.KB
	for name, options := range map[string]cluster.Options{"listed": intercepting(2), "not listed": {Hosts: 2}} {
		for _, down := range [][]int{{0}, {1}} {
			t.Run(fmt.Sprint(name, down), func(t *testing.T) {
				b := newTestbed(t, options)
				standing, cf := client.Coflow{Ticket: must(b.job.StandingTicket(b.ctx))}, b.register()
				p := b.claim(b.connect(0, 1), standing)
				b.exchange(p, size)
				var restarts []func()
				for _, host := range down {
					restarts = append(restarts, b.inject(fault.KillAgent, host))
				}
				b.exchange(p, size)
				for _, restart := range restarts {
					restart()
				}
				b.check(b.AwaitLeases(b.ctx))
				b.exchange(b.claim(p, cf), size)
				b.exchange(b.claim(p, standing), size)
				p.close()
				b.expectFinalUsage(cf, 8*size)
				for _, row := range must(b.Admin.Insight().GetUsage(b.ctx, new(apiv1.GetUsageRequest))).Rows {
					if row.Tenant != cluster.DefaultTenant {
						t.Errorf("another tenant has paid: %v", row)
					}
				}
			})
		}
	}
}

// Both programs write all the time, and each claim races with the kill of an agent.
func TestUsageIsExactThroughClaimsThatRaceWithKills(t *testing.T) {
	testenv.Long(t)
	const rounds, part = 8, 100 * coflow.KB
	b := newTestbed(t, intercepting(2))
	p := b.connect(0, 1)
	go p.server.Write(make([]byte, rounds*part))
	go p.client.Write(make([]byte, rounds*part))
	var all []client.Coflow
	for round := range rounds {
		cf, caller, ended := b.register(), b.caller(0), make(chan error)
		all = append(all, cf)
		go func() { ended <- caller.Claim(b.ctx, p.claimFor(cf)) }()
		time.Sleep(time.Duration(round/2) * 300 * time.Microsecond) // Any order must be right.
		restart := b.inject(fault.KillAgent, round%2)
		<-ended
		must(io.CopyN(io.Discard, p.client, int64(part)))
		must(io.CopyN(io.Discard, p.server, int64(part)))
		restart()
		b.check(b.AwaitLeases(b.ctx))
	}
	p.close()
	for _, cf := range all[1:] {
		b.job.SealAndWait(b.ctx, cf.ID, client.Seal{Tunnels: true, Received: true, AcceptBroken: true})
	}
	b.expectFinalUsage(all[0], 2*rounds*part)
}

func TestUsageIsALowerBoundOnlyOnceAHostHasLostItsKernel(t *testing.T) {
	testenv.Long(t)
	const size = 100 * coflow.KB
	b := newTestbed(t, intercepting(2))
	whyLower := func() string { return must(b.job.Insight().GetUsage(b.ctx, new(apiv1.GetUsageRequest))).LowerBound }
	p := b.connect(0, 1)
	b.exchange(p, size)
	b.expectUsage(2*size, time.Minute)
	restart := b.inject(fault.KillAgent, 0)
	b.exchange(p, size)
	b.eventually("the answer names the silence", func() bool { return strings.Contains(whyLower(), "out of contact") })
	restart()
	b.expectUsage(4*size, time.Minute)
	b.eventually("the answer is exact", func() bool { return whyLower() == "" })

	restart = b.inject(fault.KillAgent, 0)
	b.exchange(p, size)
	p.close()
	b.forgetKernel(0)
	restart()
	b.eventually("the answer names the loss", func() bool { return strings.Contains(whyLower(), "lost its last records") })
	b.expectUsage(4*size, time.Minute)
}
