# M1, Y1: A home took a seal that conflicted

2027-01-09

**Found by.** Two independent testers, on real processes and with no fault.

**How it showed.** After `seal --flows 2`, `seal --flows 1 --wait-delivered` printed "is delivered", with flow 1 unsent. After a committed cancel, a provisional `/v1/seal` got 200, and a wait once said `delivered`.

**Cause.** The home took the first seal that it saw for the coflow's first. Calls that went to the leader never reached it.

**Fix.** [Only the log confirms](../../decisions/only-the-log-confirms.md). The home takes no seal, and gives no verdict.

**Test.** `TestADifferentSecondSealIsNotDelivered` and `TestACancelledCoflowIsNeitherSealedNorDelivered` in `homes`.
