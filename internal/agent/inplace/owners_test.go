package inplace_test

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// In these tests a connection changes hands, and each owner must have just its own bytes.

func (b *testbed) usageByTenant() (billed map[string]coflow.Bytes, whyLower string) {
	usage, billed := must(b.Admin.Insight().GetUsage(b.ctx, new(apiv1.GetUsageRequest))), map[string]coflow.Bytes{}
	for _, row := range usage.Rows {
		if row.Bytes != 0 {
			billed[row.Tenant] += coflow.Bytes(row.Bytes)
		}
	}
	return billed, usage.LowerBound
}

// expectBills comes once all connections have closed, and all coflows have ended.
func (b *testbed) expectBills(want map[string]coflow.Bytes) {
	b.Helper()
	b.check(cluster.AwaitFinalCounts(b.ctx, b.job))
	var billed map[string]coflow.Bytes
	for by := time.Now().Add(20 * time.Second); !maps.Equal(billed, want) && time.Now().Before(by); time.Sleep(100 * time.Millisecond) {
		billed, _ = b.usageByTenant()
	}
	if !maps.Equal(billed, want) {
		b.Errorf("the tenants are billed %#v, want %#v", billed, want)
	}
}

// unlistPorts gives a host a file of its own, which has no unclaimed_ports. All hosts otherwise share one.
func (b *testbed) unlistPorts(host int) {
	path := filepath.Join(b.Layout.Host(cluster.HostName(host)), config.FileName)
	shared := must(os.ReadFile(path))
	b.check(errors.Join(os.Remove(path), os.WriteFile(path, shared, 0o600)))
	b.reconfigure(host, func(p *config.InPlace) { p.UnclaimedPorts = nil })
}

// ZR4. The next request overtakes the news of the release.
func TestWhatFollowsAReleaseAtOnceIsNotTheClaims(t *testing.T) {
	testenv.Long(t)
	const rounds, own, other = 100, 10, 20 * coflow.KB
	b := newTestbed(t, intercepting(2))
	cf, pool, p := b.register(), b.openPool(), b.connect(0, 1)
	for range rounds {
		pool.order(tunnel.OpClaim, p, cf)
		b.fetch(p, own)
		pool.order(tunnel.OpRelease, p, client.Coflow{})
		b.fetch(p, other)
	}
	b.expectCount(cf, rounds*(requestSize+own))
	p.close()
	b.expectBills(map[string]coflow.Bytes{cluster.DefaultTenant: rounds * (requestSize + own), evader: rounds * (requestSize + other)})
}

// ZR2, ZK11. The program gives its last download up, which is no loss of the coflow's.
func TestAReleaseTakesEffectWhileTheServersAgentIsAway(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	const size = 50 * coflow.KB
	for name, options := range map[string]cluster.Options{"listed": intercepting(2), "not listed": {Hosts: 2}} {
		for _, kind := range []fault.Kind{fault.KillAgent, fault.PauseAgent} {
			t.Run(fmt.Sprint(name, " ", kind), func(t *testing.T) {
				b := newTestbed(t, options)
				cf := b.register()
				p := b.claim(b.connect(0, 1), cf)
				b.fetch(p, size)
				mend := b.inject(kind, 1)
				b.check(b.caller(0).Release(b.ctx, p.claimFor(cf)))
				b.fetch(p, size)
				written := make(chan error)
				go func() {
					_, err := io.Copy(p.server, noise())
					written <- err
				}()
				must(io.CopyN(io.Discard, p.client, int64(size)))
				p.client.SetLinger(0)
				p.client.Close()
				<-written
				mend()
				b.expectCount(cf, requestSize+size)
			})
		}
	}
}

// ZK1. The label's sequence number seems to lie ahead by the time that the server's agent wakes.
func TestAClaimKeepsGigabytesThatPassBeforeTheServersAgentHearsOfIt(t *testing.T) {
	testenv.Long(t)
	const small, large = 10 * coflow.KB, 2200 * coflow.MB
	b := newTestbed(t, cluster.Options{Hosts: 2, Edit: func(c *config.Cluster) {
		for host := range c.Hosts {
			c.Hosts[host].Capacity = config.Rate(100_000 * coflow.Mbps)
		}
	}})
	first, second, pool, p := b.register(), b.register(), b.openPool(), b.connect(0, 1)
	pool.order(tunnel.OpClaim, p, first)
	b.fetch(p, small)
	resume := b.inject(fault.PauseAgent, 1)
	pool.order(tunnel.OpClaim, p, second)
	b.transfer(p.client, p.server, requestSize)
	go func() {
		for block, left := make([]byte, coflow.MB), large; left > 0; left -= coflow.MB {
			p.server.Write(block)
		}
	}()
	for block, left := make([]byte, coflow.MB), large; left > 0; left -= coflow.MB {
		must(io.ReadFull(p.client, block))
	}
	resume()
	p.close()
	b.expectCount(first, requestSize+small)
	b.expectCount(second, requestSize+large)
}

// ZR9. The server's host never says where the claim begins.
func TestAPromisedClaimThatIsCancelledUnheardKeepsItsDownload(t *testing.T) {
	testenv.Long(t)
	const size = 100 * coflow.KB
	b := newTestbed(t, intercepting(2))
	first, cancelled, pool, p := b.register(), b.register(), b.openPool(), b.connect(0, 1)
	pool.order(tunnel.OpClaim, p, first)
	b.fetch(p, size)
	pool.order(tunnel.OpRelease, p, client.Coflow{})
	b.complete(first)
	resume := b.inject(fault.PauseAgent, 1)
	pool.order(tunnel.OpClaim, p, cancelled)
	b.fetch(p, size)
	pool.order(tunnel.OpRelease, p, client.Coflow{})
	must(b.job.Cancel(b.ctx, cancelled.ID, "the test wants it"))
	b.check(cluster.AwaitService(b.ctx, b.job, cancelled.ID, int64(requestSize+size)))
	resume()
	b.fetch(p, size)
	p.close()
	b.expectBills(map[string]coflow.Bytes{cluster.DefaultTenant: 2 * (requestSize + size), evader: requestSize + size})
}

// ZG1.
func TestAStandingClaimIsBilledOnceIfOnlyOneHostListsItsPort(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	const size = 100 * coflow.KB
	for host := range 2 {
		t.Run(fmt.Sprint(host), func(t *testing.T) {
			b := newTestbed(t, intercepting(2))
			b.unlistPorts(host)
			b.check(b.AwaitLeases(b.ctx))
			p := b.claim(b.connect(0, 1), client.Coflow{Ticket: must(b.job.StandingTicket(b.ctx))})
			b.fetch(p, size)
			p.close()
			b.expectNothingLeft()
			b.expectBills(map[string]coflow.Bytes{cluster.DefaultTenant: requestSize + size})
		})
	}
}
