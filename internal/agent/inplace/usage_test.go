package inplace_test

import (
	"context"
	"io"
	"sync"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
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

// The program writes on at once, so the claim begins with bytes under way.
func TestUsageHasOnceWhatWasUnderWayAtAClaim(t *testing.T) {
	testenv.Long(t)
	const size = 4 * coflow.MB
	b := newTestbed(t, intercepting(2))
	cf, p := b.register(), b.connect(0, 1)
	go p.server.Write(make([]byte, size))
	must(io.ReadFull(p.client, make([]byte, size/2)))
	b.claim(p, cf)
	must(io.ReadFull(p.client, make([]byte, size/2)))
	p.close()
	b.complete(cf)
	b.check(cluster.AwaitFinalCounts(b.ctx, b.job))
	b.expectUsage(size, 20*time.Second)
}

// Both programs write all the time, so each claim begins and ends with bytes under way.
func TestUsageIsExactThroughClaimsAndReleasesOfABusyConnection(t *testing.T) {
	testenv.Long(t)
	const rounds, part = 3, 400 * coflow.KB
	b := newTestbed(t, intercepting(2))
	for range rounds {
		first, second, p := b.register(), b.register(), b.connect(0, 1)
		go p.server.Write(make([]byte, 4*part))
		go p.client.Write(make([]byte, 4*part))
		for _, change := range []func(){
			func() { b.claim(p, first) },
			func() { b.check(b.caller(0).Release(b.ctx, p.claimFor(first))) },
			func() { b.claim(p, second) },
			p.close,
		} {
			must(io.CopyN(io.Discard, p.client, int64(part)))
			must(io.CopyN(io.Discard, p.server, int64(part)))
			change()
		}
		b.sealWithWord(first)
		b.sealWithWord(second)
	}
	b.check(cluster.AwaitFinalCounts(b.ctx, b.job))
	b.expectUsage(rounds*8*part, 20*time.Second)
}

func (b *testbed) expectUsage(moved coflow.Bytes, patience time.Duration) {
	b.Helper()
	ctx, cancel := context.WithTimeout(b.ctx, patience)
	defer cancel()
	if err := b.AwaitUsage(ctx, moved); err != nil {
		b.Error(err)
	}
}

// The claim outlasts its release, since its last byte is unread.
func TestUsageHasWhatFollowsAReleaseWhileItsClaimIsUnread(t *testing.T) {
	testenv.Long(t)
	b := newTestbed(t, intercepting(2))
	cf := b.register()
	p := b.claim(b.connect(0, 1), cf)
	must(p.server.Write([]byte{1, 2}))
	must(p.client.Read(make([]byte, 1)))
	b.check(b.caller(0).Release(b.ctx, p.claimFor(cf)))
	b.transfer(p.client, p.server, coflow.MB)
	b.expectUsage(coflow.MB+2, 20*time.Second)
	must(p.client.Read(make([]byte, 1)))
	b.complete(cf)
	p.close()
	b.expectUsage(coflow.MB+2, 20*time.Second)
}

func TestUsageHasOnceWhatWasUnreadAtAClaim(t *testing.T) {
	testenv.Long(t)
	const size = 20 * coflow.KB
	b := newTestbed(t, intercepting(2))
	cf, p := b.register(), b.connect(0, 1)
	must(p.server.Write(make([]byte, size)))
	must(p.client.Write(make([]byte, size)))
	b.expectUsage(2*size, 20*time.Second)
	b.claim(p, cf)
	must(io.ReadFull(p.client, make([]byte, size)))
	must(io.ReadFull(p.server, make([]byte, size)))
	b.transfer(p.server, p.client, 100)
	p.close()
	b.complete(cf)
	b.check(cluster.AwaitFinalCounts(b.ctx, b.job))
	b.expectUsage(2*size+100, 20*time.Second)
}

// The claim's own bytes are still under way at its release, in both directions, and others follow them. A packet that
// arrives within the release's own look may go unbilled.
func TestUsageHasNothingTwiceThatWasUnderWayAtARelease(t *testing.T) {
	testenv.Long(t)
	const size = 2 * coflow.MB
	b := newTestbed(t, intercepting(2))
	cf := b.register()
	p := b.claim(b.connect(0, 1), cf)
	go p.server.Write(make([]byte, size))
	go p.client.Write(make([]byte, size))
	for half := range 2 {
		for _, reader := range []io.Reader{p.client, p.server} {
			must(io.CopyN(io.Discard, reader, int64(size/2)))
		}
		if half == 0 {
			b.check(b.caller(0).Release(b.ctx, p.claimFor(cf)))
		}
	}
	b.complete(cf)
	p.close()
	b.check(cluster.AwaitFinalCounts(b.ctx, b.job))
	var billed coflow.Bytes
	b.eventually("all but a packet is billed", func() bool {
		billed = 0
		for _, row := range must(b.Admin.Insight().GetUsage(b.ctx, new(apiv1.GetUsageRequest))).Rows {
			billed += coflow.Bytes(row.Bytes)
		}
		return billed >= 2*size-1<<16
	})
	if billed > 2*size {
		t.Errorf("%d bytes have moved, and the ledger has %d", 2*size, billed)
	}
}

// Each kill comes while both programs write, and the connection goes on at the floor.
func TestUsageIsExactThroughKillsOfTheOpenersAgent(t *testing.T) {
	testenv.Long(t)
	const part = 400 * coflow.KB
	for _, name := range []string{"unclaimed", "around a claim", "with no leader"} {
		t.Run(name, func(t *testing.T) {
			b := newTestbed(t, intercepting(2))
			cf, p := b.register(), b.connect(0, 1)
			kill := func() { b.inject(fault.KillAgent, 0)() }
			killAndAwait := func() { kill(); b.check(b.AwaitLeases(b.ctx)) }
			var changes []func()
			switch name {
			case "unclaimed":
				changes = []func(){killAndAwait, killAndAwait, func() { p.close(); kill() }}
			case "around a claim":
				release := func() { b.check(b.caller(0).Release(b.ctx, p.claimFor(cf))) }
				changes = []func(){func() { b.claim(p, cf); kill() }, killAndAwait, func() { release(); kill() }, p.close}
			case "with no leader":
				endOutage := b.inject(fault.KillCoordinators, 0)
				changes = []func(){kill, kill, func() { p.close(); kill(); endOutage() }}
			}
			size := coflow.Bytes(len(changes)) * part
			go p.server.Write(make([]byte, size))
			go p.client.Write(make([]byte, size))
			for _, change := range changes {
				must(io.CopyN(io.Discard, p.client, int64(part)))
				must(io.CopyN(io.Discard, p.server, int64(part)))
				change()
			}
			b.check(b.AwaitLeases(b.ctx))
			b.sealWithWord(cf)
			b.check(cluster.AwaitFinalCounts(b.ctx, b.job))
			b.expectUsage(2*size, 20*time.Second)
		})
	}
}

// A FIN, or its ACK, may pass just as the socket ends, and is then in no total of TCP's.
func TestUsageIsExactForManyShortConnections(t *testing.T) {
	testenv.Long(t)
	const connections, size = 600, 100
	b := newTestbed(t, intercepting(2))
	for range connections {
		p := b.connect(0, 1)
		b.exchange(p, size)
		var closing sync.WaitGroup
		closing.Go(func() { p.server.Close() })
		p.client.Close()
		closing.Wait()
	}
	b.expectNothingLeft()
	b.expectUsage(connections*2*size, time.Minute)
}
