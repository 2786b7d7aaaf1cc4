# An independent audit of streams, tunnels and connections in place

2027-01-05

Counting, tunnels and connections in place had all changed since the eighth black-box audit. So someone who wrote none of the code audited the promises again,
from the documents, the built binary and the public client alone. Their harness is not in this repository. [Auditing](an-independent-audit-of-nine-promises.md) has the last round's table.
Every figure here is emulated, on one busy machine.

## What was checked

The harness checks the [nine promises](../../docs/guarantees.md). It also checks these statements of the other documents, and reports them apart:

- A stream or a connection in place survives a restart of either agent, and no flow fails without a cause.
- When one end of a flow dies, the other gets an error.
- A coflow whose flows have all been read completes soon, and its count then shows every delivered byte.
- A refused registration creates no coflow.
- The cluster recovers by itself once all its members are back, and no daemon exits unasked.

## The harness

Three coordinators and five hosts of 40 Mbps each have a network namespace behind one router, and an ext4 file system on a loop device. A cut drops packets in the router.
A power loss shuts the file system down without flushing it. A reboot also kills the host's applications, and replaces its namespace and its kernel programs.

Jobs arrive at random, up to a limit on those outstanding. One tenant runs giants, and one runs small shuffles, mostly into one host.
A third has resting readers, tasks that die and are retried, and coflows that stay open after their last byte, so that later bytes cannot hide a lost count.
A fourth races its calls through different coordinators, and a fifth floods. Half of the jobs use streams, a quarter tunnels and a quarter connections in place.

| scenario | faults |
| --- | --- |
| calm | none |
| leaders | The leader is killed, stopped, paused, or cut off from its peers or from all nodes. |
| disks | All members lose power. One returns with an empty or old disk, also just after it was part of a bare majority. |
| agents | Agents are killed or stopped several times in a row, in pairs, with the leader, and with no leader. Agents pause, and applications die. |
| counts | Two to four kills of an agent are followed by a reboot, and then by two failovers. |
| outage | The coordinators are off for 70 s, while 500 small jobs and others wait to register. |
| longhost | For over a minute one agent is dead, one host is cut off, and one has no coordinator. |
| flood | One tenant registers hundreds of coflows a second through failovers. |
| rolling | All members and all agents restart in turn, and then all agents together. |
| squeeze | Three tenants fill two ports with small shuffles, beside two tenants' giants, through failovers and an outage. |
| oneway | A host is cut off in one direction for up to 6 s. |
| inplace-restarts, inplace-cuts, inplace-wire | All load is in place, through restarts of agents, cuts of up to 9 s, or faults of the coordinators alone. |
| week | Random faults of hosts and of coordinators overlap. |

A coflow's state only moves forward. So the check of linearizability needs no search: no answer may be behind one that ended before it began, and each step needs a request that could have caused it.
A probe in each process of the harness sleeps for 5 ms at a time, and notes when it wakes late.

Each of 25 faults that were planted in a record was found. On a live cluster, the policy `aalo-strict` broke `progress` (56 s) and `tenant_share` (24 s short),
and a capacity that was raised by a fifth showed as 124%. A slice of 1% was not noticed, because the giants got more than their share anyway.

## The rounds

| commit | seed | runs | outcome |
| --- | --- | --- | --- |
| `520275d` | 1 | 13, and some more to narrow findings down | It found the first eight rows below. Streams alone broke nothing new. |
| `9268b59` | 11 | 17 | The tunnels' breaches were gone. One-way cuts were added, and found the ninth row. |
| `ead30f1` | 12 | 16 | Most breaches in place were gone or smaller. |
| `10306ad` | 13 | 17, and 4 repeated | The machine was starved, and 5 runs were void. It found the last row. |
| `58078f3` | 14 | 17, and 1 repeated with seed 15 | This is the last result. It ran at a raised priority, to keep the machine's stalls down. |

| finding | first figure | at `58078f3` |
| --- | --- | --- |
| A tunnel's coflow completed before a half-closed reader had read, with no fault. | up to 5 s early, in every run with tunnels | not seen |
| A starved connection in place was counted, and completed, only as its grants caught up. | 106 KB or 18 s behind | four counts, at most 4.7 KB behind |
| Connections in place burst when a cut healed. | 473% of a port | 104.3% at most; `10306ad` had shown 114% |
| A coflow completed early after a restart of a tunnel's agent, or a reboot of a sender in place. | up to 5 s early | once, in place |
| A tunnel that ended with no leader lost its count if its agent restarted. | 8.7 of 13.0 MB shown | not seen |
| Connections in place overfilled a port when a peer's agent returned. | 116%, and 66% at the floor | not seen |
| A coflow in place stayed active until it was abandoned. | after a reader died with bytes unread | that case is intended; one other followed cuts |
| With hundreds of connections in place waiting, the agents' own messages filled a port. | 218%, framing included | 113% |
| Connections in place stalled after one-way cuts. | 5.7 s with BBR, and 1.9 s with CUBIC | not seen with CUBIC |
| Under BBR, a connection in place stayed nearly still on an idle network. | 4 KB every 6.4 s, for 170 s | one connection, 3.4 s |

Bytes that move in place while an agent is away, and a stream's last bytes before a reboot, were short in every round. Both are known limits.

## The starved round

During the fourth round the probe was late for up to a third of the time, and the cluster moved a third of its usual bytes. Coflows of all three kinds then waited for up to 3 s,
a tenant fell 3.4 s short in one void run, and 174 counts in place were short with no fault of their hosts. The run that found the last row also broke `tenant_share` by 3.9 s,
and one of its flows had not finished when the audit stopped waiting. We count none of this as a pass.

Four runs were repeated with the same seed on a quieter machine. Three showed no breach. The fourth is void, because a hang-up signal from the harness's shell ended a coordinator.

In the starved round one tunnel was also reset with no fault, 60.6 s after its server had written all and closed. That delay suggests the kernel's `tcp_fin_timeout`, but we have not confirmed that.
The reader saw an error, so no promise broke.

## Where the harness was wrong

These were corrected before the second round, except the last, which came before the fourth.

- It counted every byte on the agents' links against `port_capacity` and `floor`, though headers and credit are not payload. Link bytes now count only as far as applications read them in the same window.
  An excess of at most three points is void, since a sender that is 3 ms late would explain it. This check is weaker than the first one, so the figure with framing is still reported.
- A server noted a request of 40 bytes only once it was whole, so a probe of 32 bytes looked like a stall.
- A task was not retried if only its writer saw an error, and a rebooting host's programs ran on briefly after its link had gone.
- A tunnel that had been reset for lack of its far agent still counted as backlogged.
- So did a tunnel that a stopping agent had accepted.
