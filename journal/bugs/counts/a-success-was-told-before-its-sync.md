# A success was told before it was synced (A73)

2027-01-09

**Found by.** The outside audit, and a reader who saw that a loss of power is enough.

**How it showed.** Flows within one host succeeded while no leader ran. The host lost power at once, and their coflow never completed.

**Cause.** A success waited for its append, and the sync followed in the background, up to 250 ms later.

**Fix.** A success also waits for a sync. Those that wait together share one, and payload does not wait behind it.

**Cost.** One sync at each end of a stream. An earlier trial measured about 1 ms for one.

**What is left.** A success is still told unsaved if the disk has failed or takes over a second, and two lost disks still lose it. Waiting for the leader's commit would close both, but no flow could then end in an outage. That was not built.

**Test.** `TestASuccessSurvivesAPowerCut` in `test/disks`. `TestASuccessSurvivesAPowerCutWhileItsDiskHangs` shows what is left.
