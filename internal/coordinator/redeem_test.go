package coordinator_test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"testing"
	"time"

	connectrpc "connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/agent/homes"
	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/coordinator/coordinatortest"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// unredeemed returns a provisional ticket that no leader has heard of. The home on h0 has a quota afterwards.
func unredeemed(t *testing.T, c *cluster) (cf *homes.Coflow) {
	t.Helper()
	coordinatortest.Eventually(t, "a quota", func() bool {
		cf = c.Homes[0].Admit(homes.Credential{Token: c.TenantTokens["ads"]}, &apiv1.RegisterRequest{Name: rand.Text(), Provisional: true})
		return cf != nil
	})
	return cf
}

func redeem(t *testing.T, who *client.Client, request *apiv1.RegisterRequest) (*apiv1.Coflow, error) {
	answer, err := client.Service(who, apiv1.NewCoflowServiceClient).Register(patient(t), request)
	return answer.GetCoflow(), err
}

func TestShufflesCompleteOnProvisionalTickets(t *testing.T) {
	t.Parallel()
	c := coordinatortest.New(t, 3)
	ctx := patient(t)
	startAgents(t, c)
	unredeemed(t, c)
	path, stranger := newPath(t, c, connect(t, c, "ads")), connect(t, c, "ads")
	for range 50 {
		cf := must(path.from.Register(ctx, client.Registration{Provisional: true}))(t)
		carried := make(chan error, 1)
		go func() {
			_, err := stranger.Get(ctx, cf.ID) // It may overtake the registration.
			carried <- errors.Join(err, path.carry(ctx, cf.Ticket, 0, []byte("early")))
		}()
		ended := must(path.from.SealAndWait(ctx, cf.ID, client.FirstFlows(1)))(t)
		durable := must(cf.Durable(ctx))(t)
		must(0, <-carried)(t)
		if !cf.Provisional || cf.Tenant != "ads" || ended.Service != 5 || durable.ID != cf.ID || durable.Provisional {
			t.Fatalf("its first answer was %+v, registered as %+v and ended as %+v", cf, durable, ended)
		}
	}
}

func TestARepeatedProvisionalRegistrationMakesOneCoflow(t *testing.T) {
	t.Parallel()
	c := coordinatortest.New(t, 1)
	ctx := patient(t)
	startAgents(t, c)
	job := func() *client.Client { return newPath(t, c, connect(t, c, "ads")).from }
	first := job()
	ids := map[string]client.ID{"with no quota": must(first.Register(ctx, client.Registration{Name: "with no quota", Provisional: true}))(t).ID}
	unredeemed(t, c)
	ids["at home"] = must(first.Register(ctx, client.Registration{Name: "at home", Provisional: true}))(t).ID
	for _, again := range []*client.Client{first, job()} {
		for name, id := range ids {
			if cf := must(again.Register(ctx, client.Registration{Name: name, Provisional: true}))(t); cf.ID != id {
				t.Errorf("%q was coflow %d, and is now %+v", name, id, cf)
			}
		}
	}
	if shared := must(first.Register(ctx, client.Registration{Name: "shared"}))(t); shared.Provisional {
		t.Error("a name that may be shared was admitted at home")
	}
}

func TestTheNextLeaderHonoursAProvisionalTicket(t *testing.T) {
	t.Parallel()
	c := coordinatortest.New(t, 3)
	ctx := patient(t)
	startAgents(t, c)
	provisional := unredeemed(t, c)
	c.Cut(settled(t, c))
	job := connect(t, c, "ads")
	must(0, newPath(t, c, job).carry(ctx, provisional.Ticket, 0, []byte("early")))(t)
	if rival := must(job.Register(ctx, client.Registration{}))(t); rival.ID == provisional.ID {
		t.Fatal("the provisional ID was given out again")
	}
	request := &apiv1.RegisterRequest{Name: "provisional", ProvisionalTicket: provisional.Ticket}
	if _, err := redeem(t, connect(t, c, "search"), request); connectrpc.CodeOf(err) != connectrpc.CodeInvalidArgument {
		t.Errorf("another tenant's claim gave %v", err)
	}
	forged := provisional.Ticket[:80] + "AAAAAAAA" + provisional.Ticket[88:] // Those bytes are in its signature.
	if _, err := redeem(t, job, &apiv1.RegisterRequest{Name: "forged", ProvisionalTicket: forged}); connectrpc.CodeOf(err) != connectrpc.CodeInvalidArgument {
		t.Errorf("a forged ticket gave %v", err)
	}
	if kept := must(redeem(t, job, request))(t); client.ID(kept.Id) != provisional.ID || kept.State != apiv1.State_STATE_ACTIVE {
		t.Fatalf("it was kept as %v", kept)
	}
	sealAndWait := func() (client.Coflow, error) { return job.SealAndWait(ctx, provisional.ID, client.FirstFlows(1)) }
	if ended := awaitCount(t, sealAndWait); ended.Service != 5 {
		t.Errorf("it ended as %+v", ended)
	}
}

// C135.
func TestATicketThatIsRedeemedLateHasItsCountAtOnce(t *testing.T) {
	t.Parallel()
	c := coordinatortest.New(t, 3)
	ctx := patient(t)
	startAgents(t, c)
	provisional, job := unredeemed(t, c), connect(t, c, "ads")
	must(0, newPath(t, c, job).carry(ctx, provisional.Ticket, 0, []byte("early")))(t)
	time.Sleep(time.Second) // A failover may roll back so much.
	c.Cut(settled(t, c))
	request := &apiv1.RegisterRequest{Name: "late", ProvisionalTicket: provisional.Ticket}
	if kept := awaitCount(t, func() (client.Coflow, error) {
		kept, err := redeem(t, job, request)
		return client.Coflow{Service: kept.GetServiceBytes(), ServiceInDoubt: kept.GetServiceInDoubt(), ServiceIsLowerBound: kept.GetServiceIsLowerBound()}, err
	}); kept.Service != 5 {
		t.Errorf("its first count is %d", kept.Service)
	}
}

func TestAClientCarriesAProvisionalCoflowThroughAFailover(t *testing.T) {
	t.Parallel()
	c := coordinatortest.New(t, 3)
	ctx := patient(t)
	startAgents(t, c)
	unredeemed(t, c)
	path := newPath(t, c, connect(t, c, "ads"))
	c.Cut(settled(t, c))
	cf := must(path.from.Register(ctx, client.Registration{Provisional: true}))(t)
	must(0, path.carry(ctx, cf.Ticket, 0, []byte("early")))(t)
	sealAndWait := func() (client.Coflow, error) { return path.from.SealAndWait(ctx, cf.ID, client.FirstFlows(1)) }
	if ended := awaitCount(t, sealAndWait); !cf.Provisional || ended.Service != 5 {
		t.Errorf("it began as %+v, and ended as %+v", cf, ended)
	}
}

func TestTheLeaderAdoptsATicketThatNobodyRedeems(t *testing.T) {
	t.Parallel()
	c := coordinatortest.New(t, 1)
	ctx := patient(t)
	startAgents(t, c)
	orphan, job := unredeemed(t, c), connect(t, c, "ads")
	must(0, newPath(t, c, job).carry(ctx, orphan.Ticket, 0, []byte("early")))(t)
	if ended := must(job.SealAndWait(ctx, orphan.ID, client.FirstFlows(1)))(t); ended.Service != 5 || ended.Name != fmt.Sprint("ticket-", orphan.ID) {
		t.Errorf("it ended as %+v", ended)
	}
}

func TestAnAdoptedCoflowGetsItsIdleTimeOutLater(t *testing.T) {
	t.Parallel()
	c := coordinatortest.New(t, 1)
	ctx := patient(t)
	startAgents(t, c)
	orphan, job := unredeemed(t, c), connect(t, c, "ads")
	must(0, newPath(t, c, job).carry(ctx, orphan.Ticket, 0, []byte("early")))(t)
	coordinatortest.Eventually(t, "an adoption", func() bool {
		_, err := job.Get(ctx, orphan.ID)
		return err == nil
	})
	must(redeem(t, job, &apiv1.RegisterRequest{Name: "late", IdleTimeout: durationpb.New(time.Second), ProvisionalTicket: orphan.Ticket}))(t)
	coordinatortest.Eventually(t, "a failure", func() bool { return must(job.Get(ctx, orphan.ID))(t).State == client.Failed })
}

// C110 and C131. The second rival is sealed, and so would take no further entrance.
func TestTheFlowsOfAVoidTicketFail(t *testing.T) {
	t.Parallel()
	c := coordinatortest.New(t, 3)
	ctx := patient(t)
	startAgents(t, c)
	job := connect(t, c, "ads")
	path := newPath(t, c, job)
	for _, name := range []string{"open", "sealed"} {
		void := unredeemed(t, c)
		rival := must(job.Register(ctx, client.Registration{Name: name}))(t)
		if name == "sealed" {
			must(job.Seal(ctx, rival.ID, client.FirstFlows(1)))(t)
		}
		reader := must(path.to.Receive(ctx, void.Ticket, client.Flow{}))(t)
		for range 2 {
			answer := must(redeem(t, job, &apiv1.RegisterRequest{Name: name, Entrances: []string{"h0"}, ProvisionalTicket: void.Ticket}))(t)
			if client.ID(answer.Id) != rival.ID {
				t.Fatalf("the redemption got %v, and the name belongs to %d", answer, rival.ID)
			}
		}
		if ended, err := job.Get(ctx, void.ID); ended.State != client.Cancelled || ended.Reason == "" {
			t.Fatalf("the void ticket's coflow is %+v: %v", ended, err)
		}
		if _, err := reader.Read(make([]byte, 1)); !errors.Is(err, client.ErrCoflowEnded) {
			t.Errorf("a reader with the void ticket got: %v", err)
		}
		must(0, path.carry(ctx, rival.Ticket, 0, []byte("sound")))(t)
	}
}

func TestOnlyAnAgentGetsAQuota(t *testing.T) {
	t.Parallel()
	c := coordinatortest.New(t, 1)
	api := client.Service(connect(t, c, "ads"), apiv1.NewCoflowServiceClient)
	_, err := api.LeaseQuota(patient(t), &apiv1.LeaseQuotaRequest{Pass: c.TenantTokens["ads"], Slots: 16, Key: make([]byte, 32)})
	if connectrpc.CodeOf(err) != connectrpc.CodePermissionDenied {
		t.Errorf("a tenant's own request gave %v", err)
	}
}

func TestARevokedTokenGetsNoMoreTicketsAndItsUnredeemedOnesAreVoid(t *testing.T) {
	t.Parallel()
	c := coordinatortest.New(t, 1)
	ctx := patient(t)
	startAgents(t, c)
	early, path := unredeemed(t, c), newPath(t, c, connect(t, c, "ads"))
	must(connect(t, c, "admin").Admin().RevokeToken(ctx, &apiv1.RevokeTokenRequest{Id: trust.HashToken(c.TenantTokens["ads"]).ID()}))(t)
	reader := must(path.from.Receive(ctx, early.Ticket, client.Flow{}))(t)
	if _, err := reader.Read(make([]byte, 1)); !errors.Is(err, client.ErrCoflowEnded) {
		t.Errorf("a reader with the void ticket got: %v", err)
	}
	coordinatortest.Eventually(t, "the home's refusal", func() bool {
		cf, refusal := path.from.Register(ctx, client.Registration{Provisional: true})
		if _, err := cf.Durable(ctx); !errors.Is(errors.Join(refusal, err), client.ErrDenied) {
			t.Fatalf("a revoked token has registered %+v: %v, %v", cf, refusal, err)
		}
		return refusal != nil
	})
}
