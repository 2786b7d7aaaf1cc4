package inplace_test

import (
	"errors"
	"fmt"
	"strconv"
	"syscall"
	"testing"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

func (b *testbed) expectBothEndsReset(p pair) {
	b.Helper()
	_, clients := p.client.Read(make([]byte, 1))
	_, servers := p.server.Read(make([]byte, 1))
	if !errors.Is(clients, syscall.ECONNRESET) || !errors.Is(servers, syscall.ECONNRESET) {
		b.Errorf("the client's read returned %v, and the server's %v, want two resets", clients, servers)
	}
}

// ZK4. The server's agent hears of the cancel before it hears what has become of the claims.
func TestACancelResetsOnlyTheConnectionsThatItsCoflowStillClaims(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	const size = 10 * coflow.KB
	for _, kind := range []fault.Kind{fault.KillAgent, fault.PauseAgent} {
		t.Run(fmt.Sprint(kind), func(t *testing.T) {
			b := newTestbed(t, cluster.Options{Hosts: 2})
			old, next, pool := b.register(), b.register(), b.openPool()
			kept, released, moved, unheard := b.claim(b.connect(0, 1), old), b.claim(b.connect(0, 1), old), b.claim(b.connect(0, 1), old), b.claim(b.connect(0, 1), next)
			for _, p := range []pair{kept, released, moved, unheard} {
				b.fetch(p, size)
			}
			mends := []func(){b.inject(fault.PauseAgent, 1)}
			pool.order(tunnel.OpRelease, released, client.Coflow{})
			pool.order(tunnel.OpClaim, moved, next)
			pool.order(tunnel.OpClaim, unheard, old)
			b.fetch(unheard, size)
			pool.order(tunnel.OpRelease, unheard, client.Coflow{})
			if kind == fault.KillAgent {
				mends = append(mends, b.inject(kind, 1))
			}
			must(b.job.Cancel(b.ctx, old.ID, "the test wants it"))
			b.expectBothEndsReset(kept)
			for _, mend := range mends {
				mend()
			}
			b.check(b.AwaitLeases(b.ctx))
			b.eventually("the server's host has let the released one go", func() bool {
				return must(strconv.Atoi(b.metric(1, "in_place_connections"))) <= 2
			})
			for _, p := range []pair{released, moved, unheard} {
				b.fetch(p, size)
			}
		})
	}
}

// Nobody can tell the server's host whether the connections are still claimed, until the judge is back.
func TestACancelWaitsForAnAbsentJudge(t *testing.T) {
	testenv.Long(t)
	const size = 10 * coflow.KB
	b := newTestbed(t, cluster.Options{Hosts: 2})
	cf := b.register()
	kept, released := b.claim(b.connect(0, 1), cf), b.claim(b.connect(0, 1), cf)
	b.fetch(kept, size)
	b.fetch(released, size)
	restartServers := b.inject(fault.KillAgent, 1)
	b.check(b.caller(0).Release(b.ctx, released.claimFor(cf)))
	restartJudge := b.inject(fault.KillAgent, 0)
	must(b.job.Cancel(b.ctx, cf.ID, "the test wants it"))
	restartServers()
	b.eventually("both are at the floor", func() bool { return b.metric(1, "in_place_connections_at_floor") == "2" })
	b.fetch(released, 200*size)
	restartJudge()
	b.expectBothEndsReset(kept)
	b.expectNothingLeft()
	b.fetch(released, size)
}
