# A planner in turns

2027-01-08

Status: current

At 20,000 hosts [the planner was at work for 776 ms in each second](what-a-large-leader-spends.md) before `peak`'s burst, and fell behind in it. Saved counts became 3.5 s old, so a failover then would have broken `service_rollback`.
Reports were already applied by shards. But admissions, seals, endings, housekeeping, final counts and a pass over all reports ran on one thread. [The log](a-cheap-log.md) has its own entry.

**Saved counts now mostly stay 0.6 s old through the burst. The targets for cores, registration, spare capacity and a rolling restart are missed.**

| option | why not |
| --- | --- |
| Cells, each with a Raft group | See [below](#cells-and-100000-hosts). |
| Shards that run freely, and exchange messages | A coflow completes when each host's rows are known to be newer than its seal. That needs the hosts' and the coflows' state as of the same reports. The simulator would also lose its one order. |
| Sums kept in a list until their checkpoint | We estimate a fifth of the planner's work. Queues and endings would go by older counts. |
| Scoring a young coflow less often | It delays the order, and [looking terms up late](#each-change-by-itself) saves most of that work without a delay. |
| **Turns, in which each shard does all that concerns its coflows** | |

Whoever reads reports sorts their items by shard, in the copy that it made anyway. In a turn the host shards note who has reported. Each coflow shard then takes the log's changes, the reports' items and its scoring, and the host shards build leases.
Every turn takes all waiting changes and a bounded part of the reports, so no admission, seal or ending waits behind a backlog. The result is the same on any number of threads, and the simulator's headline figures did not move.

## Each change by itself

    go test ./internal/lab/controlbench -run - -bench Planner/20000 -benchtime 1x -v

This plays the load of `bench control` to a planner alone. It times each shard, and so gives the critical path: the time with a thread for each shard, if waking threads were free.
The burst's second has 192,000 reports with 6.5 million items. The clock is simulated and the times are real, in ms for that second. The commits ran in turn, each on one core of a busy machine.

| | work | critical path | MB allocated |
| --- | --- | --- | --- |
| before, `b186e125` | 4,578; 4,986; 5,134 | 683; 750; 865 | 529 |
| `37511abd`: turns, and an open table in place of the map of coflows | 3,904; 4,099; 4,112 | 501; 537; 527 | 519 |
| `b231e859`: sinks lie in their table, hot fields lie together, and host tables and checkpoints' memory are used again | 3,132; 3,247; 3,364 | 345; 359; 374 | 359 |
| `31f367b2`: terms are looked up when a lease is built | 2,489; 3,094; 3,095 | 291; 375; 362 | 232 |

The second before the burst went from about 1,960 ms of work to 1,270. Sorting costs the readers about 80 ms more in the burst.
The burst had queued 2.3 million terms a second, of which leases carried 0.6 million. Plans fell from about 840 ms to 580 by the last row.

The replay cannot show these, and they were not timed apart:

| change | what it removes |
| --- | --- |
| Leases are encoded by the planner's threads, each into its own queue, and writers wake once for a plan | 16 threads had shared 8 locks. Plans took 200 ms in each second, whether there were 50 or 125 of them |
| A relay's reports are decoded on several threads | A third serial stage. Two relays took 0.66 cores on average, and after a failover one carries both loads |
| Callers that wait for the planner share a turn, and turns are 16 ms apart at this size | Each late ticket and each checkpoint had taken a turn of its own |
| A missing host that is back before its round of leases costs none | The leader sent 80,000 leases a second, and the replay needs 46,000 |
| A coflow's shard also depends on its quota | All homes' first coflows fell into the same few shards |
| A turn may take 320,000 items at this size, and not 65,000 | A limit on the planner's throughput when waits for threads are long. Three runs before it had saved counts 769, 792 and 1,067 ms old; the log's window has also grown since |
| A busy reader makes no blocking call, and acknowledges frequent reports in pairs | Half of the storm's acknowledgements |

A new leader held back the counts of inherited coflows for at most 1 s, but its first reports take longer at this size. It now waits while they keep coming, for up to 4 s.

## What went wrong

- **The replay first showed a path of 1.7 s, and we looked for a giant coflow.** The stalls were of 5 ms each, on any shard: the first touch of a huge page on a virtual machine. The replay now touches its heap beforehand, as a leader does. The table's commits ran with that change.
- **Reading varints without branches gained nothing.** A report took 2.2, 2.4 and 2.7 µs to decode before, and 2.1, 2.2 and 2.6 after. It is not kept.
- **We blamed the copying of a watermark for 4% of the time.** Pointers changed nothing. It was the compiler's check for nil, which reads a coflow's first cache line. The counts now lie there.
- **A real planner is at work for twice its critical path, or more.** We think that each step waits for a thread that has lost its core. We did not trace that.
- **The load had two threads for each 2,000 agents,** and ran 0.4 to 0.6 s late. Late agents count as missing, which brings more leases and makes them later still. It now has three on 32 cores.
- A report's counts of flows that cross its rack's uplink were not copied, so its reader could overwrite them before the planner had them.

## Results

These are emulated, with `bench control --agents 20000 --coflows 30000 --tenants 400 --duration 12s --failover` on a virtual machine of 32 cores.

The commit is `338eada5`, with temporary timers. The virtual cores waited for their host for 17% as long as they ran, and the load took 12 cores. [The log's entry](a-cheap-log.md#results) has earlier commits, whose saved counts were 3.7 to 6.8 s old. They did not run in turn with these.

| | two runs of three | turns 40 ms apart, once | target |
| --- | --- | --- | --- |
| p99 age of saved counts, ms | 559; 559 | 605 | 1,000: met in these |
| leases that expired | 0; 0 | 0 | 0: met, with 100 and 358 ms to spare |
| until all have a new leader's lease, ms | 1,223; 1,004 | 999 | |
| the planner at work | 59%; 58% | 52% | |
| and in its busiest second | all of it | 98% | 50%: missed |
| all members' cores | 13.6; 13.5 | 13.3 | 10: missed |
| registration p99, ms | 4,214; 3,419 | 2,693 | 25: missed |

**The first run of the three collapsed.** It took 66 s to start and not 33, single turns took up to 1.4 s, and it was stopped after 100 s without a result. The leader got only 5 to 8 cores, so we suspect the host. That is not proved.
Two earlier runs, before the changes that the replay cannot show, also lost leases: 3,928 with turns 20 ms apart, and 6,487 with that and 8 shards.

**A rolling restart still fails.** In one run 20,237 leases expired, and 2,976 coflows did not finish. Its burst falls among the restarts. [A later entry](an-overloaded-leader.md) looks for the causes.
That is U13, which has no test, and none was tried. It takes 20,000 emulated hosts and more cores than a stage of CI has, and showed in one run of three.

Members and load together take 25 of the 32 cores on average, and the burst has 2.6 times the arrivals. So this machine cannot show whether a leader with cores of its own would keep up. The planner is only 2.0 of the leader's 9.7 cores, beside 2.5 for calls, 1.5 for reading reports and 0.8 for sending leases.

| 2,000 agents, 6 s, one pair on each of two machines | `64d49013` | with turns | target |
| --- | --- | --- | --- |
| the leader's cores | 2.07; 1.62 | 1.86; 1.50 | 0.8: missed |
| the same in the storm | 2.79; 2.24 | 2.35; 2.12 | 1.5: missed |
| the planner at work in the storm | 46%; 34% | 27%; 23% | |

The second pair has `338eada5`, and the first an earlier state. Both include changes to the log. Holding the members to four threads changed nothing: 1.47 cores.

## Cells, and 100,000 hosts

One group of 6,667 hosts took 7.5 cores in all members, in one run just after the one that collapsed. Its planner was 80% busy in the burst, and its registration p99 was 262 ms.
Three would take 22 cores before they had exchanged anything, against 13.5. So cells would miss the same targets, though registration by far less.

The rest is arithmetic. At 100,000 hosts the burst asks for 15 cores of the planner. Its 64 shards would each have a quarter more than one of 16 has now, which makes a critical path of about 0.45 s, and more for the scans of all hosts.
But the leader would need about 48 cores, and applying the log four threads where it has one. So 100,000 hosts need at least five groups of this size, and ten with half to spare. [Those](twenty-thousand-hosts.md#cells-and-100000-hosts) are not built.
