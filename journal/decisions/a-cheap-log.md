# A cheap log

2027-01-08

Status: current

At 20,000 hosts, [applying the log](what-a-large-leader-spends.md#where-the-time-goes) took 646 ms of each second, and would have needed about 1,200 in `peak`'s burst. Every member pays for that.
The aim was half a second in the burst, and 4 GB for the largest member after 15 minutes.

**In a replay, applying now takes about 40% less time, and the registry under half the memory. The running leader gains much less, and its burst is still seconds behind.** See [the results](#results).

Two more problems showed only once we looked:

- **Ended coflows are kept for five minutes,** and no run had lasted that long. They come to 2.2 million, which took 853 MB. Their snapshot of about 230 MB was in memory four times while it was saved, and the log grew to four times its size between two.
- **`bench control` was easier than real use.** It registered at the leader, on one connection for 32 hosts. Most clients go through their homes, which batch nothing. The leader checked each such ticket's signature, signed another, and answered a poll each second.

## The benchmarks

`BenchmarkLog` in `internal/lab/controlbench` writes the log of 20,000 hosts, 400 tenants and 30,000 coflows in virtual time, and times one member that applies it.
It leaves out the observer, the lock and the garbage collector, and so showed about half of what the running leader had.

`bench control` now has a home on one host in ten, with connections of its own, the real quota's state machine and real signatures. The busiest tenants get the homes.
The others register at the leader, as does a home that has no free slot: 15% of all coflows with 400 tenants. `--direct` sends all that way. Its figures are therefore **not comparable with earlier entries**, whose load was lighter.

## Each change by itself

These are real, from `BenchmarkLog` over 30 virtual seconds without huge pages. The four builds ran in turn, on three cores of a busy machine. Each row adds to the last.

| | ms in a second of the burst | outside it | MB | ms to capture a snapshot |
| --- | --- | --- | --- | --- |
| before, `f2032f0d` | 552; 545; 590 | 324; 337; 304 | 206 | 28; 26; 23 |
| `2c1636d1`: checkpoints are decoded into memory that is used again, and merged in place. A coflow remembers its row of the ledger. Ended coflows are packed | 490; 470; 458 | 271; 254; 243 | 126 | 9; 7; 10 |
| `087b8450`: registrations, seals and endings are varints, and not messages. Hosts are counted only for tenants with 256 active coflows | 393; 348; 350 | 216; 214; 185 | 96 | 8; 8; 10 |
| endings and final counts are prefetched | 377; 339; 340 | 227; 210; 180 | 92 | 9; 7; 6 |

The last row is within the noise. The replay cannot show the next changes. Their figures are from single profiles of `bench control` with 500 or 2,000 agents, emulated on the same cores.

| change | what it removes |
| --- | --- |
| A home proves that it has its quota's key | About 120 of a redemption's 200 µs |
| A checkpoint that brings no watermark does not add up the open ones | A fifth of applying. Hosts that become crowded leave many behind, which the replay lacked |
| A checkpoint's proposer decodes it for the leader | A fifth of the replay's time leaves the serial stage, and is still spent |
| Checkpoints are merged before the registry's lock is taken | About half of the time for which calls could not read |
| A reader waits for a write's end outside the lock, which `sync.RWMutex` would hand to it while it sleeps | In one run of 20,000 agents on 32 contended cores, the applier was at work for 67% of the time and ran for 45% |
| Hosts' names lie side by side, and snapshots pack progress as checkpoints do | Not timed |
| One entry forgets at most 8,192 coflows | Not timed. A new leader spares a minute's, and then forgot them at once |
| Another thread touches the heap's huge pages first | Not timed. A first touch stopped its thread for about 5 ms on these virtual machines |

## Ended coflows

Each tenant's are packed into pages of 64, about 70 bytes each, which hold no pointers. A snapshot has the same bytes. Snapshots and lists share the pages, and the registry copies one before it changes it. So a search of millions no longer holds up the log.

| minutes, simulated | 1 | 3 | 5 | 7 | 10 | 15 |
| --- | --- | --- | --- | --- | --- | --- |
| ended coflows, millions | 0.7 | 1.6 | 2.2 | 2.2 | 2.2 | 2.2 |
| the registry before, MB | 314 | 619 | 853 | | | |
| and now | 140 | 254 | 357 | 361 | 363 | 366 |

    go test ./internal/lab/controlbench -run - -bench Log -benchtime 90x -v -timeout 1h

The snapshot then has 164 MB, and takes 10 ms to capture and 360 to encode. It is saved with no copy, and synced by the megabyte so that the log's own writes pass it.
By arithmetic, a member holds at most about 1.1 GB: the registry, two snapshots, and a log of 270 MB with its overhead. That was about 2.8 GB. The heap's budget at 20,000 hosts is now 3.1 GB.

## Redeeming without signatures

| option | why not |
| --- | --- |
| Trust a ticket that comes on its home's connection | The agent relays its users' calls on it. A job could make up tickets, and pass its tenant's limit |
| A secret for each quota in the registry | Snapshots and backups would hold secrets |
| Check signatures in batches | It saves about half, and needs a library and a queue |
| **The home shows its key's signature of a fixed text** | |

Whoever has that proof could sign any ticket of the quota, so checking one tells nothing more. Each leader checks a proof once, and the key's scope still binds the claims. A missing or wrong proof only brings the usual check.
The answer repeats the home's ticket, unless the registration has changed its turnover.

## Results

These are emulated, with `--agents 20000 --coflows 30000 --tenants 400 --duration 12s` on a virtual machine of 32 cores. The columns ran in turn. The later commit also has the planner's changes of that day.
The machine's host was contended: its processors waited for 16 to 25% of their running time in the first round, 5 to 25% in the second, and 3 to 6% in the third. The first two runs through homes also had `--failover`, which lengthens the burst.

| | `5a06c6cd` | `2e290c90`, `--direct` | through homes | target |
| --- | --- | --- | --- | --- |
| the applier at work, % | 71; 77; 79 | 57; 61; 63 | 55; 66; 62 | |
| in its busiest second | 136; 159; 105 | 92; 114; 101 | 84; 141; 99 | 50: missed |
| all members' cores | 12.4; 12.7; 14.7 | 12.2; 14.0; 14.1 | 13.3; 14.2; 13.7 | 10: missed |
| registration p99, ms | 8,372; 3,126; 1,497 | 8,126; 1,958; 1,302 | 6,336; 5,458; 4,341 | 25: missed |
| p99 age of saved counts, ms | 6,793; 6,660; 3,702 | 4,892; 2,438; 1,621 | 792; 1,067; 769 | 1,000: met in two |
| the leader's memory, GB | 4.1; 4.4; 4.7 | 3.6; 3.5; 3.5 | 3.5; 3.4; 3.5 | 4, after 15 minutes |
| leases that expired | 5,087; 19; 0 | 13,751; 0; 0 | 0; 13; 0 | 0: met in four |
| the load's own lag, p99, ms | 966; 521; 333 | 496; 449; 311 | 279; 245; 226 | |

A share above 100% comes from a status that was answered late. 14,889 coflows did not finish in the old commit's second run, and all did in the others.

In one profile through homes, the leader's 9.7 cores had 2.4 in jobs' calls, 0.46 in applying, 0.3 in the collector's workers, 0.1 in signing and 0.07 in snapshots. So applying costs twice what the replay says.
The whole leader was never run for 15 minutes. Its live heap was 1.15 GB before a burst and up to 2.3 in one, so with a full registry a burst may still take it past 4 GB.

We do not know why registration is slower through homes. The load itself ran late, and is a part of every figure.
Registrations stayed seconds behind while checkpoints, which go first, did not. In an earlier run commits took 25 to 150 ms. The log had room for 1,024 entries in flight, which allows 7,000 to 41,000 a second, and the burst needs 68,000.
It now has room for 6,144 small ones. That follows from arithmetic, and came after these runs.

## What was not built

- **A registry in partitions.** Admission, IDs and the ledger span all coflows, and a batch is a few hundred microseconds of work. Waking threads for it would cost more processor time, of which there is too much already.
- **Keeping checkpoints as bytes until they are read.** A new leader would first have to merge seconds of them, while leases run out.
- **Checkpoints that replace the last one** need no merge. We estimate three times the log's 17 MB a second.
- **Several commands in one entry of Raft.** We estimate 0.3 cores in all members.

## Wrong guesses

- We expected far more from decoding without garbage. A merge waits for memory: its coflow was last touched 200 ms before.
- The replay's first burst looked cheaper than its other seconds. It read its clock after writing each second, and so timed the wrong one.

A leader gives out 100 quotas a second. So 2,000 homes that start together take 20 s to get theirs, and register at the leader meanwhile.
