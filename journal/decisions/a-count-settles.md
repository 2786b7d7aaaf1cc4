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

So a calm run adds no watermark to the log. The leader's answer to each row says whether it still counts the coflow. If not, it ignores both ends' watermarks, and the receiver bills what it has received since it last heard otherwise. The count then becomes a lower bound again.

A cancelled coflow's late rise is added to its busiest port in full, since no watermark names its sender. That can overstate a continuation's start by the rise. A finished coflow's takes its busiest receiver.

## Reopening

A count does not wait for a host that left before its coflow began. As first built, that gave three wrong answers after a failover.

- A coflow between two such hosts reached no bill ([N113](../bugs/counts/a-cut-off-coflow-is-in-no-bill.md)).
- Their connection ran on, and the count stopped at 50,000 of 112,500 bytes (RY1, seed 1586018 in place).
- A receiver that ran a late retry while it heard no leader billed nothing. After 5 s it forgot the coflow, so the count even stayed exact.

They had one cause. Nobody knew which bytes a settled count had, so the leader ignored watermarks and the receiver dared not bill.

| option | verdict |
| --- | --- |
| Settle only once every host has told all. | Not built. One dead host would put every coflow's watermarks into the log. |
| The receiver's bill names the coflow, and raises its count. | Not built. Bills are saved every 2 s, and a count may lose only 1 s. |
| The leader that still has the watermarks logs them again, and an empty count never settles. | Built first, and kept as [a patch](a-count-settles-relogging.patch). A new leader could still not add to a count of which only some hosts were away. Empty counts also pushed likelier ones out of memory. |
| **The record names the hosts that were away, and any leader reopens the count for them.** | Chosen. The leader's queue of settled counts went. |

**The invariant.** For each receiver, a settled count has just those bytes that a lease has told it are counted.

- A host in contact has told all, and each of its rows was answered. So it has nothing that is neither counted nor later than its last answer.
- A count settles without a host only if that left before the coflow began, and so has had no answer. The count must also have no byte that may be for it: no watermark or sum names it, and no tally is ahead of the sinks. No agent in contact may have restarted meanwhile.

A reopened count is the settled sum plus the watermarks of the named receivers. Those are disjoint by the invariant, and watermarks may come any number of times. It settles again only once every host has told all, and then names nobody.
Any other receiver bills what came after its last answer. So each byte takes one of the two ways.

A host acts on the answer for good, so it gets one only when the log says the same. Until then it is told `Undecided`, keeps the coflow, and asks again. Before, a leader could say "bill" and die with its settling unsaved.
The log may also admit and end a coflow while the planner is in a turn with its rows. The receiver was then told to bill, and its sender's word was counted too. We found that by reading; such a coflow now passes for active until the planner has it.
A lost checkpoint is proposed again, and may be overtaken. So no checkpoint has a count until the log has the one that last settled or reopened it.

A count that is settled for want of room breaks the invariant. The log keeps the highest ID of those, and up to it a receiver bills only what came since its last full report.

`TestTheLedgerHasEachDeliveredByteOnceWhateverFails` joins real hosts, planners and a registry, with cuts, restarts, failovers, stalls, reordered proposals and endings. At first 14 of 200 seeds failed, and then 5 of 600.
All were short. Those that we traced were faults of the harness, LT1 below, and one more of the product: an agent that wrote its file anew left out an ended coflow's acknowledgements, which the log might still lack. It now saves all that it keeps, and 600 seeds pass.

Torture at `--scale 250` passed seeds 9130000 to 9130019 with streams, and 16 of 9131000 to 9131019 in place. The other four fail with the same figures without this rule, and are not traced (LT2).
They are 9131005 and 9131006 (`progress`), 9131013 (`floor`), and 9131004 (`service_rollback`). In the last, agents are wiped and rewound during an outage of 342 s, and the first leader after it is lost at once.

## The cost

Hosts keep an ended coflow's counts for about a second longer, by the code's periods, and repeat them in a full report. We did not measure that at scale.
A count that settles without some hosts takes a few bytes for each, in its checkpoint and its record, and no further message or commit.
While a dead host is not removed, each failover leaves that moment's coflows unsettled, up to the 128 MiB that a leader keeps. One row of the simulator's headline figures moved: `crowded` has a small p99 of 4.31, and had 4.38.

## What is left

- Only an agent's memory said which of its bytes it must bill (LT1). [It now saves them](a-bill-outlives-its-agent.md).
- A record names at most 32 hosts. If more were away, their bytes reach `usage` and not the count, which is flagged.
- A late retry's bytes are billed, and are not added to a settled count, which may have been shown as exact.
- A continuation that is registered before the rise inherits what was counted by then, since its ticket is signed at once.
