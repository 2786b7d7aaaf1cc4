# A lost SYN-ACK took closed connections off the bill (XH2)

2027-01-10

**Found by** the second reader of the kernel's guard.

**How it showed.** With the client's agent down, 21 connections moved 5,001,168 bytes, and a firewall dropped one SYN-ACK behind the programs. `usage` had 1,008 bytes, and no flag.

**Cause.** [ZK7's fix](closed-connections-filled-the-table.md) gave a closed connection's slot and bytes to a new one as soon as its SYN-ACK arrived. A slot is billed only once a segment has left on it. If TCP never took that SYN-ACK, the bytes were neither billed nor inherited again.

**Fix.** Every connection takes a slot of its own. It inherits when its first segment leaves, which is also what puts it on the bill. It then takes the bytes of all its closed kin among the recent slots, and frees those.

| option | verdict |
| --- | --- |
| Hand the bytes on again when the SYN-ACK is repeated. | Not built. The program may also give up, or an agent may start during the handshake. |
| Bill a slot from its SYN-ACK on. | Not built. A socket that never connected has no sequence number for its peer, so the bill could be anything. |
| **Inherit only once the heir is on the bill.** | **Chosen.** No way in which a handshake ends can matter then. |

**Cost.** While the agent is down, each new connection looks at all 256 recent slots, where it stopped at the first that fitted. Those are now the slots of the last 256 connections, so a closed one is inherited only if its owner opens another to that port within so many. A failed handshake keeps its slot until an agent is back, as before.

**Test.** `TestALostSynAckLosesNoClosedConnectionsBytes` in `agent/inplace`.
