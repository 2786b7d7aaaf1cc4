package registry

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// An Expiry ends a tenant's or an administrator's token. A token that has none lasts until it is revoked.
type Expiry struct {
	Token TokenHash
	At    int64 // in Unix seconds
}

// ExpiryOf returns when a token ends, or 0 for never.
func (s *Setup) ExpiryOf(token TokenHash) int64 { return s.expiries[token] }

// HasRevoked reports whether a token's revocation is still remembered.
func (s *Setup) HasRevoked(token TokenHash) bool {
	return slices.ContainsFunc(s.Revoked, func(e Expiry) bool { return e.Token == token })
}

// An Issuer is an OpenID Connect provider or a Kubernetes cluster, whose JWTs stand in for tokens.
type Issuer struct {
	Name     string
	URL      string // as its tokens' iss claim has it
	Audience string // which a token's aud claim must include
	CA       string // PEM that vouches for URL's server, if the system's authorities do not
	Keys     string // a JSON Web Key Set, if the keys are not to be fetched from URL
	Rules    []Rule // the first that matches says who the caller is
}

// A Rule admits the tokens that have a claim with a certain value.
type Rule struct {
	Claim string
	Value string // a final * stands for any text
	As    Caller
}

// Matches reports whether a token whose claim has this value, or includes it, is admitted.
func (r Rule) Matches(value string) bool {
	if prefix, open := strings.CutSuffix(r.Value, "*"); open {
		return strings.HasPrefix(value, prefix)
	}
	return value == r.Value
}

func (s *Setup) indexIdentity() error {
	s.expiries = make(map[TokenHash]int64, len(s.Expiries))
	for _, e := range s.Expiries {
		s.expiries[e.Token] = e.At
	}
	for n, i := range s.Issuers {
		err := i.Validate()
		if slices.ContainsFunc(s.Issuers[:n], func(other Issuer) bool { return other.Name == i.Name }) {
			err = errors.New("another issuer has that name")
		}
		if err != nil {
			return fmt.Errorf("%w issuer %q: %w", ErrInvalid, i.Name, err)
		}
	}
	return nil
}

func (i Issuer) Validate() error {
	switch {
	case !coflow.ValidName(i.Name):
		return fmt.Errorf("a name is 1 to %d printable bytes", MaxName)
	case !coflow.ValidName(i.URL), i.Keys == "" && !strings.HasPrefix(i.URL, "https://"):
		return errors.New("give its URL exactly as its tokens' iss claim has it; unless you give its keys too, that must start with https://")
	case !coflow.ValidName(i.Audience):
		return errors.New("give the audience, or its tokens for any other service would work here too")
	case len(i.Rules) == 0:
		return errors.New("it has no rule, and would admit nobody")
	case slices.ContainsFunc(i.Rules, func(r Rule) bool { return !coflow.ValidName(r.Claim) || !coflow.ValidName(r.Value) }):
		return errors.New("each rule needs a claim and a value")
	}
	return nil
}
