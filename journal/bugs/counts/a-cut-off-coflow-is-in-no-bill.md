# A coflow whose hosts were cut off throughout is in no bill (N113)

2027-01-09

**Open.**

**Found by.** A second reader, who asked why `returnAfterAFailover` no longer gives the next leader only a coflow's sum.

**How it shows.** Both hosts of a coflow are cut off from the coordinators since 3 s before its registration. Its flows run at the floor, and its job gives the word. The leader changes, and the hosts return.
In the test the count and the ledger then have 0 of 40,000 bytes. The count says that it is a lower bound, and `usage` says nothing. Under one leader all bytes are counted.

**Cause.** [A count settles](../../decisions/a-count-settles.md) without the hosts that left before its coflow began, and the log then drops its watermarks. The next leader ignores the late ones.
The receiver bills nothing either, since it cannot tell whether its sender's were counted. The earlier rule raised the count to what the returning hosts knew, so this is a step back. It is not among the counts that nobody can know, since both hosts still have their records.

**Ways to mend it.** Neither is built.

- Settle only once every host has told all. While any host is dead and not removed, the log then keeps the watermarks of every coflow that ends, up to its bound, and each new leader inherits them. That needs measuring at scale.
- Keep a count unsettled if any watermark names an absent receiver, and let the others' receivers bill. A sender's watermark that comes after the settling would then have to be ignored, or it is billed twice.

**Test.** `TestTheBytesOfACoflowThatBeganAfterItsHostsLeftReachTheLedger`, marked for the case with a failover.
