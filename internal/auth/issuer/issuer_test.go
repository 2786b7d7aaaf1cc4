package issuer

import (
	"crypto/ed25519"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"

	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
)

func TestAnIssuerMayWithdrawItsLastKey(t *testing.T) {
	var published atomic.Value
	provider := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/keys" {
			fmt.Fprint(w, published.Load())
		} else {
			fmt.Fprintf(w, `{"issuer": "https://%[1]s", "jwks_uri": "https://%[1]s/keys"}`, r.Host)
		}
	}))
	defer provider.Close()
	s := New(slog.New(slog.DiscardHandler))
	s.Set([]registry.Issuer{{
		Name: "sso", URL: provider.URL, Audience: "us", Rules: []registry.Rule{{Claim: "aud", Value: "us"}},
		CA: string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: provider.Certificate().Raw})),
	}})

	public, private, _ := ed25519.GenerateKey(nil)
	keys, _ := json.Marshal(jose.JSONWebKeySet{Keys: []jose.JSONWebKey{{Key: public}}})
	signer, _ := jose.NewSigner(jose.SigningKey{Algorithm: jose.EdDSA, Key: private}, nil)
	token, _ := jwt.Signed(signer).Claims(jwt.Claims{
		Issuer: provider.URL, Audience: jwt.Audience{"us"}, Expiry: jwt.NewNumericDate(time.Now().Add(time.Hour)),
	}).Serialize()

	for _, step := range []struct {
		document string
		want     error
	}{
		{string(keys), nil},
		{`{"error": "try again later"}`, nil}, // That is no key set, so it withdraws nothing.
		{`{"keys": []}`, ErrSignature},
		{string(keys), nil},
	} {
		published.Store(step.document)
		s.refresh(t.Context())
		if _, err := s.Identify(token); !errors.Is(err, step.want) {
			t.Errorf("after the issuer published %s: got %v, want %v", step.document, err, step.want)
		}
	}
}
