# Hosts with no agent

2027-01-10

Status: current

## The problem

Beside one team's reads from an object store, another's four queries took 14 s with or without us, against 2.6 s on an idle network. Nobody was billed for the reads.

Every other flow's sender says what it has. A store says nothing. An earlier prototype guessed, left credit on finished responses, and carried a tenth of its port, since that credit counted against the port's window until it expired.

## What was decided

**Ask only for what has been used.** A connection wants its window refilled, and nothing else. So an idle one asks for nothing, no credit expires, and a grant can count as bytes that have passed.
A finished response does leave a window, which the next one uses. The whole design is about keeping that small.

**One flow for each owner, and no connection in the agent.** A connection's state lives in its socket. It joins its owner's queue in the kernel, and the gate sees one flow.
Hundreds of idle connections thus cost nothing, no table can fill, and a new connection needs no agent to begin. Giving each a lane would have needed a peer in most of package host.

**Programs of their own.** Those of package clamp have no stack to spare on Linux 6.1. These run beside them, and only while the list has an entry. A host with no entry has no further instruction on any packet's path.
Its core has one more type assertion for each grant.

**Uploads are the same code,** with the window lowered in the ACKs that arrive. They need no round trip in their window, since this host's TCP hears of a grant at once.

**The policy's list travels as rules of owners.** So the log, the snapshot and the directory needed no new field, and an older agent ignores them.

## Four ways to hold a download

All figures are emulated: `BenchmarkStore`, with HTTPS, a port of 400 Mbps on links of 412, and four cores of a machine whose load was 40 to 220. Each is one run of 6 to 10 s, so only large differences mean anything.
Another tenant fetches 500 KB from a second host every 80 ms, which takes 9.5 ms on an idle network. Cells are the store's Mbps alone, and then that fetch's median and worst time in ms.
`endless` is 8 connections. `pooled` is 300, of which 8 are busy, with ranges of 200 KB to 16 MB. `woken` is 300 that all start together. `capped` is 64 under a cap of 10 Mbps.

| load, round trip, sender | plain TCP | **a window that follows use** | [ACKs held back](hosts-with-no-agent-held-acks.patch) | [packets dropped](hosts-with-no-agent-drops.patch) |
| --- | --- | --- | --- | --- |
| endless, 0, CUBIC | 412; 103, 118 | 394; 10, 15 | 407; 11, 39 | 400; 32, 57 |
| endless, 0, BBR | 412; 157, 272 | 392; 10, 17 | 401; 10, 13 | 400; 145, 154 |
| endless, 20 ms, CUBIC | 411; 52, 68 | 363; 27, 38 | 412; 55, 184 | 347; 26, 38 |
| endless, 20 ms, BBR | 412; 48, 514 | 352; 24, 46 | 400; 23, 51 | 311; 30, 65 |
| pooled, 0, CUBIC | 412; 100, 108 | 396; 10, 16 | 399; 11, 29 | |
| pooled, 0, BBR | 412; 186, 227 | 394; 10, 14 | 401; 13, 79 | |
| pooled, 20 ms, CUBIC | 354; 25, 72 | 312; 20, 37 | 320; 36, 72 | |
| pooled, 20 ms, BBR | 411; 43, 72 | 326; 21, 40 | 394; 30, 50 | |
| woken, 0, CUBIC | 275; 10, 989 | 253; 12, 88 | 300; 11, 749 | |
| capped, 0, both | | 10.0; 10, 11 | **did not finish in 3 minutes** | |
| new connections, 0, CUBIC | 383; 101, 151 | 399; 10, 12 | | |
| uploads, 0, CUBIC | 404; 141, 155 | 400; 10, 13 | | |
| uploads, 20 ms, CUBIC | 401; 65, 75 | 377; 10, 11 | | |

The chosen design's column was taken under the highest load, and its uploads at 20 ms before the last change for crowds. Taking turns with plain TCP at 20 ms, `endless` kept 93 to 97% of its rate (357 and 369 against 375 and 381 with BBR, and 374 against 402 with CUBIC).
`pooled` with BBR kept only 82 to 91% (337 and 330 against 370 and 403). The agent took 0.1 to 0.4 cores.

**Holding ACKs** was better than expected while each wait was short, and it needs no guess at all. But an ACK frees whatever the sender's own window allows, so nothing bounds a burst.
Under the cap it stalled. We did not trace that. The likely cause is that waits outlast the sender's time-out, which then doubles. A scheduler that starves large flows on purpose cannot have that.

**Dropping** wastes the port that it is meant to spare: 6,500 segments were sent again in 6 s. BBR ignores it.

**[Taking an idle window back](hosts-with-no-agent-retraction.patch)** with the next request is safe in practice, though RFC 9293 advises against it. Once crowds had small windows it gained nothing: 10.5 ms against 10.3 for `pooled`, and a worst of 166 against 177 for `woken`.
The fetch's 37 ms against 29 at a round trip of 20 ms are noise, or a loss. So the window never shrinks.

The patches change only the C. Run `go generate` in package external after applying one.

## What went wrong on the way

| guess | what happened | now |
| --- | --- | --- |
| A window of twice the recent use is small on a short path. | A turn arrives at the link's speed, so each of 300 pooled connections soon had 2 to 3 ms of the port, as much as its next response. Those then passed no gate, and the fetch took 45 ms. | Connections that wait together share 3 ms of the port. |
| Each of a crowd can have its window divided by their number. | The fetch took 10 ms again. But uploads fell to 329 Mbps, and new connections to 304. That was one noisy run each. The sum of their windows no longer covered a late agent. | The same 3 ms, which gave 400 and 399. |
| These connections can have a floor of their own. | Found by arithmetic: a full bucket, its refill and the others' floor made 150% of the port in 100 ms. | One tally for both. |
| A program is off its hook once its pin has gone. | The kernel detaches it a moment later. In 1 run of 10 the agent took a removed guest for another tool's program, and `doctor` warned. | The link is detached first. |
| The store need never send a challenge ACK. | It, or the host, sent one in a run of the test. We take the cause to be an update that another core's ACKs overtook, by more than the small window. | The test allows those, and old timestamps, for a tenth of the updates. 30 further runs had none. |
| An update can repeat the last timestamp. | Found by reading: TCP would take its echo for a long round trip, and the window would grow with each wait. | It has the present time, rounded down. |

## The bound

Grants keep to `port_capacity`. What arrives in 100 ms is at most those grants, a round trip earlier, and the windows that were open then. The promise already leaves out the credit of a stalled sender, but here that is the usual case.
No smaller bound is possible without shrinking a window or holding a request back. The worst 100 ms on links of 103% say little, so the tests use links with no speed of their own.

With no agent, nothing can send an update. A connection runs until the floor is spent, and waits about 200 ms for its sender's probe. One unit of the window stays open, so that Linux does not back off. Eight connections then moved 73 Mbps, and another tenant's fetch at the floor took 14 ms beside them, against 193 beside plain TCP.

## With Spark

Four workers of 100 Mbps each read over 8 connections from a mock store, while another team runs four queries. Cells are the queries' sum in seconds. The target was under 4 s, where an idle network gives 2.6.

| machine | idle network | the plugin | listed ports | unlisted ports |
| --- | --- | --- | --- | --- |
| The first trial, with no `external` | 2.6 | 15.2, 13.6 | 14.3, 13.0 | 15.2, 14.3 |
| Four cores, load 65 to 80; the first version | 3.7, in the last round of warming up | 4.2, 4.0 | 4.3, 3.9 | 10.7, 9.7 |
| Four cores, load 150 to 180 | 4.2 to 6.0 | 6.9 | 6.8 | 8.0 |

So the target is **not shown**: no quiet machine ran it. The reads added 0.2 to 0.6 s in the second row, and 1 to 2.6 s in the third. Queries on unlisted ports stay slow, since no gate makes room for them.

Alone, the reads moved 360 Mbps against 381, which is 94%. `usage` had 384,000,320 bytes of 384,000,256, requests included.
A fetch of 2 MB beside them took 0.178 s, against 1.26 with no `external` and 0.176 alone. On links of 3 Gbps it took 7.0 ms, against 20 and 5.5, and the reads kept 93%. Nothing faster was tried.

## What is left

- **A long path gives way late.** The port is committed a round trip ahead, so a fetch that is shorter than that shares the link with the bytes in flight, and can take no less than twice its time. It took about three times.
- **Short responses on a long path** lose up to a fifth of the rate. The cause was not traced. A window that starts small and takes round trips to double is the likely one.
- **A crowd that wakes together** has 4 segments each, which for 300 is 36 ms of this port, and overflows its queue. Holding back the requests by rank would cure that. It was not built.
- These bytes are not counted on a rack's uplink, although most cross one. The leader would need them in the ports' figures.
- A store's reads on many hosts are one wide coflow, but each host ranks its own part alone.
- Only Linux has been the far end. A system whose probes start after 5 s, as BSD's do, would crawl while the agent is down.
- With no agent, the floor could be paced by the kernel's clock.
