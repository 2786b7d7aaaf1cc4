package coordinator_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	connectrpc "connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coordinator"
	"github.com/shufflefair/shufflefair/internal/coordinator/coordinatortest"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// cancelled makes a coflow that gets a record of its own.
func cancelled(t *testing.T, job *client.Client, name string) client.Coflow {
	cf := must(job.Register(patient(t), client.Registration{Name: name}))(t)
	return must(job.Cancel(patient(t), cf.ID, "enough"))(t)
}

func awaitRecords(t *testing.T, job *client.Client, n int) (page *apiv1.ListRecordsResponse) {
	t.Helper()
	coordinatortest.Eventually(t, fmt.Sprint(n, " final records"), func() bool {
		page, _ = job.Insight().ListRecords(t.Context(), &apiv1.ListRecordsRequest{})
		for _, r := range page.GetRecords() {
			if r.Provisional {
				return false
			}
		}
		return len(page.GetRecords()) == n
	})
	return page
}

func TestAForgottenCoflowIsExplainedToItsOwnTenantAlone(t *testing.T) {
	t.Parallel()
	c := coordinatortest.New(t, 1)
	ctx, job, admin := patient(t), connect(t, c, "ads"), connect(t, c, "admin")
	first := cancelled(t, job, "etl/nightly/first")
	awaitRecords(t, job, 1)
	must(admin.Admin().UpdateSettings(ctx, &apiv1.UpdateSettingsRequest{Limits: &apiv1.Limits{Retained: new(uint32(1))}}))(t)
	cancelled(t, job, "etl/nightly/second")
	coordinatortest.Eventually(t, "the first to be forgotten", func() bool { _, err := job.Get(ctx, first.ID); return err != nil })
	if page := awaitRecords(t, job, 2); page.MayLack != "" {
		t.Errorf("a new cluster says: %s", page.MayLack)
	}
	requests := []*apiv1.ExplainRequest{{Id: uint64(first.ID)}, {Name: first.Name}}
	for _, request := range requests {
		if answer := must(job.Insight().Explain(ctx, request))(t); answer.Coflow.Id != uint64(first.ID) || !strings.Contains(answer.Verdict, "enough") {
			t.Errorf("%v gives %v", request, answer)
		}
	}

	must(admin.Admin().RemoveTenant(ctx, &apiv1.RemoveTenantRequest{Name: "ads"}))(t)
	must(admin.Admin().PutTenant(ctx, &apiv1.PutTenantRequest{Name: "ads"}))(t)
	c.TenantTokens["ads"] = must(admin.Admin().CreateToken(ctx, &apiv1.CreateTokenRequest{Tenant: "ads"}))(t).Token
	for _, tenant := range []string{"search", "ads"} { // The second only has the name.
		other := connect(t, c, tenant)
		awaitRecords(t, other, 0)
		for _, request := range requests {
			if answer, err := other.Insight().Explain(ctx, request); connectrpc.CodeOf(err) != connectrpc.CodeNotFound {
				t.Errorf("%s asks %v, and gets %v and %v", tenant, request, answer, err)
			}
		}
	}
	awaitRecords(t, admin, 2)

	for _, bad := range []*apiv1.ListRecordsRequest{
		{Page: "2"}, {Filter: &apiv1.RecordFilter{Text: strings.Repeat("x", 1000)}}, {Filter: &apiv1.RecordFilter{States: []apiv1.State{77}}},
		{Filter: &apiv1.RecordFilter{Since: timestamppb.Now(), Until: &timestamppb.Timestamp{Seconds: -1 << 62}}},
	} {
		if _, err := admin.Insight().ListRecords(ctx, bad); connectrpc.CodeOf(err) != connectrpc.CodeInvalidArgument {
			t.Errorf("%.100v gives %v", bad, err)
		}
	}
}

// The leader's history never gets an answer from its disk, from the start. Coflows go on, and their records reach the others.
func TestADeadHistoryStopsNothing(t *testing.T) {
	t.Parallel()
	c := coordinatortest.New(t, 3)
	ctx, job, admin := patient(t), connect(t, c, "ads"), connect(t, c, "admin")
	cancelled(t, job, "before")
	awaitRecords(t, job, 1)
	ill := (c.Leader(t) + 1) % 3
	name := c.Coordinators[ill].Name
	must(0, c.Stop(ill))(t)
	revived := make(chan struct{})
	revive := sync.OnceFunc(func() { close(revived) })
	defer revive()
	node := must(config.LoadCoordinator(config.Overrides{File: filepath.Join(c.Coordinator(name), config.FileName)}))(t)
	c.Members[ill] = must(coordinator.Start(node, coordinator.Options{BeforeHistory: func() error { <-revived; return nil }}))(t)
	lead := func(member int) {
		coordinatortest.Eventually(t, "a handover", func() bool {
			_, _ = client.Service(admin, apiv1.NewMembershipServiceClient).MoveLeadership(ctx, &apiv1.MoveLeadershipRequest{Name: c.Coordinators[member].Name})
			return c.Members[member].Stats().Leading
		})
	}
	lead(ill)
	for i := range 20 {
		cancelled(t, job, fmt.Sprint("during-", i))
	}
	page := must(job.Insight().ListRecords(ctx, &apiv1.ListRecordsRequest{}))(t)
	if c.Members[ill].Stats().Leading && (len(page.Records) < 20 || !strings.Contains(page.MayLack, "cannot read all of its history")) {
		t.Errorf("it lists %d records, and says %q", len(page.Records), page.MayLack)
	}
	lead((ill + 1) % 3)
	awaitRecords(t, job, 21)
	revive()
	lead(ill)
	awaitRecords(t, job, 21)
}

// ZC4
func TestACoflowThatIsForgottenAtItsEndHasItsRecord(t *testing.T) {
	t.Parallel()
	c := coordinatortest.New(t, 1)
	ctx, job, admin := patient(t), connect(t, c, "ads"), connect(t, c, "admin")
	must(admin.Admin().UpdateSettings(ctx, &apiv1.UpdateSettingsRequest{Limits: &apiv1.Limits{Retained: new(uint32(1))}}))(t)
	for i := range 5 {
		cancelled(t, job, fmt.Sprint("stage-", i))
	}
	must(admin.Admin().RemoveTenant(ctx, &apiv1.RemoveTenantRequest{Name: "ads"}))(t)
	for _, r := range awaitRecords(t, admin, 5).Records {
		if r.Tenant != "ads" {
			t.Errorf("%v is not its tenant's", r)
		}
	}
}

// ZC5 and ZC11. The leader hears of the bytes only after it has summed their coflow, and of its name later still.
func TestARecordFollowsALateCountAndALateName(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	const size = 2_000_000
	c := coordinatortest.New(t, 1)
	startAgents(t, c)
	orphan, job := unredeemed(t, c), connect(t, c, "ads")
	way := newPath(t, c, job)
	must(0, way.carry(patient(t), orphan.Ticket, 0, []byte("early")))(t)
	coordinatortest.Eventually(t, "an adoption", func() bool { _, err := job.Get(t.Context(), orphan.ID); return err == nil })
	later := must(job.Register(patient(t), client.Registration{Name: "other/later"}))(t)
	must(0, way.carry(patient(t), later.Ticket, 0, []byte("later")))(t)
	must(job.SealAndWait(patient(t), later.ID, client.FirstFlows(1)))(t) // So the leader has the earlier acknowledgement too.
	c.CutFromAgents(0)
	must(0, way.carry(patient(t), orphan.Ticket, 1, make([]byte, size)))(t)
	must(job.SealAndWait(patient(t), orphan.ID, client.FirstFlows(1)))(t)
	await := func(what, application string, holds func(*apiv1.Record) bool) {
		coordinatortest.Eventually(t, what, func() bool {
			page, _ := job.Insight().ListRecords(t.Context(), &apiv1.ListRecordsRequest{Filter: &apiv1.RecordFilter{Application: application}})
			own := slices.DeleteFunc(page.GetRecords(), func(r *apiv1.Record) bool { return r.Application == "other" })
			return len(own) == 1 && holds(own[0])
		})
	}
	await("a sum", "", func(r *apiv1.Record) bool { return r.Id == 0 || r.Spent.GetBytes() < size }) // On crowded cores its wait earns it a record.
	c.Heal()
	await("a record in place of the sum", "", func(r *apiv1.Record) bool { return r.Id == uint64(orphan.ID) && r.Spent.GetBytes() == size+5 })
	must(redeem(t, job, &apiv1.RegisterRequest{Name: "etl/nightly/stage-1", ProvisionalTicket: orphan.Ticket}))(t)
	for _, application := range []string{"nightly", ""} {
		await("its name", application, func(r *apiv1.Record) bool { return r.Name == "etl/nightly/stage-1" })
	}
}
