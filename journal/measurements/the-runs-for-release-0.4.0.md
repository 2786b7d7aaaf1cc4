# The runs for release 0.4.0

2027-01-10

All ran on one machine, on five cores that several of them shared. None showed a lost byte or a wrong ending. Each ran once, unless this entry says otherwise.
None had `1d7dffc5`, a later change to hosts that cannot fill their ports.

## Upgrading and installing

| run | commit | result |
| --- | --- | --- |
| `make test-upgrade`, from `9e688bcb` under a Spark job with its old jar, in place and through tunnels | `e609bcdd` | passed |
| `make test-install`, from a release's files and from a git URL | `e609bcdd` | passed |
| `make test-kubernetes`, routed and VXLAN | `3fcbf4ad`, as 0.4.0 | passed |
| `make test-upgrade` and `make test-install` again | `242e8e57`, as 0.4.0 | passed |

`make test-stress` was not run, since it needs 16 quiet cores. The Makefile's `RELEASED` still names `9e688bcb`, so that the upgrade to this release can be repeated. Raise it with the next change of the version.

## The soak

`make soak SEED=4001` passed in 56 minutes. We brought the checkout up to date between its halves. So Dask and Flink met none of that day's changes, and neither half met the mends of claims' counts from `1f5a84ec` on.

| commit | engine | results, in place; through tunnels | wrong or failed | coflows, all complete | faults in each run |
| --- | --- | --- | --- | --- | --- |
| `e609bcdd` | Dask | 200; 200 | 0 | 200; 200 | 501 to 732 |
| | Flink | 200; 200 | 0 | 200; 200 | |
| `042597a3` | Spark 3.5 | 267; 177 | 0 | 844; 563 | about 270 |
| | Spark 4.3 | 251; 168 | 0 | 790; 535 | about 270 |

On `239e8988`, which sets the version, there was time for 100 s of Spark 4.3 in place, with seed 4002. It passed, with 62 results, 194 coflows and 41 faults.

## What earlier releases stored

The stage `members` of CI opens the disks of `e726fda`, `70aa5d5f` and `9e688bcb`, and restores their backups and those of `089a240` and `8d5730e`. All passed.
It now also has the disks, the backup and the policy that `1f5a84ec` wrote, which has 0.4.0's formats. Those disks include a store of records, but only `TestAPinnedStoreOfVersion1Opens` compares records: they give way on a nearly full disk, and after a week.

**The first such sample found a bug.** Its log did not replay to the bytes of its backup. An ended coflow whose count is unsettled keeps no callers, and `Restore` took that for a snapshot of protocol 13, and made one up.
Nothing reads that caller, so no answer was wrong, but a member that had restarted wrote other snapshots than its peers. `748467be` mends it.

`TestMembersAgreeAndCoflowsOnlyMoveOn` should have found it, but never raises the protocol, so it checks only the replay of older logs. We ran a copy at protocol 14, with callers, the word, urgencies and counts that settle and reopen.
It passed 1,000 random histories after two of its rules had been adapted: an ended coflow's busiest port may rise with its count, and the planner may hear of a seal again when a caller adds its word. We did not add a random test on the last day. The next change to the registry should.

## Programs that follow the documents of `9e688bcb`

| what ran against `e609bcdd` | result |
| --- | --- |
| the README's first transfer, every command of api.md and operations.md, the Go client's examples, the Go block, the agent's calls by curl | They work. |
| the Python README's block, with today's package | It works. Its count was 0, and flagged as a lower bound. |
| that block with the old package; the old binary's commands | They are refused, with the remedy. |
| `wait` after a plain `forward`, or after a shared ticket's seal without `--received`; a connection with a ticket that has no entrance; a pipe into `send` | Each fails, with the remedy. |

Each refusal and failure has a row in the changelog. None of the 404 flags, 43 keys and 76 metrics of the old reference has gone, and no flag's default has changed. The examples of benchmarks were compared by their flags, and not run.
The old steps for Helm install three coordinators, and the chart's default is now five. The changelog named that only for an upgrade.

## Torture

These are simulated, by `shufflefair torture --scale 250 --seed SEED`. The seeds count up in five families: from 947000, 1947000, 3947000, 7947000 and 15947000 by streams, and from 948000 and so on in place.

| commit | transport | seeds | passed | failed | not finished |
| --- | --- | --- | --- | --- | --- |
| `e609bcdd` | streams | 300 | 296 | 3 | 3947042 |
| `3fcbf4ad` | in place | 62, of 300 wanted | 57 | 5 | those that ran when our time ended |

So the aim that 300 pass by streams is missed. No seed broke `exactly_once`, `complete_after_ack`, `registration_durable` or `no_silent_drop`.
We stopped 3947042 after 11 minutes of a core. It has 4,304 coflows behind uplinks of 10:1. Its stack showed a simulated time of about 5,700 s, but we do not know whether its coflows still moved. The next slowest took 5 minutes, and the mean was 28 s.

| seed | breach | what is known |
| --- | --- | --- |
| 7947044, by streams | `service_rollback`, 19 coflows | N30. In an outage of 351 s, hosts 1, 2 and 3 are wiped, rebooted or rewound, and host 0 freezes for good. Of 18 coflows, the missing bytes are exactly those of flows between two such hosts. The other has two such flows, which are long enough. |
| 7947006, by streams | `service_rollback`, by 50 and 75 kB | Probably N32. In an outage, a receiver reboots, and its sender's disk is wiped 31 ms later. Both coflows had a flow between those two, and lack under half a second of it. |
| 15948002, in place | `service_rollback`, 4 coflows | Probably N32. In an outage, a sender reboots and its receiver's disk is later wiped. Each coflow had a connection between them, which is larger than what it lacks. |
| 7948002, in place | `service_rollback`, by 1.1 of 479 MB | Probably N30 or N32. Three of the coflow's connections lost records at both ends in an outage. We did not match the bytes. |
| 15947031, by streams; 15948009, in place | `tenant_share`, 1.6 and 4.4 s | Both are behind undeclared uplinks, which looks like G83. Not traced. |
| 1948003 and 1948004, in place | `progress`, 1.055 s in each | Each has over 6,000 coflows at once. Not traced. |

Every one of those short counts was flagged as a lower bound.

To trace a count, we printed each flow of the coflow from the audit's `checkRollback`, and looked for flows whose sizes add up to what is missing. The audit checks coflows in parallel, so our first listing was interleaved, and seemed to blame sound hosts.
In all four seeds with such counts, the bytes moved while no leader ran. The audit charges them to a change of leader just after the outage.

## The scripts of real hosts

These scripts once showed bugs on real kernels, and are not in the repository. They ran against `3fcbf4ad`.

| script | result |
| --- | --- |
| the programs load, on Debian's Linux 6.1 and 6.12 under QEMU | Passed. We had no 6.6. |
| 300 clients overflow a backlog of 50 | Beside the soak the backlog never overflowed, so the run was void. On idle cores, with 130 SYN cookies, no fetch failed. |
| Spark with its own Netty and `userClassPathFirst` | Passed. |
| a block's fetch takes no longer from a server with threads | Passed, but see below. |
| the jars' check of the agent's port takes under 3 ms | **Failed, with 42 ms.** The check still reads the kernel's table of sockets. The jars now keep their connections, so they pay that once for each connection and not for each call, which the script cannot see. |
| a tenant's rate on a link of 100 Mbps, while nodes stop | 91 to 95 Mbps when enforcing, 37 with the server's agent stopped, 33 with no coordinator, and 98 to 100 after the off switch or `in-place remove`. |

**A block that reads an answer and gives no word takes 0.35 s.** The medians of 40 fetches of 20 kB were 341 to 388 ms, in two runs. With `confirm_received()` added they were 19 to 23 ms, and under `9e688bcb`'s rules they had been 24 to 53 ms.
Without the word, the coflow ends by the leader's verdict and not in its seal's commit. We did not divide that time further.
