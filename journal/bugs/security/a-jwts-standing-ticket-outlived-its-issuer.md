# U26: A JWT's standing ticket outlived its issuer

2027-01-09

**Found by.** An independent reader.

**How it showed.** By reading: after `issuer remove`, a JWT's holder could open connections as that tenant for 14 days.

**Cause.** The ticket named the JWT's own hash, which nobody stores, and so nobody can revoke.

**Fix.** All of a tenant's JWTs name one stand-in, which is revoked with any issuer or rule that admitted the tenant. Later tickets name the next. No format changes, and older agents obey too.

**Cost.** That tenant's other JWTs lose their standing tickets and those connections too. Each such revocation stays in the setup for good. Tickets from release 0.3.0 run out as before.

**Test.** `TestAJWTsStandingTicketEndsWithItsIssuer` in `internal/coordinator`.

The stand-ins have since been superseded by [one for each rule](hello-gave-a-void-ticket.md), under [an ID for each issuer](a-restore-rewound-a-jwts-stand-in.md).
