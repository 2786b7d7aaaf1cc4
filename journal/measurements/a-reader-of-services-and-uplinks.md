# A reader of Services and uplinks

2027-01-08

Status: current

A reader who wrote none of the code repeated [the check of pods under faults](a-reader-of-pods-and-racks.md), also through [Services](../decisions/services.md), and tried [the naming of uplinks](../decisions/naming-the-bottleneck.md).
No promise broke beyond the known T322. A halved uplink was often not named, which is partly mended. All figures are emulated, from one run each.

## What was found

| finding | outcome |
| --- | --- |
| A halved uplink was listed as **clear** if the far racks' ports or uplinks were over 80% full. Every path through a full port was left out. | Mended where the full end has a clear path to another rack. Otherwise left, as G85. |
| With six agents on two cores, declaring racks with ample uplinks cut a lone giant from 266 to 183 Mbps, and healthy uplinks were called congested. On seven cores, 273 became 277. | Left, under T341. The giant probably yields to its hosts' own delays. |
| A server's pod goes before it has acknowledged its client's FIN. The coflow stays active although every byte was read, with or without a Service. In seed 4103 one coflow waited 50 s and two failed as abandoned, probably so. | T344, [since mended](../bugs/in-place/a-coflow-waited-for-a-vanished-pods-ack.md). |
| Without racks, in an all-to-all shuffle, `explain` can list every host on both sides. The pairs are in `--json`, the metrics and the dashboard. | Left. |
| A Service with only one of its two ports listed runs unscheduled, as the manual says, but counts as no escape. | Left. |

## Pods under faults

Each run has four hosts of 60 Mbps on two cores, and ten faults: four killed agents, two paused, two cut hosts, and twice no coordinator. A fetching pod loses its interface during each. A release follows.
In the last two runs every connection goes through a Service that changes its port. One host masquerades, and all drop invalid packets, as kube-proxy has them do. Three runs were at `8589eea2`, and the last at `e3da0f19` with the mend above.

| promise | seed | 4101, routed | 4102, VXLAN | 4103, routed, Services | 4104, VXLAN, Services |
| --- | --- | --- | --- | --- | --- |
| `exactly_once` | GB checked, with no wrong byte | 3.2 | 2.8 | 3.2 | 2.9 |
| `complete_after_ack` | coflows, all of which ended | 826 | 747 | 803 | 747 |
| | failed; unverified | 42; 8 | 52; 6 | 44; 8 | 46; 13 |
| | complete although a killed server had more to write (T322) | 3 | 0 | 2 | 2 |
| `registration_durable` | missing, doubled or changed in the last listing | 0 | 0 | 0 | 0 |
| `service_rollback` | counts, none too low or too high | 1,488 | 1,424 | 1,442 | 1,518 |
| `port_capacity` | most on the wire in 100 ms, %; 276 before `dd8be58d` | 102 | 102 | 102 | 102 |
| `floor` | most on the wire for a port; for a flow, % | 53; 20 | 53; 20 | 54; 20 | 53; 20 |
| `progress` | coflows' pauses of over 1 s between steady pods | 0 | 0 | 0 | 0 |
| `tenant_share` | the giant's worst 60 s on an ingress port; the slice is 6 Mbps | 11.5 | 11.2 | 11.0 | 12.9 |

One more coflow of seed 4104 completed with a connection that was reset before its first byte. Its client saw the error. No inferred coflow was listed as complete.
Agents logged six escapes, five of them because the far agent did not answer. `usage` charged no tenant for another's application. It had about 80% of the small fetches' bytes, since it misses unclaimed ones during faults.

Not checked: the gates' own record of grants, `no_silent_drop`, linearizability, and the other tenants' shares.

## Services, case by case

| case | result |
| --- | --- |
| a backend in a far pod or on a far host's network, masqueraded or not | 56 to 59 of 60 Mbps each way; claims counted exactly |
| a backend on the client's host, or the client itself | left alone |
| a client on the host's network; a NodePort | unscheduled; claims are refused |
| the backend changes; connection tracking is flushed in an upload | the connection goes on |
| both | it breaks, and its coflow fails with the right number of missing bytes |
| opened while the client's agent is dead | the floor, and 59 Mbps once it returns |

`make test-kubernetes` passed at `e3da0f19`, routed and over VXLAN, with a new check. That downloads through a real kube-proxy in nftables mode, and deletes one of two backends. The modes iptables and IPVS were not run.

## Uplinks

Six hosts of 463 Mbps stood in three racks, on seven cores. One giant in place crossed between all racks. The counts are of `explain`'s answers, and the dashboard agreed.

| situation | right before the mend | after it |
| --- | --- | --- |
| nothing is congested, with racks or without | 16 of 16 | 16 of 16 |
| all uplinks are full, as declared | 4 of 4 | 4 of 4 |
| no racks, and one slow uplink | 4 of 4 | 4 of 4 |
| one host's own link halves | 4 of 4 | 4 of 4 |
| an uplink halves, and the other racks' hosts are full | **1 of 4** | 4 of 4 |
| an uplink halves, and bytes queue at the other uplinks too (G85) | **0 of 8** | **0 of 8** |

## Many writers, few servers

In `TestManyWritersPushToAFewServers`, four hosts push to two, and nothing is claimed. While a small job pushed 2.4 MB on 8 connections, a giant with 64 moved at most 50 KB, in six runs. The pushes were listed as one inferred coflow.
