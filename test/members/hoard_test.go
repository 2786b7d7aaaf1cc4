//go:build linux

package members

import (
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
)

// One tenant fills its places and its queue, at the default limits of a cluster with no hosts, and gives each coflow the
// longest seal that is allowed. It makes four calls at a time. Any of them may be refused. This takes 3 GB of memory.
func TestOneTenantsSealsAreBounded(t *testing.T) {
	const workers, coflows, mostMB = 4, 4600, 1024
	s := newSite(t, 1, 0)
	s.start("c0")
	flows := make([]client.FlowID, 4096)
	for i := range flows {
		flows[i] = 1<<62 + 2*uint64(i)
	}
	c, ctx, seal := s.connect("ads"), s.within(3*time.Minute), client.Flows(flows...)
	var jobs sync.WaitGroup
	for worker := range workers {
		jobs.Go(func() {
			for i := range coflows / workers {
				cf, err := c.TryRegister(ctx, client.Registration{Name: fmt.Sprint(worker, "-", i)})
				if err == nil {
					_, err = c.Seal(ctx, cf.ID, seal)
				}
				if err != nil {
					t.Log(err)
					return
				}
			}
		})
	}
	jobs.Wait()
	time.Sleep(3 * time.Second)

	var peakKB int
	_, err := fmt.Sscanf(lastLine(string(s.read(fmt.Sprintf("/proc/%d/status", s.Node("c0").PID()))), "VmHWM"), "VmHWM: %d", &peakKB)
	s.must(err)
	snapshot, err := os.Stat(filepath.Join(s.disk("c0"), "snapshots", "latest"))
	s.must(err)
	if peakKB>>10 > mostMB {
		t.Errorf("the coordinator's memory has reached %d MB, and its snapshot %d MB", peakKB>>10, snapshot.Size()>>20)
	}
}
