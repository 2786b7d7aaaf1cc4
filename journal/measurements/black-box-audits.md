# Eight black-box audits

2027-01-04, with additions on 2027-01-05

This was a page of the documents, and grew by a section for each audit. [Auditing](../../docs/auditing.md) has the present method and the last result.

We wrote this audit ourselves, so it is no third party's opinion. It is black-box: it was made from the documents, the commands' help and the
client's `go doc`, without reading the implementation.
[A second one](#the-second-audit), after much of the system had been rewritten, extended it, and [the eighth](#the-eighth-audit) is the last on this page. [The ninth](an-audit-of-all-three-transports.md) has an entry of its own.
Its harness, [test/blackbox](../../test/blackbox), imports only the public client, Porcupine and the standard library. It shares
nothing with `shufflefair audit` or the load generator, and does not use what the agents record about themselves.

```text
go test ./test/blackbox                              # the short form: a minute, on two cores
go test ./test/blackbox -count=1 -v -long -seed 1    # the long form: four minutes
```

`-fast` gives it ports of 4 Gbps, on which clients share memory with their agents. `-slice 0.4` changes the slice, and `-keep DIR` keeps the nodes' logs. A seed fixes the faults and what the jobs draw, not the timing.

## What a run does

It builds the binary, and starts three coordinators and six agents with ports of 20 Mbps (scale 1,250), each a process of its
own. Every connection between nodes passes through a proxy that can hold it back in either direction, damage it or break it.

Five tenants load the cluster. Two run twelve giants, nearly all into one host, which a third keeps full of small shuffles. The fourth has
waves, empty flows, slow readers, late confirmations, senders and receivers that give up and retry, a coflow that opens flows all
the time, jobs that seal and wait in one call, and races of registrations, seals and cancels, some of them cut short. The fifth floods with ten times what the cluster
admits. Each byte depends on its coflow, flow, attempt and offset, and its receiver compares it.

A long run has 35 faults of 23 kinds, mostly in pairs, so that an agent often dies with the leader:

| | |
| --- | --- |
| the leader | killed, stopped, paused, wiped, rewound; cut off from everyone, from the other members alone, or in one direction |
| a follower | rewound; also while the leader is paused and the third member is behind |
| all coordinators | paused, killed, killed with one disk wiped; **killed for 70 s**; and killed once more before every name is looked up |
| an agent | killed, stopped, paused, wiped, rewound; cut off from the coordinators, its peers or both; frames lost or damaged on the way |

The short form has five hosts of 10 Mbps and ten faults. It is too short for `tenant_share`.

## The nine promises

| promise | how it is checked | what cannot be seen from outside |
| --- | --- | --- |
| `exactly_once` | Every byte is compared. A clean end needs all of them, a sender's success must come after the receiver's last read, and neither end may hang 5 s after the other has failed. | An end that hangs behind a faulty agent or path, or before the first byte, is given up after those 5 s without blame. |
| `complete_after_ack` | The first `complete` must follow a seal and each flow's last read or `Confirm`. It never reverts, every coflow ends, and a failure has a reason. | Whether a file is really synced. |
| `registration_durable` | Porcupine, on each name's calls. A change that failed may take effect at any later time. No two names share an ID. | Power loss: a killed process keeps its unsynced writes. Five members were not tried. |
| `service_rollback` | Each coflow's first answer after a leader's fall, against its receivers' reads. No count falls, or exceeds what was written. | |
| `port_capacity` | Bytes that were both written and read inside a window must have passed both gates inside it, whatever the buffers hold. They are summed by port over 100 ms, 1 s and 10 s, starting every 10 ms. | Grants. Bytes written before a window began are left out, so a brief excess can pass. |
| `floor` | The same sums, by port and by flow, from 2.1 s after a host's last possible lease. | As above, and more so, since buffers are large beside the floor: a burst of 100 ms could be several times the limit and pass. The 10 s windows are the telling ones. |
| `progress` | The time for which a coflow had bytes written and unread, with its receiver reading, and got none; in steps of 10 ms. | Paths with long round trips were not tried. |
| `tenant_share` | The entitlement is integrated flow by flow in steps of 10 ms, and compared with the reads of every sliding minute on every port. | The same. |
| `no_silent_drop` | Every registration has an answer or a visible failure; a refusal has a reason and a time; only the flooder is refused; whatever was queued is admitted or ends with a reason. | That memory stays bounded. |

Time under a fault of a flow's own agents or path, and the second after it, is excused as [the guarantees](guarantees-and-their-evidence.md#fairness) say. So is
a stall of over 100 ms, as seen by a probe that only sleeps.

**Every check can fire.** `TestEveryCheckFires` plants 33 violations in a record, and 7 near misses that must pass. The checks of rates also
catch a real cluster that is changed behind their back with `-sabotage`:

| `-sabotage` | what fired |
| --- | --- |
| `"host set h0 --capacity 13Mbps"` | `port_capacity`: 117% in 100 ms |
| `"settings --policy aalo --lease 60s"` | `progress`: a stall of 19 s. `floor`: 428% of a flow's limit |
| `"settings --slice 0.01"`, with `-long` | `tenant_share`: 41 s short |

## What else the documents promise

| where | promise | checked |
| --- | --- | --- |
| client, operations | A broken link or a restarted agent only delays a flow. | in every run (`flows_resume`); and with an agent down for 57 s |
| guarantees | A host that only the coordinators have lost keeps its coflows. A host that never returns fails them, with a reason, and its peers get an error. | with a cut of 80 s; with a host killed for good |
| runbook | Registered coflows open flows without coordinators. A cluster comes back by itself, and a wiped or rewound member catches up. | in every run |
| api | A count never falls, and a complete coflow shows all that was delivered, for good. | in every run (`service_counts`); see the findings |
| api | A state never goes back; one name is one coflow; the same seal succeeds and another conflicts; a cancel leaves an ending alone; a cut-off leader gives no stale answer. | in Porcupine's model |
| api | An idle coflow fails as abandoned. | in every run |
| api, security | A guessed token is denied; another tenant's coflow is not found; a damaged ticket is refused; a name has at most 256 bytes; a draining host cannot be stated. | `TestDocumentedRefusals` |
| client | An unknown host, a repeated attempt, a flow outside the seal and an ended coflow each have their error. | the same |
| api | A seal's bounds are as stated; a coflow with too many flows fails with a reason, and alone. | the same; `TestACoflowWithTooManyFlowsFailsAlone` |
| client | `SealAndWait` is a seal, and returns only at the coflow's end, through any failover. | in every run |
| architecture | A flow resumes at the exact byte after a damaged frame, also in shared memory. | in every run; `TestSharedMemoryCarriesFlowsThroughDamage` |
| security | A tenant that writes to shared memory, or mauls its file, harms neither the agent nor another tenant. | `TestVandalsInSharedMemoryHarmOnlyThemselves` |
| README | Bytes arrive once; no port exceeds 105%; every shuffle moves and every tenant gets its share, even with all coordinators gone. | the nine promises |
| operations | One invalid value changes nothing, and exits 2. | the same |
| `recv`, `send` | A file appears whole or not at all, and `send` succeeds only once it is there. | `TestAFileAppearsWholeOrNotAtAll` |
| tunnels | Bytes arrive once and in order; a broken link breaks nothing; a killed agent gives a reset, never a short and clean end; the port comes back. | `TestATunnelEndsWholeOrWithAReset` |
| operations | `init`, `doctor` and `settings` set up a working cluster. A changed capacity, slice, lease or policy takes effect. | every run; the sabotage above |

These were **not checked**:

| where | promise | why |
| --- | --- | --- |
| security | Impostors, oversized messages, slow clients and floods of connections are refused; logs hold no secret; payload can be encrypted. | Most need the private protocols. |
| security, operations | Tokens are revoked at once; hosts join and are removed; certificates renew; the authority is replaced with no downtime. | not attempted |
| runbook | Members are added, removed and replaced; backup, restore and recovery. | not attempted |
| runbook | A full or slow disk loses nothing. | It needs root. |
| api | Queues are first in, first out, and room goes by weight; the other limits; retention; `continues`; gRPC and curl; `Listen`. | not attempted |
| tunnels | Only the owner may connect; only listed ports are dialled; no request arrives twice; half-close; the HTTP API. | not attempted |
| operations | `explain`, the dashboard, metrics and alerts; mixed releases; Spark; what is in `deploy/`. | not attempted |
| architecture, benchmarks | The order among coflows, and every figure of speed. | They are not guarantees, and need a quiet machine. |

## Results

Five long runs of commit `6b7a564`: seeds 1, 2 and 4 with the default slice, seed 3 with 40% and seed 5 with 1%. They were real
processes on loopback, side by side on a shared machine with 32 cores and a load average near 70. Together they lasted 953 s
and held 165 faults. The probe saw no stall. Coflows were backlogged for 12,624 s, and excused for 3,537 s more.

| promise | checked | violations | worst |
| --- | --- | --- | --- |
| `exactly_once` | 15,413 flows, 3.9 GB | 0 | |
| `complete_after_ack` | 8,897 coflows | 0 | |
| `registration_durable` | 134,205 calls, 1,599 of them changes in doubt | 0 | |
| `service_rollback` | 1,360 first answers | 0 | 0.49 s, of 1 s |
| `port_capacity` | 3.4 million windows | 0 | 98.5%, of 105% |
| `floor` | 1.2 million windows | 0 | 93% of a port's limit, and 89% of a flow's |
| `progress` | 5,979 coflows | 0 | 0.71 s, of 1 s |
| `tenant_share` | 1.8 million windows | 0 | 0.04 s short, of 1 s |
| `no_silent_drop` | 43,903 registrations: 32,922 refused, 952 queued | 0 | |

Every other check passed too. Nine long runs of earlier commits broke none of the nine promises either. Among them, the fullest
port was at 100.7%, and the largest shortfall of a share, where it was noted, 0.17 s.

## Findings

1. **A complete coflow could show too few bytes, for ever**, although the API said that it shows all. One showed 0 of 39,417. It
   seems that a sender's word could complete a coflow before the receiver had reported its count. It took a failover; or, after a
   first repair, an outage from which the two agents came back over 0.5 s apart. Both are mended (`-long -seed 1` showed both).
   That left a receiving agent that is restarted, paused or cut off from the coordinators, whose flows `service_counts` exempted.
   Acknowledgements now [carry their flows' sizes](../../docs/api.md#service-counts), and the exemption is gone.
2. **A running majority is not always enough.** Kill one of three coordinators and restart another: two run, and there is no leader
   until the third returns, so no coflow ends. This is the price of guarding against old disks, and the runbook said so, but
   `complete_after_ack` promised otherwise. [The guarantees](guarantees-and-their-evidence.md#complete_after_ack) now state the assumption.
3. **The idle time-out was described wrongly.** The client, the protocol's comments and `settings --help` said that it counts time with no
   open flow. A coflow whose open flow is silent fails too, as the API's page said. The others now agree with it.
4. The API's page named a draining host as the only other cause of a refusal, and the runbook another. It now lists both.

## Repeated after the last fixes

The long form was run again on the code of `91480bb`, with seeds 21 and 22: 66 faults, 5,929 flows and 54,228 calls, and no violation of any check. The worst figures were
0.47 s rolled back, 99.4% of a port in 100 ms, a stall of 0.40 s, and 0.07 s of a share short. One change to the system followed, which makes no difference at the default slice.

Since the first audit its model of the registry has changed in one way. A client repeats a registration or a seal whose answer was lost, and the repeat's answer shows the
coflow as it is by then. So such a call may now take effect before the moment that its answer shows, though still within the call.

## The second audit

The planner, leases, the path of a call, the path between client and agent, and final counts were rewritten after the runs above. The second audit was also made by someone
who wrote none of the system, but who did read its code, to know what the harness missed. The harness still uses only the binary and the public client, and what the kernel shows any client.

All runs are of commit `2e6aefe`, with the default slice and seeds that had not been used. They were real processes on loopback, up to four at once on a shared machine with 32 cores
and a load average near 15. No probe saw a stall. **No check found a violation.**

```text
go test ./test/blackbox -count=1 -v -long -seed 7101                           # and 7102, 7103
go test ./test/blackbox -count=1 -v -long -fast -run TestPromises -seed 7104   # and 7105, 7106
```

| checked; worst | 20 Mbps: 609 s, 105 faults | 4 Gbps: 578 s, 105 faults |
| --- | --- | --- |
| `exactly_once` | 29,153 flows, 2.8 GB; 179 bytes damaged on the way | 30,009 flows, 531 GB; 208 damaged |
| `complete_after_ack` | 15,436 coflows; 9,510 answers to `SealAndWait` | 15,290; 9,255 |
| `registration_durable` | 121,877 calls | 119,395 |
| `service_rollback` | 816 first answers; 0.46 s | 769; 0.49 s |
| final counts that had to be exact | 10,680, of which 1,754 met a fault | 10,465 and 1,532 |
| `port_capacity` | 2.2 million windows; 100.5% | 2.0 million; 99.9% |
| `floor` | 0.7 million windows; 89% of a port's limit, 93% of a flow's | 0.7 million; 95% and 91% |
| `progress` | 13,614 coflows; 0.40 s | 13,530; 0.40 s |
| `tenant_share` | 1.2 million windows; 0.10 s short | 1.1 million; 0.07 s |
| `no_silent_drop` | 38,235 registrations | 38,016 |

The system's own audit, which also sees grants and has faults of disks, found all nine held in six runs with 316 faults and 861 GB. At worst 0.43 s was rolled back, a port was granted
104.9%, a coflow stalled for 0.61 s, and a share was 0.015 s short.

```text
shufflefair workload KIND --hosts HOSTS --length 70s --seed SEED > w
shufflefair bench run w --scale SCALE --faults random --seed SEED
```

| ports | `SCALE` | `KIND`, `HOSTS` and `SEED` |
| --- | --- | --- |
| 100 Mbps | 250 | `peak` 20 7111; `greedy` 20 7112; `squeeze` 6 7113 |
| 5 Gbps | 5 | `peak` 6 7114; `squeeze` 4 7115 |
| 25 Gbps | 1 | `peak` 4 7116 |

### What a hostile tenant could do

These were tried before the runs above. The first two need the private protocol of the agent's socket, so they are not in the harness.

1. **It could make an agent grow without bound, and slow its neighbours.** An agent keeps each finished flow until its coflow ends, and a tenant may confirm one flow in any number
   of attempts. The reports of them then displaced each other, and each gap called for all of them again. At 2 million, the agent held 500 MB, and another tenant's transfer of 100 KB took up to 1.2 s
   instead of 10 ms. Both are mended: a tenant's are bounded, and a backlog of them is paced. The same flood now leaves the agent at 220 MB, after a peak of 400 MB, and that transfer
   under 0.1 s. Until the bound is reached, completions on that host can still come 0.7 s late. *Since mended: [81 MB and 0.11 s](../decisions/the-final-count.md#bounds), measured by the authors.*
2. **It can falsify its own final count.** Twenty confirmations of flows that never were gave a complete coflow of 4.6 EB. The coordinators took it, also through a restart, and a coflow that continued it inherited
   nothing. *Since mended with [receipts](../decisions/the-final-count.md#receipts), and tested by the authors.*
3. **Spoiling its frames gains it nothing.** Each is charged at both gates. In virtual time, a coflow that had seven sendings of every eight spoilt got 32 MB through instead of 654,
   and its neighbour 975 MB instead of 596.
4. **It could not crash an agent through shared memory**, by shrinking the file, punching holes, sealing it or writing anywhere in it. A kernel that refuses a page could, which was not tried.

Also not checked: what the tables above leave out; a slice other than 10%; encrypted payload on fast ports; more than 20 hosts, and so the slower reports that begin at 800;
a coflow of 16 million flows; and a flood of aborted flows, whose cost in memory is known only from reading.

## Repeated on the last code

A third person, who also wrote none of the system, repeated the long form at commit `9dd5f6b`: with the unused seeds 8301 and 8302, and with `-fast -run TestPromises` and 8303. Each ran once, all three
side by side on the shared machine, at a load average of up to about 50. **No check found a violation** in 105 faults, 29,445 flows, 159 GB and 121,302 calls, and no probe saw a stall. The worst figures were
0.52 s rolled back, 100.1% of a port in 100 ms, 95% of the floor's limit, a stall of 0.40 s, and 0.04 s of a share short.

Two tests of shared memory were made stricter first. They would have passed if a bystander's coflow had failed with a reason, and the vandals' also if it had found no file to maul.

## The fourth audit

This followed receipts, the agent's stock of buffers, the brake and the leader's new bounds. Its author had written none of the system, read the changes, and then mended findings 1 to 3.
The runs are of commit `5392316`, which has those repairs: real processes on loopback, on a shared machine with 32 cores and a load average of 30 to 110. `-strain` adds the new attacks to `-long`.

| `go test ./test/blackbox -count=1 -v -long` and | what it does | result |
| --- | --- | --- |
| `-seed 9401` to `9403`, and each with `-fast -run TestPromises` | 210 faults, 51,206 flows, 323 GB, 223,490 calls | No violation. At worst 0.48 s rolled back, 99.1% of a port, 95% of the floor's limit, a stall of 0.68 s, 0.04 s of a share short. |
| `-strain -run Thousands -seed 9412`, and `-fast -seed 9415` | 3,000 busy streams from one host, at 1 and 4 Gbps, through 24 faults | No violation in 113 GB. A stall of 0.65 s. |
| `-strain -run SlowHosts -seed 9411`, and `-slice 0.4 -seed 9414` | For 80 s, half of it at the floor, one host is 8, 40 or 300 ms away, or runs in fits. | All held over the delays, with a stall of **0.98 s** at 300 ms. Fits: finding 2. |
| `-strain -run 'LongSeals\|ATenantWith'` | 400 seals of 4,096 ranges through restarts; 9.6 million scattered flows of one tenant | Another tenant's shuffle took under 0.1 s. Two of twelve coflows failed, as the bound says, and no one else's. |

A receipt that was forged, repeated, or shown for another flow, size or coflow added nothing to a count. That needs the private protocol, so it is in `TestAFinalCountIsWhatWasDelivered`.

1. **An agent's lost disk made honest final counts too low.** All six runs failed `service_counts` at `a9281a7`, with 60 coflows between them, because the secret of receipts was on that disk.
   It now follows from the host's key (`TestReceiptsOutliveTheirAgent`), and the same seeds pass.
2. **A sender that runs in fits took part of the others' share**, as it had before these changes. Stopped for 45 ms of every 50, it left a tenant on a healthy host 12 s of its share short:
   each prompt round trip cleared it of being slow. Waiting for 150 ms without a late one mended that run, but stops of 25 ms in every 100 (`pinch-agent`) still cost 1.4 s, and with a slice of 40% the two cost 3 to 7 s.
   Since `d820fa0` such a host tells its peers instead, and both pass at both slices. **It is not wholly mended**: [other fits](#the-fifth-audit) still break the promise.
3. **The probe of paths had become more lenient** when it was made to ping less. In virtual time it excused more than before in 855 of 3,250 mixtures of pauses, loss and delay: 4.5 s of a minute, instead of none, for a queue
   that grew by a second each second. Now it excuses more in none of them, each averaged over 12 draws. A peer 300 ms away gets 111 pings a minute, where it first got 1,202. The price is that at most 2 s of a silence are excused.
4. **Long seals reach an agent slowly**, one to a lease: the last of 400 took 68 to 140 s. Until then a flow outside such a seal is not refused. Short seals and completions do not wait. They have since been given extra leases, and the last took 11 s.

Still not checked: what the earlier tables leave out, and a link that carries less than its configured capacity.

## The fifth audit

This repeated the fourth on commit `d820fa0`, with new seeds, on the same machine with a load average of over 40. Its author had written none of the system, and mended nothing.

| `go test ./test/blackbox -count=1 -v -long` and | result |
| --- | --- |
| `-seed 9501` to `9503`, and each with `-fast -run TestPromises` | 210 faults, 46,811 flows, 288 GB. **`-seed 9503` failed `service_counts`** (finding 1), and the other five passed. At worst 0.53 s rolled back, 97.2% of a port, 90% of the floor's limit, a stall of 0.59 s, 0.05 s of a share short. |
| `-strain -run SlowHosts -seed 9511`, and `-slice 0.4 -seed 9514` | All 20 cases passed, and no share was short. A stall of 0.93 s at 300 ms. |
| `-strain -run Thousands -seed 9512` | No violation in 15 GB. A stall of 0.91 s. |

1. **A count can be a few frames too high after a receiving agent is killed.** Two coflows showed 2,500 bytes more than their senders had written, which `service_rollback` forbids. Their data was right.
   An agent counts a frame when it arrives, may hold it for 5 ms before its client gets it, and can report in between. If it dies then, its successor fetches the frame and counts it again.
   Killing `h0` 124 times did this to four coflows, by up to 5,000 bytes, and to five at `7a3baab`, by up to 10,000. A copy of the agent that holds nothing back had none in 248 kills. **Narrowed in `252e667`, and closed later**: [see below](#after-the-mend).
2. **Some fits still break `tenant_share`.** A host knows that it runs in fits only from stops of 10 ms or more, at most 300 ms apart. These were tried on `h1` with seed 9521, by adding them to `strains`. The figures are seconds of a share short, of 1 allowed.
   **The first row is [mended in `252e667`](#after-the-mend). The other two are not**, and were not run again by the auditor. They are now `choke-agent` and `noisy-host`, and [were mended later](../decisions/who-is-at-fault.md). `noisy-host` now takes the agent's core instead of pausing it.

   | `h1` is stopped for | who fell short | slice of 10% | slice of 40% | before `d820fa0` |
   | --- | --- | --- | --- | --- |
   | 200 ms of every 550 | a tenant on a healthy host | **5.3** | **13.4** | 8.3 and 11.2 |
   | 8 ms of every 10 | the same | 0 | **5.6** | 10.1 at 40% |
   | 20 ms of every 200, not excused | a tenant on `h1` | 0 | **4.8**; 0 with seed 9522 | 0 with both seeds at 40% |

   The last row stands for a noisy machine, whose short stalls the promise does not excuse. It may be the price of the change: such a host's flows are now paid after the others', which at the floor can take 44% of a port out of 50%.

The changes to the checks since `7a3baab` were read too. `slowsData` excuses what the promise does: the share of a slow host's own flows, during the fault and for a second after, and never `progress`.
`TestEveryCheckFires` now has cases for it. The probe of paths still excuses only a silence of over 100 ms.

### After the mend

Someone who had written none of the system repeated this on `252e667`, on the same shared machine. Each run was made once, and all passed.

| `go test ./test/blackbox -count=1 -v -long` and | result |
| --- | --- |
| `-seed 9503`, `-seed 9601`, and `-fast -run TestPromises -seed 9602` | 105 faults, 26,783 flows, 127 GB. At worst 0.47 s rolled back, 99.7% of a port, 89% of the floor's limit, a stall of 0.51 s, and no share short. |
| `-strain -run 'KeepsBeingKilled\|SlowHosts/(jolt\|kill\|pinch)' -seed 9603` | Seven cases, with no count too high and no share short. `jolt` is the first row of finding 2. |
| `-strain -run SlowHosts/jolt -slice 0.4 -seed 9604` | No share was short. |
| `-strain -fast -run SlowHosts/kill-again,h0 -seed 9605` | No count was too high in 32 GB. |

The commit's new cases can fail: with its changes to the agent and the host undone, seed 9603 had three counts too high, by up to 6,250 bytes, and `jolt` on `h1` left a share 9.2 s short. It loosens no check.

**The window of finding 1 is narrower, but still there.** An agent now calls `sock.Conn.Flush` on its clients before it reports, and that only starts a write. The report can still leave first
if the client's socket is full, if over 96 KiB are queued, or if another goroutine is writing to that client. A kill just then would count those bytes twice. This was found by reading, and no run showed it.
It has since been [closed](../decisions/the-final-count.md#counting-a-byte-once).

## The sixth audit

This followed debts by tenant, rescues by coflow and the new count of bytes. Its author had written none of the system, read the changes, and mended nothing. It began at `5a9a183`, and the
authors mended as it went. The runs are real processes on loopback, on 16 cores of a shared machine with a load average of 35 to 105. No run was void for stalls.

It added `TestSieges`, 25 cases of 85 s. Three tenants fill both ports of one host with small coflows, at 40 Mbps, while a victim whose coflow has sunk has up to 3,000 flows, readers that rest,
sip or take turns, flows that come and go or are given up, tunnels, restarts, or a slow or distant host. It also played 721 random workloads of that kind in the simulator, at 100 Mbps on 4 to 12 hosts. Their generator is not kept.

### What it found

Figures are seconds, of 1 allowed: a stall for `progress`, and of a share short for `tenant_share`.

| promise | case | at `5e3081c` | when found | at `db3d47d` |
| --- | --- | --- | --- | --- |
| `tenant_share` | `resting-few`: seven readers rest with room, and one reads. Unread bytes paid the debt. | 51 | **49** | 0.09 |
| `tenant_share` | The same in `resting-in`, `-out`, `-restarts`, `-tenant` and `distant-thousands`. | not run | **37, 34, 18, 3.5, 1.4** | 0.15 at most |
| `tenant_share` | `sipping`: 19 of 20 readers take a byte every 80 ms. | not run | **21**, and 18 after the first mend | 0.09 |
| `tenant_share` | `impatient`: flows are given up after 250 ms, and took their debt with them. | 53, and a stall of 69 | **26** | 0 |
| both | `tunnels-resting`: a write to a resting program's socket passed for a read. | 0.45 and 56 | **7.4 and 56** | 0.58 and 0 |
| `progress` | `distant`, `distant-out` and `SlowHosts/delay-300ms,h0`: a path of 300 ms. | 1.0 in `distant` | **1.3** in each | 0.85 |
| `progress` | Simulated: 400 coflows of ten flows, on paths of 40 to 200 ms. | 0.57 | **1.2** | 0.66 |
| `progress` | Simulated: 3,800 coflows, and their sender at the floor. A rescue's credit went back after 3 ms. | 0.55 | **1.1**; 1.5 with a slice of 1% | 0.44 |
| `progress` | Simulated, twice: a slice of 40%, on paths of 8 to 40 ms. A flow whose credit for the slice kept going back was never rescued. | 0.47 | **1.2 and 1.9** | 0.60 |
| `tenant_share` | Simulated: a crowd comes to the far port in step with its reviews, so it always told its lowest due. Real reviews drift, and `metronome` did not show it. | 0 | **29** | 0 |
| `service_rollback` | `ReadAfterARestart/alone`: bytes are read 5 s after their agent's restart, and the leader falls 5 s later. | 105,000 of 160,000 bytes | **132,500** | all |

**Three were still open at `6231e90`, and the third still is:**

1. **`service_rollback`, beside an aborted flow.** `-long -run ReadAfterARestart/hidden` failed both of its runs, the last at `db3d47d`, with 301,250 of 360,000 bytes. It was mended in `e12217c`, and passes at `c67f9b9`.
2. **`tenant_share`, with a slice of 40% and paths of 2, 6 and exactly 10 ms.** One simulated run was 2.3 s short, and 0.09 s at `5e3081c`. It has been mended: at `fe8c0bc` the same run is 0.15 s short.
3. **A flood aimed at a slow host.** With thousands of coflows waiting there, at `5a9a183` 14 of 15 simulated runs broke `progress`, seven of eight even at `--slow-hosts 0.8`, with stalls of up to 6 s. Most broke `tenant_share` too. Five of those stalled for 20 to 68 s at `5e3081c`. [It has since grown worse again](#repeated-at-fe8c0bc).

### The runs

| commit | `go test ./test/blackbox -count=1 -v -long` and | result |
| --- | --- | --- |
| `5a9a183` | `-seed 9701`; `-run TestPromises` with `-slice 0.4 -seed 9702` and `-fast -seed 9703` | No violation in 105 faults, 28,611 flows and 175 GB. At worst 0.50 s rolled back, 99.1% of a port, 96% of the floor's limit, a stall of 0.60 s, 0.09 s of a share short. |
| | `-strain -run 'SlowHosts\|KeepsBeingKilled' -seed 9704` | 22 of 23 passed, and `delay-300ms,h0` failed. |
| up to `765b0c3` | single cases of `-strain -run Sieges`, with seeds 9711 to 9718 | The failures above. Three cases passed at each of the slices 1% and 40%, and `resting-in` with `-fast`. |
| `8a58da5` | `-strain -run Sieges -seed 9731`; `-run TestPromises -seed 9732` | `sipping` and `metronome` failed, and the rest passed. |
| `db3d47d` | `-strain -run Sieges -seed 9741` | All 25 passed. A stall of 0.85 s, and 0.15 s of a share short. |
| | `-run TestPromises`, with `-seed 9742` and `-fast -seed 9745`; `-strain -run Thousands -seed 9743` | No violation. A stall of 0.60 s, and 0.02 s of a share short. |
| | six cases of `-strain -run SlowHosts -slice 0.4 -seed 9744` | All passed. A stall of 0.76 s. |
| `6231e90` | 16 cases of `-strain -run Sieges -seed 9751`; `-run TestPromises -seed 9752`; the short form | All passed. A stall of 0.85 s, and 0.16 s of a share short. |
| `c67f9b9` | `-strain -run 'ReadAfterARestart\|KeepsBeingKilled\|TestPromises' -seed 9761` | All passed. At worst 0.47 s rolled back, and no count too high. |

`metronome` failed by its own fault: on the loaded machine its victim overran its queue, and was rightly refused. It now keeps to 32 crowds at once. The first nine sieges were also marked as no evidence for
`floor` and `service_rollback`, which they are not about. Nine runs were spoilt by the auditor and say nothing: six at `5e3081c`, with no source or the wrong client, seeds 9705 and 9706, stopped for the same mismatch, and one whose socket's path was too long.
In 17 simulated runs, all with `--round-trip 8ms`, the flood had not drained when the simulator gave up, though every promise held.

Nothing was run on more than one machine, and the sieges of tunnels had no restarts.

### Repeated at `fe8c0bc`

Again by someone who had written none of the system, on 20 cores of the shared machine. **No run on real processes broke a promise, and none was void for stalls. The simulated flood at a slow host still breaks two.**
Two sieges are new, for the way a debt is now spread. The victim keeps 600 flows open, of 100 bytes each in `swarm`, and with writers of 200 bytes every 250 ms in `drips`.

| `go test ./test/blackbox -count=1 -v -long` and | passed | longest stall | share short |
| --- | --- | --- | --- |
| `-run TestPromises`, with `-seed 9952`, `-slice 0.4 -seed 9955` and `-fast -seed 9958` | 3 of 3 | 0.59 s | 0.25 s |
| `-strain -run Sieges -seed 9951` | 27 of 27 | 0.84 s | 0.08 s |
| `-strain -run Sieges -slice 0.4 -seed 9954` | 27 of 27 | 0.85 s | 0.06 s |
| `-strain -run Sieges/swarm -seed 9961`; `swarm`, `fan-out`, `in-turn-out` with `-slice 0.4 -seed 9962`; `metronome` with `-seed 9962` | 5 of 5 | 0.42 s | 0 |
| `-strain -run Sieges/drips -fast -seed 9965` | 1 of 1 | 0.40 s | 0.37 s |
| `-strain -run SlowHosts -seed 9956` | 24 of 24 | 0.84 s | 0 |
| `-strain -run 'SlowHosts\|OnlyANoisy' -slice 0.4 -seed 9957` | 25 of 25 | **0.95 s**, on a path of 300 ms | 0.01 s |
| `-strain -run 'KeepsBeingKilled\|ReadAfterARestart\|OnlyANoisy' -seed 9953` | 6 of 6 | 0.42 s | 0 |
| `-strain -run 'Thousands\|LongSeals' -seed 9959` | 2 of 2 | 0.59 s | 0 |
| `-skip 'TestPromises\|ReadAfterARestart' -seed 9963` | all | | |
| `-strain -run TestATenantWithTooManyFlows -seed 9964` | 1 of 1 | | |

`TestPromises` had 105 faults, 30,868 flows and 208 GB. At worst it rolled back 0.50 s, used 100.0% of a port, and 96% of the floor's limit. Thirteen sieges of seed 9951 saw 10 to 23 stalls of the machine, while the auditor was compiling.
With seeds 9951 and 9954 the flows of `swarm` still had 500 bytes. Neither new siege fails at `39a654c`, before the debt was spread by bytes, though `swarm` is then 0.62 s short.
The five runs of the fourth row first failed as they started, because the disk was full, and were repeated with the same seeds. Nothing else was run with `-fast`.

**The flood**, simulated with `--scale 250 --slice 0.4 --slow-hosts 0.8`, on 4 or 8 hosts. Each cell gives the longest stall and the share short, in seconds, of 1 allowed. The first row grew worse with `39a654c`.

| workload, and `--seed` | `5e3081c` | `07405fa` | `39a654c` | `fe8c0bc` |
| --- | --- | --- | --- | --- |
| 4,016 coflows, 10411 | 20 and 60 | 6.1 and 28 | 11 and 55 | **11 and 56** |
| the same, 9951 | | 5.9 and 29 | | **15 and 57** |
| another, with random faults, 10415 | | 5.5 and 54 | | **7.9 and 56** |
| a third, also with `--chaos --round-trip 1ms`, 10413 | | 6.2 and 1.7 | | **21 and 42** |

**Tests that had been changed** were checked for being as strict as before.

| test | verdict |
| --- | --- |
| `TestSmallShufflesPassLargeOnesOnHostsThatAreSlowerThanTheirPorts`, now a mean of 16 seeds | **Weaker, and tightened.** It gives 14.8, 15.9 at `5e3081c`, and 35.9 without the brake. A brake that bears three times the queue failed the old test, at 20.5, and passed this one, at 17.4. The limit is now 17, not 18. |
| `TestAReaderThatReportsNoReadsEarnsNoMoreRescues` | **Weaker, and tightened.** Two planted bugs that it used to catch passed the whole package: rescues of a flow whose bytes wait unread, and a sender that shows no stall. It now also has the sender mind the flows, and catches both. |
| `metronome`'s 32 crowds | As strict. When we counted, at most 6 were out at once. |
| Sieges without evidence for `floor` and `service_rollback` | Violations always counted. The six sieges that cut leases or kill the leader must now give that evidence. |
| `noisy-host`, its witness, `hogged-host`, `TestATenantWithOnlyANoisyHost` | Sound. With a spinner that does nothing, the witness fails the run. If noise is taken for a fault, the tenant falls 2.7 s short at `-slice 0.4`. All skip without the right to real-time priority. |
| The simulator's check of `service_rollback` | Stricter, by reading: it excuses fewer delivered bytes, and allows fewer as sent. |

## The seventh audit

This followed [expired credit and gathered messages](../decisions/gathering-messages.md), and writers that resume after their coflow has completed. Its author had written none of the system. It began at `cd114a2`, and the authors
mended as it went. The runs are real processes on loopback, on 24 cores of a shared machine with a load average of 15 to 65. None was void.

It added 13 sieges: of paths that grow to 8 ms (`longer-*`) or to 300 ms (`far-*`), and of agents that are paused briefly and often. A run now logs how long its delays really were. Two other tests restart the agents of writers that have rivals.

### What it found

1. **`progress` broke on a path of 300 ms. That was new. The last code passes, with almost no margin.** Gathering and withheld credit each took some of the margin: with either switched off, the same runs passed.
   `a757747` did not mend it. At `2f99315` one run failed, just as its path grew. None failed at `a497cd3`, but `far-again`, whose path grows 14 times, is no better there, and worse than at `fe8c0bc`. **So a rare breach is likely to remain.**

   | longest stall, s; runs that failed | `fe8c0bc` | `cd114a2` | `a757747` | `2f99315` | `a497cd3` |
   | --- | --- | --- | --- | --- | --- |
   | `distant`, `distant-out` | 0.87; 0 of 6 | **1.09**; 2 of 2 | **1.42**; 7 of 8 | 0.89; 0 of 4 | 0.92; 0 of 4 |
   | `far-coflows`, `far-floor` | 0.86; 0 of 5 | **1.05**; 4 of 6 | **1.03**; 1 of 4 | **1.01**; 1 of 6 | 0.88; 0 of 4 |
   | `far-thousands` | 0.97; 0 of 2 | **1.09**; 1 of 1 | **1.01**; 1 of 2 | 0.95; 0 of 2 | 0.98; 0 of 2 |
   | `far-again` | 0.84; 0 of 8 | | | 0.98; 0 of 8 | 0.99; 0 of 5 |

   These are `-strain -run Sieges/NAME`, with seeds 10003, 10005, 10012, 10017, 10018 and 10022 to 10026, and at `-slice 0.4` 10011 and 10019. The last failure was `far-coflows` with 10012. Not every commit ran every seed.
2. **A second writer of a delivered attempt can be told of success for bytes that never arrived**, if its agent restarts and either the sizes are the same or the first flow was empty. So it was at `fe8c0bc`.
   [The guarantee](guarantees-and-their-evidence.md#exactly_once) now assumes that an attempt is always the same bytes. To see it, add `{10, 10}` or `{0, 1000}` to `TestASecondWriterIsNotToldOfSuccess`, whose own four cases pass. One of those fails at `fe8c0bc`.

No attempt with one writer was told of a success that it had not had. In four runs, 676 writers came back to a coflow that had completed: all 174 whose flows had not arrived got an error, and so did 262 of the 502 whose flows had.
An agent that was made to answer yes instead was caught 107 times.

### The other runs

| commit | `go test ./test/blackbox -count=1 -v -long` and | passed | longest stall | share short |
| --- | --- | --- | --- | --- |
| `cd114a2` | twelve new sieges with `-seed 10001`, and with `-slice 0.4 -seed 10002`, all at once | **15 of 24** | **1.31 s** | 0 |
| | `longer-one`, `longer-floor` and `pinched` with `-seed 10003`; `longer-*`, `pinched` and `nudged` with `-slice 0.4 -seed 10008` | 12 of 12 | 0.49 s | 0 |
| | `-run TestPromises`, with `-seed 10006` and `-slice 0.4 -seed 10007` | 2 of 2 | 0.59 s | 0.08 s |
| | `-strain -run SlowHosts -seed 10010` | 24 of 24 | 0.92 s | 0 |
| | the older sieges but for those of 300 ms, with `-slice 0.4 -seed 10011` | 25 of 25 | 0.58 s | 0.13 s |
| | `-strain -run WritersThatResume`, with seeds 10004 and 10009 | 2 of 2 | | |
| `a757747` | `-seed 10013`; `-run TestPromises -slice 0.4 -seed 10014`; `-strain -run 'ThousandsOf\|KeepsBeingKilled\|WritersThatResume' -seed 10015` | all | 0.59 s | 0.20 s |
| | all sieges but for those of 300 ms, with `-seed 10016` | 34 of 34 | 0.87 s | 0.13 s |
| `2f99315` | `-seed 10020`; with `-slice 0.4`, `-run TestPromises -seed 10021` and `-strain -run SlowHosts -seed 10027` | all | **0.99 s**, at 300 ms | 0 |
| `a497cd3` | `-seed 10031`; `-run TestPromises`, with `-slice 0.4 -seed 10032` and `-fast -seed 10035` | all | 0.59 s | 0.01 s |
| | with `-strain -slice 0.4`, `-run 'SlowHosts/delay-(300\|8)ms' -seed 10027` and `-run 'Sieges/(longer\|pinched\|nudged)' -seed 10034` | 13 of 13 | 0.94 s | 0 |
| | `-strain -run 'ThousandsOf\|KeepsBeingKilled\|WritersThatResume' -seed 10033` | 3 of 3 | 0.59 s | 0 |

The first row overloaded its cores, so that delays of 8 ms came out as 20, though the probe saw too few stalls to void it. All six `far-*` broke `progress`, and so did `pinched`, `longer-swarm` and `longer-thousands` at the default slice.
It is left out of the first table. With seed 10016 two of the 8 ms came out as 18. No share was short on any path of 8 ms, but the leanest minute had only 1.01 times its due, at the floor with a slice of 40%. Paths of 8.3 to 10 ms were hardly tried.

At `a497cd3`, `TestPromises` had 105 faults, 28,914 flows and 192 GB. At worst it rolled back 0.50 s, used 100.3% of a port, and 96% of the floor's limit. The other sieges and slow hosts were not repeated there.
Seeds 10028 to 10030 were stopped as they began, when that commit came.

The eight tests of `025cf85` and `af426b2` can fail: each of 14 planted bugs was caught.

## The eighth audit

On 2027-01-05, after the gates, the replicated log and the evidence for completion had been rewritten, someone who wrote none of that checked `4b8f1e6` with a new recorder and new checks.
They use only the Go client, the commands, the agents' HTTP API and signals. **That program is not in this repository**, so these runs cannot be replayed from it.

The runs are emulated: real processes in network namespaces, with three coordinators (in one run, one) and five hosts of 40 Mbps. A cut drops packets silently. Twenty runs went side by side on a shared machine with 32 cores
and a load average near 70. A probe that only sleeps saw no stall. Together they lasted 2,622 s, and had 150 losses of a leader and 266 faults of hosts or paths. The slice was 10%, and in one run 40%.

Coordinators and agents were killed, stopped, paused, cut off, wiped and given old disks, often two or three at once. Hosts rebooted with their programs, and outages, pauses and cuts lasted up to 77 s.
The load was 33,773 streams (3,375 of them retries, mostly on other hosts), 4,105 tunnels, 5,114 uses of pooled connections and 1,481 connections in place. 17,940 registrations were provisional, and all became durable.

| promise | checked | worst | broken |
| --- | --- | --- | --- |
| `exactly_once` | 44,473 flows, 22.9 GB | no wrong byte, short clean end or false success | no; but see 5 |
| `complete_after_ack` | 26,017 complete coflows | none too early; 2 others had not ended | see 3 and 4 |
| `registration_durable` | 378,159 calls, compared pairwise in real-time order for each name | | no |
| `service_rollback` | 2,984 first answers | **1.37 s**; 0.56 s in every other run | **once** |
| `port_capacity` | 7.7 million windows | 100.3% | no |
| `floor` | 1.1 million windows | 97% of the limit, for a port and for a flow | no |
| `progress` | 17,210 coflows | **1.48 s**; 0.58 s in the runs with nothing in place | **twice**, in place |
| `tenant_share` | 4.3 million windows | 0.04 s short | no |
| `no_silent_drop` | every registration; no flood was tried | | no |

Rates are judged by bytes that were both written and read inside a window, so a small or brief excess can pass: a port that was secretly set to 120% for 12 s did. Power loss was not tried.
The checks can fail. All ten faults that were planted in a record were caught, and a cluster that was changed behind their back broke `port_capacity` (136%), `floor`, `progress` and `tenant_share`.

Earlier wrong answers and stopped jobs were tried again, and none came back. A tunnel's coflow stayed active while both its hosts were cut off for 77 s, a refused registration that arrived late had no effect, and `Wait` covered retries on any host.
A wiped or rewound agent kept to a lowered capacity with no coordinator. A leader that was cut from the agents was replaced in 3.3 s, a dead bystander delayed no completion, and flows moved within 0.12 s of a cut in their handshake.
When a host rebooted, the other end of its flow had its error 5 to 6 s after the agent's return.

### What is still open

1. **`service_rollback` broke once.** A receiving host had been killed several times, and then rebooted with its reader. The retry's count stayed short, and at a later failover lacked 50 KB of 37 MB, which was 1.37 s of that slow coflow. It fits [a known limit](guarantees-and-their-evidence.md#other-limits).
2. **`progress` broke for two connections in place.** One delivered nothing until 2.5 s after a cut of 4.2 s had healed, [as documented](../../docs/in-place.md#what-you-can-rely-on). The other stood still for 1.08 s just after the leader was killed, with no fault of its own hosts or path. We do not know why.
3. **A connection in place that ended while the claiming host's agent was dead left its coflow active.** In two tries, neither had completed 5 s after the agent's return, and one was still active 70 s later.
4. **A coflow whose streams had all succeeded was still active after 130 s.** Within 0.6 s of one flow's end, the leader and both of that flow's agents had been killed, and one had lost its disk. [The guarantee](guarantees-and-their-evidence.md#complete_after_ack) lets such a coflow fail as abandoned. We waited for that neither here nor in 3.
5. Five readers waited for over 25 s after their senders' reboots, until the audit gave them up. Their own agents had restarted too, for which [the guarantee](guarantees-and-their-evidence.md#exactly_once) allows a minute.

Runs of earlier commits on the same day found four more faults, which were mended and did not recur. A reader always waited a minute after its sender's reboot. A retried flow's count lost a whole outage when its agent restarted (6.9 s rolled back).
A connection in place could count 128% of its bytes, and one that was half-closed completed a minute late. Those runs also saw three complete coflows show less than their flows' sizes, after a wiped sender, a cut receiver and a failover, as [the API](../../docs/api.md#service-counts) allows.
