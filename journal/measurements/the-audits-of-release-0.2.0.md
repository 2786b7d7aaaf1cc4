# Every run of the outside audit up to release 0.2.0

2027-01-05

This is the list of promises with its diary, whole, as it stood at that release. [The present list](../../docs/promises.md) has only the current verdicts.

This page lists what the requirements, the documents and the client's `go doc` promise. An independent reader drew it up, and each row is one sentence that can be checked.
Where a document narrows a promise, the row gives it at full strength, and the narrowing in *italics*. The verdict is about the full promise.

- **Never drop, weaken or renumber a row.** Add new rows at the end.
- The last column is the first audit's verdict, and stays as it is. Each later check adds a section to the checks, with its commit, every run, and its verdict on the rows.
  **The last of those sections is the present state.**

"Random runs" and the names in `code` are the runs and stories of [the outside audit](../../test/audit/README.md). "Other tests" are those that the same review wrote for single parts of the system.
An ID such as A1 or S2 names a bug, which is either mended and in [the journal](../README.md), or among [the known issues](changes-and-issues-of-release-0.2.0.md#known-issues).
"Held" means that the check named here found nothing. "Not checked" means not by this audit; the project's own tests may cover it. Sources are the documents as they were when the row was added.

## The promises at `089a240`

### Data: streams

| | promise | source | how it was checked | verdict at `089a240` |
| --- | --- | --- | --- | --- |
| P1 | Whatever fails in the scheduler, a reader gets each byte of a flow once, in order and unchanged. | brief; guarantees.md exactly_once | Random runs: every byte is compared. | held here. Other tests: **broken**: S2, S8, K6 |
| P2 | A reader never gets a clean end before the writer's last byte. | guarantees.md; go doc `Reader` | Random runs. | held here. Other tests: **broken**: S8, K6 |
| P3 | `Writer.Close` returns nil only after the receiving application has taken the last byte. | guarantees.md; go doc `Writer.Close` | Random runs. | held here. Other tests: **broken**: S8 |
| P4 | While both applications live, a broken link or an agent that is back within a minute only delays a flow. *Narrowed: the writer may get an error although every byte arrived.* | brief; go doc `Writer`; operations.md | Random runs; `accept-across-a-restart`. | **broken**: A8. The narrowing was used too (`sender-misinformed`). Other tests: **broken**: S6 |
| P5 | When a flow cannot go on, each end that still lives gets an error. *Narrowed: the writer waits for its coflow's end if its own agent also died in the flow's first 250 ms, or before it knew of a delivered byte.* | guarantees.md exactly_once | Random runs; `reboots`, `writer-left-waiting`. | **broken**: A9. Other tests: **broken**: S3, S9 |
| P6 | A damaged frame is sent again, and is never delivered. | architecture.md; operations.md `BadFrames` | Random runs with `AUDIT_IN_PLACE=1` damage headers and payload. | held |
| P7 | A second writer of one attempt is refused, also across restarts of both agents. | guarantees.md exactly_once | `manners`, `reader-crashes`. | held |
| P8 | A flow can be sent again under a higher attempt, from and to any hosts, and any delivered attempt satisfies the seal. | api.md Retries; go doc `Flow` | Random runs; `reader-crashes`. | held here. Other tests: **broken**: N8 |
| P9 | Completion never ends a retry, and one may begin for `retain-for` after it if its ends come within 5 s of each other. | api.md Retries | Random runs send flows again after their coflow's completion. | held with `Receive`; **broken** with `Listen`: A15 |
| P10 | One attempt that is delivered at two receivers fails the coflow. | api.md Retries | `manners`. | held |
| P11 | A listener hands out each flow once, and fails with `ErrCoflowEnded` when its coflow ends. | go doc `Listener` | Random runs; `accept-across-a-restart`. | **broken**: A8. Other tests: **broken**: S2, S6, S10 |
| P12 | A reader that stops reading holds back only its own flow, and `Write` does not keep its buffer. | go doc `Reader.Read`, `Writer.Write` | Random runs: napping and paused readers; writers wipe their buffers. | held |
| P13 | A ticket opens flows and tunnels with no coordinator in reach. *Narrowed since: no tunnel on a host that is new or has rebooted with an empty disk, until a leader has answered it (A88).* | architecture.md; runbook.md | Random runs; `lost-acknowledgement`, `frozen-coordinators`. | held |
| P14 | `recv` leaves a whole, synced file or none, and `send` succeeds only once it is there. | guarantees.md complete_after_ack; black-box-audit.md |  | Other tests: **broken**: S7, S11 |

### Completion

| | promise | source | how it was checked | verdict at `089a240` |
| --- | --- | --- | --- | --- |
| P15 | A coflow is reported complete only after it is sealed and every flow has been taken by its receiver. | brief; guarantees.md complete_after_ack | Random runs; `half-closed-tunnel`, `broken-tunnel`, `parked-too-soon`, `in-place-restart`. | held for streams; **broken** for connections: A1, A2, A5, A11. Other tests: **broken**: T6, C2 |
| P16 | With `ConfirmExplicitly`, a flow counts only once `Confirm` has been called. | api.md Retries; go doc | Random runs; `reader-crashes`. | held |
| P17 | While a majority runs, a sealed coflow whose flows have all been acknowledged completes. *Narrowed: it fails as abandoned if its tasks have exited and both agents lose the acknowledgement.* | guarantees.md complete_after_ack | Random runs; `death-after-the-end`, `lost-acknowledgement`. | **broken**: A6. Other tests: **broken**: N3, N7, N9, N10 |
| P18 | A coflow waits for a higher attempt that a reader has asked for. *Narrowed: only once a leader has had a second to hear of it.* | api.md Retries; guarantees.md | Random runs. | **broken** at full strength (`retry-unheard`); held as narrowed |
| P19 | A dead host, a silent host or a paused leader does not fail a coflow that is moving; only the idle time-out does. | api.md; guarantees.md | `two-hosts-cut`, `hidden-leader`, `frozen-coordinators`: 72 s each. | held |
| P20 | An abandoned coflow fails with a reason after its idle time-out. | api.md Admission | `manners`, `death-after-the-end`. | held here. Other tests: **broken**: N1, N6, N11 |
| P21 | `Cancel` ends a coflow's flows, and leaves an ended coflow as it is. | api.md | Random runs; `manners`, for every kind of flow. | held here. Other tests: **broken**: X8, S10 |

### The registry

| | promise | source | how it was checked | verdict at `089a240` |
| --- | --- | --- | --- | --- |
| P22 | An acknowledged registration survives any minority of coordinators that crash or are cut off. | brief; guarantees.md registration_durable | Random runs. | held |
| P23 | It also survives a minority that returns with an empty or old disk, and the death of all members at once. | guarantees.md; recovery.md | Random runs; `power-cut`. Processes were killed, and no disk lost unsynced writes. | held here. Other tests: **broken**: C1, C3, D1 |
| P24 | It survives a loss of power on all members: a write is acknowledged only once a majority has synced it. | guarantees.md; api.md |  | Other tests: held: 884 power cuts that lost unflushed sectors |
| P25 | Register, seal, cancel and look-up are linearizable at every member. A state never goes back, and a deposed leader gives no stale answer. | api.md; guarantees.md | Random runs: every member is asked directly. | held here. Other tests: **broken**: C1, C8 |
| P26 | One name gives one coflow however often it is registered, and no two names share an ID. | api.md | Random runs. | held here. Other tests: **broken**: C2 |
| P27 | The same seal succeeds again, and a different one is a conflict. | api.md | Random runs race two seals and a cancel. | held |
| P28 | A provisional coflow keeps its ID and ticket through a failover, and is never queued or refused afterwards. *Narrowed: unless another process registers the name meanwhile.* | api.md Starting before the commit | Random runs; `provisional-failovers`. | held |
| P29 | Once `Durable` or any later answer has returned, a provisional registration is as durable as any other. | api.md; go doc `Durable` | The same. | held |
| P30 | With a minority at fault the cluster goes on registering and ending coflows. *Narrowed: with one of three absent, a crash of another leaves no leader until the first returns or an operator acts.* | README; recovery.md; runbook.md | Random runs: an answer within 8 s; `power-cut`. | held for a minority. With a restarted majority and one member dead there is no leader, as narrowed. Other tests: **broken**: C6, C10, D3, D4, D7 |
| P31 | Once all members run again the cluster recovers by itself, whatever a minority's disks hold. | recovery.md | Random runs. | held here. Other tests: **broken**: C1 |
| P32 | A member of a bare majority that stops in good order and is back within 5 minutes needs no operator. | recovery.md; runbook.md | `one-down-one-restarted`, with an even seed. | held |
| P33 | A full disk loses nothing that was acknowledged, and needs no restart. | runbook.md | Random runs. | held |
| P34 | Members can be added and removed under load, and a removal that leaves no healthy majority is refused. | runbook.md | Random runs remove and add a member. The refusal was not tried. | held here. Other tests: **broken**: C5 |
| P35 | `backup`, `restore` and `recover` bring back a working cluster that reuses no ID. | runbook.md |  | Other tests: **broken**: C4, D2, D6 |
| P36 | A leader that agents cannot reach hands over within about 3 s. | architecture.md | Random runs and `hidden-leader` have the fault, but do not time the hand-over. | Other tests: held: 12 hand-overs took 3.0 to 3.9 s |

### Counts of service

| | promise | source | how it was checked | verdict at `089a240` |
| --- | --- | --- | --- | --- |
| P37 | After a failover a count lacks at most one second of sending. *Narrowed: only for flows whose agents were in contact; and it can stay short if both hosts of a flow reboot and lose their disks (N30) or their power (N32).* | brief; guarantees.md service_rollback; README | Random runs; `short-counts`. | **broken**: A10. Other tests: **broken**: N2, T11, L2 |
| P38 | A count never falls. | api.md Service counts | Random runs. | held |
| P39 | A count is never more than was sent. | guarantees.md; api.md | Random runs; `pool-handovers`. | **broken**: A13, A14. Other tests: **broken**: T11 |
| P40 | A complete coflow's count has every finished flow in full. *Narrowed: not if the leader changed and neither end could repeat the size; not the last bytes of tunnels; not what moved in place at the floor.* | api.md Service counts; in-place.md | Random runs; `pool-handovers`. | **broken**: A13, A14. Other tests: **broken**: N5 |
| P41 | A registration that `continues` another starts with that one's attained service. | api.md | `manners`. | held |

### Admission

| | promise | source | how it was checked | verdict at `089a240` |
| --- | --- | --- | --- | --- |
| P42 | Every registration is admitted, queued, or refused with a reason and a time, or fails visibly. None is dropped in silence. | brief; guarantees.md no_silent_drop | Random runs. | held |
| P43 | A queued coflow is later admitted or ends with a reason, and a tenant's limit of active coflows holds. | guarantees.md; api.md | Random runs. | held here. Other tests: **broken**: X9 |
| P44 | One tenant's flood gets no other tenant refused. | guarantees.md; api.md | Random runs. | held here. Other tests: **broken**: S5, X9, L2 |
| P45 | A refusal is final: a copy of the request that arrives late creates nothing. *Narrowed: not for requests without a generation.* | api.md Requests that arrive late | `late-requests`. | held |
| P46 | A tenant's queue is first in, first out, and room in the cluster goes by weight. | api.md Admission | `manners`, for the order only. | held |

### Ports

| | promise | source | how it was checked | verdict at `089a240` |
| --- | --- | --- | --- | --- |
| P47 | No port is granted over 105% of its capacity in any 100 ms, failovers and restarts included. *Narrowed: not on hosts that observe, nor for connections in place.* | brief; guarantees.md port_capacity | Random runs, by bytes that were read. Grants cannot be seen from outside. | held here. Other tests: **broken**: T10 |
| P48 | An agent that restarts keeps to the newest capacity. *Narrowed: it goes by its file if it has lost its disk and reaches nobody who knows.* | guarantees.md port_capacity | `forgotten-capacity`. | held |
| P49 | From 100 ms after its lease ends, a host keeps to half of each port and twice the slice for each flow. | brief; guarantees.md floor | Random runs, by bytes that were read. | held |
| P50 | With all coordinators gone, flows neither burst nor freeze. | brief; README | Random runs; `frozen-coordinators`. | held for streams and tunnels |

### Fairness

| | promise | source | how it was checked | verdict at `089a240` |
| --- | --- | --- | --- | --- |
| P51 | Every backlogged coflow moves in every second. *Narrowed: not on slow hosts, paused or very long paths, or in place; and the README admits a stall of 1.07 s.* | brief; guarantees.md progress | Random runs; `outranked`, `crowded-restart`, `in-place-outranked`, `in-place-cut`. | **broken** in place: A4, A12. Streams and tunnels stalled only when the machine was short of cores. Other tests: **broken**: G5, G6, S1, S4, T16 |
| P52 | Every flow that is being read gets a byte at least every 10 s. | guarantees.md progress | Random runs. | held for streams and tunnels; **broken** in place: A4 |
| P53 | Over any 60 s each backlogged tenant gets its weighted share of the slice. *Narrowed: less one second of it; not on slow hosts, nor at the floor with a slice over 25% and noisy hosts; and the README admits 1.9 s short. G63 and G65 are open.* | brief; guarantees.md tenant_share | Random runs; `squeezed`, `squeezed-tunnel`, `in-place-squeezed`. | **broken** in place: A3. Streams fell short only when the machine was short of cores. Other tests: **broken**: G2, G3, G4, G7, G8 |
| P54 | Small coflows go first with no size given, wide ones sink sooner, and splitting a shuffle gains nothing. | brief; scheduling.md |  | Other tests: held: simulated, on six workloads that were written without sight of the design |

### Tunnels and pools

| | promise | source | how it was checked | verdict at `089a240` |
| --- | --- | --- | --- | --- |
| P55 | A tunnel's bytes arrive once and in order in both directions, and a half-close passes through. | tunnels.md | Random runs; `half-closed-tunnel`. | held here. Other tests: **broken**: T6 |
| P56 | A tunnel that breaks is reset at both ends, and never ends short and clean, even if an agent is killed. | tunnels.md | Random runs; `broken-tunnel`. | held for readers. A writer that has closed sees no reset: A1. Other tests: **broken**: K1 |
| P57 | A broken link or the loss of all coordinators breaks no tunnel. | tunnels.md | Random runs; `two-hosts-cut`, `frozen-coordinators`. | held |
| P58 | A server gets no request twice. | tunnels.md | Random runs. | held |
| P59 | A coflow of tunnels completes only after its programs have taken their last bytes. *Narrowed: a broken tunnel is not waited for; the seal must name the entrances.* | brief; guarantees.md; tunnels.md | Random runs; `unseen-tunnel`, `half-closed-tunnel`, `broken-tunnel`. | **broken**: A1, A5 |
| P60 | A seal that names its hosts does not wait for any other host. | tunnels.md | `dead-bystander`. | held. A seal that names no hosts waits for a dead bystander |
| P61 | Hosts that register one name are all added to its seal. | tunnels.md | `manners`. | held |
| P62 | A pooled connection moves between coflows with no byte lost or reordered, and once it is parked its last coflow can complete. | tunnels.md Pools | Random runs; `parked-too-soon`, `pool-handovers`. | **broken**: A2, A13. No byte was reordered |
| P63 | Every pooled connection ends with one `broken` event, and is reset when its pool closes. | tunnels.md Pools | Random runs rely on these events, but do not count them. | Other tests: **broken**: T15, T19 |
| P64 | A standing ticket opens tunnels during an outage, and nothing else. | tunnels.md | `manners`. | held |
| P65 | A tunnel takes only its owner's connections, and reaches only listed ports at the far agent's address. | tunnels.md |  | Other tests: held: the project's own tests, and a reading |
| P66 | `Client.Coflow` and Python's `coflow` block succeed only if every connection ended whole and the coflow is complete; otherwise they reset and cancel. | go doc; python/README.md |  | Other tests: **broken**: K1, K2, K9, K10, K11 |

### Connections in place

| | promise | source | how it was checked | verdict at `089a240` |
| --- | --- | --- | --- | --- |
| P67 | A claimed connection survives the death of either agent, with its bytes intact. | in-place.md | Random runs; `in-place-dead-agent`. | held |
| P68 | Its coflow completes only once the programs have read their last bytes. *Narrowed: not if an agent restarts while only such bytes are left.* | brief; in-place.md | Random runs; `in-place-half-closed`, `in-place-restart`. | **broken**: A11 |
| P69 | Its sealed coflow completes once the connection has closed. *Narrowed: it stays active if a program closes while its agent is dead.* | guarantees.md; in-place.md | Random runs; `in-place-dead-agent`. | **broken**: A7 |
| P70 | It keeps to both ports' capacity. *Narrowed: it runs 4 KB ahead, and TCP can bunch its grants.* | brief; in-place.md | Random runs, with tens of connections. Thousands were not tried. | held here. Other tests: **broken**: T10 |
| P71 | It moves in every second, also at the kernel's floor. *Narrowed: after a cut it waits for TCP's back-off.* | brief; in-place.md | Random runs; `in-place-outranked`, `in-place-cut`. | **broken**: A4, A12 |
| P72 | A coflow that is cancelled or fails resets the connections that it claims, and only a socket's owner can claim it. | in-place.md | `manners`, for the reset only. | held here. Other tests: **broken**: T14 |
| P73 | On `unclaimed_ports` every connection between hosts is scheduled under its user's tenant, and none runs free in silence. | in-place.md |  | Other tests: **broken**: T4, T12, T18 |

### Spark

| | promise | source | how it was checked | verdict at `089a240` |
| --- | --- | --- | --- | --- |
| P74 | A job gives the same results with the plugin as without, and each stage's shuffle is one coflow. | spark.md |  | Other tests: held: 418 query results equalled stock Spark's, through 226 faults |
| P75 | The death of the leader, of all coordinators or of an agent fails no task, and Spark gets each block once. | spark.md |  | Other tests: **broken**: K4, K5 |
| P76 | No limit of tunnels or admission deadlocks a job, and no mistake or fallback is silent. | spark.md |  | Other tests: **broken**: K3, K12 |

### Security

| | promise | source | how it was checked | verdict at `089a240` |
| --- | --- | --- | --- | --- |
| P77 | No call works without a valid token or JWT, a revoked token stops at once, and a tenant cannot call an administrator's methods. | security.md | `manners`: a wrong token, and a tenant that steers. Not JWTs or revocation. | held here. Other tests: **broken**: C8, X8 |
| P78 | A tenant cannot see, seal, cancel or read another's coflows. | security.md | `manners`. | held |
| P79 | A ticket that is forged, expired, another cluster's or a removed tenant's opens nothing. | security.md | `manners`: an altered ticket only. | held here. Other tests: **broken**: X8 |
| P80 | No node can pose as another, a removed host is refused, and a join token takes no name that exists. | security.md; operations.md |  | Other tests: **broken**: X6, D2 |
| P81 | No flood, oversized message or slow client exhausts a node or shuts another tenant out. | security.md Bounds |  | Other tests: **broken**: X2 to X5, X10, X11, C7, S1, S4, S5, L1, L2 |
| P82 | No log holds a token, a ticket or a key, and `encrypt_payload` encrypts what passes between agents. | security.md | Random runs search the logs for tenants' tokens, tickets and keys. No packet was inspected. | held |
| P83 | A job cannot inflate its count, nor harm others through shared memory. | security.md |  | Other tests: held: the project's own tests, and 5.9 million hostile messages |

### Operating it

| | promise | source | how it was checked | verdict at `089a240` |
| --- | --- | --- | --- | --- |
| P84 | No daemon or client process exits by itself under faults. | implied throughout | Random runs. | held here. Other tests: **broken**: G1, D8 |
| P85 | An acknowledged change of settings, tenants or hosts is replicated, is not undone, and reaches running coflows. An invalid one changes nothing. | operations.md Steering | `late-requests`, `forgotten-capacity`, `manners`. | held here. Other tests: **broken**: C9, G4 |
| P86 | Switching between observe and enforce breaks no flow, and the five promises about data and the registry hold in both. | operations.md Rolling it out | `manners`: one flow through four switches. | held |
| P87 | A drained host refuses new flows and finishes open ones. | operations.md | `manners`. | held here. Other tests: **broken**: K7 |
| P88 | Nodes of one protocol restart with jobs running and no drain; those of different protocols refuse each other and say so. | operations.md Upgrading | Random runs restart nodes of one build. Two builds were not tried. | held here. Other tests: **broken**: K6, K8 |
| P89 | Certificates and keys renew by themselves, and the authority can be replaced with no downtime. | operations.md Certificates |  | Other tests: **broken**: D5, D6, D9 |
| P90 | `doctor`, `/readyz`, the metrics and the alerts tell the truth about a fault. | operations.md |  | Other tests: **broken**: C11, D4, D7 |
| P91 | The systemd units, the Dockerfile and the Kubernetes manifests start a working cluster. *Narrowed: the last two were never run.* | deploy/README.md |  | not checked |
| P92 | All of this holds for 2,000 hosts at 25 Gbps, 40 tenants and 3,000 active coflows. *Narrowed: only simulated and emulated.* | brief; README |  | Other tests: **broken**: L1, L2 |

## Promises added since

These came with release 0.2.0, and have no verdict at `089a240`. Some sharpen a row above.

| | promise | source | how it can be checked |
| --- | --- | --- | --- |
| P93 | Each release from 0.2.0 on works with the one before it, so agents, coordinators, clients, the Spark plugin and the Python package can be upgraded with jobs running and no drain. *Narrowed: tunnels through a restarting agent are reset, and coordinators go one at a time.* | operations.md Upgrading; changelog | `go test ./test/e2e -run Upgrade`, against a made-up next release. |
| P94 | Until `upgrade finish`, every node can be rolled back to the previous release with its stored state. *Narrowed: not if a new key was added to a configuration file.* | operations.md Upgrading | The same. |
| P95 | `upgrade finish` is refused until every coordinator and every live agent runs the new release. | operations.md Upgrading | The same. |
| P96 | `status` shows mixed versions, `doctor` warns of them and of an unfinished upgrade, and a client with no protocol in common fails at its first call and says which side to upgrade. | operations.md Upgrading; changelog | `go test ./test/e2e -run Release`. |
| P97 | A coordinator that finds a data directory of a protocol that it does not speak exits and leaves it as it was. A backup of any age can be restored. | operations.md Upgrading; CONTRIBUTING.md | The same, and the tests with `Pinned` in their names. |
| P98 | A tunnel's coflow completes only once its programs have read their last bytes, also if they have half-closed. *Narrowed: not if the tunnel has broken or been reused, or its program is in another network namespace.* | changelog; guarantees.md Tunnels | Random runs; `half-closed-tunnel`, `broken-tunnel`. |
| P99 | After an agent's restart, bytes that a tunnel's program has not read end in a reset. | changelog; tunnels.md | Random runs; `broken-tunnel`. |
| P100 | Once a pooled connection is parked, its last coflow completes only when both programs have read what they were sent. | tunnels.md Pools | Random runs; `parked-too-soon`. |
| P101 | A tunnel adds no bytes of its own to its coflow's count, and a server gets no extra connection when its agent restarts. | changelog | Random runs; `pool-handovers`. |
| P102 | A complete coflow's count has all bytes that were delivered, those of aborted attempts and of the far hosts of tunnels and claims included, also if the leader has not heard such a host. *Narrowed: not in place around a fault.* | api.md Service counts; changelog | Random runs; `pool-handovers`, `short-counts`. |
| P103 | A count survives kills of a flow's agents and a reboot of the receiving host, since either the readers or the senders restore it. *Narrowed: not if the reader is gone and both hosts reboot and lose their disks (N30) or their power (N32).* | api.md Service counts; changelog | Random runs; `short-counts`. |
| P104 | The surviving end of a flow gets its error at once if the other application exits, 5 to 6 s after a rebooted host's agent returns, and after a minute if an agent stays down. *Narrowed: not if both hosts fail before any byte is known to have arrived.* | api.md When one end of a flow dies | `reboots`, `writer-left-waiting`; random runs allow 65 s. |
| P105 | `Listener.Accept` returns no reader that fails because a link broke or the agent restarted before the flow was accepted. | changelog | Random runs; `accept-across-a-restart`. |
| P106 | A connection in place resumes within a second of a network's repair. *Narrowed: not with `IP_RECVERR`, nor under BBR.* | in-place.md Progress | Random runs; `in-place-cut`. |
| P107 | A coflow in place completes only once its programs have read their last bytes, also across restarts of both agents, and never if a program closes with bytes unread. *Narrowed: not if the connection breaks before the peer has sent everything.* | in-place.md Completion | Random runs; `in-place-restart`, `in-place-half-closed`, `in-place-dead-agent`. |
| P108 | In place, a count keeps up even for a coflow that gets no turn. *Narrowed: not around a fault of its own agents or path, and it can lag by a few kilobytes.* | in-place.md Counts; guarantees.md | Random runs. |
| P109 | Idle connections in place that start together keep to their port, up to the numbers that the documents give, such as 540 at 1 Gbps. | in-place.md Port capacity | `go test ./internal/agent/inplace`, as root. |
| P110 | While its agent is down, a connection in place goes on at the kernel's floor, and the far host's ports keep their capacity. *Narrowed: not for the first 200 ms.* | in-place.md While an agent is down | The same. |
| P111 | A claimed connection never runs free in silence, and turning scheduling in place off breaks no connection. | in-place.md | The same. |
| P112 | On `unclaimed_ports` a message of up to 64 KB does not wait for a turn, and leaving a claim out, releasing it or reconnecting gains nothing. *Narrowed: reconnecting gains about one point of a port, and a port can exceed its capacity by 2 ms or 256 KB for each tenant and sending host.* | in-place.md Connections that nobody claims | The same. |
| P113 | After a long outage of the coordinators, the Go client releases its waiting registrations over a few seconds, so that `progress` holds. | changelog | `go test ./client`. |
| P114 | On ports under 240 Mbps, a flow that waits for its turn buffers about 75 KB. | changelog | No check of this audit. |
| P115 | A tenant that floods a port is allowed only its share ahead of the others, and honest tenants that are merely busy are not slowed. | changelog; scheduling.md | `go test ./internal/lab/sim`, simulated. |
| P116 | A joining host cannot take over tunnels by naming itself after another machine. *Narrowed: it can make tunnels to that address be refused as ambiguous.* | changelog; security.md | `go test ./internal/coordinator/...`. |
| P117 | Changing the policy of a running cluster crashes no agent. | changelog | `go test ./internal/sched/...`. |
| P118 | One cluster carries about 10,000 hosts. From 834 hosts on, a coflow's completion is delayed by at most a sixteenth of its age, and 0.4 s. *Narrowed: only emulated, and an overloaded leader saves counts late.* | README; changelog; guarantees.md | `bench control`. |
| P119 | The quick start, the examples and every `sh` block of the documents work as written, `make test` needs only Go, and `make release` builds the binaries, the jar and the Python package. | README; operations.md; CONTRIBUTING.md | `go test ./test/e2e`; a fresh clone. |
| P120 | A sealed coflow fails, with a reason, if one of its connections ended with bytes untaken, or an agent's death hid its fate. That holds through restarts, reboots, old or empty disks, wrong clocks and outages. *Narrowed: not under a seal that accepts broken connections, nor in the cases of T105, K61 and N103.* | guarantees.md complete_after_ack; tunnels.md When a connection breaks | Random runs, also with old disks and wrong clocks; `broken-tunnel`; `TestNoClockHidesALostUpload`. |
| P121 | An agent's crash fails only the coflows that may really have lost bytes. *Narrowed: not if its survivor dies too.* | tunnels.md The survivor | Random runs, which allow a failure if a connection was open or had ended within a second. |
| P122 | Bytes belong to the coflow under which they were written, however often their connection is moved, and a move that was sent before the seal counts. | tunnels.md Pools | Random runs; `pool-handovers`. |
| P123 | `stale` is said only if nothing that was written since the last `move` has reached the server. | tunnels.md The API | `go test ./internal/agent/tunnel`. |
| P124 | Where callers share a name, `accept_broken` covers only the hosts that the caller's own seal names. | tunnels.md; changelog | The same. |
| P125 | No other user of a host can fail a coflow by connecting to its port. *Narrowed: the agent needs two capabilities and Linux 6.6.* | tunnels.md Who may connect | The same, as root. |
| P126 | A port keeps its capacity however many connections in place start at once. *Narrowed: not for credit that a stalled sender held.* | in-place.md Port capacity | `go test ./internal/agent/inplace`, as root. |
| P127 | An acknowledgement is in its agent's file before the task hears of success. *Narrowed: not if the disk fails or takes over a second.* | guarantees.md Completion after several crashes | Random runs; `death-after-the-end`. |
| P128 | One attempt goes to one reader, and a listener hands it out once, whichever agents restart. | changelog | Random runs; `accept-across-a-restart`. |
| P129 | The idle time-out runs on across failovers, only a coflow's own movement defers it, and a slow reader counts as movement. | changelog | `go test ./internal/sched/plan`. |
| P130 | Wall clocks need not agree, and a jump of one expires nothing early. *Narrowed: each must lie within the life of the certificates.* | guarantees.md Assumptions; changelog | Random runs with `AUDIT_CLOCK_DAYS`; `go test ./test/clocks`. |
| P131 | No loss of disks repeats a coflow's ID, and no ticket of another life of the cluster opens anything or misleads an agent. | changelog | `TestAnOldDiskRepeatsNoID`, `TestNoTicketLeadsAnAgentOutOfItsLeadersLife` and the tests beside them. |
| P132 | A member that has wrongly started alone stops as soon as a member, an agent or a Go client of the grown cluster reaches it. | recovery.md; changelog | The tests with `Founder` in their names. |
| P133 | Damage to the log is never taken for a torn write, and `backup` works at any size. | changelog | `go test ./internal/consensus/... ./internal/coordinator/...`. |
| P134 | An administrator's call that is repeated or arrives late takes effect once, and undoes nothing. | changelog | `late-requests`; `go test ./internal/coordinator/...`. |
| P135 | No full, hung or read-only disk, and no log that nobody reads, stops an agent or keeps it from restarting. | changelog | Random runs, for full disks only. |
| P136 | Revoking a token ends its standing tickets and their tunnels, removing a tenant ends its flows, and an ended coflow's ticket stops working on every host. | security.md; changelog | `TestALeakedTokenLeavesNothingBehindOnceRevoked` and the tests beside it. |
| P137 | Every listener, message and table has the bound that the documents list, and the leader's heap keeps to its budget. | security.md Bounds | `TestFloodsAtOnce`, `TestShufflesCompleteBesideSeveralAttacks`. |
| P138 | A host that opens flows to thousands of others at once keeps `progress`, and a wide shuffle costs the leader a row for each host, not for each flow. | changelog; api.md Service counts | `bench run` with many agents; `bench control`. |
| P139 | `host drain --wait` returns only once the host's own agent has confirmed that it has no flow. | changelog | `TestADrainWaitsForFlowsThatTheLeaderDoesNotSee`. |

## The checks

Each section is one commit. It lists every run, also those that failed or were void, and then the verdicts on the rows. A row that a section does not name was not checked at that commit.
Whoever checks must have written none of the code under test.

### `089a240`

The verdicts are in the tables above. The harness grew during this audit, so its old seeds now give other runs.

| runs | size | result |
| --- | --- | --- |
| the first harness, seeds 1 to 4 | 332 faults, 47 GB, 428,934 calls | Seeds 2 and 3 broke `progress` on an overloaded machine. Repeated with seven cores to themselves, they held. |
| its 13 stories | | Only `dead-bystander` failed, since a seal that names no hosts waits for all. That story now names them. |
| the extended harness, seeds 201 to 223 | 2,507 faults, 329 GB, 414,010 coflows, 3,244,232 calls | **All failed**, at least through A5. Seeds 201 to 209 ran two or three at a time, and seven of them were overloaded. No planted defect was missed. |
| its stories | | They reproduce A1 to A13. `crowded-restart` failed once beside nine other stories, and passed twice with fewer. |
| the present harness, seeds 301 to 303 | | **All failed**, on A1, A2, A4, A5, A6, A9 to A11, A13, A14 and counts in place. |
| the same, seed 402 in place, as a control for the next section | 111 faults, 18.3 GB | **Failed**: `exactly_once` 12, `complete_after_ack` 270, `service_rollback` 207, `progress` 152. |

### Release 0.2.0 before the fixes of the review's bugs

This is the commit after `089a240`, "all: release 0.2.0". Each run had seven cores, on a machine whose other cores were busy. No run was void, and no planted defect was missed.

| run | size | result |
| --- | --- | --- |
| seed 401 | 5 coordinators, 103 faults, 19,663 coflows, 19.2 GB | **Failed**: `exactly_once` 17, `complete_after_ack` 134, `service_rollback` 188, `progress` 138. |
| seed 402, in place | 3 coordinators, 111 faults, 19,475 coflows, 18.4 GB | **Failed**: `exactly_once` 11, `complete_after_ack` 125, `service_rollback` 190, `progress` 139. |
| all stories, seed 2, in place | 33 stories | **6 failed**: `broken-tunnel` (A1), `parked-too-soon` (A2), `in-place-squeezed` (A3), `death-after-the-end` (A6), `writer-left-waiting` (A9), `pool-handovers` (A13). |

The stories of A4, A5, A7, A8, A10, A11 and A12 pass here, and of those only A5, in pools, and A10 still show in the random runs. Nothing broke that had held at `089a240`.
Nearly all of the violations are in pools. Causes were traced for samples, and assigned to the rest by their pattern.

| rows | verdict |
| --- | --- |
| P1 to P3, P6 to P13, P16, P19 to P23, P25 to P29, P31 to P34, P38, P41 to P50, P55, P57, P58, P60, P61, P64, P67 to P72, P77 to P79, P82, P84 to P88, P99, P105, P106 | held, as far as the outside audit checks them. The other tests were not run. |
| P4, P18, P30 | held as narrowed |
| P5, P104 | **broken**: A9, and in pools A2 |
| P15, P56, P59, P98, P107 | **broken**: A1, also in place. In pools also A2 and A5 |
| P17 | **broken**: A6 |
| P37, P103, P108 | **broken**: A10, when hosts reboot as the leader dies, and T11 in place |
| P39, P40, P101, P102 | **broken** in pools: A13. `size-lost` and `final-in-place` were used too |
| P51, P52 | **broken** in pools: A2. Streams, tunnels and connections in place held |
| P53 | **broken** in place: A3 |
| P62, P100 | **broken**: A2, A5, A13 |
| P97 | held by hand, for a directory and a backup of `089a240`. The refusal gave wrong advice: R1 |

### The first batch of fixes, up to `5d78fd5`

Each run took the newest commit while the fixes were landing, and had seven cores on a busy machine. No run was void, and no planted defect was missed.
A random run has about 110 faults, 19,000 coflows and 18 GB.

| commit | run | result |
| --- | --- | --- |
| `fa55514` | seed 403, in place | **Failed**: `complete_after_ack` 12 (A1, A6), `service_rollback` 6 (A10, T11). |
| `03fb9e9` | seed 404 | **Failed**: `complete_after_ack` 11 (A1), `service_rollback` 1 (A10). |
| `8f4760a` | seed 405, in place | **Failed**: `complete_after_ack` 5 (A6, A16, A17), `service_rollback` 6 (A10, T11). |
| `23aea24` | seed 406, in place | **Failed**: `complete_after_ack` 9 (A6, A16, A17, A18), `service_rollback` 5 (A10, T11). |
| `69c4c90` | seed 407 | Passed. |
| `8bb0482` | seed 408, in place | **Failed**: `service_rollback` 1 (A10). |
| `8bb0482` | all 33 stories, seed 2, in place | Passed. |
| `7e19ad3` | seed 409, in place | **Failed**: `service_rollback` 4 (A10, one of them in place). |
| `7e19ad3` | seed 410 | **Failed**: `complete_after_ack` 1 (A17). |
| `5d78fd5` | seed 411, in place | **Failed**: `complete_after_ack` 3 (A18), `service_rollback` 3 (A10). |

A coflow now fails when it may have lost a connection's bytes. That rule brought three ways to fail one that had lost nothing. None of them loses data.

- **A16.** A coflow failed for a host's lost disk, although it was registered after the loss. It has not been seen since `69c4c90`.
- **A17.** A failed dial between agents resets a pooled connection whose bytes have all arrived. [A fix](../bugs/endings/a-failed-dial-reset-a-finished-connection.md) was in `7e19ad3`, where it showed once more.
- **A18.** A host reboots while a claim is being made, or just after its connection has ended. The agents probably cannot know that nothing was lost, so the harness may be stricter here than the promise. Its check is unchanged.

These verdicts rest on the runs from `69c4c90` on. The other tests were not run, and their open bugs are among [the known issues](changes-and-issues-of-release-0.2.0.md#known-issues).

| rows | verdict |
| --- | --- |
| P1 to P3, P5 to P13, P15, P16, P19 to P23, P25 to P29, P31 to P34, P38, P39, P41 to P53, P55, P56, P58 to P61, P64, P67 to P72, P77 to P79, P82, P84 to P88, P98 to P101, P104 to P107 | held, as far as the outside audit checks them |
| P4, P18, P30, P40, P102 | held as narrowed: `sender-misinformed`, `retry-unheard`, `size-lost` and `final-in-place` were used |
| P17, P57, P62 | **broken**: A17 in pools, and for P17 also A18 in place |
| P37, P103, P108 | **broken**: A10, after a receiving host's reboot together with another fault |

### The second batch of fixes, up to `ac1b88d`

A second independent reader made these runs, with the harness unchanged. Each took the newest commit, and had seven cores on a busy machine. No run was void, and no planted defect was missed.
A random run has about 105 faults, 19,000 coflows and 17 GB. Every violation but one short count was traced in its record. **None was lost data, an early completion, a crash, or a hang of the product.**

| commit | run | result |
| --- | --- | --- |
| `edc05cc` | seed 501, in place | **Failed**: `exactly_once` 1 (A18's failure reset another connection), `complete_after_ack` 2 (A18, A19), `service_rollback` 4 (A10 and N5, twice each). |
| `9116675` | seed 502 | **Failed**: `complete_after_ack` 1 (A20), `service_rollback` 2 (A10). |
| `0d7ac7a` | seed 503, in place | **Failed**: `service_rollback` 1 (A10, in place). |
| `a9c4948` | seed 504 | **Failed**: `progress` 1 (A21). |
| `a9c4948` | seed 505, in place | **Failed**: `complete_after_ack` 1 (A18), `service_rollback` 1 (A10). |
| `0a41b8b` | seed 506 | **Failed**: `complete_after_ack` 1 (A20). |
| `b535ee5` | seed 507, in place | **Failed**: `service_rollback` 1 (A10). |
| `c2a70e5` | seed 508 | Passed. |
| `ac1b88d` | all 33 stories, seed 2, in place | Passed. |
| `ac1b88d` | seed 509, in place | **Failed**: `service_rollback` 4 (A10 in the three that were traced). |

- **A20** is a bug that is newly listed. An agent is killed while it opens a tunnel's port, and the coflow fails although no program ever connected. Nothing is lost.
- **A19** is a false alarm of the harness: "jobs are still running". A pooled client asked for 0 bytes on a stale connection, and left. `load.go` then waits for a server that never got the request, since it allows for that only if the client is the writer. The coflow failed with the right reason.
- **A21** is another: a tunnel "got no byte" for 6 s. Its entrance had been killed, and its reader was reset within the documented time. `waits` in `rates.go` missed the kill, because the fault "renew the key of, and kill" had begun before the tunnel.

The checks behind A19 and A21 are unchanged, so a run can fail on them. A17 did not recur.

A developer made two shortened runs in place, on four shared cores. Seed 301 on `1b589a3` **failed**: A17 twice, two short counts, and two coflows that stayed active.
Each of those two had a flow that finished just before its agents and the leader were killed. That is A6, whose fix `1b589a3` lacks. Seed 302, on a commit that was not noted, **failed** `progress` 19 times, and its applications waited for a core for 4.9% of the run.

The verdicts have three sources:

- **runs**: those in the table above, from `edc05cc` to `ac1b88d`.
- **CI**: the log of one full CI run on `2779386`, which is older. The reader did not run those tests again. A test that is expected to fail counts as broken.
  Two tests failed there unexpectedly, and have had fixes since: `TestAWriterIsToldOfTheRebootThoughItsOwnAgentRestartsToo` and `TestPollingKeepsThePromises` (X29).
- **issues**: [the known issues](changes-and-issues-of-release-0.2.0.md#known-issues) at `ac1b88d`, for bugs that CI's log does not show. The reader did not reproduce them.

| rows | verdict | source |
| --- | --- | --- |
| P1 to P3, P6, P8 to P13, P16, P19, P20, P22, P25, P27 to P29, P31 to P34, P38, P41 to P46, P48 to P52, P55, P57, P58, P60, P61, P64, P67, P68, P71, P72, P77, P78, P82, P84 to P88, P99, P101, P105 to P107 | held | runs, and CI for their other tests |
| P14, P24, P35, P36, P54, P63, P73 to P76, P80, P83, P89, P90, P93 to P97, P110, P111, P113 to P117 | held | CI only |
| P7 | held. In CI, S12's test was still marked, and passed. It has had a fix since | runs, CI |
| P4, P18 | held only as narrowed: `sender-misinformed` and `retry-unheard` were used | runs |
| P5, P104 | **broken**: S25, and the first of the two tests above. They held in the runs | CI, issues |
| P15, P59, P62, P98, P100 | T22, T21 (also listed as T29), T43 and T44 have been mended since. They held in the runs | CI, issues |
| P17, P69 | *Narrowed* by the limits A18, T45 and T47, which fail a coflow that lost nothing. A20 and the rest of A17 have been mended since. P17 also by C10 | runs, CI, issues |
| P21, P79 | **broken**: X13, which has been mended since. They held in the runs | CI |
| P23, P26 | **broken** after losses of disks that the runs do not have: C21 | issues |
| P30 | **broken** at full strength: C10. It held as narrowed | runs, CI |
| P37, P103, P108 | **broken** then: A10 and N2, for P37 also X29, and for P108 T55. Marks have since mended A10, N2 and T55 | runs, CI, issues |
| P39 | held in the runs. A14 was last seen at `089a240`, and marks have since mended it | runs, issues |
| P40, P102 | **broken** then: N5, also beyond the exception `size-lost`. Marks have since mended it | runs, CI |
| P47, P70, P112 | held in the runs. T10 broke them in place, and [has since been mended](../bugs/in-place/connections-in-place-overfilled-their-ports.md) | CI |
| P109 | held only up to the documents' numbers. With T10 mended it holds for any number | CI only |
| P53 | held in the runs. G8 broke it, and [has since been mended](../bugs/scheduling/naps-and-short-flows-cost-a-share.md) | CI |
| P56 | held in the runs. With `SO_RCVLOWAT` a reader gets no end at all: **broken**, T28 | runs, CI |
| P65 | held, but an owner's own connection can be refused by an agent with no capability: T47 | CI, issues |
| P66 | K15, K16, K24 and K25 broke it, and have been mended since | CI, issues |
| P81, P92 | **broken**: X29, and X25 and L3, which have been mended since. No run had the customer's size | CI, issues |
| P91 | The files pass static checks. No cluster was started from them | CI only |
| P118 | not checked | |
| P119 | The tests of the guides pass, and the binaries and the jar build. `make release` as a whole was not checked | CI only |

### The third batch of fixes, from `1262573` on

A third independent reader made these runs while the fixes were landing, each on the newest commit and on seven cores of a busy machine. No planted defect was missed.
That reader also mended A41 and A45, and [another](changed-tests.md#the-list-of-bounds-an-independent-reader) checked those fixes. "Clocks" is `AUDIT_CLOCK_DAYS`, and "old disks" is `AUDIT_OLD_DISKS=1`.
**No random run showed lost data, a wrong byte or an early completion.** A scripted test of clocks showed one: A43.

| commit | run | result |
| --- | --- | --- |
| `1262573` | seed 601, in place | **Failed**: `complete_after_ack` 1 (A40), `service_rollback` 1 (A10). |
| `3189b2f` | seed 602, in place, clocks 6 days | **Failed**: `complete_after_ack` 5 (A44). |
| `a4911da` | seed 603, in place, old disks | **Failed**: `complete_after_ack` 3 (A18; in one a disk was lost, with no reboot), `service_rollback` 3 (A10). |
| `3ba8dd5` | seed 604, in place | Passed. Counts are kept by marks from here on. Its reboots still left `/dev/shm` alone. |
| `0d72695` | seed 605 | **Failed**: `complete_after_ack` 36 and `exactly_once` 1, all A18: a reboot fails the coflows that may have had a connection there. |
| `28ae43b` | seed 606, in place, clocks 6 days | **Failed**: `complete_after_ack` 89 and `exactly_once` 6, all A18. |
| `4f262d7` | seed 607, clocks 1,000 days | **Failed**: `exactly_once` 5,464 and `complete_after_ack` 73 (expired tickets: A47), `progress` 338 (A48). A coordinator with a full disk could not start, since its certificate seemed expired: `no_crash` 1, `availability` 2. Samples were traced. |
| `dfa5adc` | seed 608, in place, old disks | **Failed**: `complete_after_ack` 2, `service_rollback` 1, all for one flow within a host. That rebooted 3 ms after the flow's end while no leader ran, and then got an old disk: N30, and the narrowing of P17. |
| `fe6af15` | all 33 stories, seed 2, in place | Passed. |
| `4ae39b2` | seed 609 | Passed. |
| `3522cbb` | seed 610, in place | **Failed**: `complete_after_ack` 4. Two are A18. Two are A49, below. |
| `76fd9c8` | Spark 4.3 in tunnels, `TestResultsUnderRandomFaults` | Passed: 121 results equalled stock Spark's through 76 faults. No task failed, and all 382 coflows completed. |
| `cb0d4f2` | Spark 3.5 in place, the same | Passed: 110 results, 69 faults, 346 coflows. |
| `1262573` | `bench run`, 1,000 agents, one host opening 2,500 flows | **Void** twice, with stalls of the machine for 21% (beside a build) and 11% of the time. `progress` broke by 6.8 s and 1.7 s. |
| `47c4a1d` | that fan-out alone, the host's agent on a core of its own | **Failed** twice: stalls of 11.5 s and 6.5 s (A45). With a first part of the fix, 2,000 peers gave 0.7 s, and 2,000 that dial one host 0.98 s. |

**A49** was [the harness's fault](../bugs/tests/the-audits-server-never-read-a-request.md). A sealed coflow was still active after 100 s. Its tunnel's exit had rebooted before the first byte was read, and the client then reset its half-closed connection.
The tunnel had reached the restarted server, where no task of the harness read it, so the coflow rightly waited.

The harness changed in these ways, which [a second reader](changed-tests.md#the-outside-audits-harness-a-second-reader) has checked:

- **A19** was a false alarm: no product can tell a server of a request that never reached it. The job now gives such a server up, but only if it has not seen the key.
- **A21** was one too: bytes that died with their entrance are not backlogged. `waits` now also stops at the recorded moment of that agent's death. The old records were gone, so neither was judged again.
- From seed 605 on, a reboot also empties the host's `/dev/shm` and kills what its agent left running. From seed 607 on, the failures that A18 then causes are the exception `record-lost`. It was used 42 to 83 times in each random run.

| rows | verdict |
| --- | --- |
| P1 to P3, P5 to P13, P15, P16, P20 to P23, P25 to P29, P31 to P34, P38, P39, P41 to P50, P52, P53, P55 to P62, P64, P67, P68, P70 to P72, P77, P78, P82, P85 to P88, P98 to P101, P104 to P108 | held from seed 604 on, as far as the outside audit checks them, with clocks that are right to within days |
| P74, P75 | held in the two runs of Spark |
| P4, P18, P30, P40, P102 | held as narrowed. P4 is **broken** by a jump of the clocks of over 14 days: A47 |
| P17, P19, P69 | **broken**: A18 fails a coflow that lost nothing, at a reboot |
| P37, P103 | **broken** once: N30. A10 was not seen from seed 604 on |
| P51 | held. With an expired ticket it was broken by A48, which is [mended](../bugs/security/an-expired-ticket-held-up-its-client.md) |
| P84 | held, unless a clock is past the end of the certificates and the disk is full too |

### The simulator's fresh seeds

An independent reader ran `torture --scale 250` in batches of 100 seeds, each on the newest commit. Only the last has the fixes of G37, G50 and G51, and the stricter audit of A60 to A62.

| commit | seeds from | result |
| --- | --- | --- |
| `3522cbb` | 803000 | **Failed**: `tenant_share` in 803024 ([G50](../bugs/scheduling/a-reservation-was-never-told.md)) and 803086 ([G51](../bugs/scheduling/a-collapsed-share-was-paid-late.md)). Both pass now. |
| `b71908d` | 803100 | Passed. |
| `f745738` | 803200 | Passed. |
| `e4e16dd` | 803300 | **Failed**: `complete_after_ack` in 803366, where coflows failed after a host had lost its record of connections (A18). The audit had overlooked that a pause put off the next agent's start until after their registration (A63). It passes now. |

Another reader then ran seeds 1 to 2000, and the 2,500 fresh ones from 803400, each once and on the newest commit. Five failed, and pass now.
Afterwards **seeds 1 to 2000 all passed on `6a32af9`**, since when only the Go client has changed. So did 206 fresh seeds from 805900 on `f26b0a9`, and 556 from 806500 on `540ea4f`.

| commit | seeds | result |
| --- | --- | --- |
| `a4e0ee0` | 1 to 100, 803400 to 803499 | **Failed**: `service_rollback` in 803413 ([G60](../bugs/counts/full-reports-put-off-a-senders-acknowledgement.md), and N32). |
| `4453c39` | 101 to 200, 803500 to 803599 | Passed. |
| `0bb5b5f` | 201 to 300, 803600 to 803699 | Passed. |
| `4b5fd2a` | 301 to 500, 803700 to 803899 | **Failed**: `service_rollback` in 451 (the part of N32 that is mended: an agent with a lease did not sync what no leader could save yet). |
| `796de47` | 501 to 600, 803900 to 803999 | Passed. |
| `7076baf` | 601 to 700, 804000 to 804099 | Passed. |
| `808ce3f` | 701 to 800, 804100 to 804199 | Passed. |
| `93cce4a` | 801 to 900, 804200 to 804299 | Passed. |
| `6078a62` | 901 to 1000, 804300 to 804399 | **Failed**: `complete_after_ack` in 999, a case of N81 that the audit did not recognise ([A80](../bugs/tests/a-handover-was-on-the-record-too-early.md)). |
| `39c13ad` | 1001 to 1100, 804400 to 804499 | Passed. |
| `d3eaebb` | 1101 to 1200, 804500 to 804599 | Passed. |
| `d7711e2` | 1201 to 1300, 804600 to 804699 | Passed. |
| `5d3be2b` | 1301 to 1400 | Passed. |
| `1f06db6` | 1401 to 1500, 804700 to 804799 | Passed. |
| `a427603` | 804800 to 804899 | **Failed**: `complete_after_ack` in 804811, where the simulator lacked the fix of N60 ([A81](../bugs/tests/simulated-registrations-bore-no-clocks.md)). |
| `7c62e20` | 1501 to 1600, 804900 to 804999 | Passed. |
| `2fdd927` | 1601 to 1700 | Passed. |
| `1dfdd2f` | 1701 to 1800, 805000 to 805199 | Passed. |
| `cb69e26` | 1801 to 1900, 805200 to 805299 | Passed. |
| `06a43f7` | 1901 to 2000, 805300 to 805899 | **Failed**: `complete_after_ack` in 805448, a false alarm ([A82](../bugs/tests/the-audit-counted-an-idle-time-from-a-late-answer.md)). |

Seed 870023, which a developer met, breaks `port_capacity` and `floor`, and still does. It is the limit G35: only the host whose disk was put back had heard of its lowered capacity.

A developer ran these around the last fixes.

| commit | seeds | result |
| --- | --- | --- |
| `4c9cd5a` | 807500 to 807999 | Passed. |
| `7f57de8` | 808000 to 808499 | **Failed**: `complete_after_ack` in 808403, which is the limit A18 ([A190](../bugs/tests/a-coflow-within-the-drift-of-a-reboot.md)). It still fails. |
| `e96db66` | 1 to 2000 | **Failed**: `service_rollback` in 443, which is the open bug [C135](../bugs/counts/a-late-redemption-showed-no-count.md). |

### The fourth batch of fixes, from `808c230` on

A fourth independent reader made these runs, each on the newest commit and on seven cores. That reader changed no code of the product, and [made the harness stricter](changed-tests.md#the-outside-audits-harness-a-second-reader) before the first run.
A random run has about 105 faults besides those of clocks, 18,000 coflows and 16 GB. Every violation was traced in its record, except that those of `progress` were sampled. No planted defect was missed.
**No run showed lost data, a wrong byte, an early completion, a lost registration, an overfilled port or a crash.** "Waited" is how much of the run the applications waited for a core, and "lost" is how often `record-lost` was used.

| commit | run | waited | lost | result |
| --- | --- | --- | --- | --- |
| `665bab4` | seed 621, in place | 7.7% | 72 | **Failed**, and **void** for `progress`, which broke 95 times. `exactly_once` 1: a pool was refused by an agent that took 1.24 s to start (A72). |
| `36fbb74` | seed 622 | 3.0% | 24 | **Failed**: `complete_after_ack` 1 (A70). |
| `e4e16dd` | seed 623, in place, old disks | 3.1% | 140 | **Failed**: `complete_after_ack` 4 (A18 once; A73 twice, and the jobs that waited for those). `progress` 85, after one restart (A72), while the reader's own build shared the cores. |
| `680f3dc` | seed 624, clocks 6 days | 2.0% | 45 | Passed. |
| `46c210f` | seed 625, in place, clocks 6 days | 3.7% | 138 | Passed. |
| `6b25f76` | seed 626, old disks | 1.0% | 79 | **Failed**: `complete_after_ack` 12 (A71 once; A73 ten times, and the jobs that waited for those). |
| `78520d2` | seed 627, in place | 3.3% | 130 | Passed. |
| `78520d2` | seed 628 | 2.9% | 43 | Passed. |
| `f041b46` | all 33 stories, seed 2, in place | | | Passed. |
| `f041b46` | seed 629, in place | 4.1% | 79 | **Failed**: `complete_after_ack` 12, and `exactly_once` 6 for the resets that followed. All were asked for just after a reboot, while no leader ran, and the next leader lasted a quarter of a second. That fits N60. |

`progress` held through every restart in the other runs, where no coflow stood still for more than 0.76 s. A70 to A73 are new, and are among [the known issues](changes-and-issues-of-release-0.2.0.md#known-issues). None of them loses data.

"Runs" are those above. "CI" is the log of one full CI run on `808c230`, in which only Spark's `TestASharedServer` failed (K28, mended since). "Issues" are the known issues at `f041b46`, which the reader did not reproduce.

| rows | verdict | source |
| --- | --- | --- |
| P1 to P3, P5 to P13, P16, P20 to P22, P25, P27 to P29, P31 to P34, P38, P39, P41 to P47, P49, P50, P52, P55, P58, P60, P61, P64, P67, P68, P70, P72, P77 to P79, P82, P84 to P88, P99 to P101, P104 to P107 | held, as far as the outside audit checks them | runs |
| P14, P24, P35, P36, P54, P63, P73, P80, P81, P83, P89, P90, P93 to P97, P109 to P117 | held | CI only |
| P74 to P76 | held, but for K28 | CI only |
| P4, P18 | held only as narrowed: `sender-misinformed` and `retry-unheard` were used. P4 is **broken** by a jump of the clocks, for standing tickets: N82 | runs, issues |
| P15, P59, P62, P98 | held in the runs. T118 has been mended since. **Broken** by T130 and the limit T105. T134 and T135 have been mended | runs, issues |
| P17, P69 | **broken**: A18 and A73 fail a coflow that lost nothing. So do N62, N81, T45, T47 and T131. A70, A71 and T133 have been mended since | runs, issues |
| P19 | **broken**: A18, at a reboot | runs |
| P23, P26 | held in the runs. **Broken** by the limit C21 | runs, issues |
| P30 | held as narrowed. **Broken** at full strength: C10 | runs, issues |
| P37, P103, P108 | held only as narrowed: `proof-lost` was used, with old disks (N30). Also N32 | runs, issues |
| P40, P102 | held only as narrowed: `size-lost` was used, with old disks. Also N34, since mended | runs, issues |
| P48 | held as narrowed: G35 | runs, issues |
| P51, P71 | **broken** in place: T91. [A72](../bugs/in-place/an-agent-loaded-its-programs-at-every-start.md) and [T92](../bugs/in-place/the-slice-starved-large-probes.md) have since been mended | runs, issues |
| P53 | held in the runs. **Broken** by T152 and T155, by the limit G34, and by [T90](../bugs/in-place/large-probes-starved-other-tenants.md), which has since been mended | runs, issues |
| P56 | held in the runs. **Broken**: T28 | runs, issues |
| P57 | held for tunnels. **Broken** in pools: A71, which has been mended since but for T131 | runs |
| P65 | held, but for the limit T47 | CI, issues |
| P66 | R33 and R40 broke it, and have been mended since | issues |
| P92, P118 | **broken**: N33, since narrowed. No run had the customer's size | issues |
| P91, P119 | The static checks and the tests of the guides pass. No cluster was started from the files of `deploy/` | CI only |

### The fifth batch of fixes, from `a4e0ee0` on

A fifth independent reader made these runs, each on the newest commit and on seven cores, and changed neither the product nor the harness. "Original" is the harness as the review of `089a240` left it.
That has no exception `record-lost`, and its reboots leave the agents' files in memory alone. It builds and runs unchanged.
A random run has about 105 faults besides those of clocks, 19,000 coflows and 17 GB. No planted defect was missed, none was void, and the applications waited for a core for at most 2.7% of a run.
**No run showed lost data, a wrong byte, an early completion, a lost registration, an overfilled port or a crash.** Each violation in them was a sound coflow that failed or was left to be abandoned, or a connection that was refused.

| commit | run | result |
| --- | --- | --- |
| `a4e0ee0` | original, seed 701, in place | **Failed**: `complete_after_ack` 4, all A18. A client's host rebooted during its claim, or just after its connection's end. |
| `4453c39` | original, seed 702 | **Failed**: `complete_after_ack` 1 (A85, mended since). |
| `4453c39` | original, all 33 stories, seed 2, in place | Passed. |
| `4b5fd2a` | seed 703, in place | **Failed**: `complete_after_ack` 1 (T133). |
| `4b5fd2a` | seed 704, old disks | **Failed**: `complete_after_ack` 9 (A73: eight flows within a host that lost its disk in an outage, and the jobs that waited). |
| `796de47` | seed 705, in place, clocks 6 days | **Failed**: `complete_after_ack` 1 (A18: a server's host rebooted 47 ms after the end). |
| `7076baf` | seed 706 | **Failed**: `complete_after_ack` 1 (T133). |
| `ef8e7f9` | seed 707, in place, old disks | **Failed**: `complete_after_ack` 93 (A86 71 times; A73 as in 704), `exactly_once` 7 (A88). |
| `93cce4a` | seed 709, in place | Passed. |
| `93cce4a` | seed 710, clocks 6 days | **Failed**: `complete_after_ack` 1 (A87). |
| `39c13ad` | original, seed 712, in place | Passed. |
| `d3eaebb` | original, seed 713 | Passed. |
| `d7711e2` | seed 714, in place | **Failed**: `complete_after_ack` 4 (T133 once; A73 twice, within a host whose disk was emptied in an outage, and the jobs that waited). |
| `1f06db6` | all 33 stories, seed 2, in place | Passed. |
| `1dfdd2f` | seed 715, old disks | Passed. |

The runs with many agents had the same seven cores. Those of `bench run` played `workload peak --hosts N --length 7s --stretch 10` at `--scale 2500`.

| commit | run | result |
| --- | --- | --- |
| `808ce3f` | `bench control --agents 2000 --failover` | Passed. No lease expired, saved counts were 477 ms old at p99, and all agents had a new lease 560 ms after the kill. |
| `808ce3f` | 300 agents, `--faults brief --seed 708` | **Failed**, and **void** for `progress` and `tenant_share`, with stalls for 34% of the time. After the third `break-links` the cores stayed full, and 886 of 1,397 coflows never finished (A89). The other seven promises held. |
| `872ad61` | 100 agents, `--faults brief --seed 711` | **Failed**: `progress` 35 times, by up to 4.7 s, after `break-links` (A89). The cores were full, but no probe saw a stall, so the run is not void. |
| `872ad61` | 100 agents, `--faults break-links@15s,break-links@30s+2s` | **Failed** in the same way after the second fault, by 3.7 s. The cores were full for 6 s, and handshakes took a quarter of them. |
| `d3eaebb` | 50 agents, `--faults brief --seed 711` | Passed. The longest stall was 0.18 s. |

The exceptions, in all random runs. Samples of each were checked against the customer's words, which they keep unless the table says otherwise.

| exception | uses | what the samples were |
| --- | --- | --- |
| `record-lost` | 748 | A18. The customer allows a failure with a reason, but these coflows had lost nothing. About seven in ten had a seal that named no hosts. |
| `retry-unheard` | 60 | Each was near a fault, and an earlier attempt of its flow had been taken in full. |
| `sender-misinformed` | 22 | The reader had finished, and its agent restarted before the writer heard. |
| `proof-lost` | 30 | Flows within a host that lost its disk, which had moved in a leader's last second or with none in reach. Their counts stay short for good: N30. |
| `size-lost` | 1 | The same, in a pool, before N34 was mended. |
| `final-in-place` | 0 | |

One more allowance has no name: a coflow may fail if a fault hit one of its connections, even if the programs then got all their bytes. About 18 such coflows fail in a run.
A stricter reading of the same records found no `complete` before a last read had *returned*, and no cancelled coflow whose count was over a second short.

"Runs" are those above. "Issues" are the known issues at `405ccbb`. The reader ran no other tests, so a row that is not named here was not checked.

| rows | verdict | source |
| --- | --- | --- |
| P1 to P3, P5 to P12, P16, P20 to P22, P25, P27 to P29, P31 to P34, P38, P39, P41 to P47, P49, P50, P52, P55, P58, P60, P61, P64, P67, P68, P70, P72, P77 to P79, P82, P84 to P88, P99 to P101, P104 to P107, P127, P128, P134, P135 | held, as far as the outside audit checks them | runs |
| P4, P18, P30, P48 | held only as narrowed: `sender-misinformed`, `retry-unheard`, C10 and G35 | runs, issues |
| P13 | **broken** at full strength: A88. It held otherwise | runs |
| P17, P19, P69, P121 | **broken**: A18 and A73 fail a coflow that lost nothing. So do N62, N81, T45, T47 and T131. A86, A87 and T133 have been mended since | runs, issues |
| P23, P26 | held in the runs. **Broken** by the limit C21 | runs, issues |
| P37, P103, P108 | held only as narrowed: `proof-lost` (N30). Also N32, N33 and N73, which has been mended since but for N111 | runs, issues |
| P40, P102 | held in the runs from `4b5fd2a` on, with no exception. **Broken**: N74, which has been mended since but for the limit N110 | runs, issues |
| P81, P137 | **broken**: X89, X92, X94, X100, and N73. X94 has been mended since, and so has N73 but for N111 | issues |
| P51, P71, P138 | held in the harness, where no coflow stood still for over 0.9 s, and with 50 agents. **Broken** on full cores: A89. In place also T91 | runs, issues |
| P53 | held, but in the void run. **Broken** by G63, G65, T152 and the limit G34 | runs, issues |
| P56 | held in the runs. **Broken**: T28 | runs, issues |
| P57 | held in the runs. **Broken** in pools by the limit T131 | runs, issues |
| P92, P118 | The leader held with 2,000 synthetic agents. No run had the customer's size, and N33 is open | runs, issues |
| P130 | held in the runs. **Broken** for standing tickets: N82 | runs, issues |

### The sixth batch of fixes, from `57e66d7` on

A sixth independent reader made these runs, each on the newest commit and on seven cores, and changed no code of the product. From seed 725 on, the exception `size-lost` is [narrower](changed-tests.md#a-narrower-size-lost).
"Cut and kill" is a copy of the harness with one more fault, since the usual ones seldom reach the accounts that mended A70, A87 and T133. It cuts a host off from all others, one way or both, and kills or stops its agent 0.7 to 1.8 s later. It leaves the floor unchecked.
No planted defect was missed, no random run was void, and the applications waited for a core for at most 3.8% of a run.
**No run showed lost data, a wrong byte, an early completion, a count that was too high, a lost registration or a crash.**

| commit | run | result |
| --- | --- | --- |
| `57e66d7` | seed 721, in place | **Failed**: `complete_after_ack` 4, all A18. A client's host rebooted during its claim. |
| `9a9335f` | seed 722, old disks | Passed. |
| `04c4aa1` | seed 723, in place, clocks 6 days | Passed. |
| `0b5f83b` | seed 724 | Passed. |
| `ef35ca6` | seed 725, `AUDIT_FAULTS=cut,way,kill,term,wipe`, `AUDIT_CALM=0.3` | Passed. |
| `e17cc7a` | seed 726, in place, old disks | **Failed**: `complete_after_ack` 1 (A18: a client's host rebooted 0.2 s after the end). |
| `a58622c` | seed 727, in place, `AUDIT_CALM=0.4` | Passed. |
| `8a063db` | seed 728, old disks, clocks 6 days | **Failed**: `complete_after_ack` 8 (A73: seven flows within a host that rebooted and lost its disk in an outage, and the jobs that waited). |
| `8a063db` | seed 729, in place | Passed. |
| `6a32af9` | cut and kill alone, seed 730 | **Failed**: `complete_after_ack` 2 (A90). |
| `1a47a60` | cut and kill with resets, losses and the clients' faults, seed 731, in place | **Failed**: `complete_after_ack` 2 (A90, A91). |
| `6396a25` | original, seed 732, in place | **Failed**: `complete_after_ack` 3 (A18 twice; A19), `progress` 1 (A21), `port_capacity` 1 (A92). A19 and A21 are that harness's own false alarms. |
| `6396a25` | all 33 stories, seed 2, in place | **Void**: stopped after 90 s for lack of time, before any verdict. |
| `6396a25` | the 27 stories that need not run alone, seed 2, in place | Passed. The six of `stories_crowds.go` were last told at `1f06db6`. |

In seeds 730 and 731, 41 connections ended in a cut, then lost an agent, and their coflows completed. Each had been read in full.
A stricter reading of all records found no `complete` before a last read had *returned*, and none with a connection of which less was read than written.
`record-lost` was used 645 times, `retry-unheard` 72, `sender-misinformed` 53, and `proof-lost` 7, for the coflows of A73. `size-lost` and `final-in-place` were not used.

"Runs" are those above. "Issues" are the known issues at `6396a25`. The reader ran no other tests, so a row that is not named here was not checked.

| rows | verdict | source |
| --- | --- | --- |
| P1 to P3, P5 to P12, P16, P20 to P22, P25, P27 to P29, P31 to P34, P38, P39, P41 to P46, P49, P50, P52, P55, P58, P60, P61, P64, P67, P68, P70, P72, P77 to P79, P82, P84 to P88, P99 to P101, P104 to P107, P122, P127, P128, P134, P135 | held, as far as these runs check them | runs |
| P4, P18, P30, P48 | held only as narrowed: `sender-misinformed`, `retry-unheard`, C10 and G35 | runs, issues |
| P13 | held in the runs. **Broken** at full strength: A88 | runs, issues |
| P15, P59, P62, P98, P120 | held in the runs. **Broken** by K61, N103, T130 and the limit T105 | runs, issues |
| P17, P19, P69, P121 | **broken**: A18, A73, A90 and A91 fail a coflow that lost nothing (the last two have been mended since, but for T205). So do N62, N81, T45, T47, T131 and T170 | runs, issues |
| P23, P26 | held in the runs. **Broken** by the limit C21 | runs, issues |
| P37, P103, P108 | held only as narrowed: `proof-lost` (N30). Also N32, N33, N73 and N95. N95 has been mended since, and so has N73 but for N111 | runs, issues |
| P40, P102 | held in the runs, with no exception. **Broken**: N74 and N95, which have been mended since but for the limit N110 | runs, issues |
| P47 | **broken** once by the bytes that were read: A92, which [late readers explain](../bugs/tests/readers-read-a-backlog-at-once.md). It held by those both written and read | runs |
| P51, P71 | held in the runs, where no coflow stood still for over 0.8 s but for A21. **Broken**: A89, and in place T91 | runs, issues |
| P53 | held in the runs. **Broken** by G63, G65, T152, T155 and the limit G34 | runs, issues |
| P56, P57 | held in the runs. **Broken**: T28 and T131 | runs, issues |
| P81, P92, P118, P137 | **broken**: X89, X92, X94, X100, N33 and N73. X94 has been mended since, and so has N73 but for N111. No run had the customer's size | issues |
| P130 | held in the runs. **Broken** for standing tickets: N82 | runs, issues |

### The seventh batch of fixes, from `7340e75` on

A seventh independent reader made these runs, each on the newest commit and on seven cores, and changed neither the product nor the harness. A copy of the harness had more faults of agents:

- **cuts**: a host is cut from its peers, and meanwhile its agent or a peer's is killed, stopped or wiped;
- **processes**: a survivor is killed or paused, or dies with its agent; an agent is killed while it stops; all agents restart at once;
- **resources**: a running agent has no descriptors or a full disk, or a second one is started beside it;
- **networks**: a link goes down, a host is unreachable or loses its large packets, or agents stop with no leader in reach;
- **long**: a pause and a cut of over a minute, and a cut of 16 s;
- **steering**: hosts are drained and stopped, and the cluster observes for a moment.

The 15 random runs that ended had 1,954 faults, 269,634 coflows, 2,124,881 calls and 288 GB. The applications waited for a core for at most 4.0% of a run.
**No run showed lost data, a wrong byte, a completion before a flow had arrived, a count that was too high, a lost registration or a crash.**

| commit | run | result |
| --- | --- | --- |
| `7340e75` | seed 733, in place | Passed. |
| `36745ac` | cuts, processes, resources and networks, seed 737, in place | **Failed**: `complete_after_ack` 11 (A112). It left the floor unchecked. |
| `36745ac` | those with the faults of coordinators, paths and clients, seed 738 | **Failed**: `complete_after_ack` 7 (A112). |
| `36745ac` | all 33 stories, seed 2, in place | Passed. |
| `a7b279c` | three new stories, each with a control | **Failed**: A110, A111 and A112. The controls passed. |
| `a7b279c` | original, seed 734 | **Failed**: `port_capacity` 1, by the bytes that were read (A92). |
| `8637b96` | the three new stories | **Failed** in the same ways. |
| `8637b96` | seed 735, old disks, clocks 6 days | **Failed**: `complete_after_ack` 21 (A73: 20 coflows with a flow within a host that rebooted and lost its disk in an outage, and the jobs that waited). |
| `8637b96` | original, seed 736, in place | **Failed**: `complete_after_ack` 2 (A18), `progress` 1 (A21, that harness's own false alarm). |
| `c01ae40` | a fourth new story, with a control | **Failed**: after each of six late appends, readers read 150% to 152% of a port ([A113](../bugs/tests/readers-read-a-backlog-at-once.md), a way to A92). The control passed. |
| `c01ae40` | long, with the faults of coordinators, paths and clients, seed 739, in place | Passed. |
| `c01ae40` | cuts and steering, with all usual faults but the agents', seed 740, in place | **Failed**: `complete_after_ack` 2 (A18, A90). Also `exactly_once` 807, `port_capacity` 511 and `floor` 168, which are false alarms: the checks know neither that a drained host refuses flows, nor of observing, which went on for 1.6 s after its end while agents could not reach the leader. |
| `ee4e76d` | seed 741, in place, 50 Mbps, a slice of 1% | **Void**: it had no violation, but the check of the floor missed a planted defect. |
| `657b6958` | seed 742, a slice of 40% | Passed. |
| `657b6958` | seed 743, in place, old disks, `AUDIT_CALM=0.3` | **Void**, with no record: the harness tried to bring back a copy of a disk that it had failed to make. |
| `657b6958` | seed 744, 1,000 Mbps | Passed. |
| `bb6db792` | cuts, resources, networks and some others, seed 745, in place, `AUDIT_CALM=0.25` | Passed. |
| `bb6db792` | seed 746, in place, clocks 6 days | Passed. |
| `dc8fee74` | the four new stories | **Failed**: A111, A112 and A113. That of [A110](../bugs/in-place/a-second-agent-removed-the-programs-of-the-first.md), which had been mended, passed. |
| `262823f0` | seed 747 | **Failed**: `complete_after_ack` 1 (T170: a tunnel ended in a cut, and its exit rebooted a second later). |
| `01a35ae4` | seed 748, in place | Passed. |

A second checker, which shares no code with the harness, read all 15 records again for data, completion, the registry, counts and ports. It does not check the floor, progress or shares.
It found no `complete` before a flow's last read had *returned*, and none with a connection of which less was read than written. It also found what the harness lets pass:

- 205 complete coflows had a count below the bytes that had been read. In the samples it lacked a retry (A111), or the last moments of an attempt whose host had rebooted. No final count lacked what a leader had had a second to hear of.
- 531 coflows failed although all their programs had ended well: 409 for a host's lost record (A18, A112), and 122 after a fault had touched one of their connections.

`record-lost` was used 582 times, `retry-unheard` 127, `sender-misinformed` 19, and `proof-lost` 20, in the run with A73. `size-lost` and `final-in-place` were not used.

"Runs" are those above. "Issues" are the known issues at `01a35ae4`. The reader ran no other tests, so a row that is not named here was not checked.
Other tests found bugs in the same hour that these runs do not reach, also in rows that held here. [The journal](../README.md) has those that were mended.

| rows | verdict | source |
| --- | --- | --- |
| P1 to P3, P5 to P12, P16, P20 to P22, P25, P27 to P29, P31 to P34, P38, P39, P41 to P43, P45, P46, P49, P50, P52, P55, P58, P60, P61, P64, P67, P68, P72, P77 to P79, P82, P84 to P88, P99 to P101, P104 to P107, P122, P127, P128, P134, P135 | held, as far as these runs check them | runs |
| P4, P18, P30, P48 | held only as narrowed: `sender-misinformed`, `retry-unheard`, C10 and G35 | runs, issues |
| P13 | held in the runs. **Broken** at full strength: A88 | runs, issues |
| P15, P59, P62, P98, P120 | held in the runs. **Broken** by K61, K100, N103, T130 and the limits D70 and T105 | runs, issues |
| P17, P19, P69, P121 | **broken**: A18, A73, A112 and T170 fail a coflow that lost nothing. So do N62, N81, T45, T47 and T131. A110 has been mended since, and so has A90 but for T205 | runs, issues |
| P23, P26 | held in the runs. **Broken** by the limit C21 | runs, issues |
| P37, P103, P108 | held only as narrowed: `proof-lost` (N30). Also N32, N33 and N111 | runs, issues |
| P40, P102 | **broken**: A111. Also N110 | runs, issues |
| P44 | held in the runs. **Broken**: C70 | runs, issues |
| P47, P70 | **broken** in place by A110, until it was mended. Otherwise they held by the bytes both written and read, but not by those read alone: A92 and A113 | runs |
| P51, P71 | held in the runs, where no coflow stood still for over 0.8 s but for A21. **Broken**: A89, C90, and in place T91 | runs, issues |
| P53 | held in the runs. **Broken** by G63, G65, T152, T155 and the limit G34 | runs, issues |
| P56, P57 | held in the runs. **Broken**: T28 and T131 | runs, issues |
| P81, P92, P118, P137 | **broken**: T137, X89, X92, X100, N33 and N111. No run had the customer's size | issues |
| P130 | held in the runs. **Broken** for standing tickets: N82 | runs, issues |

### The eighth batch of fixes, from `d816e10` on

An eighth independent reader, who wrote none of the fixes, made these runs, each on the newest commit and on seven cores, and changed neither the product nor the harness.
There was time for only three random runs, with the usual faults. They had 320 faults, 57,318 coflows, 449,125 calls and 51 GB. No run failed or was void, no planted defect was missed, and the applications waited for a core for at most 2.6% of a run.
**No run showed lost data, a wrong byte, an early completion, a count that was too high, a lost registration or a crash.**

| commit | run | result |
| --- | --- | --- |
| `d816e10` | all 33 stories, seed 1, in place | Passed. |
| `d256a96` | seed 749, in place | Passed. |
| `d256a96` | seed 750 | Passed. |
| `d256a96` | seed 751, in place | Passed. |

`record-lost` was used 218 times, `retry-unheard` 7, and `sender-misinformed` 4. `proof-lost`, `size-lost` and `final-in-place` were not used.

"Runs" are those above. "Issues" are the known issues at `d256a96`. The reader ran no other tests and no second checker, so a row that is not named here was not checked.
These runs do not reach most of this batch's bugs, such as those of restores, replaced hosts and Python. They show that the fixes broke nothing that the harness checks, not that they work.

| rows | verdict | source |
| --- | --- | --- |
| P1 to P3, P5 to P8, P10 to P12, P16, P20 to P22, P25, P27 to P29, P31 to P34, P38, P39, P41 to P43, P45, P46, P49, P50, P52, P55, P58, P60, P61, P67, P68, P72, P77 to P79, P82, P84 to P88, P99 to P101, P104 to P107, P122, P127, P128, P134, P135 | held, as far as these runs check them | runs |
| P4, P18, P30, P48 | held only as narrowed: `sender-misinformed` and T220, `retry-unheard`, C10 and G35 | runs, issues |
| P9 | held in the runs. **Broken**: N120 | runs, issues |
| P13 | held in the runs. **Broken** at full strength: A88 | runs, issues |
| P15, P59, P62, P98, P120 | held in the runs. **Broken** by K61, K100, N103, T130, T190 and the limits D70 and T105 | runs, issues |
| P17, P19, P69, P121 | **broken**: `record-lost` (A18) fails a coflow that lost nothing. So do A73, A112, K110, N62, N81, T45, T47, T131, T170, T205, T220 and T224 | runs, issues |
| P23, P26 | held in the runs. **Broken** by the limit C21 | runs, issues |
| P35, P63, P66, P125, P129 | **broken**, in this order, by D60, S45, T210, K110 and T224 | issues |
| P37, P103, P108 | held in the runs. **Broken** by N32, N33, N111 and the limit N30 | runs, issues |
| P40, P102 | held in the runs. **Broken** by S42 and the limits A111 and N110 | runs, issues |
| P44 | held in the runs. **Broken**: C70 | runs, issues |
| P47, P70 | held in the runs. Readers can still [read a backlog at once](../bugs/tests/readers-read-a-backlog-at-once.md): A92 and A113 | runs |
| P51, P71 | held in the runs, where no coflow stood still for over 0.7 s. **Broken**: A89, C90, and in place T91 | runs, issues |
| P53 | held in the runs. **Broken** by G63, G65, T152, T155 and the limit G34 | runs, issues |
| P56, P57 | held in the runs. **Broken**: T28 and T131 | runs, issues |
| P64, P89 | P64 held in the runs. Both are **broken** after a change of authority: S44 | runs, issues |
| P81, P92, P118, P137 | **broken**: T137, X89, X92, X100, N33 and N111. No run had the customer's size | issues |
| P130 | held in the runs. **Broken** for standing tickets: N82 | runs, issues |

### The ninth batch of fixes, from `4c9cd5a` on

A ninth independent reader, who wrote none of the fixes, made these runs, each on the newest commit and on seven cores, and changed no code of the product.
A copy of the harness had the seventh reader's faults of agents, and new ones of **members**: all stop in good order; they restart in turn with no wait; the lead is handed on again and again, or to a member that is then wiped;
the leader is killed during a `member add`; all are killed and one is wiped; they are paused in turn; and they lose a quarter of their packets.

The 14 random runs that started had 1,935 faults, 248,008 coflows, 1,908,477 calls and 208 GB. No planted defect was missed. But for the frozen run, the applications waited for a core for at most 3.6% of a run.
**No run showed lost data, a wrong byte, a completion before a flow had arrived, a count that was too high, a lost registration, an overfilled port or a crash.**

| commit | run | result |
| --- | --- | --- |
| `4c9cd5a` | seed 752, in place | Passed. |
| `4c9cd5a` | all 33 stories, seed 2, in place | Passed. They were not told again after the fixes that followed. |
| `86c00b9` | seed 753 | Passed. |
| `86c00b9` | seed 754, in place, old disks, `AUDIT_CALM=0.3` | **Failed**: `complete_after_ack` 13 (A18 once; A73 eleven times, and the jobs that waited). `availability` 4 is a false alarm (A170). |
| `86c00b9` | seed 755, 50 Mbps, a slice of 1% | Passed. |
| `68e55ca` | members and cuts, with the faults of paths and clients, seed 756, in place | Passed. |
| `a491b49` | seed 757, clocks 6 days | **Void**, with no record: the reader's own change of the harness did not build yet. |
| `704fa50` | members, processes, resources and networks, with the faults of clients, seed 758, in place | **Failed**: `complete_after_ack` 7 (A112). It left the floor unchecked. |
| `704fa50` | seed 759, old disks | **Failed**: `complete_after_ack` 2 (A73, and the job that waited). |
| `4e3298e` | seed 760, in place, old disks, clocks 6 days | **Failed**: `complete_after_ack` 16 (A73 15 times, and the jobs that waited). **Void** for `progress` 690, `service_rollback` 1 and `exactly_once` 2: see below. |
| `4e3298e` | seed 761, clocks 6 days | Passed. |
| `44b8802` | seed 762, in place, old disks, `AUDIT_CALM=0.3`; the coordinators' own faults only replaced members, with no pause before `member add` | **Failed**: `complete_after_ack` 7 (A18 once; A73 five times, and the jobs that waited). |
| `860909e` | members, cuts and processes, with the faults of paths and clients, seed 763 | **Failed**: `complete_after_ack` 11 (A112). |
| `6861be8` | seed 760 as above, for 40 s, to see whether its stall would recur | It did not. **Failed**: `complete_after_ack` 27 (A18 once; N81 five times; A73 20 times, and the jobs that waited), `exactly_once` 1 (the reset after one of N81's failures). |
| `ee75728` | seed 764, in place | Passed. |
| `52bb973` | seed 765 | Passed. |

In seed 760 the machine froze: its wall clock gained 86 s on its monotonic one, and for 17 s all processes were slow, the harness too. All the void violations fell then or in the second after.
They were stalls, a count that was 1.06 s behind, and two connections that an agent refused because it was slow to start.
N81's coflows were registered within 0.4 s after a reboot. Their leader was removed before it had heard that host, and the next one's clock was five days ahead. The IDs were traced in the records, with no control runs.

The harness changed in three ways, which a second reader has checked. No check, limit or load has changed.

- **The planted defect of the floor** (seed 741) was no defect with a slice of 1%: the promise's tolerance of 2 ms is then 10% of a flow's limit. With a slice under 2% it is now 3% over the limit, plus that tolerance. With any other slice it is as before. Judged again, the record of seed 741 passes, and the defect is noticed.
- **A copy of a disk** (seed 743) cannot be made of an agent that was wiped a moment ago, and has no data directory yet. That absence is now what comes back. Any other missing copy still voids the run. No run met this case again, so only a test by hand has tried it.
- **A170**: `member add` could run before the new member listened. It was rightly refused, and the member stayed out. Only a call that began that early, and gets that refusal, is now made once more. Seed 762 did so 41 times.

The seventh reader's second checker read all 14 records, now also for the floor and for flows that stand still. It does not check shares, or the second of `progress`.
It found no `complete` before a flow's last read had *returned*, and none with a connection of which less was read than written. A flow stood still for over 10 s only in the freeze. It also found what the harness lets pass:

- 148 complete coflows had a count below the bytes that had been read. Each had a retry and a fault near, and none lacked a flow's delivered size or what a leader had had a second to hear of. The samples lacked a retry (A111), or an aborted attempt whose host had rebooted.
- 884 coflows failed although all their programs had ended well: 767 for a host's lost record (A18, A112, N81), and 117 after a fault had touched one of their connections.

`record-lost` was used 952 times, `retry-unheard` 89, `sender-misinformed` 9, and `proof-lost` 52, in the runs with A73. `size-lost` and `final-in-place` were not used.

"Runs" are those above. "Issues" are the known issues at `7f57de8`. The reader ran no other tests, so a row that is not named here was not checked.
Other tests found bugs in the same hour that these runs do not reach, also in rows that held here. [The journal](../README.md) has those that were mended.

| rows | verdict | source |
| --- | --- | --- |
| P1 to P3, P5 to P12, P16, P20 to P22, P25, P27 to P29, P31 to P34, P38, P39, P41 to P43, P45, P46, P49, P50, P52, P55, P58, P60, P61, P64, P67, P68, P72, P77 to P79, P82, P84 to P88, P99 to P101, P104 to P107, P122, P127, P128, P134, P135 | held, as far as these runs check them | runs |
| P4, P30, P48 | held only as narrowed: `sender-misinformed`, C10 and G35 | runs, issues |
| P13 | held in the runs. **Broken** at full strength: A88 | runs, issues |
| P15, P59, P62, P98, P120 | held in the runs. **Broken** by D121, D128, K61, K100, K133, N103, T130, T190 and the limits D70 and T105 | runs, issues |
| P17, P19, P69, P121 | **broken**: A18, A73, A112 and N81 fail a coflow that lost nothing. So do C116, K113, N62, S47, T45, T47, T131, T170 and T227 | runs, issues |
| P18 | held in the runs only as narrowed: `retry-unheard`. **Broken** by the limit C113 | runs, issues |
| P23, P26 | held in the runs. **Broken** by the limit C21 | runs, issues |
| P37, P103, P108 | held only as narrowed: `proof-lost` (N30). Also N32, N33 and N111 | runs, issues |
| P40, P102 | **broken**: A111. Also C113 and N110 | runs, issues |
| P44 | held in the runs. **Broken**: C70 | runs, issues |
| P47, P70 | held in the runs. Readers can still [read a backlog at once](../bugs/tests/readers-read-a-backlog-at-once.md): A92 and A113 | runs |
| P51, P71 | held in the runs, where no coflow stood still for over 0.98 s but in the freeze. **Broken**: A89, C90, and in place T91 | runs, issues |
| P53 | held in the runs. **Broken** by G63, G65, T152, T155 and the limit G34 | runs, issues |
| P56, P57 | held in the runs. **Broken**: T28 and T131 | runs, issues |
| P66 | **broken**: T210 | issues |
| P81, P92, P118, P137 | **broken**: T137, X89, X92, X100, N33 and N111. No run had the customer's size | issues |
| P130 | held in the runs for tickets, but a clock that is ahead is one way to N81. **Broken** for standing tickets: N82 | runs, issues |

### The last batch of fixes, at `e96db66`

A tenth independent reader, who wrote none of the fixes, made these runs, two at a time and each on seven cores of its own, and changed neither the product nor the harness.
The ten random runs had the usual faults: 1,093 of them, with 182,563 coflows, 1,404,885 calls and 162 GB. No run was void, no planted defect was missed, and the applications waited for a core for at most 2.8% of a run.
**No run showed lost data, a wrong byte, an early completion, a count that was too high, a lost registration, a hang or a crash.**

| commit | run | result |
| --- | --- | --- |
| `e96db66` | all 33 stories, seed 1, in place | Passed. |
| `e96db66` | seeds 766, 770 and 774, in place | Passed. |
| `e96db66` | seeds 767, 769, 771, 773 and 775 | Passed. |
| `e96db66` | seed 768, in place | **Failed**: `complete_after_ack` 3, all A18. A client's host rebooted during its claim, or under 0.1 s after its connection's end. |
| `e96db66` | seed 772, in place | **Failed**: `complete_after_ack` 1 (A18: a client's host rebooted during its claim). |

The IDs were traced in the records, with no control runs. `record-lost` was used 753 times, `retry-unheard` 43, and `sender-misinformed` 5. `proof-lost`, `size-lost` and `final-in-place` were not used.

"Runs" are those above. "Issues" are the known issues at `2883777`, which has the same product. The reader ran no other tests and no second checker, so a row that is not named here was not checked.
No run had `AUDIT_OLD_DISKS` or wrong clocks, and the random runs in place all had three coordinators. They show that the last fixes broke nothing that these runs check, not that those fixes work.

| rows | verdict | source |
| --- | --- | --- |
| P1 to P3, P5 to P8, P10 to P12, P16, P20 to P22, P25, P27 to P29, P31 to P34, P38, P39, P41 to P43, P45, P46, P49, P50, P52, P55, P58, P60, P61, P64, P67, P68, P72, P77 to P79, P82, P84 to P88, P99 to P101, P104 to P107, P122, P127, P128, P134, P135 | held, as far as these runs check them | runs |
| P4, P30, P48 | held only as narrowed: `sender-misinformed` and T220, C10 and G35 | runs, issues |
| P9 | held in the runs. **Broken**: S63 | runs, issues |
| P13 | held in the runs. **Broken** at full strength: A88 | runs, issues |
| P15, P59, P62, P98, P120 | held in the runs. **Broken** by D121, D128, K61, K100, K133, N103, T130, T190 and the limits D70 and T105 | runs, issues |
| P17, P19, P69, P121 | **broken**: A18 fails a coflow that lost nothing. So do A73, A112, C116, K113, K153, N62, N81, S47, T45, T47, T131, T170 and T227, and T220 leaves one active | runs, issues |
| P18 | held in the runs only as narrowed: `retry-unheard`. **Broken** by the limit C113 | runs, issues |
| P23, P26 | held in the runs. **Broken** by the limit C21 | runs, issues |
| P37, P103, P108 | held in the runs. **Broken** by C135, N32, N33, N111 and the limits C132 and N30 | runs, issues |
| P40, P102 | held in the runs. **Broken** by the limits A111, C113 and N110 | runs, issues |
| P44 | held in the runs. **Broken**: C70 | runs, issues |
| P47, P70 | held in the runs. Readers can still [read a backlog at once](../bugs/tests/readers-read-a-backlog-at-once.md): A92 and A113 | runs |
| P51, P71 | held in the runs, where no coflow stood still for over 0.8 s. **Broken**: A89, C90, and in place T91 | runs, issues |
| P53 | held in the runs. **Broken** by G63, G65, T152, T155 and the limit G34 | runs, issues |
| P56, P57 | held in the runs. **Broken**: T28 and T131 | runs, issues |
| P66 | **broken**: T210. S61 can also hold up a sound block | issues |
| P81, P92, P118, P137 | **broken**: K111, T137, T272, X89, X92, X100, N33 and N111. No run had the customer's size | issues |
| P130 | **broken** for standing tickets: N82. A clock that is ahead is also one way to N81 | issues |
