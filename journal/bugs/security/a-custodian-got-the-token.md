# XG2: A custodian got the job's encrypted token

2027-01-10

**Found by** the second reader of the saved answers.

**How it showed.** After a block was told delivered in a cut, the job's encrypted token was on the disks of two hosts that had never seen its tenant. With it, any agent can end any of that tenant's coflows.

**Cause.** The home gave its custodians the call that it keeps for its own next agent, which has the token.

**Fix.** The copy has only the seal, and the quota under which the home may make it.

**Test.** `TestACustodianGetsTheJobsOwnSealAndNoToken`. The finder sealed an empty coflow with `received` alone, which [now waits](../endings/delivered-overruled-a-known-break.md). With `accept_broken` added, its case passes.

**Cost.** The copy is good only while the home holds that quota. The home's own call still has the token.
