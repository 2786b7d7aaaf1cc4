# Where a registration waits

2027-01-08

Status: current

At 20,000 hosts, `peak`'s burst put [registrations 3 to 4 s behind](a-planner-in-turns.md#results), against a target of 25 ms. We did not know in which queue.

**They wait in their sockets, because the leader's readers wait for the registry's lock. Removing that wait cut the tail to 2 s, but made saved counts older than the promised second. So it stays, and the targets for registration and cores are missed.**

All figures are emulated. Those of 20,000 agents are from a virtual machine of 32 cores, with temporary timers:

    shufflefair bench control --agents 20000 --coflows 30000 --tenants 400 --duration 12s --failover

## The queues

The burst lasts from 6.8 to 8.5 s, and the leader is killed at 13 s. These are means in ms, from one run with [the first four changes](#each-change-by-itself). A second run had no turns for readers, the logs in memory, and short time slices.

| a registration waits for | 4th second | 9th second | 9th, without turns |
| --- | --- | --- | --- |
| a thread of the load | 0.8 | 7 | 51 |
| **the leader to read it** | 0.9 | **569** | 63 |
| of which one frame, for a turn | 0.1 | 56 | |
| the registry's lock, each time that is taken | 0.9 | 4.2 | 10 |
| the planner, if its ticket is over 500 ms old | | 212 | 146 |
| room in the log | 0.9 | 2.3 | 68 |
| the commit | 1.7 | 4.7 | 3.6 |
| being applied | 1.6 | 21 | **207** |
| its connection's writer | 0.2 | 1.1 | 2.3 |
| *the whole run's p99* | | *3,488* | *1,542* |
| *p99 age of saved counts* | | *576* | *849* |

One caller's connections share a turn for each thread, and all homes count as one caller. A reader keeps its turn while it waits for the lock, which the log holds for much of a burst.
The wait to be read had reached 1.1 s before the kill. The failover adds to the worst figures, but does not cause them. Disks and Raft play no part.

Behind that queue is the applier. It ran for 450 ms in an average second of 13,300 coflows. The burst brings 34,000 a second. The planner is full at the same time.

## Calls that do not read the registry

Commit `8a06c4db` wrote small redemptions and seals unchecked while the log was busy, since applying them makes the same checks. Other look-ups shared one goroutine, and the applier supplied the answer's news.
The builds ran in turn. "Before" is `b5d0e63a` without this entry's changes. Its first run's virtual cores waited for their host for 5% of their time, and the others' for at most 1.4%.

| | before | `b5d0e63a` | target |
| --- | --- | --- | --- |
| registration p99, ms | 10,525; 8,207; 3,777 | 2,058; 2,079; 1,827 | 25 |
| completion p99, ms | 7,887; 5,852; 2,693 | 1,078; 957; 800 | |
| waiting to be read in the 11th second, ms | 1,603; 1,586; 1,358 | 17; 6; 16 | |
| waiting to be paced then, ms | 198; 0; 0 | 1,451; 1,470; 1,195 | |
| a bystander's registration p99, ms | 364; 169; 293 | 1,687; 1,827; 1,558 | |
| **p99 age of saved counts, ms** | 761; 559; 559 | **1,067; 1,089; 957** | 1,000 |
| leases that expired | 5; 0; 0 | 1; 0; 0 | 0 |
| all members' cores | 13.9; 14.4; 14.2 | 14.5; 14.4; 14.5 | 10 |

The queue in the sockets had been protecting the planner. The leader paces registrations only once its counts lag, and by then it had admitted more coflows than it could follow. Everyone then waited in that one queue.
Two more runs on contended hosts had counts 1.4 and 1.5 s old, and tails of 11.5 and 3.6 s. **The commit is reverted.** It would need pacing that begins before the lag does, which we did not try.

The rest of the changes stay. Only the first table's run measured them at this size without that commit, so they have no proven gain there.

## Each change by itself

| change | gain |
| --- | --- |
| `f412a998`: late tickets share one hold of the planner's lock, and one scan for missed starts | Not timed apart. The leader had 7,000 goroutines in the burst, and up to 9,000 before |
| `24dc9907`: every checkpoint is merged outside the registry's lock | 41% of merging had been under it, in a profile of 2,000 agents |
| `4719d4a0`: a redemption takes that lock twice, and not three times | Not timed apart |
| `76559763`: from 1,000 hosts, threads have 1 ms of timer slack | All members' 2.05, 1.95 and 2.12 cores became 1.74, 1.78 and 1.64 |
| `59c76ef0`: released quotas are found by a search | The scan had taken 14 ms of the applier's second |
| `f4a5a60a`: a status indexes the hosts outside the planner's lock | Not timed |
| `b5d0e63a`: calls can read while a snapshot is captured | Captures had held the lock for 420 ms in 12 s. Writes still wait for them |

The slack was timed in turn, with `--agents 1000 --coflows 1500 --churn 0.5` on four cores of a busy machine. A bystander's median was 4.2, 6.9 and 4.2 ms before, and 5.0, 4.8 and 3.1 after.
Go's monitor thread had taken 0.10 cores of a leader of 2,000 hosts, and 0.06 of each follower. That cost is fixed, and so is lost in the noise at 20,000. The figures of 2,000 agents were not measured again.

## Where the cores go

| the first run's leader, of 10.0 | cores | a follower, of 2.1 | cores |
| --- | --- | --- | --- |
| reading and answering jobs' calls | 2.9 | reading agents' sockets | 0.55 |
| applying reports | 1.2 | applying the log | 0.47 |
| reading and decoding reports | 1.4 | writing leases | 0.32 |
| Go's scheduler | 0.7 | | |
| building and writing leases | 0.7 | | |
| marking garbage, and its barriers | 0.6 | | |
| applying the log | 0.5 | | |

System calls are 1.4 of the leader's cores, and no other function has over 0.35. It allocates about 500 MB a second, and up to twice that in the burst, when it collects nearly every second.
We found no one item whose removal would come near the target. That takes fewer messages for each coflow, or [several groups](a-planner-in-turns.md#cells-and-100000-hosts).

## Wrong guesses

- **We blamed late tickets' queue for the planner's lock.** It only lengthens a delay that has already begun.
- **On four cores the load itself is the queue.** With 1,500 agents its p99 was 1,215 ms, while an idle process's was 32. `bench control` now reports that bystander. At 20,000 on 32 cores we expected the same, and the leader was the cause.
- **We suspected the log's files,** which are filled with zeros before use. A write took 1.4 ms in the burst.
- **Short time slices for the members** cost 6 to 7% more cores in two pairs of runs with 1,200 agents, with no steady gain in latency.
