# EE1: After a token's rotation, a Spark stage inherited a park's refusal

2027-01-09

**Found by** an independent tester.

**How it showed.** An executor's agent stood still for 4 s, soon after the old token was revoked. The next job was cancelled with `bad_token`.

**Cause.** An idle connection was being parked with the old standing ticket. A stage took it over before the answer came, and took the refusal for its own.

**Fix.** The refusal of a park, or of a ticket that is no longer wanted, only makes the connection stale. The stage opens another.

**Test.** `ClaimTest.aStageDoesNotInheritTheRefusalOfAStandingTicket`.
