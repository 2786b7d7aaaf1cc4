package coordinator_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/coordinator/coordinatortest"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// X83. A thief always has a call under way whose body he has yet to send. He sends it once his token is revoked.
func TestACallThatIsFinishedAfterItsTokenIsRevokedIsRefused(t *testing.T) {
	t.Parallel()
	c := coordinatortest.New(t, 1)
	ctx, admin := patient(t), connect(t, c, "admin").Admin()
	for _, theft := range []struct {
		token      *apiv1.CreateTokenRequest
		path, body string
	}{
		{&apiv1.CreateTokenRequest{Admin: true}, apiv1.AdminServiceCreateTokenProcedure, `{"admin": true}`},
		{&apiv1.CreateTokenRequest{Tenant: "ads"}, apiv1.CoflowServiceRegisterProcedure, `{"name": "stolen"}`},
	} {
		leaked := must(admin.CreateToken(ctx, theft.token))(t)
		thief := newPlain(t, c, 0, leaked.Token, false)
		thief.ExpectContinueTimeout = time.Minute
		body, rest := io.Pipe()
		request := must(http.NewRequestWithContext(ctx, http.MethodPost, thief.base+theft.path, body))(t)
		request.Header.Set("Content-Type", "application/json")
		request.Header.Set("Expect", "100-continue")
		var revoking sync.WaitGroup
		revoking.Go(func() {
			_, _ = io.WriteString(rest, "  ") // This returns once the member has accepted the token, and asked for the body.
			if _, err := admin.RevokeToken(ctx, &apiv1.RevokeTokenRequest{Id: leaked.Id}); err != nil {
				t.Error(err)
			}
			_, _ = io.WriteString(rest, theft.body)
			_ = rest.Close()
		})
		answer := must(thief.Do(request))(t)
		_ = answer.Body.Close()
		revoking.Wait()
		if answer.StatusCode != http.StatusUnauthorized {
			t.Errorf("%s was answered with %s", theft.path, answer.Status)
		}
	}
}

// X83. The thief's calls have all arrived, and queue for the setup beside the revocation.
func TestARevokedAdministratorsQueuedCallsMakeNoToken(t *testing.T) {
	t.Parallel()
	c := coordinatortest.New(t, 1)
	ctx, root := patient(t), connect(t, c, "admin")
	leaked := must(root.Admin().CreateToken(ctx, &apiv1.CreateTokenRequest{Admin: true}))(t)
	thief := connect(t, c, "admin").As(leaked.Token).Admin()
	var thieving sync.WaitGroup
	for range 50 {
		thieving.Go(func() {
			for err := error(nil); err == nil; {
				_, err = thief.CreateToken(ctx, &apiv1.CreateTokenRequest{Tenant: "ads"})
			}
		})
	}
	tokens := func() int {
		ads, _ := c.Members[0].Setup().TenantNamed("ads")
		return len(ads.Tokens)
	}
	eventually(t, "the thief's tokens", func() bool { return tokens() > 50 })
	must(root.Admin().RevokeToken(ctx, &apiv1.RevokeTokenRequest{Id: leaked.Id}))(t)
	listed := tokens()
	thieving.Wait()
	if made := tokens() - listed; made > 0 {
		t.Errorf("the thief made %d tokens after the revocation was answered", made)
	}
}

// X84. An expired token is listed nowhere, so nobody would revoke it.
func TestAStandingTicketExpiresWithItsToken(t *testing.T) {
	t.Parallel()
	c := coordinatortest.New(t, 1)
	ctx, root := patient(t), connect(t, c, "admin")
	brief := must(root.Admin().CreateToken(ctx, &apiv1.CreateTokenRequest{Tenant: "ads", ValidFor: durationpb.New(time.Hour)}))(t)
	long := must(root.Admin().CreateToken(ctx, &apiv1.CreateTokenRequest{Tenant: "ads", ValidFor: durationpb.New(5 * trust.TicketLifetime)}))(t)
	node := must(trust.LoadNode(c.Host("h0")))(t)
	for token, life := range map[string]time.Duration{brief.Token: time.Hour, long.Token: trust.TicketLifetime, c.TenantTokens["ads"]: trust.TicketLifetime} {
		ticket := must(root.As(token).StandingTicket(ctx))(t)
		if _, err := node.CheckTicket(ticket, time.Now().Add(life-5*time.Minute)); err != nil {
			t.Errorf("a ticket that should last %v: %v", life, err)
		}
		if _, err := node.CheckTicket(ticket, time.Now().Add(life+time.Minute)); err == nil {
			t.Errorf("a ticket that should last %v lasts longer", life)
		}
	}
}

// X85. Whoever has a leaked join token asks for thousands of joins at once.
func TestJoinsDoNotKeepTheirTokenFromBeingRevoked(t *testing.T) {
	t.Parallel()
	c := coordinatortest.New(t, 1)
	ctx, stop := context.WithCancel(patient(t))
	root := connect(t, c, "admin")
	enrolment := func(c *client.Client) apiv1.EnrolmentServiceClient {
		return client.Service(c, apiv1.NewEnrolmentServiceClient)
	}
	leaked := must(enrolment(root).Invite(ctx, &apiv1.InviteRequest{ValidFor: durationpb.New(time.Hour)}))(t)
	thief, key := enrolment(connect(t, c, "admin").As(leaked.Token)), trust.NewApplicant().Key()
	const joins = 1000
	var thieving sync.WaitGroup
	defer thieving.Wait()
	defer stop()
	var asked atomic.Int32
	for range joins {
		thieving.Go(func() {
			for err := error(nil); err == nil; {
				n := asked.Add(1)
				name := fmt.Sprintf("127.1.%d.%d", n/256, n%256)
				_, err = thief.Join(ctx, &apiv1.JoinRequest{Name: name, Address: name + ":7403", CapacityMbps: 100, Key: key})
			}
		})
	}
	hosts := func() int { return len(c.Members[0].Setup().Hosts) }
	eventually(t, "the thief's hosts", func() bool { return hosts() > 100 })
	before := hosts()
	must(root.Admin().RevokeToken(ctx, &apiv1.RevokeTokenRequest{Id: leaked.Id}))(t)
	if joined := hosts() - before; joined > joins/2 {
		t.Errorf("the revocation waited for %d joins", joined)
	}
}

func TestAnExpiredTokenStandsInForNoAdministrator(t *testing.T) {
	t.Parallel()
	c := coordinatortest.New(t, 1)
	ctx, admin := patient(t), connect(t, c, "admin").Admin()
	must(admin.CreateToken(ctx, &apiv1.CreateTokenRequest{Admin: true, ValidFor: durationpb.New(time.Second)}))(t)
	time.Sleep(2 * time.Second)
	_, err := admin.RevokeToken(ctx, &apiv1.RevokeTokenRequest{Id: c.AdminTokens[0].ID()})
	if err == nil || !strings.Contains(err.Error(), "last administrator") {
		t.Errorf("revoking the last token that works gave %v", err)
	}
}

// GA8
func TestAWaitThatOutlastsItsTokenGetsNoTicket(t *testing.T) {
	t.Parallel()
	c := coordinatortest.New(t, 1)
	ctx, admin, ads := patient(t), connect(t, c, "admin").Admin(), connect(t, c, "ads")
	must(admin.PutTenant(ctx, &apiv1.PutTenantRequest{Name: "ads", MaxActive: new(uint32(1))}))(t)
	first := must(ads.Register(ctx, client.Registration{Name: "first"}))(t)
	second := must(ads.TryRegister(ctx, client.Registration{Name: "second"}))(t)
	leaked := must(admin.CreateToken(ctx, &apiv1.CreateTokenRequest{Tenant: "ads"}))(t)
	c.TenantTokens["thief"] = leaked.Token
	thief := connect(t, c, "thief")
	var waiting sync.WaitGroup
	waiting.Go(func() {
		if cf, err := thief.Register(ctx, client.Registration{Name: "second"}); err == nil {
			t.Errorf("a revoked token got %+v", cf)
		}
	})
	coordinatortest.Eventually(t, "the thief waits", func() bool { return c.Members[0].IsAwaited(second.ID) })
	must(admin.RevokeToken(ctx, &apiv1.RevokeTokenRequest{Id: leaked.Id}))(t)
	must(ads.Cancel(ctx, first.ID, ""))(t)
	waiting.Wait()
}
