# One cursor gives each byte one owner

2027-01-10

Status: current. It replaces the rules of [LB2](../bugs/counts/an-unanswered-claim-left-bytes-unbilled.md) and [MB1](../bugs/counts/an-aborted-claim-had-two-ends.md).

## The problem

Both hosts measured a claim, and the bill was what the client's host had left after it took off its guess of their count. That was right only if both agreed on every claim's first and last byte, while either could die.
Our own stories found a new disagreement in every 100 to 300. Testers then found five more in an hour, and two of those needed no fault:
[ZR4](../bugs/counts/bytes-after-a-release-went-to-the-claim.md), [ZR2](../bugs/counts/a-released-claim-took-later-downloads.md), [ZK1](../bugs/counts/gigabytes-went-to-the-earlier-claim.md),
[ZR9](../bugs/counts/a-cancelled-promise-was-billed-to-another.md) and [ZG1](../bugs/counts/hosts-that-differed-billed-twice-or-never.md).

## The design

The host that opened a connection moves one cursor for each direction (package `inplace/cursor`). Each claim has a span, and the connection's own tenant has the gaps. One function moves the cursor, and only forwards.

- A span's outbound bytes begin and end where the program had written at the claim and at the release.
- Its inbound bytes end, at a release, behind what has arrived or the server's kernel has announced.
- They begin where the program stood, or where the server's host proposes, if that is later. The cursor waits there for the proposal, until the claim is aborted or for 10 s.
- No bound is ever put behind the cursor. So a watermark is a function of the span's note and the kernel's position, and needs no commit. Only a bill is committed with the cursor.

## Options

None of the losers was built.

| question | option | verdict |
| --- | --- | --- |
| Where does a release end a download? | A label, as for a pool's claim. | It would be exact for an answer that is still in the server's buffer. But the server's kernel keeps one label, so a claim right after a release would have to wait, and that is Spark's usual order. |
| | The server's word if it comes before the program writes again. | The same calls would give different counts. |
| | **Where the program stands.** | **Chosen.** |
| Where do the spans live? | Beside the cursor, in its commit. | A program can queue any number of claims on one connection, and that array has a fixed size. |
| | **In the claims' notes.** | **Chosen.** They are saved at the same three moments as before. |
| Whose sum has a crowded host's uploads? | Its sum of what it receives. | A record's busiest port would be the two directions added up. |
| | **A sink of their own.** | **Chosen.** |

## Wrong guesses

**"A server counts nothing" broke `service_rollback`.** `TestTheCountOfAConnectionInPlaceThatBreaksWhileItsReceiverIsPaused` reboots the client's host, and the count then had 600,000 of 612,500 bytes.
We first had the server's host tell an upload's watermark only once the judge had forgotten the claim. Seed 3320114 of `torture` in place then still broke the promise, by up to 100 KB for a coflow. So that host repeats every upload's watermark. It goes by the judge's own signals, and so decides nothing.
It cannot do that for a download, which a release may have ended unheard. That is the price below.

**The cursor cannot follow the packets' sequence numbers.** The programs note a FIN's number before they note that it is a FIN, and a cursor cannot take that byte back. It follows what TCP has acknowledged or the program has read. We found this by reading.

**The core's stories found two errors in their first hundred.** A span took over from one that the cursor had long passed. And a span that had been withdrawn grew again when its successor's proposal came.

**An abort is not the end of a cancelled claim's bytes.** A standing grant sends on until the reset, and one count lacked those. A span now stays open until such a socket is gone.

**The stand-in's own test failed once in about 70 runs,** and we could not repeat that. It removed the judge's programs as soon as the server had read, but the last bytes under a standing grant are named only when their ACK comes. It now waits for that ACK. This cause is from reading.

**The code did not shrink.** The review expected 300 lines less. The old rules' 225 lines went, but the product has about 300 more in all. Taking over 0.4.0's connections takes 150 of those, and the stand-in 50.

## Checks

- The core passes a million seeded stories, with kills between any two writes, lying servers and writes of up to 9 GB. CI tells 20,000.
- The stories on real processes now have three tenants, releases, cancels of coflows that hold a connection, and hosts that differ in their listed ports. They check each coflow's count and each tenant's bill against what the programs saw, and accept no reset without a cancel.
  They accept a shortfall only if it is flagged, and the client's host has lost its kernel, or its disk as well as a leader. CI tells six.
- We told 160 of those, and two failed. In both, an agent that had yet to hear of the tenants billed unclaimed bytes to no tenant, and the sum was right. Both pass now that no guess at an owner is billed.
- We upgraded two agents from 0.4.0's own binary, in both orders, by stops and by kills, with bytes moving at each stage. Unclaimed, claimed, released and standing connections on both kinds of port were exact. `TestAnAgentGoesOnFromTheCountsOfProtocol14` keeps one such case.
  None of those had a crowded host or a gap of over a minute, where a second reader found [XE1](../bugs/counts/the-upgrade-doubled-crowded-uploads.md) and [XE2](../bugs/counts/the-upgrade-dropped-a-download.md).

## Costs

- A download's count stands still while the client's agent is down, and catches up when it is back.
- A crash of the client's host loses what it had yet to save or report of a download. The count says that it is a lower bound, but an audit that meets this before a failover reports `service_rollback`.
- An upload is billed as it is sent, and no longer as it is acknowledged. So a connection that breaks can be billed for a window that never arrived.
- A claim that another follows at once is confirmed only with the next one's proposal, up to 20 ms later.
- A header has 17 bytes more. A server's host no longer saves or reports a download's watermark, nor keeps a note of each ended claim.
