package coordinator_test

import (
	"errors"
	"slices"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coordinator/coordinatortest"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

var engineSeal = client.Seal{Tunnels: true, Received: true, AcceptBroken: true}

// All calls share one connection, so a reader that waited for the registry would never come to the last.
func TestACoflowsCallsHoldUpNoOthersWhileTheLogHasTheRegistry(t *testing.T) {
	t.Parallel()
	c := coordinatortest.New(t, 1)
	job, ctx := connect(t, c, "ads"), patient(t)
	running := must(job.Register(ctx, client.Registration{Entrances: onH0}))(t)
	leader := c.Members[c.Leader(t)]
	resume := leader.StallPlanner()
	var calls errgroup.Group
	calls.Go(func() error {
		_, err := job.Register(ctx, client.Registration{})
		return err
	})
	calls.Go(func() error {
		_, err := job.Wait(ctx, running.ID)
		return err
	})
	calls.Go(func() error {
		_, err := job.SealAndWait(ctx, running.ID, engineSeal)
		return err
	})
	func() {
		defer resume()
		eventually(t, "three calls that have been read", func() bool { return leader.FastCalls("ads") == 3 })
		request := &apiv1.RegisterRequest{Name: "forged", ProvisionalTicket: "forged"}
		if err := job.Call(ctx, apiv1.CoflowServiceRegisterProcedure, request, new(apiv1.RegisterResponse)); !errors.Is(err, client.ErrInvalid) {
			t.Errorf("a call that needs no registry gets %v", err)
		}
	}()
	if err := calls.Wait(); err != nil {
		t.Error(err)
	}
}

func TestAnEnginesSealWaitsForTheOtherCallers(t *testing.T) {
	t.Parallel()
	c := coordinatortest.New(t, 1)
	job, ctx := connect(t, c, "ads"), patient(t)
	var cf client.Coflow
	first, second := engineSeal, engineSeal
	first.Caller, second.Caller = 1, 2
	for _, seal := range []client.Seal{first, second} {
		cf = must(job.Register(ctx, client.Registration{Name: "shared", Entrances: onH0, Caller: seal.Caller}))(t)
	}
	var ended client.Coflow
	var wait errgroup.Group
	wait.Go(func() (err error) {
		ended, err = job.SealAndWait(ctx, cf.ID, first)
		return err
	})
	eventually(t, "a wait", func() bool { return c.Members[c.Leader(t)].IsAwaited(cf.ID) })
	must(job.Seal(ctx, cf.ID, second))(t)
	if err := wait.Wait(); err != nil || ended.State != client.Complete {
		t.Errorf("the first caller gets %+v, %v", ended, err)
	}
	if _, err := connect(t, c, "search").Seal(ctx, cf.ID, first); !errors.Is(err, client.ErrNotFound) {
		t.Errorf("another tenant gets %v", err)
	}
}

func TestAnEnginesSealWaitsForTheRegistrationThatItHasOvertaken(t *testing.T) {
	t.Parallel()
	c := coordinatortest.New(t, 1)
	startAgents(t, c)
	job, ctx, provisional := connect(t, c, "ads"), patient(t), unredeemed(t, c)
	var sealed client.Coflow
	var seal errgroup.Group
	seal.Go(func() (err error) {
		sealed, err = job.SealAndWait(ctx, provisional.ID, engineSeal)
		return err
	})
	eventually(t, "a wait", func() bool { return c.Members[c.Leader(t)].IsAwaited(provisional.ID) })
	must(redeem(t, job, &apiv1.RegisterRequest{Name: "overtaken", Entrances: onH0, ProvisionalTicket: provisional.Ticket}))(t)
	if err := seal.Wait(); err != nil || sealed.State != client.Complete {
		t.Errorf("the seal gives %+v, %v", sealed, err)
	}
}

// Only the planner completes a coflow of streams, so it must have been told of each, whether its seal came before the replay did or after.
func TestANewLeadersPlannerHearsOfEveryCoflowThoughCallsGoAhead(t *testing.T) {
	t.Parallel()
	const coflows = 1100 // take several steps
	c := coordinatortest.New(t, 3, func(c *config.Cluster) { c.Tenants[0].MaxActive = coflows })
	job, ctx := connect(t, c, c.Tenants[0].Name), patient(t)
	ids := make([]client.ID, coflows)
	forAll := func(call func(id *client.ID) error) {
		t.Helper()
		var calls errgroup.Group
		calls.SetLimit(256)
		for i := range ids {
			calls.Go(func() error { return call(&ids[len(ids)-1-i]) })
		}
		if err := calls.Wait(); err != nil {
			t.Fatal(err)
		}
	}
	forAll(func(id *client.ID) error {
		cf, err := job.Register(ctx, client.Registration{})
		*id = cf.ID
		return err
	})
	slices.Sort(ids)
	if err := c.Stop(c.Leader(t)); err != nil {
		t.Fatal(err)
	}
	forAll(func(id *client.ID) error {
		_, err := job.SealAndWait(ctx, *id, client.FirstFlows(0))
		return err
	})
}
