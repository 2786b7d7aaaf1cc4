// Package issuertest signs JWTs for tests.
package issuertest

import (
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"

	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// Name is that under which Rules has the issuer trusted.
const Name = "sso"

const url, audience = "https://issuer.invalid", "shufflefair"

// An Issuer has one key, which it gives to the cluster, so nobody dials its URL.
type Issuer struct {
	tb     testing.TB
	keys   string
	signer jose.Signer
}

// New draws the key.
func New(tb testing.TB) Issuer {
	public, private, errKey := ed25519.GenerateKey(nil)
	keys, errSet := json.Marshal(jose.JSONWebKeySet{Keys: []jose.JSONWebKey{{Key: public}}})
	signer, err := jose.NewSigner(jose.SigningKey{Algorithm: jose.EdDSA, Key: private}, nil)
	if err := errors.Join(errKey, errSet, err); err != nil {
		tb.Fatal(err)
	}
	return Issuer{tb, string(keys), signer}
}

// JWT returns one that lasts an hour.
func (i Issuer) JWT(subject string) string {
	claims := map[string]any{"iss": url, "aud": audience, "sub": subject, "exp": time.Now().Add(time.Hour).Unix()}
	token, err := jwt.Signed(i.signer).Claims(claims).Serialize()
	if err != nil {
		i.tb.Fatal(err)
	}
	return token
}

// Rules returns the request that admits some subjects as a tenant, and no others.
func (i Issuer) Rules(tenant string, subjects ...string) *apiv1.PutIssuerRequest {
	issuer := &apiv1.Issuer{Name: Name, Url: url, Audience: audience, Keys: i.keys}
	for _, subject := range subjects {
		issuer.Rules = append(issuer.Rules, &apiv1.Rule{Claim: "sub", Value: subject, Tenant: tenant})
	}
	return &apiv1.PutIssuerRequest{Issuer: issuer}
}
