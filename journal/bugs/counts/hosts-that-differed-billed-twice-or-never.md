# A download was billed twice or never if only one host listed its port (ZG1)

2027-01-10

**Found by.** A reader of the design, and a tester of the guards between tenants.

**How it showed.** A standing claim fetched 20 MB. `usage` had 40 MB if only the client's host listed the port, and 13 bytes if only the server's did.

**Cause.** Each host worked out by itself which of the two bills: the client's from its kernel, and the server's from its configuration.

**Fix.** [One cursor](../../decisions/one-cursor.md) now counts. The host that opened the connection always bills both directions, so there is nothing to agree on.

**Cost.** None.

**Test.** `TestAStandingClaimIsBilledOnceIfOnlyOneHostListsItsPort`.
