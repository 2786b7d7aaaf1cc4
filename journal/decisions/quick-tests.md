# A quick test suite, and the long audits on the new core

2027-01-05

Status: current

`make test` took 30 minutes on two cores, half of it Spark. The aim was under 10, from a cold build cache, with no test dropped.
All runs are real processes on a shared machine with 32 cores. Those on two cores were pinned with `taskset`, at a raised priority.

## What goes where

Without the race detector and Spark, the tests took about 1,200 s of processor time, a third of it the simulator's. So leaving those two out was not enough.
A long test calls `testenv.Long`, which is Go's own `-short`. Build tags would hide such tests from a plain `go test` and from the linters, and a list of names in the Makefile would go stale.
CI runs the quick tests twice, but not needlessly: once without the race detector and once with it, since some faults of timing show only one way.

| `make test` on two cores, from a cold cache | load average | wall | processor |
| --- | --- | --- | --- |
| 37 tests marked long; an ordinary user with only Go | about 55 | 577 s | 720 s |
| 22 more marked, no second `vet`, one build of the audit's binary; root with every tool | over 100 | 687 s | 897 s |
| `9804d8a`, which also runs four tests at once; an ordinary user with only Go | about 30 | 403 s | 572 s |
| the same; root with every tool | about 30 | 442 s | 605 s |

Compiling and linting are the largest part, and vary most with the load: from 111 s to 325 s. We did not time it on a large machine.

No sleep was replaced. Outside virtual time, those that we read are polls, windows of measurement, the timing of faults, waits for a token to expire, or the documents' own deadlines, such as a second for a revocation. Waiting for the event would loosen the last kind.

## The long audits on real processes

`go test ./test/blackbox -long -strain`, with seed 1 and a slice of 10%, ran in full at `d382825`, four cases at a time. `-slice 0.4`, `-fast` and other seeds were not run.

| tests | result |
| --- | --- |
| 40 adversarial workloads | 38 passed. **`far-thousands` and `distant-thousands` failed,** by the product's fault: see below. |
| 28 slow hosts | 18 passed. **10 broke `tenant_share`** by 3 to 22 s, and one of those `progress` (1.07 s), while the load average was about 100. |
| `TestThousandsOfStreams` | **Broke `progress` once** (1.18 s), at the same load. |
| all the others, with the long `TestPromises` | Passed. |

None of the failed runs was void by the 5% rule, though 9 of the last 11 saw 10 or more stalls of the machine. To tell the machine from the scheduler, we ran the ten slow hosts again with the same binary
at a raised priority. All held, and saw no stall. So we suspect that the proxies were starved, which lengthens round trips where the harness cannot see it; we have not shown that.
`noisy-host,excused,h1` is the doubtful one: it failed with no stall seen, and at the raised priority was still 0.85 s short, of 1 s. At `8b2ceaa` it was not short at all, and `TestThousandsOfStreams` passed (0.60 s).

**3,000 flows did not drain in the 75 s allowed.** The port was full, so there was more to drain: their client had accepted 420 MB, against 250 MB on the old core. A coflow's flows now take turns, and one short turn earned a flow a window of 120 KB,
which its client then kept. On a slow port a window now grows only by what its flow has sent. The client holds 220 to 260 MB, and drains in 42 to 54 s.

The first runs with that mending were void or broke `progress` (1.35 s), with 25 to 121 stalls that were the harness's own: 3,000 resting readers contended for one channel every 10 ms. They now sleep instead.
Both cases then passed with no stall, `far-thousands` with little margin (0.94 s).
