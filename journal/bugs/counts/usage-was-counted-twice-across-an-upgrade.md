# Usage was counted twice across an upgrade (VF9)

2027-01-09

**Found by.** An independent tester of [U12's fix](a-restart-lost-unclaimed-usage.md), which caused it.

**How it showed.** 24 agents were killed at protocol 12, and came back after `upgrade finish`. `usage` had 2,900,000 bytes of 2,400,000.

**Cause.** An agent saved its pending bytes as a named batch, and then told them with no name, as that protocol demands. The log could not tell the repeat.

**Fix.** An agent saves them only once it has seen that the log takes names. Until the upgrade is finished, a restart loses them as it used to.

**Test.** `TestBytesThatAnOlderLeaderWasToldAreNotToldAgain` in `coordinator`.
