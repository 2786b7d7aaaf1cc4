# A reader of pods, inferred coflows and connectors

2027-01-08

Status: current

A reader who wrote none of them installed the chart from the guide, ran [pods](../decisions/pods.md) and [inferred coflows](../decisions/inferred-coflows.md) under faults, and gave [the connectors](../decisions/connectors.md) work that their tests lack.
No byte was wrong and nothing hung. `port_capacity` broke in one case, which stays. All figures are emulated: real processes in network namespaces, on three cores.

## What was found

| finding | outcome |
| --- | --- |
| A pod loses its interface before its programs end. A far server's unclaimed connection to it is let go, and sends a window with no grant. | T320, [since mended](../decisions/pods.md#when-a-pod-loses-its-interface-first). |
| Unclaimed connections to pods on a removed host stayed at the floor, also after a release: 0.8 Mbps of 60. Its kernel goes on naming it. | Mended: a removed host counts as released. The test ran out of time before that. |
| Dask's scheduler ran on, unscheduled, with a wrong token or none, although the manual said that it stops. Dask only logs a preload's errors, and those of a worker's plugin. | Mended for both, with a test. Closing the worker inside its set-up, the first try, hung with a nanny. |
| Flink's TLS checks the name of the address that it dials, which through a tunnel is `localhost`. Both batch jobs failed, with that reason. | T321, [since mended](../decisions/connectors.md#what-failed). With that name in the certificate they are right. |
| Uninstalling right after the upgrade that turns the programs off, as the guide read, left all 30 to 32 pins on every node. | The guide now waits for the roll-out, which left none. |
| A server was killed in the middle of an answer. Its client saw a clean end, and the coflow completed: 3 times, each with a count of just the bytes that were written and read. | TCP shows no more. The manual had not said so: T322. |
| A steady streaming job at a few Mbps adds about two inferred coflows to `list` each second. | Left. |

T320 seemed to have no small mend. The server's agent gets the same refusal as for a change of tenant or a release. A reset could discard bytes that a slow server has yet to read, and a window that stays shut would freeze a namespace that has only lost its file.

## Kubernetes

The commands of `deploy/README.md` at `f5af867c` ran as written on Kubernetes 1.34, with four nodes and VXLAN. Only the capacity and the interfaces differed. Three volumes stood in for a storage class, and the image was imported and not pushed.
`doctor` passed, with a warning that the real-time class was refused. A second install after an uninstall found its cluster again.

Dask then ran in pods: with its connector, and without it in a namespace that is no tenant's. Each result was right, and `usage` gave the bytes to the mapped tenant and the default one. The reader ran no Spark.

## Pods under faults

Four hosts have a capacity of 60 Mbps on unshaped links, so that any excess shows. Each has a steady pod with three tenants: an unclaimed giant, small unclaimed fetches, and claimed coflows of up to three flows in either direction.
Two more addresses move to a new pod on a random host every 2 to 7 s, and those pods serve and fetch. Every byte depends on its flow and offset. A claimed flow's reader waits for 0.3 s before its last byte. The ports' counters are read every 10 ms.

A run has 18 faults of 2 to 7 s: an agent killed or paused, a host cut off from all or from the coordinators, and the leader or all coordinators killed or paused. Then a host is released, stopped and resumed.

| promise | check | VXLAN, at `f5af867c` | routed, after the mends |
| --- | --- | --- | --- |
| | seconds; pods replaced | 175; 62 | 177; 65 |
| `exactly_once` | bytes checked; wrong | 4.9 GB; 0 | 5.0 GB; 0 |
| | clean ends that came early, all from killed pods (T322) | 8 | 1 |
| | errors between steady pods, outside a failed coflow | 0 | 0 |
| `complete_after_ack` | complete; failed; unverified; never ended | 1,033; 76; 12; 0 | 1,225; 65; 6; 0 |
| | complete before a written byte was read | 0 | 0 |
| | complete although a killed server had more to write (T322) | 2 | 1 |
| an inferred coflow is never complete | in 20 listings | none | none |
| `port_capacity` | highest load over 100 ms, within 0.8 s of a pod losing its interface | **157%** | **138%** |
| | such losses that broke it or `floor`; all of them | **9**; 35 | **10**; 39 |
| | highest load at any other time | 102% | 102% |
| `floor` | highest load with no coordinator, at any other time | 50.2% | 50.6% |
| `progress` | pauses of over 1 s between steady pods, outside their own faults | 0 | 0 |
| `tenant_share` | the giant's worst 60 s on any ingress port; the slice is 6 Mbps | 16.3 Mbps | 19.8 Mbps |

Only a coflow with a flow to a replaced pod failed. The load leaves out the release, during which ports carried up to 36 times their capacity. It was back at the capacity 3 s after the host had resumed.

Not checked: `service_rollback`, `registration_durable`, `no_silent_drop`, the floor of a single flow, and tenants from Kubernetes under faults. A new pod's programs waited until its agent answered.

## Connectors

Each result was compared with one computed without the cluster.

| | in place | through tunnels |
| --- | --- | --- |
| Dask with nannies: a shuffle and the same again, a merge, a rechunk, a sort, and three jobs at once | right | right |
| two workers on a host; TLS | right | right |
| `client.restart()` between shuffles and in one, and a cancelled job | right; those coflows are cancelled | the same |
| one worker restarted in a shuffle | right; one run is cancelled and the next complete | not run |
| Flink with TLS and two TaskManagers on a host: two SQL joins at once and one with `LIMIT`, beside a streaming job | right | T321, and then right |
| Flink with a wrong token | stops, with the reason | not run |
