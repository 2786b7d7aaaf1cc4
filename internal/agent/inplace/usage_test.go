package inplace_test

import (
	"context"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// U12. No leader hears of the bytes before the agent that has counted them is killed.
func TestUsageSurvivesAKilledAgent(t *testing.T) {
	testenv.Long(t)
	b := newTestbed(t, intercepting(2))
	endOutage := b.inject(fault.KillCoordinators, 0)
	p := b.connect(0, 1)
	b.transfer(p.client, p.server, 2*coflow.MB)
	time.Sleep(3 * time.Second) // No event shows that the agent has saved them.
	b.inject(fault.KillAgent, 1)()
	endOutage()
	b.check(b.AwaitLeases(b.ctx))
	b.expectUsage(2*coflow.MB, time.Minute)
}

func TestUsageHasWhatMovedWhileAnAgentWasDown(t *testing.T) {
	testenv.Long(t)
	for name, down := range map[string][]int{"the client's": {0}, "the server's": {1}, "both": {0, 1}} {
		t.Run(name, func(t *testing.T) {
			b := newTestbed(t, intercepting(2))
			var restarts []func()
			for _, host := range down {
				restarts = append(restarts, b.inject(fault.KillAgent, host))
			}
			p := b.connect(0, 1)
			b.transfer(p.client, p.server, 100*coflow.KB)
			b.transfer(p.server, p.client, 50*coflow.KB)
			p.close()
			for _, restart := range restarts {
				restart()
			}
			b.check(b.AwaitLeases(b.ctx))
			b.expectUsage(150*coflow.KB, time.Minute)
		})
	}
}

func TestUsageHasEachByteOnceThroughClaimsAndRestarts(t *testing.T) {
	testenv.Long(t)
	b := newTestbed(t, intercepting(2))
	p := b.connect(0, 1)
	b.transfer(p.server, p.client, coflow.MB)
	b.expectUsage(coflow.MB, time.Minute)
	b.inject(fault.KillAgent, 0)()
	b.check(b.AwaitLeases(b.ctx))
	cf := b.register()
	b.claim(p, cf)
	b.transfer(p.server, p.client, coflow.MB)
	b.check(b.caller(0).Release(b.ctx, p.claimFor(cf)))
	b.complete(cf)
	b.transfer(p.client, p.server, coflow.MB)
	p.close()
	b.expectUsage(3*coflow.MB, time.Minute)
}

func (b *testbed) expectUsage(moved coflow.Bytes, patience time.Duration) {
	b.Helper()
	ctx, cancel := context.WithTimeout(b.ctx, patience)
	defer cancel()
	if err := b.AwaitUsage(ctx, moved); err != nil {
		b.Error(err)
	}
}
