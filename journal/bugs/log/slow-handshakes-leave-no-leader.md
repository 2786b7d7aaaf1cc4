# Slow handshakes leave the cluster with no leader (OU4)

2027-01-09

Status: closed on 2027-01-10

**Found by.** [A record of clients under faults](../../measurements/the-five-rules-from-outside.md), at `eea5b5f8`. Two clusters and their loads shared four cores with other work, at a load average of over 300 on 32 cores.

**How it shows.** All three members ran, and there was no leader for 67 s in one cluster and 56 s in the other. Each member logged several connections a second that were refused with `EOF` or a reset. Both clusters recovered by themselves.
Sleeping probes overslept by at most 1.4 s in the first, so no single stall explains it.

**Cause, by reading.** A member gives a dial and its handshake of TLS 500 ms (`callTimeout`), and then starts another with the same limit. It also gives up an open connection that is silent for 600 ms. Once a handshake takes longer, none finishes, and the attempts add to the load.
The test shows that rule. We did not time the handshakes of those two runs. The limits are those of `9e688bcb`.

| option | cost |
| --- | --- |
| Double the limit after each dial that times out. | After a partition, a member waits out TCP's back-off, which the limit is there to avoid. |
| Keep 500 ms for TCP's handshake, and give TLS several seconds. | The dialler must tell the two apart, and a partition that begins within TLS's handshake still costs TCP's back-off. Not built. |
| **Give the first attempt 5 s, and once it is 500 ms late make brief ones beside it.** | Chosen. A slow handshake finishes, and after a partition a member connects as soon as before. On starved cores the brief attempts are wasted, but there are no more of them than before. |

**What is left.** A handshake of over 5 s still fails, at both ends. A question for a member's status, as `member list` and `member add` ask it, still has 500 ms.

**Tests.** `TestMembersWhoseHandshakesAreSlowElectALeader` and `TestALinkConnectsSoonAfterAPartition`.
