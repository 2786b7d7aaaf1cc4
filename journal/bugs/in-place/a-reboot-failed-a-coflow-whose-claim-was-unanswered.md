# A reboot failed a coflow whose claim was unanswered (A18, in part)

2027-01-05

**Found by.** The outside audit.

**How it showed, and its cause.** A reboot failed a coflow whose claim was still waiting for the other agent.

**Fix.** The judge counts a claim as begun only when it says yes.

**Cost.** See [the review that found it](more-losses-in-place.md).

**Test.** `TestARebootDuringAnUnansweredClaimFailsNothing`, in `internal/agent/inplace`.
