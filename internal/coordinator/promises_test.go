package coordinator_test

import (
	"context"
	"errors"
	"testing"
	"time"

	connectrpc "connectrpc.com/connect"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/config"
	"github.com/shufflefair/shufflefair/internal/coordinator/coordinatortest"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

func TestShufflesCompleteOnProvisionalTickets(t *testing.T) {
	t.Parallel()
	c, ctx := coordinatortest.New(t, 3), patient(t)
	startAgents(t, c)
	job := connect(t, c, "ads")
	path, provisional := newPath(t, c, job), 0
	for range 50 {
		cf := must(job.Register(ctx, client.Registration{Provisional: true}))(t)
		if cf.Provisional {
			provisional++
		}
		carried := make(chan error, 1)
		go func() { carried <- path.carry(ctx, cf.Ticket, 0, []byte("early")) }()
		ended := must(job.SealAndWait(ctx, cf.ID, client.FirstFlows(1)))(t)
		durable := must(cf.Durable(ctx))(t)
		if must(0, <-carried)(t); ended.Service != 5 || durable.ID != cf.ID || durable.Provisional {
			t.Fatalf("it was promised as %+v, registered as %+v and ended as %+v", cf, durable, ended)
		}
	}
	if provisional == 0 {
		t.Error("no answer was provisional")
	}
}

// promiseInTheDark has a leader promise a coflow that it cannot commit. A leader soon notices a cut, so on a crowded machine that may take several tries.
func promiseInTheDark(t *testing.T, c *cluster, name string) *apiv1.Coflow {
	ctx := patient(t)
	for ctx.Err() == nil {
		old := settled(t, c)
		loyal := connect(t, c, "ads", old)
		must(loyal.Cancel(ctx, must(loyal.Register(ctx, client.Registration{}))(t).ID, ""))(t)
		c.Cut(old)
		soon, cancel := context.WithTimeout(ctx, time.Second)
		answer, err := client.Service(loyal, apiv1.NewCoflowServiceClient).Register(soon, &apiv1.RegisterRequest{Name: name, Provisional: true})
		cancel()
		if err == nil {
			return answer.Coflow
		}
		c.Heal()
	}
	t.Fatal("no leader made a promise")
	return nil
}

func TestTheNextLeaderKeepsAPromise(t *testing.T) {
	t.Parallel()
	c, ctx := coordinatortest.New(t, 3, func(c *config.Cluster) { c.Tenants[0].MaxActive = 1 }), patient(t)
	startAgents(t, c)
	promise := promiseInTheDark(t, c, "promised")
	job, id := connect(t, c, "ads"), client.ID(promise.Id)
	must(0, newPath(t, c, job).carry(ctx, promise.Ticket, 0, []byte("early")))(t)
	if _, err := job.Get(ctx, id); !promise.Provisional || !errors.Is(err, client.ErrNotFound) {
		t.Fatalf("%v was durable: %v", promise, err)
	}
	if rival := must(job.Register(ctx, client.Registration{}))(t); rival.ID == id { // It takes the tenant's only place.
		t.Fatal("the promised ID was given out again")
	}

	redeem := func(who *client.Client, ticket string) (*apiv1.RegisterResponse, error) {
		return client.Service(who, apiv1.NewCoflowServiceClient).Register(ctx, &apiv1.RegisterRequest{Name: "promised", ProvisionalTicket: ticket})
	}
	if _, err := redeem(connect(t, c, "search"), promise.Ticket); connectrpc.CodeOf(err) != connectrpc.CodeInvalidArgument {
		t.Errorf("another tenant's claim gave %v", err)
	}
	forged := promise.Ticket[:80] + "AAAAAAAA" + promise.Ticket[88:] // Those bytes are in its signature.
	if _, err := redeem(job, forged); connectrpc.CodeOf(err) != connectrpc.CodeInvalidArgument {
		t.Errorf("a forged ticket gave %v", err)
	}
	if kept := must(redeem(job, promise.Ticket))(t).Coflow; kept.Id != promise.Id || kept.State != apiv1.State_STATE_ACTIVE {
		t.Fatalf("it was kept as %v", kept)
	}
	if ended := must(job.SealAndWait(ctx, id, client.FirstFlows(1)))(t); ended.Service != 5 {
		t.Errorf("it ended as %+v", ended)
	}
}

func TestAClientCarriesAProvisionalCoflowThroughAFailover(t *testing.T) {
	t.Parallel()
	c, ctx := coordinatortest.New(t, 3), patient(t)
	startAgents(t, c)
	job := connect(t, c, "ads")
	for provisional := false; !provisional; c.Heal() {
		old := settled(t, c)
		must(job.Register(ctx, client.Registration{}))(t)
		c.Cut(old)
		cf := must(job.Register(ctx, client.Registration{Provisional: true}))(t)
		provisional = cf.Provisional
		must(0, newPath(t, c, job).carry(ctx, cf.Ticket, 0, []byte("early")))(t)
		if ended := must(job.SealAndWait(ctx, cf.ID, client.FirstFlows(1)))(t); ended.Service != 5 {
			t.Errorf("it ended as %+v", ended)
		}
	}
}
