# Endings and counts, checked from outside

2027-01-09

A second reader, who wrote none of the code under test, recorded what clients sent and got back while nodes failed under load. It then checked the record against [each promise](../../docs/promises.md).
It found no wrong byte, no short clean end, and no `complete` that came early or without the job's word. It found three faults in counts, one in `forward`, one in elections, and two windows just above the floor.

## What ran

Three coordinators and six hosts ran as processes in network namespaces of one machine. The hosts were in two declared racks, had a pod each, and had ports of 30 or 50 Mbps. One host had a third of the flows, and one tenant two thirds of the jobs.
The jobs used only the binary, the agent's HTTP API, and the Go and Python clients. Each byte depends on its flow and offset, and the receiving program checks it.

| jobs | their variants |
| --- | --- |
| streams | named attempts that open up to 3 s after the seal, retries up to 4 s after the completion, `ConfirmExplicitly` |
| tunnels and claims under a ticket | `received`, `accept_broken`, both, neither, a second seal that adds the word, and a connection that runs on for 3 s |
| Go and Python blocks | sound ones, those that give up or leave a stream open, and servers that drop an upload or cut an answer short |
| shared names | two or three Go blocks and `forward --`, some slow to give their word and some failing |
| commands | `forward --`, and `send --` with `recv`, with commands that fail midway or at their end |
| others | endless flows, unclaimed connections, and coflows that are cancelled while they move |

The leader was killed, paused, cut off, or brought back with an empty or an old disk. All coordinators were killed or frozen, once for 75 s. Agents were killed, stopped, paused and wiped, also together with the leader or all coordinators. Hosts were cut off from the coordinators, their peers or both, and applications were killed.

| commit | load and faults | jobs | faults | breaches |
| --- | --- | ---: | ---: | --- |
| `eea5b5f8` | all jobs, no fault | 635 | 0 | none |
| `eea5b5f8` | all jobs, coordinators | 1,531 | 9 | OU1 6 times, OU2 once |
| `eea5b5f8` | all jobs, coordinators and agents | 1,498 | 19 | OU1 4 times |
| `eea5b5f8` | the same, with nothing in place | 1,440 | 15 | OU1 once, OU3 |
| `3f203bef` | cancels, no fault | 95 | 0 | OU2 10 times, once by 381 kB |
| `6d460989` | the same, after the fix | 133 | 0 | OU2 twice, by up to 6 kB |
| `6d460989` | all jobs and faults | 2,013 | 33 | OU2 twice |
| `9b22ee01` | jobs that never fail, cuts and failovers | 906 | 30 | OU1 12 times; `usage` lacked 848 kB |
| `9b22ee01` | the same | 523 | 23 | none |
| `9b22ee01` | blocks and commands, an outage of 75 s | 471 | 1 | none |
| `48173399` | jobs that never fail, cuts and failovers | 907 | 29 | none; `usage` was exact |
| `48173399` | the same jobs, coordinators | 1,322 | 12 | none; `usage` was exact |
| `051ab09a` | all jobs and faults | 2,010 | 29 | LT1 once, OU2 once |
| `86cd6878` | nothing in place, coordinators and agents | 1,469 | 12 | none |
| `4561cc73` | all jobs and faults | 1,249 | 19 | OU2 once |
| `56257132` | all jobs but unclaimed ones and cancels; cuts and failovers | 1,343 | 23 | none |
| `64bcb2ed` | all jobs and faults | 1,816 | 30 | `floor` twice |

The machine had a load average of 40 to 220 on 32 cores, and these runs had four of them. A check of time is void if a sleeping probe overslept by more than 100 ms within it, or in the second before.
**The checker noticed each of 24 faults that we planted in a record,** such as a completion 300 ms early, a word 1 s late, a named attempt that never ran, and a count or a bill that is off by one byte.

Three more runs are void. In one the harness started an agent twice. Two shared their cores at a load average of over 300, had no leader for a minute (OU4), and were judged before their jobs had ended.
Three reports in the runs above were the checker's own faults. It had dated an agent's death 250 ms late, expected a killed application to cancel its coflow, and expected a count to include an attempt that began after the completion.

## Breaches

| ID | what the record showed | now |
| --- | --- | --- |
| OU1 | A retry ran after its count had settled, while its receiver heard no leader. After the failover the count passed for exact without it, as with 331,350 of 662,700 bytes, and `usage` lacked it. A flagged count of a cut-off host had 8,288 of 96,421. | [Mended](../decisions/a-count-settles.md#reopening) in `48173399` |
| LT1 | The same, but the receiver's agent got SIGTERM 0.15 s after the retry. The count passed for exact with 3,862 of 7,717 bytes. | Open. Since `8a4f1456` the next agent flags the count, if its disk has the retry. |
| OU2 | A cancel in place dropped bytes that had been read from the count and `usage`. The count was flagged. | [Mostly mended](../bugs/counts/a-cancel-in-place-dropped-the-last-bytes.md). Counts still lacked 3 to 16 kB. |
| OU3 | A `forward --` that could not open its port left those who shared its name waiting. | [Mended](../bugs/clients/a-forward-that-never-ran-kept-others-waiting.md) |
| OU4 | On starved cores, three running members elected no leader for a minute. | [Open](../bugs/log/slow-handshakes-leave-no-leader.md) |

These cases are within what [the reference](../../docs/reference/coordinator-api.md#endings-during-an-outage) describes:

- Eight failed blocks or forwards were not cancelled, because their own agent was down. Six were Python's, which has no other way to the leader. One was Go's and one a `forward`, while no leader answered for 5 s. Their coflows stayed active, and so did the callers who shared a name with one. We did not wait for the idle time-out.
- One block that was told `delivered` lost its seal when its agent was wiped during an outage.
- One connection opened in an outage, under the ticket of a coflow that had been cancelled before its hosts heard of it. It moved 1.95 MB until the leader was back, and was then reset. The count stayed 0, and was flagged again. The record cannot show whether `usage` has those bytes.
- Over 200 of about 6,400 nameless registrations waited for over a second, one for 91 s. Those that we traced began in an outage, on a cut-off host, or just after an outage. The quota's slots would explain that, but a client cannot see them.

## Verdicts

The numbers are checks in the first 15 runs. **Held** covers only the part that is named.

| promise | verdict | evidence |
| --- | --- | --- |
| `exactly_once` | held | 1.1 million reads and 35,180 ends of streams |
| `complete_after_ack` | held | 25,342 directions of connections, 11,072 streams, 1,548 named attempts, 1,308 callers, and 3,494 coflows that had no word |
| `registration_durable` | held | 15,136 coflows and 275,844 answers. We checked each coflow's order of answers, and searched for no linearization. No power was cut. |
| `service_rollback` | **broken** by OU2, 3 kB in one coflow | Otherwise it held in 9,624 counts after a failover. None of 248,461 fell or exceeded what was sent. All 27,383 withheld counts said why. For 490 of those, whether a host was unheard is void. |
| `port_capacity` | held | New payload in place peaked at 103.7% of a port in 100 ms. With the agents' links, their framing and messages, it peaked at 109.6%, which says nothing of grants. |
| `floor` | **broken** twice in the last run | One ingress port took 52.3% and 52.4% in place, where 52% is allowed. That is about one packet too many, and the probes saw no stall. It looks like U30, but we did not trace it. In the other runs it was 51.3% at most. Single flows are unchecked. |
| `progress` | held | 14,598 coflows; the longest stall was 0.79 s, less any stall of the machine |
| `tenant_share` | held | 3,689 windows of 60 s, for endless flows only |
| `no_silent_drop` | held below the limits | Every ticket's coflow appeared. Queues and refusals are unchecked. |

| smaller promises | verdict |
| --- | --- |
| Streams: P1, P2, P3, P4, P5, P8, P16 | held |
| P9 | held for retries within 4 s of the completion |
| P13 | held for tickets in an outage |
| P14 | held for 607 files, but their syncs are unchecked |
| Endings: P15, P17, P18, P19, P21, P120, P140, P141, P142, P143 | held. No ending changed in 160,284 answers, and none of 1,067 directions that outlived a seal was cut off. |
| P141, P107 | RL1 needs a forgotten coflow, and these runs had none |
| P121 | held: no sound job failed unless one of its processes died |
| The registry: P22, P23, P25, P26, P27, P28, P29, P148 | held |
| P30, P31 | **broken** by OU4 on starved cores, and otherwise held |
| P37 | as `service_rollback` |
| Counts: P38, P39, P40, P101, P102 | held from `48173399` on, for coflows whose agents lived |
| P144, P149 | **broken** by LT1, and P149 also by OU2. No byte was billed twice. |
| P49 | **broken**, as `floor` |
| P42, P47, P50, P51, P53, P70, P71, P151 | held, as far as the table above says |
| P147 | undecided, as the slow registrations above |
| Connections: P55, P56, P57, P58, P67, P69, P107 | held |
| P66 | held without TLS, but for the cancel of a block whose own agent is down |
| P72 | held for the reset |
| P84 | held |
| P155, P157 | held for bytes, and for never ending as complete |
| All others | **unchecked.** Among them are admission, pools, idle time-outs, forgotten coflows, reboots, full disks, clocks, backups, upgrades, security, the engines and scale. |
