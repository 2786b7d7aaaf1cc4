// Package issuer identifies callers by a JWT from an OpenID Connect provider or from Kubernetes. It verifies the token with
// the issuer's public keys, and then maps its claims to a tenant or an administrator by the first rule that matches.
//
// Identifying a caller never waits for an issuer. An issuer's keys are fetched in the background, and kept while it is down.
//
// The reasons are in journal/decisions/jwts.md.
package issuer

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"

	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
)

const maxRemembered = 16_384

// These errors may go away with the next refresh of the keys.
var (
	ErrNoKeys    = errors.New("the issuer's keys could not be fetched")
	ErrSignature = errors.New("no key of its issuer has signed the JWT")
)

// IsJWT distinguishes a JWT from the cluster's own tokens.
func IsJWT(token string) bool { return strings.Count(token, ".") == 2 }

// Issuers are those that one coordinator trusts. The methods are safe for concurrent use.
type Issuers struct {
	log     *slog.Logger
	changed chan struct{} // tells Run of new feeds
	current atomic.Pointer[issuerSet]

	mu    sync.Mutex
	feeds map[string]*feed // by URL
}

// An issuerSet is one version of the issuers and their keys, with a cache of the tokens that they have admitted.
type issuerSet struct {
	issuers   []registry.Issuer
	verifiers []*oidc.IDTokenVerifier // one for each issuer; nil while that issuer has no keys

	mu       sync.Mutex
	admitted map[[sha256.Size]byte]Admission
}

// An Admission says by which rule a JWT is accepted, and until when.
type Admission struct {
	Issuer, URL, Audience string // its issuer's name, and so on
	registry.Rule
	Until time.Time
}

// New trusts no issuer yet.
func New(log *slog.Logger) *Issuers {
	s := &Issuers{log: log, changed: make(chan struct{}, 1)}
	s.current.Store(new(issuerSet))
	return s
}

// Set takes effect at once, except that the keys of a new issuer have yet to be fetched. It does not block.
func (s *Issuers) Set(issuers []registry.Issuer) {
	s.mu.Lock()
	defer s.mu.Unlock()
	old := s.current.Load()
	if reflect.DeepEqual(issuers, old.issuers) {
		return
	}
	next := &issuerSet{issuers: issuers, verifiers: make([]*oidc.IDTokenVerifier, len(issuers))}
	next.takeVerifiers(old)
	s.current.Store(next)
	s.setFeeds(issuers)
}

// takeVerifiers fills each missing verifier from another set, if an issuer there differs in nothing but its rules.
func (t *issuerSet) takeVerifiers(from *issuerSet) {
	for n, i := range t.issuers {
		same := slices.IndexFunc(from.issuers, func(j registry.Issuer) bool {
			return i.URL == j.URL && i.Audience == j.Audience && i.CA == j.CA && i.Keys == j.Keys
		})
		if same >= 0 && t.verifiers[n] == nil {
			t.verifiers[n] = from.verifiers[same]
		}
	}
}

// Identify says whose JWT this is. Its errors quote nothing secret.
func (s *Issuers) Identify(token string) (Admission, error) {
	t := s.current.Load()
	hash := sha256.Sum256([]byte(token))
	t.mu.Lock()
	a, known := t.admitted[hash]
	t.mu.Unlock()
	if known && time.Now().Before(a.Until) {
		return a, nil
	}
	a, err := t.admit(token)
	if err != nil {
		s.askForKeys(err)
		return Admission{}, err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.admitted == nil || len(t.admitted) >= maxRemembered {
		t.admitted = map[[sha256.Size]byte]Admission{}
	}
	t.admitted[hash] = a
	return a, nil
}

func (t *issuerSet) admit(token string) (Admission, error) {
	// The claims are read unchecked only to choose an issuer, and to tell a stale token from one that new keys might prove.
	var claimed jwt.Claims
	parsed, err := jwt.ParseSigned(token, signatureAlgorithms())
	if err != nil || parsed.UnsafeClaimsWithoutVerification(&claimed) != nil {
		return Admission{}, errors.New("the token is no JWT, or is not signed with a public key")
	}
	if claimed.Expiry == nil || claimed.Expiry.Time().Before(time.Now()) {
		return Admission{}, errors.New("the JWT has expired, or has no expiry: get a new one from its issuer")
	}
	if claimed.NotBefore != nil && time.Until(claimed.NotBefore.Time()) > jwt.DefaultLeeway {
		return Admission{}, errors.New("the JWT is not valid yet: check the clocks of the issuer and the coordinators")
	}
	var first error
	for n, i := range t.issuers {
		if i.URL != claimed.Issuer || !claimed.Audience.Contains(i.Audience) {
			continue
		}
		a, err := admitBy(i, t.verifiers[n], token)
		if err == nil {
			return a, nil
		}
		first = cmp.Or(first, err)
	}
	return Admission{}, cmp.Or(first, fmt.Errorf("the cluster trusts no issuer %.200q for the audience %.200q: see `shufflefair issuer list`",
		claimed.Issuer, strings.Join(claimed.Audience, " ")))
}

func signatureAlgorithms() []jose.SignatureAlgorithm {
	all := make([]jose.SignatureAlgorithm, len(algorithms))
	for i, name := range algorithms {
		all[i] = jose.SignatureAlgorithm(name)
	}
	return all
}

func admitBy(i registry.Issuer, verifier *oidc.IDTokenVerifier, token string) (Admission, error) {
	if verifier == nil {
		return Admission{}, staleError{fmt.Errorf("%w (%s)", ErrNoKeys, i.Name), i.URL}
	}
	verified, err := verifier.Verify(context.Background(), token)
	var claims map[string]any
	if err != nil || verified.Claims(&claims) != nil {
		return Admission{}, staleError{fmt.Errorf("%w (%s)", ErrSignature, i.Name), i.URL}
	}
	if confirmed := claims["email_verified"]; confirmed == false || confirmed == "false" {
		delete(claims, "email") // Anyone may have entered an unverified address.
	}
	for _, rule := range i.Rules {
		if matches(rule, claims[rule.Claim]) {
			return Admission{i.Name, i.URL, i.Audience, rule, verified.Expiry}, nil
		}
	}
	return Admission{}, fmt.Errorf("no rule of issuer %s admits subject %.200q: ask an administrator for one", i.Name, verified.Subject)
}

func matches(rule registry.Rule, claim any) bool {
	switch claim := claim.(type) {
	case string:
		return rule.Matches(claim)
	case []any:
		return slices.ContainsFunc(claim, func(one any) bool { return matches(rule, one) })
	}
	return false
}
