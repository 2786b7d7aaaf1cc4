# VD6: In an outage, a greeting gave a good JWT a void ticket

2027-01-09

**Found by** an independent tester of [U26's fix](a-jwts-standing-ticket-outlived-its-issuer.md), which caused it.

**How it showed.** Another caller's rule was removed, and the coordinator died 10 s later. `/v1/hello` then gave a standing ticket that no tunnel took.

**Cause.** A tenant's JWTs all shared one stand-in. And an agent renewed its kept tickets only for a new authority.

**Fix.** Each rule has its own stand-in. An agent renews any kept ticket that its directory refuses, and never hands one out.

**Tests.** `TestARemovedRuleVoidsOnlyItsOwnTickets` and `TestAnAgentRenewsAStandingTicketThatARemovedRuleHasVoided`.
