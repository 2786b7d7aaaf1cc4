# A reader's check of 0.3.0

2027-01-08

Status: current

A reader who had written none of the product listed the promises from the documents, recorded clients under load and faults, and checked the record. Its list was the nine guarantees, with `delivered`, provisional tickets and the brief crash of a bare majority. [The checklist](../../docs/promises.md), read afterwards, lacked a row only for the last.

**On the final code `progress` broke once, by 0.1 s, and that is not traced.** The other eight showed no breach there. Earlier, `port_capacity` broke after reboots. That is mended but for T352.

## Method

All runs are emulated: real processes in network namespaces on one shared machine, with unshaped links. The clients and the checker share no code with the audits, and are not in the repository. The namespaces' set-up is an earlier reader's.

- **Load.** Every host runs endless giants of several tenants, and small jobs, by streams with retries, claims, Go blocks and an unclaimed port. One flow in twenty is deserted by its reader or sender. Three clients race calls on shared names, and a tenant floods admission.
- **Coordinators** are killed, stopped, paused, cut off and split, or get an old or empty disk. All are killed, paused or lose power at once, which keeps only what reached their ext4 images. A minority is dead while another crashes briefly. The leader dies with two agents.
- **Agents** are killed, stopped, paused, cut off, cut from the coordinators, restarted five times running, or rebooted, also with old and empty disks.
- **Evidence** is the clients' record, a packet capture, a stall probe on each core, and the agents' own record of grants. The machine stalled for at most 0.07% of a run.

| run | commit | hosts, Mbps | cores | seconds | faults | case |
| --- | --- | --- | --- | --- | --- | --- |
| 0 | `72def312` | 4, 20 | 2 | 78 | 17 | the seed that broke `port_capacity` |
| 1 | `72def312` | 4, 20 | 2 | 205 | 46 | everything |
| 2 | `72def312` | 4, 60 | 2 | 202 | 21 | in place, coordinators' faults |
| 3 | `72def312` | 5, 30 | 2 | 207 | 45 | streams, five coordinators, a flood that fills the cluster |
| 4 | `72def312` | 4, 20 | 2 | 202 | 24 | in place, agents' faults |
| 5 | `d852ef07` | 6, 100 | 5 | 227 | 54 | everything |
| 6 | `c4ea51f5` | 5, 60 | 4 | 161 | 35 | everything |
| 7 | `c4ea51f5` | 4, 40 | 2 | 157 | 14 | coordinators' faults |

## What was checked

| promise | unit | runs 0 to 5 | final code | worst on the final code |
| --- | --- | --- | --- | --- |
| `exactly_once` | flows | 73,294 | 22,290 | no wrong byte in 2.7 GB, no short clean end |
| `complete_after_ack` | complete coflows | 33,602 | 10,201 | none with a written byte unread |
| `registration_durable` | raced names | 9,523 | 2,275 | none lost or out of order |
| `service_rollback` | counts across a failover | 1,835 | 939 | 0.41 s |
| `port_capacity` | grants | 3,243,968 | 836,070 | 104.9%; 102.1% on the wire in place |
| `floor` | grants | 399,134 | 147,676 | 51.5% of a port and 20% for a flow, where a bucket is 2% |
| `progress` | coflows | 35,382 | 10,962 | **1.10 s** |
| `tenant_share` | windows | 51,591 | 13,533 | 1.11 times the entitlement |
| `no_silent_drop` | the flood's requests | 67,242 | 15,367 | none dropped, no other tenant refused |

A bare majority registered again within 1.8 s of each of 15 restarts.

**The checker can fail.** Defects planted in a record tripped 25 rules, of all nine promises. A real cluster under `aalo-strict` broke `progress` and `tenant_share`. One with a higher capacity and slice than the checker knew broke `port_capacity` and `floor`.

## Breaches

**`progress`, in run 7 (T354).** Three giants of streams between the same two hosts, in both directions, got nothing for 1.04, 1.05 and 1.10 s at one moment. No host had a fault; a follower was killed meanwhile. The probes saw only a delay of 32 ms, so nothing excuses it.
Other traffic went on, and those two agents exchanged few segments for 0.6 s. All processes shared two cores, so it may be T343, but their use was not measured. The run was not repeated. In the other runs no live coflow paused for over 0.8 s.

**`port_capacity`, after all six reboots of two trials at `019eceee`.** An unclaimed connection that opened while its agent caught up ran free for up to 0.75 s, at up to 208 times the capacity of both ports. The new kernel learnt the hosts' addresses only afterwards.
`72def312` names them first, and the same seed then peaked at 96%. The reader wrote that mend, and nobody else has reviewed it. By the code, a connection that opens before the agent starts still runs free (T352). These runs opened none.

## Other flags

The rules were not relaxed. These flags were judged afterwards, and nobody has checked that judgement.

| runs | flag | judgement |
| --- | --- | --- |
| 2, 4 to 7 | Nine claimed coflows completed although a sender had reset halfway. | All that was written had been read, and the reader got an error. Added to T322. |
| 1, 6 | A reader in place waited 7.4 and 3.2 s. | Its coflow had failed. The reset came only after its host could reach a leader again (T353). |
| 3, 5 | Four names had no order. | A `Register` that met a failover showed a later seal. There is an order if the client's repeat is a second request. |
| 2, 6 | The wire carried up to 52.6% at the floor, six times. | The promise is of grants, which kept to 51.5%. Not traced. |

Nineteen delivered coflows did not complete, each after a reboot or a restart at its home, as the API warns. A block that fails during an outage can leave its coflow active and unsealed. The runs did not await its idle time-out of ten minutes.
Two trials stopped without a result. In the one with logs, the rig had not synced an old disk before a power cut, so a member rightly refused its empty files.

## Not checked

- Grants are the agents' own word. The capture confirms them in place, but for streams only over a second, since it cannot tell frames from payload. With frames, 100 ms reached 105.6%.
- A count's upper limit was the bytes written, which is looser than the bytes sent. Excused flows still diluted others' entitlements.
- Racks, pods, relays, pools, files, Python, connectors, upgrades, changes of members, clock jumps, loss, delay, outages over 10 s, a host's unsynced disk, and more than six hosts.
