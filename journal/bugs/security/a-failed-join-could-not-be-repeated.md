# A join that failed after its commit could not be repeated (RA7)

2027-01-09

**Found by.** One independent tester by reading, and another with a full disk.

**How it showed.** The second `join` got "the cluster has a host h1", until that expired.

**Cause.** The leader answers a repeat only for the same key, which had lived only in the first process's memory.

**Fix.** The key is saved as `applicant.pem` before the call, and removed after it.

**Test.** `TestAJoinThatFailsAfterItsCommitCanBeRepeated` in `cli`.
