# SD5: Two grades of one path stopped the slice

2027-01-10

**Found by** the author of [the pacing of reports](../../decisions/what-the-control-plane-costs.md#a-collapse-that-is-not-the-control-planes), with a form of those rules that we did not keep.

**How it showed.** `TestPromisesHoldUnderAFloodAtASlowHost` broke `tenant_share` from 470 s on. No lease expired. The slow host's Acks fell from about 300 in 5 s to 4, and one peer's bytes from 3,300 KB to 600.

**Cause,** in part. At 450 s the flood had ebbed, and the slow host raised its peers from Faulty to Suspect, while they still graded it Faulty. The receiver's side of the slice then stopped. We did not find out why. The pacing seems only to have drawn another run, since the simulator charges that host for no report.

**Fix.** None yet.

**Test.** None shows it today. That test passes, but it is one run of a chaotic case, and [it has broken before](../../decisions/weights-that-divide.md).
