package coordinator_test

import (
	"context"
	"errors"
	"testing"
	"time"

	connectrpc "connectrpc.com/connect"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/coordinatortest"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

func TestShufflesCompleteOnProvisionalTickets(t *testing.T) {
	t.Parallel()
	c := coordinatortest.New(t, 3)
	ctx := patient(t)
	startAgents(t, c)
	job := connect(t, c, "ads")
	path := newPath(t, c, job)
	provisional := 0
	for range 50 {
		cf := must(job.Register(ctx, client.Registration{Provisional: true}))(t)
		if cf.Provisional {
			provisional++
		}
		carried := make(chan error, 1)
		go func() { carried <- path.carry(ctx, cf.Ticket, 0, []byte("early")) }()
		ended := must(job.SealAndWait(ctx, cf.ID, client.FirstFlows(1)))(t)
		durable := must(cf.Durable(ctx))(t)
		must(0, <-carried)(t)
		if ended.Service != 5 || durable.ID != cf.ID || durable.Provisional {
			t.Fatalf("its provisional answer was %+v, registered as %+v and ended as %+v", cf, durable, ended)
		}
	}
	if provisional == 0 {
		t.Error("no answer was provisional")
	}
}

// provisionalWithoutCommit gets a provisional ticket for a coflow that the leader cannot commit. A leader soon notices a cut,
// so on a crowded machine that may take several tries.
func provisionalWithoutCommit(t *testing.T, c *cluster, name string) *apiv1.Coflow {
	ctx := patient(t)
	job := connect(t, c, "ads")
	for ctx.Err() == nil {
		warmUp := must(job.Register(ctx, client.Registration{}))(t)
		old := settled(t, c)
		loyal := connect(t, c, "ads", old)
		stillLeads, stop := context.WithTimeout(ctx, 5*time.Second)
		_, err := loyal.Cancel(stillLeads, warmUp.ID, "")
		stop()
		if err != nil { // There has been an election since, and this client knows no other member.
			must(job.Cancel(ctx, warmUp.ID, ""))(t)
			continue
		}
		c.Cut(old)
		soon, cancel := context.WithTimeout(ctx, time.Second)
		answer, err := client.Service(loyal, apiv1.NewCoflowServiceClient).Register(soon, &apiv1.RegisterRequest{Name: name, Provisional: true})
		cancel()
		if err == nil {
			return answer.Coflow
		}
		c.Heal()
	}
	t.Fatal("no leader gave a provisional ticket")
	return nil
}

func TestTheNextLeaderHonoursAProvisionalTicket(t *testing.T) {
	t.Parallel()
	c := coordinatortest.New(t, 3, func(c *config.Cluster) { c.Tenants[0].MaxActive = 1 })
	ctx := patient(t)
	startAgents(t, c)
	provisional := provisionalWithoutCommit(t, c, "provisional")
	job := connect(t, c, "ads")
	id := client.ID(provisional.Id)
	must(0, newPath(t, c, job).carry(ctx, provisional.Ticket, 0, []byte("early")))(t)
	if _, err := job.Get(ctx, id); !provisional.Provisional || !errors.Is(err, client.ErrNotFound) {
		t.Fatalf("%v was durable: %v", provisional, err)
	}
	if rival := must(job.Register(ctx, client.Registration{}))(t); rival.ID == id { // It takes the tenant's only place.
		t.Fatal("the provisional ID was given out again")
	}

	redeem := func(who *client.Client, ticket string) (*apiv1.RegisterResponse, error) {
		return client.Service(who, apiv1.NewCoflowServiceClient).Register(ctx, &apiv1.RegisterRequest{Name: "provisional", ProvisionalTicket: ticket})
	}
	if _, err := redeem(connect(t, c, "search"), provisional.Ticket); connectrpc.CodeOf(err) != connectrpc.CodeInvalidArgument {
		t.Errorf("another tenant's claim gave %v", err)
	}
	forged := provisional.Ticket[:80] + "AAAAAAAA" + provisional.Ticket[88:] // Those bytes are in its signature.
	if _, err := redeem(job, forged); connectrpc.CodeOf(err) != connectrpc.CodeInvalidArgument {
		t.Errorf("a forged ticket gave %v", err)
	}
	if kept := must(redeem(job, provisional.Ticket))(t).Coflow; kept.Id != provisional.Id || kept.State != apiv1.State_STATE_ACTIVE {
		t.Fatalf("it was kept as %v", kept)
	}
	if ended := must(job.SealAndWait(ctx, id, client.FirstFlows(1)))(t); ended.Service != 5 {
		t.Errorf("it ended as %+v", ended)
	}
}

// C135.
func TestATicketThatIsRedeemedLateHasItsCountAtOnce(t *testing.T) {
	t.Parallel()
	c := coordinatortest.New(t, 3)
	ctx := patient(t)
	startAgents(t, c)
	provisional := provisionalWithoutCommit(t, c, "late")
	job := connect(t, c, "ads")
	must(0, newPath(t, c, job).carry(ctx, provisional.Ticket, 0, []byte("early")))(t)
	eventually(t, "the flow's report", func() (heard bool) {
		must(job.List(ctx, client.Filter{}))(t) // Only the new leader can answer.
		c.Members[c.Leader(t)].Inspect(func(p *plan.Planner, _ coflow.Time) { heard = p.EarlyService(coflow.ID(provisional.Id)) > 0 })
		return heard
	})
	request := &apiv1.RegisterRequest{Name: "late", ProvisionalTicket: provisional.Ticket}
	if kept := must(client.Service(job, apiv1.NewCoflowServiceClient).Register(ctx, request))(t).Coflow; kept.ServiceBytes != 5 {
		t.Errorf("its first answer is %v", kept)
	}
}

func TestAClientCarriesAProvisionalCoflowThroughAFailover(t *testing.T) {
	t.Parallel()
	c := coordinatortest.New(t, 3)
	ctx := patient(t)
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

// C110
func TestTheFlowsOfAVoidTicketFail(t *testing.T) {
	t.Parallel()
	c := coordinatortest.New(t, 3)
	ctx := patient(t)
	startAgents(t, c)
	void := provisionalWithoutCommit(t, c, "job")
	job := connect(t, c, "ads")
	rival := must(job.Register(ctx, client.Registration{Name: "job"}))(t)
	path := newPath(t, c, job)
	reader := must(path.to.Receive(ctx, void.Ticket, client.Flow{}))(t)
	defer reader.Close()
	for range 2 {
		request := &apiv1.RegisterRequest{Name: "job", ProvisionalTicket: void.Ticket}
		if answer := must(client.Service(job, apiv1.NewCoflowServiceClient).Register(ctx, request))(t); client.ID(answer.Coflow.Id) != rival.ID {
			t.Fatalf("the redemption got %v, and the name belongs to %d", answer.Coflow, rival.ID)
		}
	}
	if ended, err := job.Get(ctx, client.ID(void.Id)); ended.State != client.Cancelled {
		t.Fatalf("the void ticket's coflow is %+v: %v", ended, err)
	}
	if _, err := reader.Read(make([]byte, 1)); !errors.Is(err, client.ErrCoflowEnded) {
		t.Errorf("a reader with the void ticket got: %v", err)
	}
	must(0, path.carry(ctx, rival.Ticket, 0, []byte("sound")))(t)
}

// C131. The redemption would add an entrance to a rival that is sealed.
func TestATicketWhoseRedemptionIsTurnedDownIsCancelled(t *testing.T) {
	t.Parallel()
	c := coordinatortest.New(t, 3)
	ctx := patient(t)
	void := provisionalWithoutCommit(t, c, "job")
	job := connect(t, c, "ads")
	must(job.Seal(ctx, must(job.Register(ctx, client.Registration{Name: "job"}))(t).ID, client.FirstFlows(1)))(t)
	request := &apiv1.RegisterRequest{Name: "job", Entrances: []string{"h0"}, ProvisionalTicket: void.Ticket}
	if _, err := client.Service(job, apiv1.NewCoflowServiceClient).Register(ctx, request); connectrpc.CodeOf(err) != connectrpc.CodeFailedPrecondition {
		t.Fatalf("the redemption gave %v", err)
	}
	if ended, err := job.Get(ctx, client.ID(void.Id)); ended.State != client.Cancelled {
		t.Errorf("the void ticket's coflow is %+v: %v", ended, err)
	}
}
