# A coflow whose hosts were cut off throughout is in no bill (N113)

2027-01-09

**Found by.** A second reader, who asked why `returnAfterAFailover` no longer gives the next leader only a coflow's sum.

**How it shows.** Both hosts of a coflow are cut off from the coordinators since 3 s before its registration. Its flows run at the floor, and its job gives the word. The leader changes, and the hosts return.
In the test the count and the ledger then have 0 of 40,000 bytes. The count says that it is a lower bound, and `usage` says nothing. Under one leader all bytes are counted.

**Cause.** [A count settles](../../decisions/a-count-settles.md) without the hosts that left before its coflow began, and the log then drops its watermarks. The next leader ignores the late ones.
The receiver bills nothing either, since it cannot tell whether its sender's were counted. The earlier rule raised the count to what the returning hosts knew, so this is a step back. It is not among the counts that nobody can know, since both hosts still have their records.

**Fix.** The record names the hosts that the count has settled without, and any leader [reopens](../../decisions/a-count-settles.md#reopening) it for their bytes. That also mends RY1, in which a connection ran on between such hosts.

**Tests.** `TestTheBytesOfACoflowThatBeganAfterItsHostsLeftReachTheLedger`, `TestAnyLeaderAddsTheBytesOfHostsThatACountHasSettledWithout` and `TestACountThatSettledWithoutItsHostsGoesOnAfterAFailover`.
