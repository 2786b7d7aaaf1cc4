# Twenty thousand hosts on one leader

2027-01-08

Status: current

The aim was 20,000 hosts, 400 tenants and 30,000 open coflows, with `peak`'s arrivals: 13,000 registrations a second, and 34,000 in its burst. That did not start. Each member needed an open file for every agent, and a process may have 20,000 here.
At 10,000 agents the leader already took 8.4 cores, and leases expired.

**It now starts and fails over, but one leader does not keep up with all of those arrivals.** See [the results](#results), and [later ones](what-a-large-leader-spends.md).

## Who connects to whom

Only the last was built.

| option | files on each of three members | why not |
| --- | --- | --- |
| Only to the leader | 20,000 | It needs as many files, and a failover needs 20,000 handshakes. |
| To one member, which aggregates | 6,700, or 10,000 after a loss | A third of the agents must dial during the failover. At 4,000 handshakes a second on each survivor, that is 0.8 s of the 1.25 s that a lease has left. |
| Relays in racks | 500 | It is one more thing to deploy and to fail. A rack's hosts share few coflows, so their rows would not merge. |
| Cells, each with a Raft group | 5,000 with four cells | See [below](#cells-and-100000-hosts). |
| **To a majority, whose followers relay** | 13,300, or 12,000 with five members | |

Any two majorities overlap. So whenever there is a leader, one of an agent's members is that leader or is in touch with it. No agent dials in a failover, and no connection is moved afterwards.

- **A relay merges nothing.** It copies frames, and so has no state to lose. The leader reads two thirds of the agents itself, since a second hop costs the members more in total.
- **The agent notices a silent relay.** After half a lease without an answer it tries its next member. A relay that dies, or loses its leader, says so at once.
- **The directory says how many members to leave out,** and not how many to keep. It may list members that have been removed, and a majority of that list need not meet a quorum.
- **Up to 3,000 hosts nothing changes.**

The simulator takes its links and that patience from the same package, and `torture` relays on every even seed from 5,000,000.
25 seeds have run with relays and without racks. One broke `tenant_share`, by 1.41 s against 1, and does not without relays: see [the seed](#a-seed-that-is-not-explained).

Two more things grew with the hosts. Each agent listed the directory's 625 pages in its hello, 140 MB in all at a failover, and now names them by one digest.
And an agent that had ever relayed a job's call stayed connected to every member's API. In a large cluster it now hangs up after an idle minute. The benchmark's agents would never have shown that.

## What the leader spends

In a profile at 2,000 agents, the planner took a quarter of the leader's time, system calls a fifth, and the log and the jobs' calls most of the rest. The planner waits for memory. A sum's sink was four cache misses away, one after the other.

| change | gain by itself |
| --- | --- |
| Sinks in an open table, prefetched as rows are | A report of 40 rows and 20 sums: 49, 56 and 57 µs became 36, 41 and 39 (`BenchmarkHeartbeat`, 10,000 hosts) |
| Checkpoints packed as varints | To encode and decode 1,000 coflows: 4.0, 3.5 and 4.9 ms became 1.9, 2.0 and 3.3, and 8,022 allocations became 147 (`BenchmarkCheckpoint`) |
| Hosts report what tenants' shares have gained | A host told every tenant that it had ever served, each second: up to 8 million rows a second with 400 tenants. Not timed |
| The heap in huge pages, sinks merged in place, final marks folded at once, the registry's prefetch | Not timed apart |

Those benchmarks are real, on three cores of a busy machine.

## Results

These are emulated, with `bench control` on a virtual machine of 32 cores that ran nothing else. Cells list every run. The first two commits ran in turn.

| 2,000 agents, 8 s | `74cae653` | `ee34c41b` | target |
| --- | --- | --- | --- |
| the leader's cores | 2.34; 2.26; 2.02 | 1.84; 1.75; 1.78 | 0.8: missed |
| all members' cores | 3.52; 3.45; 3.10 | 2.93; 2.74; 2.81 | |
| the leader's cores in the storm | 3.15, on a noisier machine | 2.85; 2.53; 2.53 | 1.5: missed |

The next runs are `--agents 20000 --coflows 30000 --tenants 400 --duration 12s --failover`, at `ee34c41b` and `7c8923fe`. `--churn` plays a part of the arrivals. The load took 8 to 9 more cores.

| arrivals | a quarter | half | all | target, for all |
| --- | --- | --- | --- | --- |
| all members' cores | 12.6; 13.3; 12.8; 12.8 | 14.1 | 15.6 | 10: missed |
| registration p99, ms | 155; 85; 67; 122 | 305 | 1,468 | 25: missed |
| leases that expired in the window and the failover | 0; 0; 0; 0 | 0 | 46,460 | 0: missed |
| those that expired before it | 2,322; 146; 2,266; 5,279 | 6,605 | 1,485 | |
| p99 age of saved counts, ms | 858; 731; 548; 1,026 | 1,959 | 3,221 | 1,000: missed |
| until all have a new leader's lease, ms | 1,042; 991; 943; 1,005 | 1,114 | 2,240 | |
| until all have started, s | 5.5; 5.2; 6.3; 8.6 | 7.0 | 5.2 | |
| the leader's memory, GB | 4.2; 4.1; 4.1; 4.2 | 4.2 | 4.4 | 4 after 15 minutes: not run |

Every coflow completed in all six. With all arrivals, 127,178 did not at `1b59e774`, and 57,704 at `245b7e3c` in a run of 15 s with no failover. The first did 20,000 to 22,000 reports a second and the second 44,000, against 61,000 now.
With 10,000 agents and all arrivals, one run at `245b7e3c` took 7.2 cores in the leader, failed over in 576 ms and lost no lease. Its registration p99 was 80 ms.

A rack that goes dark, and a rolling restart under load, were not run at these sizes.

## What went wrong

- **We expected the savings to carry over.** The planner is a quarter of the leader, so a quarter off the planner is hardly seen. The rest is spread thinly: about 10 µs for each socket call, a signature for each ticket, and waking threads.
- **The first run at 20,000 collapsed,** although the leader used only 7 of 32 cores. Checkpoints held the planner's one goroutine for about half of their period, mostly in sorting large structs and in going through ended coflows. It then read only a batch or two between them.
  A backlog keeps counts from becoming exact, so the ended coflows piled up, and checkpoints took longer still.
- **A full backlog lost the leases.** Only reports in the backlog renew a lease, and those in sockets do not. It now holds two seconds of a burst, and a leader that is far behind asks hosts for a third of their counts.
- **One late host cost 20,000 leases,** up to twenty times a second, since every crowded host is told who is missing. Such rounds are now 200 ms apart at that size.
- **Leases expire while all agents start at once,** and we do not know why. Each process of the load makes 4,000 handshakes on two threads, so it may be the load's own doing.
  The logs showed a hand-over, so `7c8923fe` kept a leader whose count of hosts still rose. That changed nothing, and is reverted. The hand-over seems to come earlier, while only ten agents run and their links are uneven.
- **Saving each sink's sum less often** would have removed most of a checkpoint. But if both ends of a flow died with the leader, its last bytes would be missing at the next failover too. We kept the promise.
- **Leaving short coflows out of reports** was not tried. Their acknowledgements must come anyway, and the long-lived coflows make most rows.

## Cells, and 100,000 hosts

This is arithmetic from the runs above.

| | 10,000 hosts | 20,000 | 100,000 |
| --- | --- | --- | --- |
| pairs of a coflow and a host, at 26 each | 390,000 | 780,000 | 3.9 million |
| reports a second, at least | 25,000 | 50,000 | 250,000 |
| registrations a second, in the burst | 17,000 | 34,000 | 170,000 |
| applying those, at 19 µs for each coflow | 0.3 threads | 0.65 | 3.2 |
| files on each of five members | 6,000 | 12,000 | 60,000 |

Relays would carry 100,000 connections, given the limit on files that `deploy/` sets. But the log is applied by one thread, and the planner's turns are taken by one, and both are nearly full at 20,000. No aggregation helps with either.

So anything larger needs cells, and so does 20,000 with half of the capacity to spare: two or three cells of 7,000 to 10,000 hosts, and ten to fourteen for 100,000. They save no processor time, and only divide those two threads' work.
Each cell would lease its own hosts, and register the coflows whose homes they are. With hosts drawn at random, nine tenths of a coflow's rows would then belong to another cell, and must reach it within the 0.2 s that the rollback has left.
Quotas, names and the order across cells would need a further group. None of that is built.

## Four members of five, after a power cut (C10)

We looked again, and the wait stays. [The two histories](why-recovery-is-safe.md#why-the-other-cases-must-wait) that fit those four disks need only two old disks, which the promises bear. Going on would lose confirmed entries in one of them.
Agents could testify to what they have seen, but a registration may be confirmed before any agent hears of it.

## A seed that is not explained

At `ee34c41b`, with `FirstSeedWithRelays` set to a million, `torture --seed 1700008` leaves a tenant 1.41 s of its share short on one egress port. Relays change the order of all later random draws, so they may be the cause or only the occasion.
