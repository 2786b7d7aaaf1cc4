package coordinator_test

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"encoding/json"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"

	"github.com/shufflefair/shufflefair/internal/agent/directory"
	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/coordinator/coordinatortest"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// U26
func TestAJWTsStandingTicketEndsWithItsIssuer(t *testing.T) {
	t.Parallel()
	const url = "https://issuer.invalid"
	c := coordinatortest.New(t, 1)
	ctx, admin := patient(t), connect(t, c, "admin")
	key := must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))(t)
	keys := must(json.Marshal(jose.JSONWebKeySet{Keys: []jose.JSONWebKey{{Key: key.Public()}}}))(t)
	signer := must(jose.NewSigner(jose.SigningKey{Algorithm: jose.ES256, Key: key}, nil))(t)
	claims := map[string]any{"iss": url, "aud": "shufflefair", "sub": "ann", "exp": time.Now().Add(time.Hour).Unix()}
	ann := admin.As(must(jwt.Signed(signer).Claims(claims).Serialize())(t))
	put := &apiv1.PutIssuerRequest{Issuer: &apiv1.Issuer{
		Name: "sso", Url: url, Audience: "shufflefair", Keys: string(keys), Rules: []*apiv1.Rule{{Claim: "sub", Value: "ann", Tenant: "ads"}},
	}}
	refusal := func(ticket string) error {
		agents := directory.New(c.Members[0].Directory(), nil)
		return agents.CheckAccess(must(trust.ReadTicket(ticket))(t))
	}
	var tickets []string
	for round := range 2 {
		must(admin.Admin().PutIssuer(ctx, put))(t)
		tickets = append(tickets, must(ann.StandingTicket(ctx))(t))
		must(admin.Admin().PutIssuer(ctx, put))(t)
		if err := refusal(tickets[round]); err != nil {
			t.Fatalf("in round %d, a sound ticket gets %v", round, err)
		}
		must(admin.Admin().RemoveIssuer(ctx, &apiv1.RemoveIssuerRequest{Name: "sso"}))(t)
		for i, ticket := range tickets {
			if refusal(ticket) == nil {
				t.Errorf("after round %d, agents take ticket %d", round, i)
			}
		}
	}
}
