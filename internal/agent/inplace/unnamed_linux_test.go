package inplace_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/lab/netns"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// U9. Nothing ever names the last bytes, as when their host crashes right after sending them.
func TestADownloadIsCountedAlthoughItsSenderNeverNamesIt(t *testing.T) {
	testenv.Long(t)
	countUnnamedBytes(t, 1)
}

func TestAnUploadIsCountedAlthoughItsSenderNeverNamesIt(t *testing.T) {
	if !testenv.ExpectedToFail(t, testenv.Bug{ID: "U9", Symptom: "the count is", Parallel: true}) {
		countUnnamedBytes(t, 0)
	}
}

func countUnnamedBytes(t *testing.T, sender int) {
	const named, unnamed = 20 * coflow.KB, 100
	b := newTestbedOn(t, netns.Config{Congestion: "cubic"}, cluster.Options{Hosts: 2})
	var silenced atomic.Bool
	p := b.middlebox(func(_ int, s []byte) bool { return !silenced.Load() || !isSignal(s) })
	cf := b.register()
	b.claim(p, cf)
	from, to, patience := p.server, p.client, time.Minute
	if sender == 0 {
		from, to, patience = to, from, 3*time.Second
	}
	b.transfer(from, to, named)
	silenced.Store(true)
	b.inject(fault.KillAgent, sender)
	b.transfer(from, to, unnamed)
	var counted coflow.Bytes
	for until := time.Now().Add(patience); counted < named+unnamed && time.Now().Before(until); time.Sleep(50 * time.Millisecond) {
		counted = coflow.Bytes(must(b.job.Get(b.ctx, cf.ID)).Service)
	}
	if counted != named+unnamed {
		t.Errorf("%d bytes were read, and the count is %d", named+unnamed, counted)
	}
}
