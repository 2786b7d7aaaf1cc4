package coordinator

import (
	"fmt"
	"math"
	"slices"

	"github.com/shufflefair/shufflefair/internal/auth/issuer"
	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
)

// A standing ticket names the token that got it, so that a revocation voids it. No JWT is stored, so all of one caller's
// share a stand-in, which is revoked when a rule that admitted that caller goes.

// ticketsToken returns the token whose revocation voids the caller's standing ticket.
func (c call) ticketsToken(s *registry.Setup) trust.TokenHash {
	if issuer.IsJWT(c.secret) {
		return standInFor(s, c.by)
	}
	return c.token
}

// standInFor returns the first of a caller's stand-ins that has not been revoked. So those revocations must never expire.
func standInFor(s *registry.Setup, by registry.Caller) trust.TokenHash {
	for n := 0; ; n++ {
		hash := trust.HashToken(fmt.Sprintf("JWTs %t %d %d", by.Admin, by.Tenant, n))
		if !slices.ContainsFunc(s.Revoked, func(e registry.Expiry) bool { return e.Token == hash }) {
			return hash
		}
	}
}

// revokeShutOut completes a change of the issuers. New keys revoke nothing, since replacing those is routine.
func revokeShutOut(old *registry.Setup, change *registry.Configure) {
	revoked := slices.Clone(old.Revoked)
	for _, was := range old.Issuers {
		for _, rule := range was.Rules {
			keeps := func(i registry.Issuer) bool {
				return i.URL == was.URL && i.Audience == was.Audience && slices.Contains(i.Rules, rule)
			}
			standIn := registry.Expiry{Token: standInFor(old, rule.As), At: math.MaxInt64}
			if !slices.ContainsFunc(*change.Issuers, keeps) && !slices.Contains(revoked, standIn) {
				revoked = append(revoked, standIn)
				change.Revoked = &revoked
			}
		}
	}
}
