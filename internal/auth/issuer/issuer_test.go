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

// newProvider serves what published returns as its keys. It also returns a key set, and a JWT that the key has signed.
func newProvider(t *testing.T, published func() any) (i registry.Issuer, keys []byte, token string) {
	provider := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/keys" {
			fmt.Fprint(w, published())
		} else {
			fmt.Fprintf(w, `{"issuer": "https://%[1]s", "jwks_uri": "https://%[1]s/keys"}`, r.Host)
		}
	}))
	t.Cleanup(provider.Close)
	public, private, _ := ed25519.GenerateKey(nil)
	keys, _ = json.Marshal(jose.JSONWebKeySet{Keys: []jose.JSONWebKey{{Key: public}}})
	signer, _ := jose.NewSigner(jose.SigningKey{Algorithm: jose.EdDSA, Key: private}, nil)
	token, _ = jwt.Signed(signer).Claims(jwt.Claims{
		Issuer: provider.URL, Audience: jwt.Audience{"us"}, Expiry: jwt.NewNumericDate(time.Now().Add(time.Hour)),
	}).Serialize()
	return registry.Issuer{
		Name: "sso", URL: provider.URL, Audience: "us", Rules: []registry.Rule{{Claim: "aud", Value: "us"}},
		CA: string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: provider.Certificate().Raw})),
	}, keys, token
}

// A countingWriter counts a log's lines.
type countingWriter struct{ atomic.Int32 }

func (w *countingWriter) Write(line []byte) (int, error) {
	w.Add(1)
	return len(line), nil
}

// GA6
func TestAnIssuerThatHangsHoldsUpNoOther(t *testing.T) {
	var published atomic.Value
	hung, _, _ := newProvider(t, func() any { return <-t.Context().Done() })
	sound, keys, token := newProvider(t, published.Load)
	published.Store(string(keys))
	var failedFetches countingWriter
	s := New(slog.New(slog.NewTextHandler(&failedFetches, nil)))
	s.Set([]registry.Issuer{hung, sound})
	_, refusal := s.Identify(token)
	awaited := make(chan struct{})
	go func() {
		s.AwaitRefresh(t.Context(), refusal)
		close(awaited)
	}()
	go s.Run(t.Context())
	<-awaited
	if _, err := s.Identify(token); err != nil || failedFetches.Load() > 0 {
		t.Errorf("the JWT got %v, after %d fetches had timed out", err, failedFetches.Load())
	}
}

func TestAnIssuerMayWithdrawItsLastKey(t *testing.T) {
	var published atomic.Value
	provider, keys, token := newProvider(t, published.Load)
	s := New(slog.New(slog.DiscardHandler))
	s.Set([]registry.Issuer{provider})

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
		s.refresh(t.Context(), provider.URL)
		if _, err := s.Identify(token); !errors.Is(err, step.want) {
			t.Errorf("after the issuer published %s: got %v, want %v", step.document, err, step.want)
		}
	}
}
