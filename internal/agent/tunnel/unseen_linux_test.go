package tunnel_test

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/agent"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// hideMemory keeps what a host's agents have left in /dev/shm from the next, as if that one had a /dev/shm of its own. The
// result drops what the next has left there, and brings the rest back.
func (b *testbed) hideMemory(host int) (reveal func()) {
	const hidden = ".hidden"
	home := b.Layout.Host(cluster.HostName(host))
	var files []string
	for _, link := range must(filepath.Glob("/dev/shm/shufflefair-*/*.owner")) {
		if owner, _ := os.Readlink(link); strings.HasPrefix(owner+"/", home+"/") {
			files = append(files, must(filepath.Glob(strings.TrimSuffix(link, ".owner")+"*"))...)
		}
	}
	if len(files) == 0 {
		b.Skip("the agent keeps no ledger in /dev/shm")
	}
	for _, file := range files {
		b.check(os.Rename(file, file+hidden))
		b.Cleanup(func() { os.Remove(file + hidden) })
	}
	return func() {
		b.check(agent.ForgetMemory(home))
		for _, file := range files {
			b.check(os.Rename(file+hidden, file))
		}
	}
}

// While no leader runs, a host's agent is one that shares no directory in memory with the one before. It loses an upload
// within its host. Then the first agent returns, with the disk that it had.
func TestAnOldDiskHidesNoUploadOfAnAgentWithAnotherMemory(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "T105", Symptom: "is complete without its upload", Sometimes: true, Parallel: true}) {
		return
	}
	b := newTestbed(t)
	endOutage := must(b.Inject(b.ctx, fault.KillCoordinators, 0))
	startOther := must(b.Inject(b.ctx, fault.RestartAgent, 0))
	b.check(b.KeepAgentDisk(0))
	reveal := b.hideMemory(0)
	b.check(startOther())

	r := b.request()
	r.Host, r.Once = cluster.HostName(0), true
	ip, _, _ := net.SplitHostPort(b.Config.Hosts[0].Address)
	target := must(net.Listen("tcp", net.JoinHostPort(ip, fmt.Sprint(allowedPort))))
	defer target.Close()
	near, _ := b.connect(b.open(r), target)
	must(near.Write(noise(fitsInSocket)))
	b.check(near.Close())

	startFirst := must(b.Inject(b.ctx, fault.RewindAgent, 0))
	reveal()
	b.check(startFirst())
	b.check(endOutage())
	b.check(b.AwaitLeases(b.ctx))
	b.sealEntrance()
	if ended, err := b.job.Wait(b.ctx, b.coflow.ID); err == nil {
		t.Error("the coflow is complete without its upload")
	} else if ended.State != client.Failed {
		t.Error(err)
	}
}
