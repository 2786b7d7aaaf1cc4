# The baseline

2027-01-04, with additions on 2027-01-05

Commit `c2366c4` is the first that does the main job from start to finish: three durable coordinators and an agent for each
host as separate processes, jobs that go through the public client, every byte checked, and the promises audited.
Later versions are measured against it, in [docs/performance.md](measurements.md).

Its first runs, emulated at scale 250, on 32 cores that others were using too. One run each, of `peak` with seed 1:

| hosts | small slowdown, p50 / p99 | mean CCT | register, p50 | complete, p50 | promises |
| --- | --- | --- | --- | --- | --- |
| 20 | 1.51 / 3.51 | 1,049 ms | 3.2 ms | 2.7 ms | held |
| 100 | 19.3 / 2,469 | 5,183 ms | 22.9 ms | 22.7 ms | `progress` void: the machine stalled for 30% of the time |

Every coflow finished, and every byte was right. What it had wrong:

- A commit took two syncs in a row, so registering and completing cost 6 ms between them: [commit-latency.md](../decisions/commit-latency.md).
- 100 hosts were more than the machine could wake: [wake-ups.md](../decisions/wake-ups.md).
- A race in the agents' handshake now and then held a flow for up to 10 s, and so broke `progress`: the same entry.

## Since then

Small p99 on `peak` with 100 hosts, emulated on an otherwise idle machine. The first two rows took turns, as did the second `ec45ebd` and `91480bb`.

| commit | seed 1 | 2 | 3 | stolen by the hypervisor |
| --- | --- | --- | --- | --- |
| the baseline, stopped after the last arrival | 1,262 | 272 | 129 | |
| `ec45ebd` | 14.1 | 5.04 | 5.66 | 17%, 4.8%, 3.2% |
| `97b4f0f` | 4.30 | | | 0.3% |
| `ec45ebd` | 4.98 | 4.00 | 3.63 | at most 0.6% |
| `91480bb` | 4.90 | 4.36 | 3.96 | at most 0.6% |

Much of the gain over the baseline is [in the test bed](../decisions/wake-ups.md), which it overloads. One build's p99 moves more with the stolen time than it does from build to build, so
only runs in turn can be compared. `91480bb` rescues a still coflow sooner, which cut the longest stall from 0.6 or 0.7 s to 0.4, and may be what cost it 0.3 on two seeds.
