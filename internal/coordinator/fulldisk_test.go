package coordinator_test

import (
	"path/filepath"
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
