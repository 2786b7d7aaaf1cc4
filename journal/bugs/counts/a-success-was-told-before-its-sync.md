# A success was told before it was synced (A73)

2027-01-09

**Found by.** The outside audit, and a reader who saw that a loss of power is enough.

**How it showed.** Flows within one host succeeded while no leader ran. The host lost power at once, and their coflow never completed.

**Cause.** A success waited for its append, and the sync followed in the background, up to 250 ms later.

**First fix.** A success also waits for a sync. Those that wait together share one, and payload does not wait behind it.

**Cost.** One sync at each end of a stream. An earlier trial measured about 1 ms for one.

**Second fix.** A success was still told unsaved if the disk had failed or took over a second. Now the log stands in for such a disk: reports name the flows that wait, and a lease names those that a durable checkpoint has.
The same mistake was in two more places. A restarted agent confirmed a flow from its predecessor's records, which might be unsynced or only in memory. And a sync counted although an earlier append or sync had failed.

**Its cost.** On a host with a sick disk, the first success waits up to a second, and each waits for a checkpoint. If no leader runs either, or the leader is of release 0.3.0, it waits until one of the two is back or the coflow has ended. Bytes never wait.
In `TestOneBadDiskStopsNoShuffle` the longest shuffle took 2.2 s, in one run.

**What is left.** Both hosts may lose their disks and their memory, and the reader exit, before a leader has saved the success. All that remains is then the same as if the flow had never been sent, and `complete_after_ack` forbids completing that coflow.
The coflow fails as abandoned, and no byte is lost. We first called that a limit, since streams must be able to end in an outage. A second reader showed that this holds only for two hosts that are cut off from all others.
So A73 stays open.

**Two attempts.** We built both, and kept neither.

| a success waits for the log | result |
| --- | --- |
| always | With no leader the flow never ended: its reader still waited after 60 s. |
| if a lease has come in the last second | A short flow took 100 ms in place of 3 to 7, in three medians of 41. It cannot help without a leader, which is the case that the test shows. With one, it only closes the window of that tenth of a second. |

The second is three changes in `successes.go`: hold every success, turn to the log at once, and let a sync count only if the last lease is a second old. A third agent's copy is still untried.

**Tests.** `TestASuccessSurvivesAPowerCut` and `TestASuccessSurvivesAPowerCutWhileItsDiskIsSick` in `test/disks`, `TestAHungDiskHoldsUpSuccessesButNoBytes` in `agent`, and `savedacks_test.go` in `sched/plan`.
`TestASuccessSurvivesTheLossOfAllItsRecords` shows what is left.

**Closed** by [the rule that only the job's word completes connections](../../decisions/only-the-jobs-word.md). A seal of streams may say `received`.
