# An aborted claim had two ends, and a settled coflow's bytes went unseen (MB1)

2027-01-10

[Three errors of `usage`](an-unanswered-claim-left-bytes-unbilled.md#what-was-left) were known from reading. We staged each on real processes, and each was real. None said that it was a lower bound.

| case | moved | billed before | now |
| --- | --- | --- | --- |
| two living agents are cut apart for a minute, across a release | 800,000 | 900,000 | exact |
| a released claim is cancelled, and the server's agent hears late | 1,200,000 | 1,376,272 | exact |
| the same, while both agents are down | 1,200,000 | 849,048 | exact |
| a coflow's count has settled, and its receiver's agent is down for a third of its bytes | 900,000 | not read | a lower bound, and says so |

Four more cases passed before too: a cut of only the judge's link, a cancel that both hosts hear at once, one that another claim follows, and a settled coflow with no fault.

## An abort

**Cause.** A claim that ends in order has one end, which the server's flow tells the judge. An aborted one had two. The judge took off the bill what had arrived, and the server counted what it had sent when it heard.
Whatever lay between was billed twice. If the server's end came first, its watermark was final, and the leader ignored the judge's higher one.

**The rule.** An abort takes a claim's flows, and not its bytes.

- The judge keeps an aborted claim until all bytes have passed that the server may count. The server's next claim says where that is, in its header. On a listed port there is always a next one.
- The server counts only within 10 s of a sign that the judge has its flow. So if no header comes, the judge can settle 30 s after it last had that flow.
- The judge counts the whole part itself, and the server's last watermark is not final.
- While an open claim has no inbound flow, the judge counts what arrives. So a cut does not stop the count.

The coflow's ending does not wait for any of that. Its count does, since the claim still holds it.

| option | verdict |
| --- | --- |
| Only the judge counts on a listed port. | Not built. It is the simplest, but counts would stop with the judge, and a crowded host's sums need the receiver. |
| The judge never gives a part up before the server has spoken. | Not built. It needs no clock. But while a server's agent is dead, nothing that it sends would be billed. |
| A cancel resets a released claim's connection. | Not built. Another coflow may be using it. |
| Give up the bytes in doubt, and say "lower bound". | Not built. It needs the same wait to rule out billing twice, and any cancel would flag every tenant's day. |
| **Keep the aborted claim for its bytes.** | **Chosen.** |

**Cost.** On a listed port, a server whose judge has been down for 10 s stops adding to the count until that is back. On a port that is not listed, a cancelled claim's rest runs unscheduled, and is in no bill, like any such traffic.

## A settled count

A host that has never heard of a coflow takes a claim with its ticket, however late. No count takes those bytes, so their receiver bills them.
It billed what its core saw on the lane. That lacks all that moves while its agent is down, and can include the next claim's bytes.

It now bills the bytes that the claim's ruler shows to have arrived. An agent cannot know how many of them its predecessor has billed. So one that takes a claim over, or meets it halfway, marks the coflow.
If the leader then says that the count is closed, the ledger gets a row of lost records. If the count is open, the watermarks have those bytes, and nothing is said.

An exact bill would need a note for each step of each such claim, for a case that only a task which outlives its job's seal can bring about.

## The mend's own errors

A second reader (a model) wrote random stories of claims, releases, cancels and faults on one connection. Three of its first few hundred billed bytes twice.

| story | cause | rule |
| --- | --- | --- |
| A claim is unread, another follows, the judge restarts, and the first is cancelled. 30,000 of 20,000 bytes were billed. | The judge knew where the first ended only from a living flow. | It also goes by later claims' notes. |
| The same, with unclaimed bytes in between: 50,000 of 30,000. We found this one by reading the first. | Those were billed by an end that no note had. | An end is saved before any bytes beyond it are settled. |
| The server's host loses its kernel under a promised claim, and takes that up anew. | The claim ended with no abort, so no end applied. | The known end always applies, and the judge refuses a flow that measures from another start. |

The last has no test of its own: only a story reaches it, in three runs of five.

A fourth came some 500 stories later. The first claim is cancelled and its socket ends, while a promised one waits for a paused server. The judge settled the first at once, with all that had arrived.
The server then took the second up, and counted its answer again: 12,200 of 8,200 bytes in a forced test. So a claim now waits for each later one's first flow or end, however long that takes and even with no socket.
Its count waits for that silent server in any case.

The fifth was the third again. A server that had lost its kernel took a claim up anew from a header that was sent again. It had sent nothing meanwhile, so it measured from the same start, and gave that claim the next one's 300,001 bytes too.
Its mark's number is new, so the judge now compares that as well. Only story 1386 reaches this, in about one run of four.

## Wrong steps

- The first cut dropped the programs' connection too. nftables 1.0.6 seems to merge `sport != A dport != A` into one comparison. The test now names the agents' ports.
- That test then waited for its coflow to end, which never came: the living server still held it open.

**Tests.** `cutparts_test.go` in `agent/inplace`.
