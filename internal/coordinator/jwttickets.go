package coordinator

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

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

// An issuersRule is a rule, with all that tells its issuer's JWTs from another's. That takes the name, since Kubernetes
// clusters share one URL.
type issuersRule struct {
	name, url, audience string
	registry.Rule
}

func rulesOf(issuers []registry.Issuer) (rules []issuersRule) {
	for _, i := range issuers {
		for _, rule := range i.Rules {
			rules = append(rules, issuersRule{i.Name, i.URL, i.Audience, rule})
		}
	}
	return rules
}

// unnamed returns the rule as protocol 14 knew it, whose tickets and quotas outlast the upgrade.
func (r issuersRule) unnamed() issuersRule {
	r.name = ""
	return r
}

// A credential is what a standing ticket or a quota rests on.
type credential struct {
	token trust.TokenHash // whose revocation voids them
	ends  time.Time       // or zero
}

// lasts returns how much of a usual lifetime the credential has left. Nobody would revoke one that has expired.
func (c credential) lasts(now time.Time, usual time.Duration) time.Duration {
	if c.ends.IsZero() {
		return usual
	}
	return min(usual, c.ends.Sub(now))
}

func (c call) credential(s *registry.Setup) (credential, error) {
	if !issuer.IsJWT(c.secret) {
		stored := credential{token: c.token}
		if end := s.ExpiryOf(c.token); end != 0 {
			stored.ends = time.Unix(end, 0)
		}
		return stored, nil
	}
	admitted, err := c.term.issuers.Identify(c.secret)
	rule := issuersRule{admitted.Issuer, admitted.URL, admitted.Audience, admitted.Rule}
	if err != nil || rule.As != c.by || !slices.Contains(rulesOf(s.Issuers), rule) {
		return credential{}, unavailable(errors.New("the JWT has just expired, or its issuer has changed"))
	}
	return credential{rule.standIn(s), admitted.Until}, nil
}

func (r issuersRule) issuersID(s *registry.Setup) trust.TokenHash {
	for n := 0; ; n++ {
		id, _ := trust.HashOfID(trust.HashToken(fmt.Sprintf("issuer %s%q %q %d", r.name, r.url, r.audience, n)).ID())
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
		all = append(all, rule.standIn(s).Fingerprint(), rule.unnamed().standIn(s).Fingerprint())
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

// revokeShutOut completes a change of the issuers. A rule that goes takes its tickets and quotas with it. One that stays
// but may admit fewer JWTs, as with new keys, loses only its quotas, since replacing keys is routine.
func revokeShutOut(old *registry.Setup, change *registry.Configure) {
	revoked := slices.Clone(old.Revoked)
	kept := rulesOf(*change.Issuers)
	revoke := func(rule issuersRule, until int64) {
		tokens := []trust.TokenHash{rule.standIn(old)}
		isSibling := func(r issuersRule) bool {
			return (r.name == rule.name || rule.name == "") && r.url == rule.url && r.audience == rule.audience
		}
		if !slices.ContainsFunc(kept, isSibling) {
			tokens = append(tokens, rule.issuersID(old))
		}
		for _, token := range tokens {
			if e := (registry.Expiry{Token: token, At: until}); !slices.Contains(revoked, e) {
				revoked = append(revoked, e)
				change.Revoked = &revoked
			}
		}
	}
	unnamedTicketsEnd := time.Now().Add(revokedFor).Unix()
	var shutOut []registry.TokenHash
	for n, before := range old.Issuers {
		for _, rule := range rulesOf(old.Issuers[n : n+1]) {
			stillAdmits := func(after registry.Issuer) bool {
				return after.Name == before.Name && issuer.KeepsKeys(before, after) && !isOvertaken(rule.Rule, before.Rules, after.Rules)
			}
			if !slices.Contains(kept, rule) {
				revoke(rule, math.MaxInt64)
				revoke(rule.unnamed(), unnamedTicketsEnd)
			} else if !slices.ContainsFunc(*change.Issuers, stillAdmits) {
				shutOut = append(shutOut, rule.standIn(old), rule.unnamed().standIn(old))
			}
		}
	}
	change.ShutOut = &shutOut
}

// isOvertaken reports whether a rule that is in both lists has a new one ahead of it, which may take its JWTs for another tenant's.
func isOvertaken(rule registry.Rule, before, after []registry.Rule) bool {
	wereAhead := before[:slices.Index(before, rule)]
	return slices.ContainsFunc(after[:slices.Index(after, rule)], func(ahead registry.Rule) bool {
		return !ahead.As.Admin && ahead.As != rule.As && !slices.Contains(wereAhead, ahead)
	})
}
