# A wrong clock hid a lost upload (A43)

2027-01-05

Status: superseded by [one rule for completion](../../decisions/one-rule-for-completion.md)

**Found by.** The outside audit.

**How it showed.** With a wrong wall clock, a coflow completed although a host had lost an upload together with its record of it.

**Cause.** The leader compared a ledger's age with a coflow's by wall clocks, and so took a new ledger for the older.

**Fix.** The ledger's age is [on the monotonic clock](a-lost-disk-hid-a-lost-connection.md), and across leaders the order of IDs decides.

**Cost.** Part of T22's.

**Tests.** `TestNoClockHidesALostUpload` in `test/clocks`.
