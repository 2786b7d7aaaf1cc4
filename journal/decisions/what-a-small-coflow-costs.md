# What a small coflow costs the leader

2027-01-10

Status: current

## The problem

Engines use connections, and `bench control` played streams. With connections, 2,000 hosts sent the leader 41,000 reports a second, and 116,000 in the burst. Their heartbeats are 5,000.
A sender reported when its first connection began and when its last ended, and a receiver when its port drained. The leader answered each ending with a lease to every host that held the coflow.
All of that served endings that hosts decided. [Only the job's word does now](only-the-jobs-word.md), and an engine's seal ends its coflow in its own commit.

Three more things grew faster than the cluster. Each lease listed every tenant that had had an ending, which put 20,000 hosts' registrations 14 s behind. Each change of the directory sent every agent all tenants. And each agent then rewrote all hosts, 3.8 MB.

## The roofline

This is arithmetic, at 8 µs for a socket call, 0.15 µs for a report's item, 19 µs to apply a coflow and 80 µs for a sync.

| each second | 2,000 hosts | 20,000 |
| --- | --- | --- |
| a report and a lease for each heartbeat | 10,000 calls, 0.08 cores | 0.8 |
| two calls and their answers for each coflow | 5,200 calls, 0.04 | 0.4 |
| rows and sums | 210,000, 0.03 | 0.3 |
| applying 1,300 or 13,000 coflows | 0.03 | 0.25 |
| 333 batches of the log, each two syncs and four messages | 0.06 | 0.06 |
| all | **0.25** | **1.8** |

## The rules

**A connection causes no message.** Its begin and its end go with the next regular report, and leave no tally if both fall between two. A loss is still reported at once.
A seal without `accept_broken` waits for the connections that the leader knows to be open. It now *asks*: the leader tells just those hosts at once, and they report as soon as they have none left.

That makes such a seal slower by a round trip, and lets it miss a connection that is younger than a heartbeat. The job's word covers that connection, so no promise changes.
But a job that gives its word wrongly used to be caught nearly always. So a cluster of up to about 530 hosts still reports tunnels and single claims at once, and the end of any connection that a report has had. A pool's claims are an engine's, and are always quiet.

**A finished coflow earns no lease** in a large cluster. Its end cuts off no flow.

**A round of leases has a budget** of 16,384 tenants' marks. A host that would need more than its part gets one mark for all tenants, which only makes more coflows ask first. A fixed bound of eight would have done that in small clusters too, where the wait is on the main path.

**The directory** has a page for tenants and tokens. An agent saves a long list of hosts as a base and differences: about 20 kB for a change among 20,000, by arithmetic.

**Registrations are paced by the reports' delay** too. Leases already date each report. The median of 128 hosts' delays, beyond each one's quickest, slows registrations from 50 ms and raises the backoff from 100 ms. A full network shows in that while the planner is idle.
Unit tests cover the signal and both uses. We did not run it against a capped network.

## Each change by itself

These ran on four cores of a machine with a load average of 50 to 60, so only counts are exact. The emulated runs had 1,200 agents, 1,800 coflows and 800 registrations a second.

| change | before | after |
| --- | --- | --- |
| No report for a connection: reports a second, mean and busiest | 12,100 to 14,300; 18,400 to 23,700 | 2,900 to 3,150; 3,300 to 3,600. Heartbeats are 3,000 to 3,300 |
| the same: the leader's cores | 1.27; 1.29 | 1.19; 1.33 |
| the same: the load's cores | 0.84; 0.90 | 0.68; 0.67 |
| A count may take five heartbeats to settle, and not 1 s, before its watermarks are logged: items in checkpoints a second, in a replay of 2,000 hosts | 127,000; 169,000 in the burst | 121,000; 158,000 |
| A batch of the log waits 1.5 µs for each host, up to 3 ms, and not 1.4 ms: messages to members a second | 1,540 to 1,620 | 1,300 to 1,400 |
| Threads share the merging of checkpoints | 53% of the leader's serial time in `BenchmarkLog` | not timed |

## Results

These are emulated with connections, on a machine of 32 virtual cores that ran nothing else: `bench control --duration 12s`, with 1.5 coflows for each host and a tenant for 50. Cells list every run. Times are p99s in ms.
`d776c07e` also has that day's other changes, such as faster elections.

| | `f264596e` | `d776c07e` | target |
| --- | --- | --- | --- |
| 2,000 hosts: the leader's cores | 1.77; 1.81; 1.72 | 1.40; 1.19; 1.12 | 0.7: **missed** |
| from seal to answer | 7.3; 6.5; 6.8 | 8.2; 7.9; 7.6 | 10: met |
| registration | 7.7; 6.6; 7.1 | 8.5; 8.0; 7.8 | |
| the load's cores | 2.0 | 1.3 | |
| 10,000 with a failover: registration, all and outside the election | | 281; 85 | 25: **missed** |
| 20,000 with no fault, profiled: the leader's cores; registration | | 9.0; 1,315 | 5; 25: **missed** |
| 20,000 with a failover and some stolen time: the same | | 9.3; 5,458 | likewise **missed** |
| 20,000: age of the saved counts | | 548; 724 | 800: met |
| leases that expired in the failovers | | 0; 0 | 0: met |

A rolling restart in the burst was not run, so U13 stays open. At 2,000 hosts calls take about 1 ms longer than before, which the longer batches would explain.

**Why one leader misses.** It is five times above the roofline at both sizes, and no part is large. Among 20,000 hosts, with the start included, system calls have 16% of its time, reading calls 14%, writing 11%, Go's scheduler 10%, applying reports 8%, plans 6% and the log 4%. Those parts overlap.
At 1,200 hosts, the log's batches, Go's scheduler and its monitor thread had about half. So the excess is in wake-ups and cold caches, which the roofline leaves out: each call wakes a reader and a writer of its own connection.
At 20,000 the load takes 9.5 cores beside the three members, and the burst has 2.6 times the arrivals. Registrations take 13 to 112 ms before it, and 1.4 s in it. [A later entry](the-leader-in-a-burst.md) shows what fills there.
The next steps are to serve calls in rounds, as reports are, and then [cells](cells.md).

## What did not work, or was not built

- **We expected the reports to be most of the leader's time.** Three quarters of them went, and the leader's time hardly fell on shared cores. A leader with time to spare makes smaller rounds and batches, and each costs wake-ups.
- **Readers that wait four times as long between rounds,** while no stream is acknowledged: 1.23 and 1.16 cores against 1.19 and 1.12. It is [a patch](what-a-small-coflow-costs-lazy-readers.patch).
- **An owner of endings apart from the planner** is not built. An engine's ending already never meets the planner: it is the seal's own entry. What still does is a stream's completion, and a seal that does not accept broken connections.
  A stream's acknowledgement is also its count, so a second owner would read every one twice and share the checkpoint. For the other seals it would keep a second table of open connections, at 100,000 to 350,000 changes a second among 20,000 hosts. Both wait for at most one plan.
- **A faster seal in a small cluster.** In one traced run none of 191 seals waited for its registration, and none meets the planner. The log's two syncs in a row took about two fifths of the median. A copy of the frame in the place of the mark could be synced beside it. That changes what a damaged disk shows, and is not built.
- **A lease for every second report** would save under a tenth of the leader, by its profile. But leases would be 0.8 s old and not 0.4 when a leader dies, and counts would settle twice as late.
- **Logging only a coflow's sum,** and not each receiver's, would remove nine tenths of the log. A receiver that died with the leader would then take bytes along that `service_rollback` promises to the next one.
