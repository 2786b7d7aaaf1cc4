package coordinator_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coordinator/coordinatortest"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// faults are the ways to lose a leader. None is undone, so whatever goes on has moved to another member.
var faults = map[string]func(*cluster, int) error{
	"stopped": (*cluster).Stop,
	"paused":  func(c *cluster, i int) error { c.Silence(i); return nil },
	"cut off": func(c *cluster, i int) error { c.Cut(i); return nil },
}

// settled returns the leader once every member has caught up, and so may vote.
func settled(tb testing.TB, c *cluster) int {
	tb.Helper()
	eventually(tb, "every member to catch up", func() bool {
		for _, m := range c.Members {
			if !m.Stats().Replica.CaughtUp || m.Setup().Revision == 0 {
				return false
			}
		}
		return true
	})
	return c.Leader(tb)
}

func TestRegistrationsAndWaitsSurviveAFailover(t *testing.T) {
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := coordinatortest.New(t, 3)
			ctx := patient(t)
			job := connect(t, c, "ads")
			awaited := must(job.Register(ctx, client.Registration{Name: "awaited"}))(t)
			waited := make(chan error, 1)
			go func() {
				_, err := job.Wait(ctx, awaited.ID)
				waited <- err
			}()

			var acknowledged sync.Map
			var count, goal atomic.Int64
			var jobs sync.WaitGroup
			goal.Store(3000)
			for i := range 8 {
				jobs.Go(func() {
					for j := 0; count.Load() < goal.Load(); j++ {
						cf, err := job.TryRegister(ctx, client.Registration{Name: fmt.Sprint(i, "-", j)})
						if err != nil {
							t.Error(err)
							return
						}
						acknowledged.Store(cf.Name, cf.ID)
						count.Add(1)
					}
				})
			}
			eventually(t, "some registrations", func() bool { return count.Load() > 50 })
			must(0, fault(c, settled(t, c)))(t)
			goal.Store(count.Load() + 100)
			jobs.Wait()

			found := must(job.List(ctx, client.Filter{}))(t)
			for _, cf := range found {
				if id, known := acknowledged.Load(cf.Name); cf.ID != awaited.ID && (!known || id != cf.ID) {
					t.Errorf("%s is coflow %d, and was acknowledged as %v", cf.Name, cf.ID, id)
				}
			}
			if want := int(count.Load()) + 1; len(found) != want {
				t.Errorf("%d registrations made %d coflows", want, len(found))
			}
			must(job.Seal(ctx, awaited.ID, client.FirstFlows(0)))(t)
			must(0, <-waited)(t)
		})
	}
}

func TestServiceAndAcknowledgementsSurviveAFailover(t *testing.T) {
	t.Parallel()
	c := coordinatortest.New(t, 3)
	ctx := patient(t)
	startAgents(t, c)
	job := connect(t, c, "ads")
	p := newPath(t, c, job)
	payload := make([]byte, 100_000)
	cf := must(job.Register(ctx, client.Registration{}))(t)
	must(0, p.carry(ctx, cf.Ticket, 0, payload))(t)
	w := must(p.from.Send(ctx, cf.Ticket, client.Flow{ID: 1}, "h1"))(t)
	r := must(p.to.Receive(ctx, cf.Ticket, client.Flow{ID: 1}))(t)
	must(w.Write(payload))(t)
	must(io.ReadFull(r, payload))(t)
	eventually(t, "a checkpoint", func() bool { return must(job.Get(ctx, cf.ID))(t).Service == 200_000 })

	must(0, c.Stop(settled(t, c)))(t)
	if first := awaitCount(t, func() (client.Coflow, error) { return job.Get(ctx, cf.ID) }); first.Service != 200_000 {
		t.Fatalf("the new leader's first count is %d", first.Service)
	}
	must(job.Seal(ctx, cf.ID, client.FirstFlows(2)))(t)
	closed := make(chan error, 1)
	go func() { closed <- w.Close() }()
	must(io.Copy(io.Discard, r))(t)
	must(0, errors.Join(r.Close(), <-closed))(t)
	if done := must(job.Wait(ctx, cf.ID))(t); done.Service != 200_000 {
		t.Fatalf("what the agents told the new leader made the count %d", done.Service)
	}
}

func TestADeposedLeaderGivesNoStaleAnswer(t *testing.T) {
	t.Parallel()
	c := coordinatortest.New(t, 3)
	ctx := patient(t)
	old := settled(t, c)
	loyal := connect(t, c, "ads", old)
	job := connect(t, c, "ads")
	cf := must(loyal.Register(ctx, client.Registration{Name: "doomed"}))(t)
	c.Cut(old)

	// From here on it cannot know of changes, so it must not answer, even while it still believes that it leads.
	soon, cancel := context.WithTimeout(ctx, 1500*time.Millisecond)
	defer cancel()
	var asking sync.WaitGroup
	for name, ask := range map[string]func() (any, error){
		"Get":      func() (any, error) { return loyal.Get(soon, cf.ID) },
		"Register": func() (any, error) { return loyal.Register(soon, client.Registration{Name: "doomed"}) },
		"List":     func() (any, error) { return loyal.List(soon, client.Filter{}) },
		"Wait":     func() (any, error) { return loyal.Wait(soon, cf.ID+1) },
		"GetUsage": func() (any, error) { return loyal.Insight().GetUsage(soon, &apiv1.GetUsageRequest{}) },
	} {
		asking.Go(func() {
			if answer, err := ask(); !errors.Is(err, context.DeadlineExceeded) {
				t.Errorf("%s gave %+v, %v", name, answer, err)
			}
		})
	}
	must(job.Cancel(ctx, cf.ID, ""))(t)
	asking.Wait()
	c.Heal()
	if now := must(loyal.Get(ctx, cf.ID))(t); now.State != client.Cancelled {
		t.Errorf("once back, it says %v", now.State)
	}
}

func TestTheClusterComesBackFromItsDisks(t *testing.T) {
	t.Parallel()
	c := coordinatortest.New(t, 3)
	ctx := patient(t)
	job := connect(t, c, "ads")
	cf := must(job.Register(ctx, client.Registration{Name: "kept"}))(t)
	must(job.Seal(ctx, cf.ID, client.FirstFlows(5)))(t)
	for i := range c.Members {
		must(0, c.Stop(i))(t)
	}
	for i := range c.Members {
		must(0, c.Restart(i))(t)
	}
	if again := must(job.Register(ctx, client.Registration{Name: "kept"}))(t); again.ID != cf.ID || again.Flows != 5 {
		t.Errorf("after the restart: %+v", again)
	}
	if next := must(job.Register(ctx, client.Registration{}))(t); next.ID <= cf.ID {
		t.Errorf("ID %d was given out again", next.ID)
	}
}

func TestEachMemberReadsTheOthersClocks(t *testing.T) {
	t.Parallel()
	for _, member := range coordinatortest.New(t, 3).Members {
		coordinatortest.Eventually(t, "a member has read both other clocks", func() bool { return member.ClocksRead() == 2 })
	}
}
