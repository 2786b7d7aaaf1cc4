# Counts stayed short after reboots (N2, A10)

2027-01-05

**Found by.** The outside review of `089a240`.

**How it showed.** A count lacked up to a heartbeat for good whenever a receiving host went down with its reader and the sender could not stand in: its agent had died too, or the flow began on that same host.
The outside audit found that in six random runs of nine.

**Cause.** The count was a sum for each incarnation of each receiving agent. Others could rebuild a dead agent's sum only as [a base and tails](../../decisions/bases-and-tails.md), and only once they knew which bytes would never be sent again.

**Fix.** The count is a sum of marks, which merge by their maximum. Bases, tails, relayed counts and the lists of receipts are gone.

| bytes of | their mark | why |
| --- | --- | --- |
| a stream | one for each attempt; its acknowledgement's size is the last | An attempt outlives agents, and its offsets are the same for all. |
| tunnels and pools | one for each pair of incarnations: each end adds up its flows | They die with either agent. A mark for each would need memory for every connection of a long-lived coflow. |
| a connection in place | one for each direction of a claim, numbered consecutively | It outlives its flows, and TCP's sequence numbers are the same for both hosts. |

- A frame raises a mark by no more than its length, so an invented offset adds nothing. A receipt, a saved mark or the other agent's restores the rest.
- The leader folds final marks into a sum and a set of ranges. An agent forgets a mark once a leader has had it for 10 s. Both bound the rest by tenant.
- Marks go into the file that has the acknowledgements, and a reader gets bytes only after that append. It waits for at most 50 ms, and not at all while the disk is stalled or slow. The file is now written anew beside the appends.
  We rejected a mapped file: a page fault on a stalled disk cannot be timed out, and would stop the whole process at the next collection.

The simulator's audit no longer excuses bytes that nobody could prove. With no excuse at all, 1 seed of 100 failed, in which both hosts of a flow lost their memory within a second.
That case is [a limit](../../decisions/limits-of-the-promises.md#byte-counts-after-crashes) (N30), and the only one that the audit still excuses.

**Cost.** A report has a row for each flow that has moved, where it had one for each coflow, and so has a checkpoint. Each batch of frames costs both agents an append, and its reader waits for one.
With `bench control --agents 2000 --coflows 3000`, once each on five cores for everything, the leader took 2.2 cores and 1,079 MB, where it had taken 1.6 and 676 MB. The p99 age of saved counts rose from 521 to 769 ms,
and 47 leases expired, since the machine was full. With a million flows that all move in every heartbeat, the counts were 6 s old, [until sums stood in for them](a-wide-shuffle-overloaded-the-leader.md) (N31).
Reports, checkpoints, receipts, `Open`, `Resume` and the file `acks` have new formats. Counts in old checkpoints stay as a floor.

**Tests.** `TestACountSurvivesReboots`, `TestATunnelsCountSurvivesKills` and `TestACountSurvivesARebootAndTheSendersKill` in `test/blackbox`; `marks_test.go` in `sched/host` and `sched/plan`; `counts_test.go` in `agent`.
