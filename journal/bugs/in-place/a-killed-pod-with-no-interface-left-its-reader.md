# A pod that was killed with no interface left its reader hanging (QC11)

2027-01-09

**Found by.** An independent tester.

**How it showed.** The reader waited on, and the sealed coflow stayed active until it failed as abandoned, 7 times of 7.

**Cause.** The agents pass on a close that such a pod could not send. They rightly left out a death, and put nothing in its place.

**Fix.** The flow's header says `ResetDue`, which an older agent skips. The reader is reset once it has read the last byte, and the coflow is unverified.

**Test.** The case `it has died with no interface` of `TestAPodThatOwesAnAcknowledgementLeavesNoCoflowWaiting`.
