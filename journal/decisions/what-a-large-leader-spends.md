# What a large leader spends

2027-01-08

Status: superseded by [A planner in turns](a-planner-in-turns.md)

[One leader of 20,000 hosts](twenty-thousand-hosts.md) did not keep up with all of `peak`'s arrivals. We profiled it at that size, and removed work where that was cheap.

**It now keeps up outside the burst, with a quarter of its capacity to spare. The burst still puts it seconds behind.** No speed target of that entry is met.

## Where the time goes

Two stages do one thing at a time: the planner, and applying the log. `bench control` now shows for how much of the time each is at work.
These are milliseconds in each second before the burst, from temporary timers in one emulated run at `12e00316`, with 20,000 agents on 32 cores.

| the planner | 776 | applying the log | 646 |
| --- | --- | --- | --- |
| reading 0.7 million rows, 0.7 million acknowledgements and 1.2 million sums | 348 | checkpoints | 196 |
| plans and leases | 173 | decoding | 174 |
| checkpoints | 123 | registrations | 108 |
| admissions, seals and endings | 74 | endings | 58 |

The processor time is spread thinly. System calls are 15% of the leader's, applying reports 13%, reading jobs' calls 14%, signing tickets 6%, decoding reports 6% and collecting garbage 5%.

## Each change by itself

| change | gain |
| --- | --- |
| A row whose counts have grown by under a sixteenth waits for up to six heartbeats, in a large cluster | 124,000 to 134,000 rows a second became 55,000 to 64,000. The planner was at work for 38, 35 and 34% of the time, and then for 32, 30 and 32% |
| Acknowledgements are prefetched, and a coflow's first 256 flows are in a slice | 1,614, 1,076 and 1,605 ns for each became 679, 716 and 1,082 (`BenchmarkAcknowledgement`) |
| The registry checks hosts in a table of flags, counts them in larger pages, and looks a ledger's row up once | 10.0, 11.3 and 11.1 µs for a coflow became 7.6, 7.9 and 7.3 (`BenchmarkLifeInALargeCluster`) |
| 16 shards at 20,000 hosts, and spare bundles that grow with the cluster | Copies of reports had been 21% of the bytes allocated. Not timed apart |
| Agents of a large cluster dial a lost member once a second | Dialling had been 13% of all processor time in a failover of 3,200 agents. The failover's time did not change beyond the noise |
| A leader counts relayed hosts among those that it hears | It need not hand over because members have uneven parts of the agents. One large run of three still handed over at the start |

The first row is emulated, with 1,300 agents whose budget for marks was set to that of 20,000. The benchmarks are real. All ran in turn, on three cores of a busy machine.

The slower rows have a cost: from about 1,200 hosts, `explain` watches for 2.5 s, and not 1.3. Marks and sums go as often as before. Nine seeds of `torture` from 1641000, with that pace forced on them, broke no promise.

## Hearing of a young coflow only once

We expected most from this, since four in five coflows end within 200 ms, and their homes have their receipts. Before building it we measured its best case.
The load told each such coflow in one report of one host, with one row, and its other hosts said nothing.

| 1,300 agents, as above | from every host | once |
| --- | --- | --- |
| the leader's cores | 1.14; 1.09; 1.13 | 1.09; 1.03; 1.11 |
| the planner at work | 32; 30; 32% | 28; 26; 28% |
| reports a second | 5,700; 6,800; 6,000 | 4,500 in each |

That is 4% of the leader. Young coflows have under a third of the acknowledgements to save, and their registration, ticket, seal and ending remain.
In return the home would have to tell hosts of each ending, and exact counts would need another proof. It is not built.

## Results

These are emulated, on a virtual machine of 32 cores that ran nothing else. Cells list every run. The runs of 2,000 agents took turns, and those of 20,000 did not. The later commit had the timers at 20,000.

| | `974da5bf` | `12e00316` | target |
| --- | --- | --- | --- |
| 2,000 agents, 6 s: the leader's cores | 2.00; 1.65; 1.64 | 1.64; 1.54; 1.61 | 0.8 |
| 20,000 agents, 12 s and a failover: all members' cores | 15.7; 15.6; 15.4 | 16.0; 15.5 | 10 |
| registration p99, ms | 1,276; 1,497; 1,144 | 1,368; 1,190 | 25 |
| p99 age of saved counts, ms | 3,285; 3,593; 3,126 | 3,593; 3,419 | 1,000 |
| leases that expired at the start | 49; 3,006; 2,433 | 0; 0 | 0 |
| and afterwards | 24,998; 35,066; 18,442 | 635; 0 | 0 |

The difference at 2,000 agents is within the noise. The leases owe most to [renewals that need no planner](leases-do-not-wait-for-plans.md).

- **The start.** Each process of the load had made 4,000 handshakes at once on two threads, while its first agents needed those threads to report. It now starts an agent each millisecond, so all 20,000 dial within about 2 s. That changes the load, and we did not measure it apart from the other changes.
- **A dark rack.** The second run at `12e00316` also had `--dark-rack`, which silences 40 agents before the burst. No other lease expired, and every coflow completed that had no flow within that rack.
- **A rolling restart.** A third run measured 4 s before the burst, with a registration p99 of 106 ms and saved counts 531 ms old. It then killed and restarted each member, which had its agents back after 7 to 8 s.
  Its burst lasted 3.7 s and fell among the restarts. 9,594 leases expired, and 32,516 coflows had not completed 10 s after the load's end.
  We suspect that the full reports filled the new leader's backlog before it had heard every host, whose leases it then could not renew. The backlog now has three times the room in a term's first 2 s. That has not been run at this size.

The storm and the memory after 15 minutes were not measured again.

## 100,000 hosts

This is arithmetic. The burst has 2.6 times the registrations, and about 2.7 times the acknowledgements. At 20,000 hosts that asks for roughly 1.2 s of the planner in each second, and as much of the log.
So one group carries about 16,000 hosts through the burst, and 8,000 with half to spare. 20,000 need three such groups, and 100,000 thirteen. [Those cells](twenty-thousand-hosts.md#cells-and-100000-hosts) are not built.

Short of cells, checkpoints are the next thing to move. They are over a third of the log's stage with their decoding, and each coflow's could be merged on another thread.
