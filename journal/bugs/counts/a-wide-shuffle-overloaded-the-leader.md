# A wide shuffle overloaded the leader (N31)

2027-01-05

**Found by.** Not recorded. It came up while other bugs were being mended and reviewed.

**How it showed.** With a million moving flows, saved counts were up to 14 s old and leases expired. A tenant's second shuffle of 2,000 hosts by 2,000 failed for memory.

**Cause.** [Marks](counts-stayed-short-after-reboots.md) cost the leader a row for each moving flow in each heartbeat, from both ends, and 100 bytes for each open one.

**Fix.** Leases divide 131,072 marks a heartbeat among the hosts. A host with more flows than its part withholds their marks, and tells the sum of what it has received of each coflow.
Each mark names its *sink*: the receiving host, or for tunnels the receiving agent. A sink's sum and the total of its marks are lower bounds of the same bytes, so the sink counts for the larger.
Withheld marks are still saved on disk, and are told once a sum may have been lost: when a link breaks, a flow fails, or a lease names the peer as missing.
Tunnels can complete a coflow before their exits are heard, so a crowded agent also tells what its tunnels have sent, and they count for the larger total.

We first let hosts notice a silent peer by themselves. An idle flow never does, and a dead host's sum is only overtaken once *all* of its senders have told their marks. So the leader names it.
We rejected pacing the marks: all would reach the leader in the end, and take its memory.

`bench control --agents 500 --coflows 0 --wide 750`, emulated, once each on five shared cores:

| | p99 age of saved counts | leader | leases expired |
| --- | --- | --- | --- |
| before marks (`1262573`) | 496 ms | 0.60 cores, 193 MB | 0 |
| marks alone | 14,186 ms | 2.41 cores, 747 MB | 953 |
| marks and sums | 496 ms | 0.86 cores, 209 MB | 0 |

The synthetic agents model the budget, but no fault.

**Cost.** Reports, leases, checkpoints and the file `acks` have more fields. On crowded hosts, a double loss of disks can cost a count more than half a second (N30).
A restarted agent's sum lacks what came before, so it tells every mark of the streams and connections in place of older coflows (N33).

**Tests.** `sums_test.go` in `sched/host`. In `sched/plan`: `TestEachSinkCountsForTheLargerOfItsSumAndItsMarks`, `TestAFlowThatWentToTwoHostsCountsForNoMoreThanWasSent` and `TestLeasesShareOutTheMarksAndNameAFewMissingHosts`.

With the budget forced to one mark, so that every host was crowded, 30 seeds of `torture --scale 250` and two runs of the outside audit in place kept `service_rollback`.
Those two runs broke `progress` on five shared cores, by up to 1.7 s. So did `1262573` with the same seed, by 2.5 s, so marks are not the cause.
