# OC11: A removed issuer's JWT kept its quota

2027-01-09

**Found by.** An independent tester.

**How it showed.** After `issuer remove`, a JWT registered provisionally at a home that was cut off. When the host returned, the leader committed the coflow.

**Cause.** Only a revoked token's quotas ended. The home took the JWT's refusal for an expiry, and handed the ticket over.

**Fix.** From protocol 13, a change that removes or alters an issuer or a rule ends the JWTs' quotas of the tenants that it admitted. A further rule at the end ends none.

**Cost.** The log does not say which issuer is behind a quota. So a sound JWT of such a tenant loses the tickets that are not committed at that moment, also when `--keys` is replaced.

**Test.** `TestAJWTsQuotaEndsWithItsIssuerOrRule` in `registry`.
