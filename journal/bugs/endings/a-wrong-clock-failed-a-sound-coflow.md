# A wrong clock failed a sound coflow (A44)

2027-01-05

Status: superseded by [one rule for completion](../../decisions/one-rule-for-completion.md)

**Found by.** The outside audit.

**How it showed.** With a wrong wall clock, a coflow failed for a host's lost record, although that record went back far enough.

**Cause.** The leader compared a ledger's age with a coflow's by wall clocks, and so took the ledger for the younger.

**Fix.** The ledger's age is [on the monotonic clock](a-lost-disk-hid-a-lost-connection.md), and across leaders the order of IDs decides.

**Cost.** Part of T22's.

**Tests.** `TestNoClockFailsASoundCoflow` in `test/clocks`.
