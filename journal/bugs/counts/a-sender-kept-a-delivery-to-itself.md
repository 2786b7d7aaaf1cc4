# A sender kept a delivery to itself (A73, in part)

2027-01-05

**Found by.** The outside audit.

**How it showed.** A sealed coflow whose flows had all arrived failed as abandoned. Both hosts of one flow had lost their disks, and its programs had exited.

**Cause.** No leader had saved the flow's end. The sender could have told one, but kept each acknowledgement for half a second, to spare the leader those of coflows that end sooner.

**Fix.** A sender's acknowledgement goes with its next report. Only after a full report are a coflow's earlier ones still repeated half a second late, and its new ones with them.
A new leader should hear the receivers first, since they know of retries, and a failover is when it has least time.

**What is left.** Two lost disks ([and since then, two reboots too](a-lost-disk-took-what-memory-could-keep.md)) before a leader has saved the end. A reader that lives on already confirms its flows to each new agent. A writer that lives on could vouch too, but that takes a new message between client and agent, and was not built.
If both have exited, nothing differs from a run in which the flow never arrived. Only a `Confirm` that waits for the leader's commit would prevent that, and flows must be able to end without a leader.

**Cost.** The leader reads up to twice as many acknowledgements. `bench control --agents 1000 --coflows 1500`, emulated, twice each on three cores: it took 1.08 and 1.04 cores before, and 1.12 and 1.04 after. The p99 age of saved counts stayed at about 420 ms.

**Tests.** `TestASenderReportsADeliveryWithItsNextReport` and `TestANewLeaderHearsOfADeliveryFromItsReceiverFirst` in `sched/host`. In `test/blackbox`, `TestASuccessSurvivesTwoLostDisks` passes if the reader lives, and is expected to fail if it exits and both hosts reboot.
