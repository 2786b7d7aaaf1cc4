package coordinator_test

import (
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coordinator"
	"github.com/shufflefair/shufflefair/internal/coordinator/coordinatortest"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// S43. The member goes on leading, and can take no seal.
func TestAFullDiskAbandonsNoCoflow(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	const idle = 12 * time.Second
	c := coordinatortest.New(t, 1)
	must(0, c.Stop(0))(t)
	var full atomic.Bool
	node := must(config.LoadCoordinator(config.Overrides{File: filepath.Join(c.Coordinator("c0"), config.FileName)}))(t)
	c.Members[0] = must(coordinator.Start(node, coordinator.Options{BeforeWrite: func() error {
		if full.Load() {
			return syscall.ENOSPC
		}
		return nil
	}}))(t)
	ctx := patient(t)
	job := connect(t, c, "ads")
	cf := must(job.Register(ctx, client.Registration{IdleTimeout: idle}))(t)
	full.Store(true)
	time.Sleep(idle + 2*time.Second)
	full.Store(false)
	must(job.Seal(ctx, cf.ID, client.Seal{}))(t)
	must(job.Wait(ctx, cf.ID))(t)
}

// The completion is in the log before the retry begins, and is committed after the leader has heard of that.
func TestACompletionThatWaitsForTheDiskWaitsForARetry(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "C113", Symptom: "during its retry", Sometimes: true, Parallel: true}) {
		return
	}
	c := coordinatortest.New(t, 1)
	must(0, c.Stop(0))(t)
	var disk sync.Mutex
	node := must(config.LoadCoordinator(config.Overrides{File: filepath.Join(c.Coordinator("c0"), config.FileName)}))(t)
	c.Members[0] = must(coordinator.Start(node, coordinator.Options{BeforeWrite: func() error {
		disk.Lock()
		defer disk.Unlock()
		return nil
	}}))(t)
	startAgents(t, c)
	ctx := patient(t)
	job := connect(t, c, "ads")
	path := newPath(t, c, job)
	cf := must(job.Register(ctx, client.Registration{}))(t)
	must(job.Seal(ctx, cf.ID, client.FirstFlows(1)))(t)
	func() {
		disk.Lock()
		defer disk.Unlock()
		must(0, path.carry(ctx, cf.Ticket, 0, []byte("first")))(t)
		time.Sleep(500 * time.Millisecond)
		must(path.to.Receive(ctx, cf.Ticket, client.Flow{Attempt: 1}))(t)
		time.Sleep(1500 * time.Millisecond)
	}()
	time.Sleep(time.Second)
	if must(job.Get(ctx, cf.ID))(t).State == client.Complete {
		t.Error("the coflow has completed during its retry")
	}
}
