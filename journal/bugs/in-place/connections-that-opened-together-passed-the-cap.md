# External connections that opened together passed the cap (XD2)

2027-01-10

**Found by.** The second reader of the external fixes.

**How it showed.** A tenant with a cap of 2 Mbps got batches of 100 objects of 5 KB from a store that was 20 ms away, at 6.5 Mbps. Release 0.4.0 gave it 1.8.

**Cause.** A SYN looked at its owner's debt, but its windows were charged a round trip later. So the whole batch saw no debt. Since [ZW1](a-debt-stopped-all-of-a-users-connections.md), what it then owed was forgiven.

**Fix.** A window is charged as it is offered: a download's with the SYN, and an upload's with the answer. That deposit comes back when the connection's real edges are charged, or when it is refused. The same batches now move at 1.7 Mbps.

The first try gave nothing back for a refusal on a short path. It checked the reset against `snd_nxt`, which Linux raises only after the SYN has left.

| other option | why not |
| --- | --- |
| Every SYN offers one byte, and the handshake's last ACK opens the window. | It needs no deposit, but every store and firewall would see an odd SYN all the time. |
| Forgive less. | That brings ZW1's stalls back. |

**Cost.** A connection that never gets an answer costs its owner one first window. The deposits fit in the padding of a connection's state.

**Test.** `TestConnectionsThatOpenTogetherShareTheirOwnersCredit` in `internal/agent/inplace/external`.

The reader also noted that nothing checked the release's pinned maps, which an agent adopts unseen. `TestEachFieldOfTheLastReleaseIsInItsPlace` now compares each field's place and size with those in the release's object.
