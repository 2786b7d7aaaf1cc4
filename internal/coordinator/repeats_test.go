package coordinator_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	rpc "connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coordinator/coordinatortest"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// A lossyConn breaks instead of passing on what it has read, if lose says so.
type lossyConn struct {
	net.Conn
	lose func() bool
}

func (c lossyConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n > 0 && c.lose() {
		_ = c.Close()
		return 0, net.ErrClosed
	}
	return n, err
}

// losingAnswer returns an administrator's client that loses the answer to its first change. Before it notices, meanwhile runs.
func losingAnswer(t *testing.T, c *cluster, meanwhile func()) *client.Client {
	setup := c.Members[0].Setup
	before := setup().Revision
	var lost atomic.Bool
	lose := func() bool {
		if setup().Revision == before || lost.Swap(true) {
			return false
		}
		meanwhile()
		return true
	}
	lossy := must(client.New(client.Config{
		Coordinators: c.APIAddresses(), Token: c.Secrets.AdminToken, CA: c.Authority.PEM(),
		Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := c.Dial(ctx, network, address)
			return lossyConn{conn, lose}, err
		},
	}))(t)
	t.Cleanup(func() {
		_ = lossy.Close()
		if !lost.Load() {
			t.Error("no answer was lost")
		}
	})
	return lossy
}

// C31. The client repeats each of these calls, after its first copy has taken effect.
func TestACallWhoseAnswerIsLostTakesEffectOnce(t *testing.T) {
	t.Parallel()
	c := coordinatortest.New(t, 1)
	ctx := patient(t)
	root := connect(t, c, "admin")
	admin := root.Admin()
	enrolment := func(c *client.Client) apiv1.EnrolmentServiceClient {
		return client.Service(c, apiv1.NewEnrolmentServiceClient)
	}
	check := func(_ any, err error) {
		t.Helper()
		if err != nil {
			t.Error(err)
		}
	}
	nothing := func() {}
	putTenant := func() { check(admin.PutTenant(ctx, &apiv1.PutTenantRequest{Name: "etl", Weight: new(3.0)})) }
	putHost := func() { check(admin.PutHost(ctx, &apiv1.PutHostRequest{Name: "h9", Address: new("10.0.0.9:7403")})) }
	removeTenant := &apiv1.RemoveTenantRequest{Name: "etl"}
	removeHost := &apiv1.RemoveHostRequest{Name: "h9"}

	putTenant()
	check(losingAnswer(t, c, nothing).Admin().RemoveTenant(ctx, removeTenant))
	wantCode(t, rpc.CodeNotFound)(admin.RemoveTenant(ctx, removeTenant))
	putHost()
	check(losingAnswer(t, c, nothing).Admin().RemoveHost(ctx, removeHost))
	wantCode(t, rpc.CodeNotFound)(admin.RemoveHost(ctx, removeHost))

	// A repeat must not undo what another administrator has done meanwhile.
	putTenant()
	check(losingAnswer(t, c, putTenant).Admin().RemoveTenant(ctx, removeTenant))
	putHost()
	check(losingAnswer(t, c, putHost).Admin().RemoveHost(ctx, removeHost))
	if _, kept := c.Members[0].Setup().HostNamed("h9"); !kept {
		t.Error("the repeat removed a new host of the same name")
	}
	if _, kept := c.Members[0].Setup().TenantNamed("etl"); !kept {
		t.Error("the repeat removed a new tenant of the same name")
	}
	check(losingAnswer(t, c, putTenant).Admin().PutTenant(ctx, &apiv1.PutTenantRequest{Name: "etl", Weight: new(7.0)}))
	if etl, _ := c.Members[0].Setup().TenantNamed("etl"); etl.Weight != 3 {
		t.Errorf("the repeat set the weight back to %v", etl.Weight)
	}

	tokens := func() int { return len(must(enrolment(root).ListTokens(ctx, &apiv1.ListTokensRequest{}))(t).Tokens) }
	before := tokens()
	for _, request := range []*apiv1.CreateTokenRequest{{Tenant: "etl"}, {Admin: true}} {
		made := must(losingAnswer(t, c, nothing).Admin().CreateToken(ctx, request))(t)
		check(root.As(made.Token).List(ctx, client.Filter{}))
	}
	invited := must(enrolment(losingAnswer(t, c, nothing)).Invite(ctx, &apiv1.InviteRequest{ValidFor: durationpb.New(time.Hour)}))(t)
	if made := tokens() - before; made != 3 {
		t.Errorf("three calls made %d tokens", made)
	}
	check(losingAnswer(t, c, nothing).Admin().RevokeToken(ctx, &apiv1.RevokeTokenRequest{Id: invited.Id}))
}
