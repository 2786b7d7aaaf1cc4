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
But it would need no fault, while N32 takes two power cuts and flags its count. So payload again waits only for an append, and `TestACountSurvivesAPowerCutOfASoundDisk` went with the wait. Left to try: that run on a quiet machine.
