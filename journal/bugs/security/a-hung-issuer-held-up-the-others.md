# A hung issuer held up the others' JWTs (GA6)

2027-01-09

**Found by.** An independent tester.

**How it showed.** While one issuer accepted connections and never answered, a valid JWT with another issuer's new key got `no_coordinator`, for up to 10 s.

**Cause.** All issuers' keys were fetched in one round, and published at its end. A caller waited for up to two rounds.

**Fix.** Each issuer's URL has rounds of its own, and a caller waits only for those of its JWT's issuer.

**Test.** `TestAnIssuerThatHangsHoldsUpNoOther` in `issuer`.
