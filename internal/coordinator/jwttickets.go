package coordinator

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/shufflefair/shufflefair/internal/auth/issuer"
	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
)

// A standing ticket or a quota names the token that got it, so that a revocation voids it. No JWT is stored, so all that one
// rule admits share a stand-in, which is revoked when that rule goes. An issuer's stand-ins share their ID. Revoking that
// voids the tickets of them all, even of those which a restore has made the cluster forget.
//
// Each stand-in and ID is the first of a series that has not been revoked. So those revocations must never expire.
// A restore rewinds those series, so agents then take a ticket of an earlier epoch only if its stand-in is a present rule's.

// An issuersRule is a rule, with all that tells its issuer's JWTs from another's.
type issuersRule struct {
	url, audience string
	registry.Rule
}

func rulesOf(issuers []registry.Issuer) (rules []issuersRule) {
	for _, i := range issuers {
		for _, rule := range i.Rules {
			rules = append(rules, issuersRule{i.URL, i.Audience, rule})
		}
	}
	return rules
}

// revocableToken returns the token whose revocation voids what the caller is about to get.
func (c call) revocableToken(s *registry.Setup) (trust.TokenHash, error) {
	if !issuer.IsJWT(c.secret) {
		return c.token, nil
	}
	admitted, err := c.term.issuers.Identify(c.secret)
	rule := issuersRule{admitted.URL, admitted.Audience, admitted.Rule}
	if err != nil || rule.As != c.by || !slices.Contains(rulesOf(s.Issuers), rule) {
		return trust.TokenHash{}, unavailable(errors.New("the JWT has just expired, or its issuer has changed"))
	}
	return rule.standIn(s), nil
}

func (r issuersRule) issuersID(s *registry.Setup) trust.TokenHash {
	for n := 0; ; n++ {
		id, _ := trust.HashOfID(trust.HashToken(fmt.Sprintf("issuer %q %q %d", r.url, r.audience, n)).ID())
		if !s.HasRevoked(id) {
			return id
		}
	}
}

func (r issuersRule) standIn(s *registry.Setup) trust.TokenHash {
	id := r.issuersID(s)
	for n := range math.MaxUint16 {
		drawn := trust.HashToken(fmt.Sprintf("rule %q %q %t %d %d", r.Claim, r.Value, r.As.Admin, r.As.Tenant, n)).Fingerprint()
		var hash trust.TokenHash
		binary.BigEndian.PutUint64(hash[:], id.Fingerprint()+drawn-trust.ShortFingerprint(drawn))
		if hash != id && !s.HasRevoked(hash) {
			return hash
		}
	}
	return id
}

// standIns returns the fingerprints of those of the present rules.
func standIns(s *registry.Setup) (all []uint64) {
	for _, rule := range rulesOf(s.Issuers) {
		all = append(all, rule.standIn(s).Fingerprint())
	}
	return all
}

// ticketsEpoch returns the Epoch of the caller's standing ticket. A stored token's is above all epochs, since no restore
// can bring back a token under another's fingerprint.
func (c call) ticketsEpoch(s *registry.Setup) uint64 {
	if !issuer.IsJWT(c.secret) {
		return math.MaxUint64
	}
	return s.Epoch
}

// revokeShutOut completes a change of the issuers. New keys revoke nothing, since replacing those is routine.
func revokeShutOut(old *registry.Setup, change *registry.Configure) {
	revoked := slices.Clone(old.Revoked)
	revoke := func(token trust.TokenHash) {
		if e := (registry.Expiry{Token: token, At: math.MaxInt64}); !slices.Contains(revoked, e) {
			revoked = append(revoked, e)
			change.Revoked = &revoked
		}
	}
	kept := rulesOf(*change.Issuers)
	for _, rule := range rulesOf(old.Issuers) {
		if slices.Contains(kept, rule) {
			continue
		}
		revoke(rule.standIn(old))
		isSibling := func(r issuersRule) bool { return r.url == rule.url && r.audience == rule.audience }
		if !slices.ContainsFunc(kept, isSibling) {
			revoke(rule.issuersID(old))
		}
	}
}
