# A count settles, and the leader alone says how late bytes are counted

2027-01-09

Status: current

## The problem

A seal with `received` now ends its coflow in its own commit, before the hosts have reported, and connections go on after that. So most of a small coflow's bytes are counted after its end, where four faults were.

- The log dropped the watermarks at the end, so the next leader could not add a returning host's bytes (N110). After `retain-for` no leader could (OJ3).
- Hosts dropped theirs once the leader had read them. A leader that lagged and then died took them along. We found that by reading.
- A retry after the completion was in no count, which could still pass for exact (RG1).
- A late rise did not reach a continuation (RK1), or the job's history.

## Options

| option | verdict |
| --- | --- |
| The receiver bills all bytes from when it hears of the end. | This was on the trunk for 20 minutes. The sender marks until it hears too, so the bytes in between were counted twice. |
| The two ends agree in their handshake which flows are billed. | Not built. A receiver that has never heard of the coflow would count a whole late retry, for a leader that ignores it. |
| Log every ended coflow's watermarks. | Not built. Most small coflows end before their first checkpoint, so this adds their sinks to the log for nothing. |
| Add up afresh what is told after the watermarks are gone, and keep the higher sum. | The last rule. With billing it counts a late retry twice, so it went. |
| **Keep counting until the count settles, and bill only after that.** | Chosen. |

## The rule

A count is **settled** once every host that was in contact during the coflow has told all that it has. A host with a flow that outlives the coflow repeats its row, so the count neither settles nor passes for exact meanwhile.

| who | keeps | until |
| --- | --- | --- |
| the log | the watermarks that it had at the end, in a record that outlasts `retain-for` | the count is settled |
| a host | the others | a lease says that the log has the settled sum or, if that takes over 1 s, the watermarks |

So a calm run adds no watermark to the log. The leader's answer to each row says whether it still counts the coflow. If not, it ignores both ends' watermarks, and the receiver bills what it has received, from the flow's first byte. The count then becomes a lower bound again.

A cancelled coflow's late rise is added to its busiest port in full, since no watermark names its sender. That can overstate a continuation's start by the rise. A finished coflow's takes its busiest receiver.

## The cost

Hosts keep an ended coflow's counts for about a second longer, by the code's periods, and repeat them in a full report. We did not measure that at scale.
While a dead host is not removed, each failover leaves that moment's coflows unsettled, up to the 128 MiB that a leader keeps. One row of the simulator's headline figures moved: `crowded` has a small p99 of 4.31, and had 4.38.

## What is left

- A host that is cut off may run a retry, or a coflow that began after it left. If the count has settled by its return, and no leader still has the watermarks, it cannot tell whether its sender's were counted. It bills nothing, and the count is flagged. This is [N113](../bugs/counts/a-cut-off-coflow-is-in-no-bill.md).
- A continuation that is registered before the rise inherits what was counted by then, since its ticket is signed at once.
