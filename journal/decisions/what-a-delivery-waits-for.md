# What a delivery waits for

2027-01-09

Status: current

## The problem

A count lacks its last bytes if both hosts of a flow lose power before a sync (N32), or lose their disks and memory before a report (N30). Only a reader that waits for the record can prevent that.

## Options

These are real, with `bench link --transports streams --busy 0 --duration 1s` on three cores of a shared virtual machine with ext4. Cells list two runs, made in turn. The slow disk is a sleep of 10 ms after each sync.

| payload waits for | Gbps of 8 streams | a lone 10 MB, median ms | most syncs a second | most reports a second |
| --- | --- | --- | --- | --- |
| an append, as before | 9.1; 11.3 | 20; 15 | 36; 36 | 16; 20 |
| a sync | 7.5; 10.3 | 23; 17 | 292; 394 | 14; 20 |
| the leader's answer | 9.8; 9.3 | 20; 18 | 36; 36 | 504; 474 |
| an append, on a slow disk | 11.6; 12.9 | 16; 18 | 30; 30 | 16; 14 |
| a sync, on a slow disk | 8.0; 8.2 | 57; 54 | 92; 92 | 12; 14 |

Three earlier runs of the first three gave 10.5 to 11.6, 8.7 to 10.0 and 9.3 to 11.5 Gbps.

**We first took the sync, while syncs take under 4 ms on average.** We had expected it to cost far more, and had [rejected it](a-count-rises-after-the-end.md#what-we-did-not-build) once. The figures are the prototype's, which synced on the goroutine that appends.
On the slow disk a stream got 1 Gbps, which is under the 2.5 Gbps of a port's slice. So such a disk is not waited for, nor is any for over 50 ms.

**Waiting for the leader failed.** One host alone hardly notices it. But 2,000 busy ones would make a million reports a second, and the most that a leader has read is 61,000. [The patch](what-a-delivery-waits-for.patch) has that attempt.

## The cost

About 15% of the streams' throughput where the processor is the limit, and 2 ms for a lone 10 MB. A busy receiver syncs hundreds of times a second, which wears a disk.

## Undone

An independent tester delayed every sixth sync by 50 ms, and a stream fell from 5.7 to 1.4 Gbps, under its share of 2.5. Its later controls failed too, on an overloaded machine, so that is a lead and no find.
But it would need no fault, while N32 takes two power cuts and flags its count. So payload again waits only for an append, and `TestACountSurvivesAPowerCutOfASoundDisk` went with the wait.

## Restored

A second reader refused that, since a right answer outranks speed. The sync holds no lock, and runs on neither the scheduler's goroutine nor the appender's. But payload that waits fills its flow's window, which holds 5 ms of the port.
The lead had a real cause. The mean counted a sync for at most 16 ms, so a disk with every sixth sync 50 ms late could pass for quick. A sync now counts for up to the 50 ms that payload may wait.

These are Mbps of one tunnel between real agents, on ports of 1 Gbps and four shared cores, in three alternating runs. Its rival is a tenant with eight small coflows at a time, beside which it is promised 50. Patched builds added the delays.

| syncs that are 50 ms late | payload waits | alone, for 3 s | beside the rival, for 6 s |
| --- | --- | --- | --- |
| none | for no sync | 937; 968; 958 | 60; 111; 113 |
| | as at first | 911; 955; 918 | 62; 88; 76 |
| | **as now** | 896; 936; 942 | 61; 75; 64 |
| every sixth | for no sync | 869; 964; 939 | 60; 100; 73 |
| | as at first | 645; 230; 265 | 72; 190; 191 |
| | **as now** | 873; 976; 977 | 60; 72; 111 |
| every 30th | for no sync | 903; 960; 990 | 62; 60; 133 |
| | as at first | 409; 429; 365 | 181; 164; 196 |
| | **as now** | 645; 602; 622 | 72; 72; 72 |

No run fell below the share. A sound disk costs about 3% here, and one that stalls just too seldom to count as slow costs a third. `TestACountSurvivesAPowerCutOfASoundDisk` is back, unchanged.
N32 stays open for a disk whose syncs take over 4 ms on average, and for any sync of over 50 ms.

We also ran the tester's case, one stream under a cap of 25 Gbps, once each. With every sixth sync late it now gets 18.3 Gbps, against 16.8 with no wait. On a sound disk those are 15.7 and 15.2, and a lone 10 MB takes 8.8 ms in place of 8.4.

**Round trips pay more (OJ2).** An independent tester timed one-byte exchanges through a tunnel, which wait for a sync each way. They went from 0.34 to 0.71 ms on a local disk, and from about 0.5 to 7 ms with syncs of 3 ms. We keep the fix at that cost.
