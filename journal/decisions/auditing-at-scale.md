# Auditing half a billion frames

2027-01-04

Status: current

## The problem

The promises are to be checked on three very different runs: a few real processes on one machine, a simulation of 2,000
hosts with some hundreds of millions of frames, and up to a thousand real machines from which only a few tens of kilobytes
each can be fetched. A frame makes five events. At 20 bytes each the simulation's trace would be tens of gigabytes, so
"write everything down and check it afterwards" works only for the first. Three auditors would disagree sooner or later,
and only the small one would ever be tested well.

## What we built

One auditor in two stages. Each host's events stream through a digest. What needs only that host is decided there, exactly:
the sliding windows of `port_capacity` and `floor`, and the order of bytes. For everything else the digest keeps a thinned
story of each flow. The merge joins the two ends of each flow with the clients' calls. Files, the simulator's memory and
digests from other machines all enter at one of those two points, and a test requires identical findings from each way in.

## Thinning without lying

A flow's bytes are kept as one mark for each 250 ms in which it moved: first time, last time, count. The first idea was
plain bins, but a bin cannot tell a stall of 0.8 s from one of 1.2 s. With the first and last time in the mark, every gap
longer than a step is known to the millisecond, and a gap that hides inside a step is too short to matter. So `progress` is
exact even on the 1 s grid of the compact digest. Only `tenant_share` and `service_rollback` have the grid as their resolution.

A slow producer is backlogged in thousands of bursts too short to accrue anything. Dropping them looked free, and is wrong:
they crowd the port, so without them the neighbours' entitlement is overstated, and the audit could raise a false alarm.
Merging them into one long backlog is wrong the other way, since the flow itself would then be owed something. A run of
such bursts is kept as one span that counts in the denominators and accrues nothing.

## The sum by destination

One clause needs several hosts' events at full resolution: what all senders release towards one host, less stale credit.
Keeping every release for the merge would have cost about 10 bytes a frame, or gigabytes. So it is checked as the run goes.

The first version had a lock for each destination, took events as they came from the simulator's threads, and sorted them
in a buffer of 20 ms. A benchmark on 16 hosts said 45 ns an event. In the simulator it was about 220 ns, and half of that
was this one check. The benchmark was the wrong guess: its 16 hosts fitted in the cache, while a simulator visits hundreds in
turn and finds every line cold. It also had a real bug, which the test of identical findings caught: a grant and a release at
the same instant were taken in the order in which the threads happened to arrive.

Now a host only appends each event to a batch, and folds 256 at a time, so the misses are paid once. Releases are handed to
their destinations every 100 ms, when the simulator's threads are between windows. There is no lock and no assumption about how
far the threads may drift apart.

| simulated `peak`, 200 hosts, 2 threads, a shared and busy machine, one run each | the audit's CPU | of the whole run |
| --- | --- | --- |
| a lock for each destination | 11.1 s | 18% |
| batches, and settling between windows | 6.4 s | 11% |

That is still about 120 ns an event, against the 20 ns that we had hoped for. The profile is flat, and we stopped there.

## Sizes

| | |
| --- | --- |
| simulated `peak`, 400 hosts, 213,555 flows, 102 s | digests of 38 KB a host; reading and merging them takes 1.9 s and 0.5 GB |
| real processes, `peak`, 20 hosts, 7,698 flows, 123 s | 133 MB of events, audited in 2.4 s and 44 MB; condensed to 20 KB a host, with the same verdicts |

## A killed agent's last events

A memory-mapped file would lose nothing at a SIGKILL, but a page fault can wait for the disk, and the agent traces while it
holds its lock. So events go to a bounded buffer that is written every 50 ms. We first meant to have the audit allow for "the
last 50 ms", but a starved writer can be further behind than that. Instead a file that lacks its end mark means that nothing is
known from its last event until the next incarnation's first. A test cuts a file at every seventh byte, and no cut may turn a
clean run into a violation.
