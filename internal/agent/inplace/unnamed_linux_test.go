package inplace_test

import (
	"sync/atomic"
	"testing"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/lab/netns"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// U9. Nothing ever names the last bytes, as when their host crashes right after sending them.
func TestADownloadIsCountedAlthoughItsSenderNeverNamesIt(t *testing.T) {
	testenv.Long(t)
	b, cf, _ := moveUnnamedBytes(t, 1)
	b.eventually("the coflow counts all bytes", func() bool { return must(b.job.Get(b.ctx, cf.ID)).Service == int64(namedBytes+unnamedBytes) })
}

// U9. Only the name would tell whether an upload's bytes are this coflow's or the next one's.
func TestAnUploadThatItsSenderNeverNamesNeverPassesForExact(t *testing.T) {
	testenv.Long(t)
	b, cf, restart := moveUnnamedBytes(t, 0)
	b.forgetKernel(0)
	restart()
	b.check(b.AwaitLeases(b.ctx))
	b.expectLowerBound(cf, namedBytes, namedBytes+unnamedBytes)
}

// No leader and no disk has the count, and the judge's kernel is lost too.
func TestAServersHostStandsInForAJudgeThatHasForgottenAnUpload(t *testing.T) {
	testenv.Long(t)
	const size = 20 * coflow.KB
	b := newTestbed(t, cluster.Options{Hosts: 2})
	cf := b.register()
	p := b.claim(b.connect(0, 1), cf)
	b.transfer(p.client, p.server, size)
	b.expectRelayed("0")
	restart := b.inject(fault.KillAgent, 0)
	b.transfer(p.client, p.server, size)
	b.eventually("the last ACK has made the kernel name all bytes", func() bool { return infoOf(p.client).Unacked == 0 })
	b.forgetKernel(0)
	restart()
	b.eventually("the coflow counts all bytes", func() bool { return must(b.job.Get(b.ctx, cf.ID)).Service == int64(2*size) })
}

const namedBytes, unnamedBytes = 20 * coflow.KB, 100

func moveUnnamedBytes(t *testing.T, sender int) (_ *testbed, _ client.Coflow, restart func()) {
	b := newTestbedOn(t, netns.Config{Congestion: "cubic"}, cluster.Options{Hosts: 2})
	var silenced atomic.Bool
	p := b.middlebox(func(_ int, s []byte) bool { return !silenced.Load() || !isSignal(s) })
	cf := b.register()
	b.claim(p, cf)
	from, to := p.server, p.client
	if sender == 0 {
		from, to = to, from
	}
	b.transfer(from, to, namedBytes)
	if sender == 0 {
		b.eventually("the named bytes are counted", func() bool { return must(b.job.Get(b.ctx, cf.ID)).Service == int64(namedBytes) })
	}
	silenced.Store(true)
	restart = b.inject(fault.KillAgent, sender)
	b.transfer(from, to, unnamedBytes)
	return b, cf, restart
}
