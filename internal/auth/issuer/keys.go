package issuer

import (
	"context"
	"crypto"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/go-jose/go-jose/v4"

	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
)

const (
	fetchTimeout = 5 * time.Second
	maxDocument  = 1 << 20
)

// algorithms are the accepted signature algorithms. HMAC is left out, since a forger could use a public key as its secret.
var algorithms = []string{oidc.RS256, oidc.RS384, oidc.RS512, oidc.ES256, oidc.ES384, oidc.ES512, oidc.PS256, oidc.PS384, oidc.PS512, oidc.EdDSA}

// Check reports whether an issuer's keys can be fetched and used.
func Check(ctx context.Context, i registry.Issuer) error {
	keys, err := publicKeys(ctx, i)
	if err == nil && len(keys) == 0 {
		return fmt.Errorf("issuer %s has no public key for signatures", i.Name)
	}
	return err
}

// KeepsKeys reports whether an issuer, after a change, still has every key that it had. It does not touch the network.
func KeepsKeys(before, after registry.Issuer) bool {
	if before.Keys == "" || after.Keys == "" {
		return before.Keys == after.Keys && before.CA == after.CA
	}
	had, _ := publicKeys(context.Background(), before) // Check has read both.
	has, _ := publicKeys(context.Background(), after)
	return !slices.ContainsFunc(had, func(key crypto.PublicKey) bool {
		return !slices.ContainsFunc(has, key.(interface{ Equal(crypto.PublicKey) bool }).Equal)
	})
}

// verifierFor returns a verifier that never touches the network. The library's own would fetch the keys again for each
// forged token, and would keep a withdrawn key until then.
func verifierFor(ctx context.Context, i registry.Issuer) (*oidc.IDTokenVerifier, error) {
	keys, err := publicKeys(ctx, i)
	if err != nil {
		return nil, err
	}
	return oidc.NewVerifier(i.URL, &oidc.StaticKeySet{PublicKeys: keys}, &oidc.Config{ClientID: i.Audience, SupportedSigningAlgs: algorithms}), nil
}

// publicKeys returns an issuer's keys for signatures. An empty set is no error: the issuer has withdrawn them all.
func publicKeys(ctx context.Context, i registry.Issuer) ([]crypto.PublicKey, error) {
	var set struct{ Keys []json.RawMessage }
	var err error
	if i.Keys != "" {
		err = json.Unmarshal([]byte(i.Keys), &set)
	} else {
		err = fetchKeys(ctx, i, &set)
	}
	if err == nil && set.Keys == nil {
		err = errors.New(`that is no JSON Web Key Set, since it has no list of "keys"`)
	}
	if err != nil {
		return nil, fmt.Errorf("reading the keys of issuer %s: %w", i.Name, err)
	}
	var usable []crypto.PublicKey
	for _, text := range set.Keys {
		var key jose.JSONWebKey
		if key.UnmarshalJSON(text) == nil && key.IsPublic() && key.Use != "enc" { // A key of an unknown kind must not spoil the others.
			usable = append(usable, key.Key)
		}
	}
	return usable, nil
}

func fetchKeys(ctx context.Context, i registry.Issuer, into any) error {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	security := new(tls.Config)
	if i.CA != "" {
		security.RootCAs = x509.NewCertPool()
		if !security.RootCAs.AppendCertsFromPEM([]byte(i.CA)) {
			return errors.New("its CA is no certificate in PEM")
		}
	}
	web := &http.Client{Transport: httpsOnly{&http.Transport{Proxy: http.ProxyFromEnvironment, TLSClientConfig: security, DisableKeepAlives: true}}}
	var discovered oidc.ProviderConfig
	if err := fetchJSON(ctx, web, strings.TrimSuffix(i.URL, "/")+"/.well-known/openid-configuration", &discovered); err != nil {
		return err
	}
	if discovered.IssuerURL != i.URL {
		return fmt.Errorf("it calls itself %q: give that as its URL", discovered.IssuerURL)
	}
	return fetchJSON(ctx, web, discovered.JWKSURL, into)
}

func fetchJSON(ctx context.Context, web *http.Client, address string, into any) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return err
	}
	answer, err := web.Do(request)
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	if answer.StatusCode != http.StatusOK {
		return fmt.Errorf("%s answered %s", address, answer.Status)
	}
	return json.NewDecoder(io.LimitReader(answer.Body, maxDocument)).Decode(into)
}

// httpsOnly keeps a redirect or a discovery document from having keys fetched in the clear.
type httpsOnly struct{ http.RoundTripper }

func (t httpsOnly) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Scheme != "https" {
		return nil, errors.New("keys are fetched only by https")
	}
	return t.RoundTripper.RoundTrip(r)
}
