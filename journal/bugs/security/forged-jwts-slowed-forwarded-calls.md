# Forged JWTs slowed forwarded calls (X27)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** Beside 100 calls with forged JWTs and bodies of 30 kB, a tenant's calls through the same follower took 1.8 s, and not 1 ms.

**Cause.** The leader reads such a call only after it has refreshed the issuer's keys. The unread bodies used up the HTTP/2 window of the connection on which the follower forwarded everybody's calls.

**Fix.** A follower forwards the calls whose tokens it does not know on connections of their own.

**Cost.** Up to four more connections from each follower. Renewals, and tokens that are too new for the follower, still share them with strangers.

**Tests.** `TestForgedJWTsDelayNoForwardedCall` in `internal/coordinator`.
