# Hand-overs had no slack

2027-01-09

**Found by.** CI on starved cores, in which two tests of `test/disks` each failed once. The causes come from the members' logs of that run. Neither failure was repeated.

**How it showed.** A leader that no agent could reach handed over after 4.79 s, where 4.5 are allowed. And in `TestARestoreGivesNoHostsNumberTwice`, the run ended within a second of a `member lead` that no election followed.

**Causes.** The rule for a hidden leader takes 3 s. It was looked at in rounds that were 0.5 s apart, plus the time of asking the members. That added up to one round at each end, and the transfer itself took 0.3 to 0.45 s.
A transfer had one try of 0.5 s, in which all entries must be committed and the successor must save its vote.

**Fix.** The leader looks at its own count every 100 ms, and asks the members at once when that falls. The last round begins when the time is up. A transfer to a named member has four tries, between which proposals go on.

**Cost.** `member lead` takes 3 s to give up on a member that answers and does not take over.

**Tests.** `TestSlowRoundsDoNotAddUp` in `coordinator/reach`, and `TestATransferOutlastsASlowSync` in `consensus/replica`.
