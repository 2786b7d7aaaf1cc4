# A reader of pods and racks

2027-01-08

Status: current

A reader who wrote none of the code repeated [the check of pods under faults](a-reader-of-pods-and-connectors.md#pods-under-faults), and tried racks as an operator.
`complete_after_ack` broke in one case, which is mended. `port_capacity` broke in one, whose later mend has a test but has not been through this check. All figures are emulated, on three cores.

## What was found

| finding | outcome |
| --- | --- |
| A pod loses its interface, its server writes an answer, and the pod goes. No packet shows that write, so the coflow **completed** without it. One coflow of seed 3102 looked so, and a test then showed it. | Mended. The kernel notes what was written when a socket is shut, and the agent looks once more before it leaves a pod. |
| A pod loses its interface and goes while its agent is dead. Half a second after that agent returns, its port takes **233 to 276%** of its capacity: 4 times of 4. | This was the rest of T320. `dd8be58d` [mends it](../decisions/pods.md#when-a-pod-loses-its-interface-first), and these runs were not repeated. |
| `explain` blamed a port that carried 74 of 92 Mbps, and not the uplink with 74 of 74. | Mended: the fuller one is named, unless the coflow has rivals on the port. |
| An uplink halves and nobody says so, or none is declared. `explain` names a host's port. | Left. For a port with room, it now says that an uplink looks the same. |
| Over VXLAN only the inner header was marked. With `tos inherit` the outer one was too. | The manual says so. |
| `dscp = 10` was told to be a table. | Mended. |
| `doctor` says nothing of a rack with no hosts or no capacity, or of a host without `dscp`. `explain` finds no inferred coflow by its name. | Left. |

## Pods

The earlier check gained three things. A capture on every port counts new payload by sequence number, the gates' own record is summed, and one long claimed coflow is looked up on each member five times a second.
The last run has ten faults, and ends a fetching pod in the middle of each: four killed agents, two paused, two cut hosts, and twice no coordinator. The first two runs were at `00b67bf0`, and the others at `6a638fb3` with the mends.

| promise | seed | 3101, routed | 3102, VXLAN | 3103, routed | 3104, VXLAN | 3105, routed |
| --- | --- | --- | --- | --- | --- | --- |
| | pods that lost their interface | 34 | 36 | 28 | 36 | 37 |
| `exactly_once` | GB checked, with no wrong byte | 5.2 | 4.4 | 4.4 | 4.6 | 3.6 |
| `complete_after_ack` | coflows, all of which ended | 1,322 | 1,169 | 1,164 | 1,092 | 932 |
| | failed; unverified | 74; 5 | 54; 7 | 59; 9 | 69; 7 | 55; 8 |
| | complete with an answer lost | 0 | **1** | 0 | 0 | 0 |
| | complete although a killed server had more to write (T322) | 4 | 3 | 5 | 0 | 3 |
| `registration_durable` | missing, doubled or changed in the last listing | | 0 | 0 | 0 | 0 |
| `service_rollback` | counts, none too low or too high | | 1,733 | 1,768 | 1,768 | 1,509 |
| `port_capacity` | most in 100 ms: granted; on the wire, % | ; 103 | ; 104 | 104.9; 104 | 104.9; 102 | 104.9; **276** |
| `floor` | most granted to a port; to a flow, % | | | 51.6; 20.3 | 51.7; 21.0 | 51.6; 20.3 |
| `progress` | pauses of over 1 s between steady pods | 0 | 0 | 0 | 0 | 0 |
| `tenant_share` | the giant's worst 60 s on an ingress port; the slice is 6 Mbps | 18.7 | 7.8 | 11.1 | 7.9 | 15.3 |

No inferred coflow was ever listed as complete. Every early clean end came from a killed pod (T322).
The floor allows grants of 52%. Up to 54% *arrived*, probably on credit from just before the window. The agents counted one escape in seed 3102, for a claim that timed out across a cut, and two in 3105, which were not traced.

Not checked: `no_silent_drop` under overload, linearizability, the other tenants' shares, egress shares, and Kubernetes. A Service's cluster address is not built, and was not tried.

## Racks

Four hosts of 92 Mbps stood in two racks with uplinks of 74, and `dscp = [10, 8]`. Thresholds were scaled by 250. A capture on the uplink found no bad IP checksum.

| | MB unmarked | with 10 | with 8 |
| --- | --- | --- | --- |
| `send` of 0.5 MB | 0.5 | | |
| of 6 MB | 0.2 | 6.1 | |
| of 2 GB, for 5 s | 1.1 | | 46.3 |
| a claimed giant in place, from 3 s on | 1.3 | 1.2 | 45.7 |
| an unclaimed one | 1.1 | | 37.8 |

Both ways went on at the new rate when the uplink halved, and `explain` named the rack once `rack set` had told of that. Eight bad values of `dscp` and four of `--uplink` were refused.

`workload racks --hosts 6 --rack-hosts 3 --oversubscription 2 --load 0.7 --length 65s --seed 31` then ran with `--scale 250 --links 1 --headroom 0.03 --congestion cubic`,
and `--faults halve-uplink@10s+15s,kill-leader@15s+3s,kill-coordinators@35s+5s,kill-agent@48s+2s`. These runs say nothing of speed.
All nine promises were checked and held in each of five: `--dscp` and `--undeclared`, each by streams and in place, and in place with neither. The longest pause was 0.42 s, and no tenant was over 0.03 s short.
