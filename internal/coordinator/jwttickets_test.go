package coordinator_test

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/agent/directory"
	"github.com/shufflefair/shufflefair/internal/auth/issuer/issuertest"
	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/coordinator/coordinatortest"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// refusal returns what agents say to a ticket.
func refusal(t *testing.T, c *cluster, ticket string) error {
	agents := directory.New(c.Members[0].Directory(), nil)
	return agents.CheckAccess(must(trust.ReadTicket(ticket))(t))
}

// takenWithNoEpoch reports whether agents would take a ticket if it had been signed by a release that gave it no epoch.
func takenWithNoEpoch(t *testing.T, c *cluster, ticket string) bool {
	agents, claims := directory.New(c.Members[0].Directory(), nil), must(trust.ReadTicket(ticket))(t)
	claims.Epoch = 0
	return agents.CheckAccess(claims) == nil
}

// U26
func TestAJWTsStandingTicketEndsWithItsIssuer(t *testing.T) {
	t.Parallel()
	c, sso := coordinatortest.New(t, 1), issuertest.New(t)
	ctx, admin := patient(t), connect(t, c, "admin")
	ann, put := admin.As(sso.JWT("ann")), sso.Rules("ads", "ann")
	var tickets []string
	for round := range 2 {
		must(admin.Admin().PutIssuer(ctx, put))(t)
		tickets = append(tickets, must(ann.StandingTicket(ctx))(t))
		must(admin.Admin().PutIssuer(ctx, put))(t)
		if err := refusal(t, c, tickets[round]); err != nil {
			t.Fatalf("in round %d, a sound ticket gets %v", round, err)
		}
		must(admin.Admin().RemoveIssuer(ctx, &apiv1.RemoveIssuerRequest{Name: "sso"}))(t)
		for i, ticket := range tickets {
			if refusal(t, c, ticket) == nil {
				t.Errorf("after round %d, agents take ticket %d", round, i)
			}
		}
	}
}

// VD6
func TestARemovedRuleVoidsOnlyItsOwnTickets(t *testing.T) {
	t.Parallel()
	c, sso := coordinatortest.New(t, 1), issuertest.New(t)
	ctx, admin := patient(t), connect(t, c, "admin")
	must(admin.Admin().PutIssuer(ctx, sso.Rules("ads", "ann", "bob")))(t)
	anns, bobs := must(admin.As(sso.JWT("ann")).StandingTicket(ctx))(t), must(admin.As(sso.JWT("bob")).StandingTicket(ctx))(t)
	must(admin.Admin().PutIssuer(ctx, sso.Rules("ads", "ann")))(t)
	if kept, removed := refusal(t, c, anns), refusal(t, c, bobs); kept != nil || removed == nil {
		t.Errorf("the kept rule's ticket gets %v, and the removed one's %v", kept, removed)
	}
}

// VD5
func TestRemovingAnIssuerVoidsTheTicketsOfWhatARestoreHasUndone(t *testing.T) {
	t.Parallel()
	c, sso := coordinatortest.New(t, 1), issuertest.New(t)
	ctx, admin := patient(t), connect(t, c, "admin")
	must(admin.Admin().PutIssuer(ctx, sso.Rules("ads", "ann", "bob")))(t)
	restore := c.Members[0].BackUpState()
	var tickets []string
	for _, subjects := range [][]string{{"ann"}, {"bob", "ann"}, {"eve", "ann"}} {
		must(admin.Admin().PutIssuer(ctx, sso.Rules("ads", subjects...)))(t)
		tickets = append(tickets, must(admin.As(sso.JWT(subjects[0])).StandingTicket(ctx))(t))
	}
	if err := restore(); err != nil {
		t.Fatal(err)
	}
	must(admin.Admin().RemoveIssuer(ctx, &apiv1.RemoveIssuerRequest{Name: issuertest.Name}))(t)
	for i, ticket := range tickets {
		if refusal(t, c, ticket) == nil || takenWithNoEpoch(t, c, ticket) {
			t.Errorf("agents take ticket %d", i)
		}
	}
}

// GF2
func TestRemovingAnIssuerVoidsItsTicketsAfterASecondRestore(t *testing.T) {
	c, ticket := removeAfterTwoRestores(t, false)
	if takenWithNoEpoch(t, c, ticket) {
		t.Error("agents take it with no epoch")
	}
}

func TestRemovingAnIssuerVoidsTheTicketsOfItsUndoneReturn(t *testing.T) {
	removeAfterTwoRestores(t, true)
}

func TestRemovingAnIssuerVoidsAnUndoneReturnsTicketsFromBeforeTheUpgrade(t *testing.T) {
	c, ticket := removeAfterTwoRestores(t, true)
	if takenWithNoEpoch(t, c, ticket) {
		t.Error("agents take it with no epoch")
	}
}

// Nothing tells an earlier release's ticket of a stored token from one of a JWT, so its holder asks again after a restore.
func TestAStoredTokensTicketOutlastsARestoreIfItSaysSo(t *testing.T) {
	t.Parallel()
	c := coordinatortest.New(t, 1)
	ticket := must(connect(t, c, "ads").StandingTicket(patient(t)))(t)
	if !takenWithNoEpoch(t, c, ticket) {
		t.Error("agents refuse an earlier release's ticket in a cluster that was never restored")
	}
	must(0, c.Members[0].BackUpState()())(t)
	if err := refusal(t, c, ticket); err != nil || takenWithNoEpoch(t, c, ticket) {
		t.Errorf("after a restore it gets %v, and is taken with no epoch: %t", err, takenWithNoEpoch(t, c, ticket))
	}
}

func removeAfterTwoRestores(t *testing.T, wasRemovedBetween bool) (*cluster, string) {
	t.Parallel()
	c, sso := coordinatortest.New(t, 1), issuertest.New(t)
	ctx, admin, removal := patient(t), connect(t, c, "admin"), &apiv1.RemoveIssuerRequest{Name: issuertest.Name}
	must(admin.Admin().PutIssuer(ctx, sso.Rules("ads", "ann", "bob")))(t)
	restore := c.Members[0].BackUpState()
	must(0, restore())(t)
	if wasRemovedBetween {
		must(admin.Admin().RemoveIssuer(ctx, removal))(t)
	}
	must(admin.Admin().PutIssuer(ctx, sso.Rules("ads", "ann")))(t)
	ticket := must(admin.As(sso.JWT("ann")).StandingTicket(ctx))(t)
	must(0, restore())(t)
	must(admin.Admin().RemoveIssuer(ctx, removal))(t)
	if refusal(t, c, ticket) == nil {
		t.Error("agents take the ticket")
	}
	return c, ticket
}

// YO4
func TestAStandingTicketExpiresWithItsJWT(t *testing.T) {
	t.Parallel()
	c, sso := coordinatortest.New(t, 1), issuertest.New(t)
	ctx, admin, node := patient(t), connect(t, c, "admin"), must(trust.LoadNode(c.Host("h0")))(t)
	must(admin.Admin().PutIssuer(ctx, sso.Rules("ads", "ann")))(t)
	ticket := must(admin.As(sso.JWT("ann")).StandingTicket(ctx))(t)
	_, early := node.CheckTicket(ticket, time.Now().Add(55*time.Minute))
	if _, late := node.CheckTicket(ticket, time.Now().Add(61*time.Minute)); early != nil || late == nil {
		t.Errorf("before its JWT's end it gets %v, and afterwards %v", early, late)
	}
}

func renamed(name string, request *apiv1.PutIssuerRequest) *apiv1.PutIssuerRequest {
	request.Issuer.Name = name
	return request
}

// YO3. Two Kubernetes clusters differ only in their keys.
func TestRemovingOneOfTwinIssuersVoidsOnlyItsTickets(t *testing.T) {
	t.Parallel()
	c, prod, old := coordinatortest.New(t, 1), issuertest.New(t), issuertest.New(t)
	ctx, admin := patient(t), connect(t, c, "admin")
	must(admin.Admin().PutIssuer(ctx, renamed("prod", prod.Rules("ads", "ann"))))(t)
	must(admin.Admin().PutIssuer(ctx, renamed("old", old.Rules("ads", "ann"))))(t)
	prods, olds := must(admin.As(prod.JWT("ann")).StandingTicket(ctx))(t), must(admin.As(old.JWT("ann")).StandingTicket(ctx))(t)
	must(admin.Admin().RemoveIssuer(ctx, &apiv1.RemoveIssuerRequest{Name: "old"}))(t)
	if kept, removed := refusal(t, c, prods), refusal(t, c, olds); kept != nil || removed == nil {
		t.Errorf("the kept issuer's ticket gets %v, and the removed one's %v", kept, removed)
	}
}

func TestAJWTsTicketOfProtocol14LastsUntilItsRuleGoes(t *testing.T) {
	t.Parallel()
	c, sso := coordinatortest.New(t, 1), issuertest.New(t)
	ctx, admin := patient(t), connect(t, c, "admin")
	must(admin.Admin().PutIssuer(ctx, sso.Rules("ads", "ann", "bob")))(t)
	claims := must(trust.ReadTicket(must(admin.As(sso.JWT("ann")).StandingTicket(ctx))(t)))(t)
	claims.Token = 0xe06aa68cd075dfc7 // The stand-in that protocol 14 drew for this rule.
	must(0, c.Members[0].BackUpState()())(t)
	for _, left := range []string{"ann", "bob"} {
		must(admin.Admin().PutIssuer(ctx, sso.Rules("ads", left)))(t)
		agents := directory.New(c.Members[0].Directory(), nil)
		if err := agents.CheckAccess(claims); (err == nil) != (left == "ann") {
			t.Errorf("with the rule for %s, ann's ticket gets %v", left, err)
		}
	}
}

// YO10
func TestAJWTsQuotaEndsOnlyIfTheChangeMayShutItOut(t *testing.T) {
	t.Parallel()
	own, other := issuertest.New(t), issuertest.New(t)
	admins := func(group string) *apiv1.Rule { return &apiv1.Rule{Claim: "groups", Value: group, Admin: true} }
	behind := func(first *apiv1.Rule, request *apiv1.PutIssuerRequest) *apiv1.PutIssuerRequest {
		request.Issuer.Rules = slices.Insert(request.Issuer.Rules, 0, first)
		return request
	}
	withKeys := func(of ...issuertest.Issuer) *apiv1.PutIssuerRequest {
		var all, one struct{ Keys []any }
		for _, i := range of {
			one.Keys = nil
			must(0, json.Unmarshal([]byte(i.Rules("").Issuer.Keys), &one))(t)
			all.Keys = append(all.Keys, one.Keys...)
		}
		request := own.Rules("ads", "ann")
		request.Issuer.Keys = string(must(json.Marshal(all))(t))
		return request
	}
	c := coordinatortest.New(t, 1)
	ctx, admin, pass := patient(t), connect(t, c, "admin"), must(trust.LoadNode(c.Host("h0")))(t).Pass()
	api := func(who *client.Client) apiv1.CoflowServiceClient {
		return client.Service(who, apiv1.NewCoflowServiceClient)
	}
	for n, step := range []struct {
		what   string
		change *apiv1.PutIssuerRequest
		ends   bool
	}{
		{"another issuer's rules are replaced", renamed("other", behind(admins("b"), other.Rules("ads"))), false},
		{"another issuer's keys are replaced", renamed("other", behind(admins("a"), issuertest.New(t).Rules("ads", "ann"))), false},
		{"its own issuer's administrators change", behind(admins("b"), own.Rules("ads", "ann")), false},
		{"its own issuer gets a further key", withKeys(other, own), false},
		{"its key is withdrawn", withKeys(other), true},
		{"its rule is removed", own.Rules("ads", "bob"), true},
		{"another tenant's rule goes ahead", behind(&apiv1.Rule{Claim: "sub", Value: "a*", Tenant: "search"}, own.Rules("ads", "ann")), true},
	} {
		must(admin.Admin().PutIssuer(ctx, behind(admins("a"), own.Rules("ads", "ann"))))(t)
		must(admin.Admin().PutIssuer(ctx, renamed("other", behind(admins("a"), other.Rules("ads", "ann")))))(t)
		request := &apiv1.LeaseQuotaRequest{Pass: pass, Slots: 4, Key: slices.Repeat([]byte{byte(n + 1)}, 32)}
		first := must(api(admin.As(own.JWT("ann"))).LeaseQuota(ctx, request))(t).Quota.GetFirstId()
		must(admin.Admin().PutIssuer(ctx, step.change))(t)
		news := must(api(admin).LeaseQuota(ctx, &apiv1.LeaseQuotaRequest{Tenant: "ads", Held: first}))(t).News
		if first == 0 || news.Recalled != step.ends {
			t.Errorf("when %s, quota %d has the news %v", step.what, first, news)
		}
	}
}
