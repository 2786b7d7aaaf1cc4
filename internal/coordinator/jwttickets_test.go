package coordinator_test

import (
	"testing"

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
