package coordinator_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/agent/directory"
	"github.com/shufflefair/shufflefair/internal/agent/homes"
	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/consensus/replica"
	"github.com/shufflefair/shufflefair/internal/coordinator/coordinatortest"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/home"
	"github.com/shufflefair/shufflefair/internal/sched/host/usage"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// newcomers are a host and a tenant that were made after a restore, with all that lets them in.
type newcomers struct {
	agent   *trust.Node
	tickets map[string]string
}

func makeNewcomers(t *testing.T, c *cluster) newcomers {
	ctx, admin := patient(t), connect(t, c, "admin")
	invitation := must(client.Service(admin, apiv1.NewEnrolmentServiceClient).Invite(ctx, &apiv1.InviteRequest{ValidFor: durationpb.New(time.Hour)}))(t)
	applicant := trust.NewApplicant()
	grant := must(client.Service(admin.As(invitation.Token), apiv1.NewEnrolmentServiceClient).Join(ctx, &apiv1.JoinRequest{
		Name: "127.1.0.1", Address: "127.1.0.1:7403", CapacityMbps: 100, Key: applicant.Key(),
	}))(t).Grant
	agent := must(trust.NewNode(applicant.Credentials(trust.Issuance{Roots: grant.Roots, Certificate: grant.Certificate})))(t)

	must(admin.Admin().PutTenant(ctx, &apiv1.PutTenantRequest{Name: "new"}))(t)
	tenant := admin.As(must(admin.Admin().CreateToken(ctx, &apiv1.CreateTokenRequest{Tenant: "new"}))(t).Token)
	lease := homes.NewQuotaCall(agent, home.Question{Slots: 8})
	must(0, tenant.Call(ctx, apiv1.CoflowServiceLeaseQuotaProcedure, lease.Request, lease.Answer))(t)
	quota := lease.Given(agent.Identity().Host)
	quota.Template.Coflow = quota.Template.Origin.Quota
	return newcomers{agent, map[string]string{
		"standing":    must(tenant.StandingTicket(ctx))(t),
		"coflow's":    must(tenant.Register(ctx, client.Registration{Name: "one"}))(t).Ticket,
		"provisional": must(agent.SignProvisional(quota.Key.(trust.QuotaKey), quota.Template))(t),
	}}
}

// expectAccess tries the certificate on agents and on the leader, and each ticket on agents.
func (n newcomers) expectAccess(t *testing.T, c *cluster, want bool) {
	t.Helper()
	enrolment := client.Service(connect(t, c, "admin"), apiv1.NewEnrolmentServiceClient)
	agents := directory.New(c.Members[0].Directory(), nil)
	answers := map[string]error{
		"link": agents.CheckRevoked(n.agent.Identity()),
		"renewal": n.agent.Renew(patient(t), true, func(ctx context.Context, r trust.Renewal) (trust.Issuance, error) {
			answer, err := enrolment.Renew(ctx, &apiv1.RenewRequest{Certificate: r.Certificate, Key: r.Key, Signature: r.Signature, Now: r.Now})
			return trust.Issuance{Roots: answer.GetGrant().GetRoots(), Certificate: answer.GetGrant().GetCertificate()}, err
		}),
	}
	for kind, ticket := range n.tickets {
		answers[kind+" ticket"] = agents.CheckAccess(must(n.agent.CheckTicket(ticket, time.Now()))(t))
	}
	for what, err := range answers {
		if (err == nil) != want {
			t.Errorf("a %s should be allowed: %t, and gets %v", what, want, err)
		}
	}
}

// D60. Both restores have the same backup and the same time, so they give out the same numbers, here under the same names.
func TestARepeatedNumberGivesNobodyAnothersIdentity(t *testing.T) {
	t.Parallel()
	c, then := coordinatortest.New(t, 1), replica.Era()-3600
	older := must(connect(t, c, "ads").StandingTicket(patient(t)))(t)
	restore := c.Members[0].BackUpStateFor(func() uint64 { return then })
	must(0, restore())(t)
	lost := makeNewcomers(t, c)
	lost.expectAccess(t, c, true)

	must(0, restore())(t)
	lost.expectAccess(t, c, false) // Their numbers are the next ones.
	present := makeNewcomers(t, c)
	tenantOf := func(n newcomers) any { return must(trust.ReadTicket(n.tickets["standing"]))(t).Tenant }
	if lost.agent.Identity().Host != present.agent.Identity().Host || tenantOf(lost) != tenantOf(present) {
		t.Fatal("the numbers are not repeated")
	}
	lost.expectAccess(t, c, false)
	present.expectAccess(t, c, true)

	restoreLater := c.Members[0].BackUpState() // This backup has them.
	must(0, errors.Join(restoreLater(), refusal(t, c, older)))(t)
	lost.expectAccess(t, c, false)
	present.expectAccess(t, c, true)
}

// D60. An agent is cut off with bytes of a tenant that a restore then undoes. It tells them once another has that number.
func TestALostTenantsBytesAreBilledToNoOther(t *testing.T) {
	t.Parallel()
	c, then := coordinatortest.New(t, 1), replica.Era()-3600
	leader, book := c.Members[0], usage.NewBook(1)
	restore := leader.BackUpStateFor(func() uint64 { return then })
	for _, application := range []string{"lost", "present"} {
		must(0, restore())(t)
		tenant := must(trust.ReadTicket(makeNewcomers(t, c).tickets["standing"]))(t).Tenant
		book.LearnForks(leader.Directory().Forks)
		book.AddUsed(tenant, application, 100)
	}
	book.Hear(wire.Balance{Known: true})
	report := &wire.Report{Incarnation: 1, Seq: 1, Full: true, Statement: book.Statement()}
	if used := report.Statement.Accounts[0].Used; len(used) != 2 || used[0].Tenant != used[1].Tenant {
		t.Fatalf("the number is not repeated in %+v", used)
	}
	leader.TakeReport(report)
	var rows []*apiv1.UsageRow
	eventually(t, "a row of usage", func() bool {
		rows = must(connect(t, c, "admin").Insight().GetUsage(patient(t), new(apiv1.GetUsageRequest)))(t).Rows
		return slices.ContainsFunc(rows, func(row *apiv1.UsageRow) bool { return row.Application == "present" })
	})
	if len(rows) != 1 || rows[0].Bytes != 100 {
		t.Errorf("the usage is %v", rows)
	}
}
