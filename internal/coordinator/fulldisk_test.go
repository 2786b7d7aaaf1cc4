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
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// S43. The member goes on leading, and can take no seal.
func TestAFullDiskAbandonsNoCoflow(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	const idle = 12 * time.Second
	c := coordinatortest.New(t, 1)
	full := restartOnADiskThatFills(t, c)
	ctx := patient(t)
	job := connect(t, c, "ads")
	cf := must(job.Register(ctx, client.Registration{IdleTimeout: idle}))(t)
	full.Store(true)
	time.Sleep(idle + 2*time.Second)
	full.Store(false)
	must(job.Seal(ctx, cf.ID, client.Seal{}))(t)
	must(job.Wait(ctx, cf.ID))(t)
}

// The completion is on its way to the log before a reader asks for the retry. That begins at once, and keeps the count open.
func TestARetryBeginsWhileACompletionWaitsForTheDisk(t *testing.T) {
	t.Parallel()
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
	must(job.Wait(ctx, cf.ID))(t)
	for range 2 { // Without a retry a count becomes exact. The first coflow's turn has come before the last one's.
		later := must(job.Register(ctx, client.Registration{}))(t)
		must(0, path.carry(ctx, later.Ticket, 0, []byte("later")))(t)
		must(job.SealAndWait(ctx, later.ID, client.FirstFlows(1)))(t)
		eventually(t, "an exact count", func() bool { return !must(job.Get(ctx, later.ID))(t).ServiceIsLowerBound })
	}
	if shown := must(job.Get(ctx, cf.ID))(t); !shown.ServiceIsLowerBound || shown.Service != 5 {
		t.Errorf("during its retry the coflow is %+v", shown)
	}
}

// VF3. An absent host tells of some bytes while the log takes nothing, and then leaves again.
func TestALeaderVouchesForNoCountUntilItsLogHasCaughtUp(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	c := coordinatortest.New(t, 1)
	full := restartOnADiskThatFills(t, c)
	cf := must(connect(t, c, "ads").Register(patient(t), client.Registration{}))(t)
	leader := c.Members[0]
	eventually(t, "the leader vouches", leader.VouchesForCounts)
	full.Store(true)
	leader.TakeReport(&wire.Report{Incarnation: 1, Seq: 1, Full: true, Marks: []wire.Watermark{{Coflow: cf.ID, Bytes: 1000}}})
	time.Sleep(5 * time.Second)
	if leader.VouchesForCounts() {
		t.Error("it vouches for a log that lacks the host's bytes")
	}
	full.Store(false)
	eventually(t, "it vouches again", leader.VouchesForCounts)
}

func restartOnADiskThatFills(t *testing.T, c *cluster) (full *atomic.Bool) {
	must(0, c.Stop(0))(t)
	full = new(atomic.Bool)
	node := must(config.LoadCoordinator(config.Overrides{File: filepath.Join(c.Coordinator("c0"), config.FileName)}))(t)
	c.Members[0] = must(coordinator.Start(node, coordinator.Options{BeforeWrite: func() error {
		if full.Load() {
			return syscall.ENOSPC
		}
		return nil
	}}))(t)
	return full
}
