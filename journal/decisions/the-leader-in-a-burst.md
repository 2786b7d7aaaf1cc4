# What fills in the leader in a burst, and at a change of leader

2027-01-10

Status: current

## The problem

Among 20,000 hosts registrations took 13 to 112 ms before `peak`'s burst, and 1.4 s in it. [We did not know](what-a-small-coflow-costs.md#results) whether the machine, a serial stage or the pacing was the limit.
Among 10,000, a kill left calls slow for 700 ms, although the election was over in a third of that.

All runs are emulated, on a quiet machine of 32 virtual cores that three members share with the load: `bench control --agents N --coflows 1.5N --tenants N/50 --duration 12s`.
**Each figure is one run** unless a cell lists more. Profiles and stacks came from the leader's `/debug/pprof`. [A patch](the-leader-in-a-burst-probes.patch) has the scripts, and the probe of the queues.

## What we found, in order

| | how we knew | the rule now |
| --- | --- | --- |
| 1. Readers waited for the registry inside their turns. | 1,784 of 2,000 connections waited for a turn. The 32 turns' holders waited for the lock, which the log had most of the time. All agents' connections are one caller, in production too. | No call of a coflow waits for that lock. Look-ups queue for one goroutine. An engine's seal takes one look-up and no waiter, where it took three. A home's news comes with the commit. |
| 2. Homes' polls and jobs' waits still did. | 1,037 waited for a turn. | They queue too. Then none waited. |
| 3. A ticket from before the term waited for the planner. | Calls that were due in the first 200 ms after a kill all ended at 600 ms, after later ones. | A ticket that is under 500 ms old has no count to keep, whatever its term. |
| 4. A new leader told its planner of every coflow before it answered any call. | `prepared_in` was 42 to 88 ms among 10,000 hosts, even with the lists shared and not copied. Most of that is allocation. | Calls go ahead between the replay's steps. It is now 1 to 4 ms, and once 45. |
| 5. The intake never caught up. | After a planned stop it held 3,200 to 4,600 proposals for 3 s, with a lag of about 100 ms. It kept to its top pace until it was empty, and seals counted against that. | Seals are free, and the pace doubles twice once nothing lags. 9,700 are now gone in 0.5 s. |
| 6. A new term paces itself. | The lag counts from the term's start, which rule 4 made earlier. The pace fell to a twentieth while 18 entries were in the log. | **Not changed.** [A patch](the-leader-in-a-burst-grace.patch) of one line paces nothing in a term's first 800 ms. It may deepen an overload. Its only runs had 20 to 27% of their time stolen: the longest waits at 10,000 were 1,166 and 14,262 ms, the second with 155 expired leases, and 20,000 did not recover. |

A new leader also gets its heap's room at once, a full batch of the log is not paced, and a call's entry is decoded before the log's goroutine gets it. None of those was timed by itself.

## Each change by itself

Times are in ms. The *bystander* is a process that plays no load. The load's own calls also wait while their process sends the full reports of 2,000 agents, and dials the lost member for each.
With 1,000 agents on four cores, a planned stop cost the load 307 ms and the bystander 22. Its figure is the one that a job on its own machine would see, but it registers at the leader and not through a home.

| | before | 1 | 2 and 3 | 4 and 5 | target |
| --- | --- | --- | --- | --- | --- |
| 20,000: registration p99 | 1,315; 1,482; 1,497; 1,315 | 511 | 532 | | 25: **missed** |
| the same with a failover | 5,458 (earlier, with stolen time) | | | 910 | 25: **missed** |
| 20,000: the leader's cores | 8.6 to 8.9 | 8.5 | 9.2 | 9.4, with a failover | 5: **missed** |
| 10,000 with a kill: p99 outside the election | 85 (earlier) | 72 | 16.5 | 18.1 | 25: met |
| the same: the longest wait; the bystander's | | 637 | 410; 258 | 393; 260 | 300: met only for the bystander |
| 2,000 with a planned stop: likewise | 97 (earlier); 170 | 94 | | 71; 48 | 50: likewise |
| 10,000 in a planned rolling restart, which meets the burst: likewise | 807 (earlier) | | 835; 349 | 1,356; 469 | 50: **missed** |
| 20,000 in a rolling restart with kills: p99; expired leases | | | | 24,038; 339 | 25; 0: **missed** |
| 2,000: the leader's cores | 1.12 to 1.45 | 1.33 | | 1.18; 1.19 | 0.7: **missed** |

Rules 4 and 5 made the rolling restart's longest wait worse in that one pair, which finding 6 explains. But its backlog was gone after 1.3 s and not 3.4.
From rule 2 on, the leader also keeps [records of ended coflows](../../docs/history.md). With 5 to 8% of the time stolen, rule 1 took the p99 at 20,000 only from 2,693 to 1,901.
No coflow was unfinished and no count broke `service_rollback` in the rolling restart of 20,000.

## Where the time goes

These are the leader's cores by its profile, over 12 s with the burst, with rules 1 to 5. The limit is [the earlier arithmetic](what-a-small-coflow-costs.md#the-roofline).

| | 2,000 hosts | limit | 20,000 hosts | limit |
| --- | --- | --- | --- | --- |
| jobs' calls: read, check, answer, sign | 0.26 | 0.04 | 3.00 | 0.4 |
| reports: read and decode | 0.07 | 0.04 | 0.95 | 0.4 |
| the planner: rows, plans, checkpoints | 0.14 | 0.03 | 1.48 | 0.3 |
| leases: build and write | 0.15 | 0.04 | 0.76 | 0.4 |
| applying the log | 0.03 | 0.03 | 0.56 | 0.25 |
| the log: encode, send, sync, snapshots | 0.17 | 0.06 | 0.58 | 0.06 |
| Go's scheduler | 0.14 | | 0.84 | |
| collecting garbage | 0.01 | | 0.49 | |
| records, the survey and the rest | 0.09 | | 0.32 | |
| **all** | **1.06** | **0.25** | **8.98** | **1.8** |
| of which system calls | 0.39 | | 1.93 | |
| by the kernel's count | 1.18 | | 9.38 | |
| a registration: typical; p99, ms | 4.4; 8.3 | | 14; 910 | |

The limit allows 8 µs for a socket call. Writing a lease took 21 µs here, since on loopback the sender also does the receiver's half. No disk or network is near its limit.

## What stands in the way

**At 20,000 the log's one thread is full.** It was at work for 1.03 and 1.06 s of the burst's busiest second. All 6,144 places in the log were taken for a second on end, with 1,200 to 3,300 proposals behind them and up to 4,800 in the intake.
The burst asks for 34,000 coflows a second, which leaves 29 µs for each one's registration, seal, checkpoints and final count. In the burst those took about 25 µs of processor time, and the thread also waits for readers and for the threads that merge.
The machine was 12 to 15% idle, and the load takes over half of the rest. So even a faster log would not show 25 ms here. [Cells](cells.md) divide that thread, and nothing smaller that we know of does.

**A rolling restart in that burst still puts the leader many seconds behind (U13).** The burst then lasts 4.5 s, and up to 42,000 proposals wait in the intake. It recovers by itself. We did not trace the leases that expired.

**At 2,000 no part is large.** System calls and the scheduler alone are nearly half of the time. The target needs fewer messages, and not cheaper ones: a lease for every second report, or longer batches. Both cost time that jobs or failovers would see.

**A hand-over in a burst** has every host's full report, every wait and the burst's own calls arrive at once. The successor could be sent reports before it leads. That is not built.

## What did not work, or was not built

- **Prefetching for a batch's registrations and seals** gained 4 and 8% of their time in two runs of a loop with 400 tenants, on a crowded machine. It is [a patch](the-leader-in-a-burst-prefetch.patch).
- **Proposing without a look-up while the lock is busy** would be cheaper than the queue. But a retry would then cost a write or not by chance, and no test could say which.
- **We guessed that Raft sent a message for each commit,** and that the new leader dialled its dead predecessor. It already sends none, and the dials were the load's.
- **Serving calls in rounds,** as reports are, would save the wake-ups of a reader and a writer. By the profile that is under a tenth of the leader, and none of the log's thread.
- **An owner of endings apart from the planner** is still not built. An engine's ending now meets neither the planner nor a waiter.
