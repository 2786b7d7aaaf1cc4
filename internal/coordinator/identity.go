package coordinator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/shufflefair/shufflefair/internal/auth/issuer"
	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// authenticate says whose token this is, as far as this member knows. It does not block.
func (c *Coordinator) authenticate(token string) (registry.Caller, error) {
	return c.authenticateIn(c.Setup(), token)
}

func (c *Coordinator) authenticateIn(setup *registry.Setup, token string) (registry.Caller, error) {
	by, err := c.identify(setup, token)
	switch {
	case errors.Is(err, issuer.ErrNoKeys):
		return registry.Caller{}, unavailable(err)
	case err != nil:
		return registry.Caller{}, connect.NewError(connect.CodeUnauthenticated, err)
	}
	return by, nil
}

func (c *Coordinator) identify(setup *registry.Setup, token string) (registry.Caller, error) {
	if token == "" {
		return registry.Caller{}, errNoToken
	}
	if issuer.IsJWT(token) {
		admitted, err := c.issuers.Identify(token)
		by := admitted.As
		if _, exists := setup.Tenant(by.Tenant); err == nil && !by.Admin && !exists {
			err = errors.New("the JWT's tenant has been removed")
		}
		return by, err
	}
	hash := trust.HashToken(token)
	by, known := setup.Caller(hash)
	switch {
	case !known && c.node.Trust.IsRecoveryToken(hash):
		return registry.Caller{Admin: true}, nil
	case !known:
		return by, errBadToken
	case hasExpired(setup, hash):
		return by, fmt.Errorf("the token expired at %s: ask an administrator for a new one", time.Unix(setup.ExpiryOf(hash), 0).UTC().Format(time.RFC3339))
	}
	return by, nil
}

// reauthenticate tries again with a token that authenticate has refused. A deposed leader would not know a new token,
// and an issuer may have a new key.
func (c *Coordinator) reauthenticate(ctx context.Context, token string, refusal error) (registry.Caller, error) {
	if errors.Is(refusal, issuer.ErrNoKeys) || errors.Is(refusal, issuer.ErrSignature) {
		leave, entered := c.api.callers.enter(activity{kind: awaitingKeys}, maxAwaitingKeys)
		if !entered {
			return registry.Caller{}, unavailable(errors.New("the issuer's keys are being fetched"))
		}
		defer leave()
		c.issuers.AwaitRefresh(ctx, refusal)
	}
	if err := c.confirm(ctx); err != nil {
		return registry.Caller{}, err
	}
	return c.authenticate(token)
}

// checkToken refuses a call whose token has been revoked since its headers came. A caller can hold its body back, or keep
// many changes waiting for their turn.
func (c call) checkToken() error {
	if c.secret == "" {
		return nil
	}
	by, err := c.term.authenticate(c.secret)
	if err == nil && by != c.by { // An issuer's rules have changed.
		return unavailable(errors.New("the token has just come to stand for another caller"))
	}
	return err
}

// whileTokenHolds keeps an active coflow, and so its ticket, from a call that has outlasted its token. The caller is told to
// try again, since it may have a newer token by now.
func (c call) whileTokenHolds(done reply) reply {
	return func(found registry.Coflow, err error) {
		if err == nil && found.State == coflow.Active && c.checkToken() != nil {
			found, err = registry.Coflow{}, unavailable(errors.New("the token has been revoked, or has expired, during the wait"))
		}
		done(found, err)
	}
}

func hasExpired(s *registry.Setup, token registry.TokenHash) bool {
	at := s.ExpiryOf(token)
	return at != 0 && time.Now().Unix() > at
}

// withoutExpired returns the tokens that have not expired.
func withoutExpired(s *registry.Setup, tokens []registry.TokenHash) []registry.TokenHash {
	return slices.DeleteFunc(slices.Clone(tokens), func(t registry.TokenHash) bool { return hasExpired(s, t) })
}

// liveExpiries returns the expiry times of the tokens that have been neither dropped nor revoked.
func liveExpiries(s *registry.Setup) []registry.Expiry {
	return slices.DeleteFunc(slices.Clone(s.Expiries), func(e registry.Expiry) bool {
		_, known := s.Caller(e.Token)
		return !known
	})
}

func (s adminService) PutIssuer(ctx context.Context, request *apiv1.PutIssuerRequest) (*apiv1.PutIssuerResponse, error) {
	given := request.GetIssuer()
	i := registry.Issuer{Name: given.GetName(), URL: given.GetUrl(), Audience: given.GetAudience(), CA: given.GetCa(), Keys: given.GetKeys()}
	if err := issuer.Check(ctx, i); err != nil {
		return nil, invalid("issuer: %v", err)
	}
	_, err := s.applyChange(ctx, "set issuer "+i.Name, func(old *registry.Setup, change *registry.Configure) error {
		for _, r := range given.Rules {
			rule := registry.Rule{Claim: r.Claim, Value: r.Value, As: registry.Caller{Admin: r.Admin}}
			if r.Admin == (r.Tenant != "") {
				return invalid("rule: it must admit either a tenant or an administrator")
			}
			if !r.Admin {
				t, err := tenantNamed(old, r.Tenant)
				if err != nil {
					return err
				}
				rule.As.Tenant = t.ID
			}
			i.Rules = append(i.Rules, rule)
		}
		issuers := append(otherIssuers(old, i.Name), i)
		slices.SortFunc(issuers, func(a, b registry.Issuer) int { return strings.Compare(a.Name, b.Name) })
		change.Issuers = &issuers
		revokeShutOut(old, change)
		return nil
	})
	return &apiv1.PutIssuerResponse{Issuer: given}, err
}

func otherIssuers(s *registry.Setup, name string) []registry.Issuer {
	return slices.DeleteFunc(slices.Clone(s.Issuers), func(i registry.Issuer) bool { return i.Name == name })
}

func (s adminService) RemoveIssuer(ctx context.Context, request *apiv1.RemoveIssuerRequest) (*apiv1.RemoveIssuerResponse, error) {
	_, err := s.applyChange(ctx, "removed issuer "+request.Name, func(old *registry.Setup, change *registry.Configure) error {
		change.Issuers = new(otherIssuers(old, request.Name))
		revokeShutOut(old, change)
		if len(*change.Issuers) == len(old.Issuers) {
			return fmt.Errorf("%w: there is no issuer %.64q; `shufflefair issuer list` shows them", registry.ErrNotFound, request.Name)
		}
		return nil
	})
	return &apiv1.RemoveIssuerResponse{}, err
}

func (s adminService) ListIssuers(ctx context.Context, _ *apiv1.ListIssuersRequest) (*apiv1.ListIssuersResponse, error) {
	if err := s.confirm(ctx); err != nil {
		return nil, err
	}
	setup := s.Setup()
	answer := new(apiv1.ListIssuersResponse)
	for _, i := range setup.Issuers {
		shown := &apiv1.Issuer{Name: i.Name, Url: i.URL, Audience: i.Audience, Ca: i.CA, Keys: i.Keys}
		for _, r := range i.Rules {
			rule := &apiv1.Rule{Claim: r.Claim, Value: r.Value, Admin: r.As.Admin}
			if t, exists := setup.Tenant(r.As.Tenant); exists && !r.As.Admin {
				rule.Tenant = t.Name
			}
			shown.Rules = append(shown.Rules, rule)
		}
		answer.Issuers = append(answer.Issuers, shown)
	}
	return answer, nil
}
