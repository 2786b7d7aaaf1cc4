# Signals and dials kept the network full (T360, in part)

2027-01-10

**Found by.** [`peak` on 252 real hosts](../../measurements/a-thousand-hosts-again.md#four-hosts-on-each-of-63-machines), four on each of 63 machines.

**How it showed.** The burst offered a machine 22,000 packets a second, and its tunnel carried about 14,000. That should have cost seconds. But the cluster stayed down for minutes after the last arrival, and half of all coflows never finished.
Eight machines were still flooded four minutes later, with no coflow registered. Plain TCP on the same machines offered 6,300, and recovered.

**Cause.** A full queue looks like an absent agent, to all of a host's connections at once. Every remedy for an absent agent sends packets, and none of them backed off.

| once the delay passes | what began | packets |
| --- | --- | --- |
| 0.1 s | A promised claim is overdue, and goes to the floor. A connection whose peer owes an answer pings that host's kernel. | A ping at each visit, 5 to 100 a second, answered or not. Each brings up to two more. |
| 1.5 s | The link times out, and all its connections go to the floor. | The same, for hundreds of connections on each host. |
| | The link is dialled again. | Five sockets in each 1.2 s for each peer. None can succeed while the delay lasts. |
| | The peer is suspect, and each claim dials it once more. | A socket for each try of each claim. |

**Our first guess was half wrong.** The kernel's counters showed 22 million dials, of which 1% connected, so we mended those. The cluster collapsed just the same.
The counters do not count signals, since no TCP sends them. A sample of the packets on the wire then showed that 74 to 89% were signals.

**Fix.**

1. A peer whose link or dial has timed out gets one dial at a time, and an agent dials at most 48 such peers at once (`redials.go`). Claims share their second dial, and one that gets no answer stands for 5 s (`suspects.go`).
2. A connection has one ping out at a time. Each late or missing answer doubles the gap, up to 0.8 s, and each prompt one halves it (`pings.h`).

These are single runs, each cut short by its time limit. The last two had the same machines, and the third also had a newer trunk. The load's own retries of a claim came to back off with the first fix.

| 252 hosts | run for, s | dials, millions | signals, of all packets at 30 to 60 s | an agent's cores at 45 s | a typical machine was calm after | unfinished, of 5,018 |
| --- | --- | --- | --- | --- | --- | --- |
| before | 230 | 22.2 | not sampled | 0.65 | 165 s | 2,541 |
| with 1 | 160 | 3.2 | 82% | 0.55 | over 130 s | 2,388 |
| with 1 and 2 | 130 | 1.8 | 6% pings, and fewer of each other kind | 0.28 | 90 s | 676 |

We did not run the second fix alone.

**A sound connection was reset, too.** A promised claim has 2 s for the server's host to get a lost last ACK of the handshake. Each refusal makes the client send another ACK. On a slow path the 2 s were over before the first refusal came, and a refused promise resets its connection.
Now a claim also gets twelve refusals, however long they take. We staged this one, and it fits the runs: the flows that failed first had no byte yet, and came from the slowest machine. No log gave the reason, so there may be others.

**Looking for more resets.** These runs came after both mends. Only the leader was ever killed, and every flow's bytes were checked.

| overload | checks of `exactly_once` | breaches |
| --- | --- | --- |
| `peak`, 160 hosts on 32 cores, a failover | 68,409 | 0 |
| `peak`, 48 hosts on 4 cores, a failover | 7,085 | 0 |
| `peak`, 32 hosts on 2 cores, fetching | 3,423 | 0 |
| `peak`, 16 hosts on links of 30% of their capacity, with queues of 1 s at both ends | 1,195 | 0 |
| `crowded`, 24 hosts of 5 Mbps on links of 15%, with such queues, fetching | 8,422 | **153**, and 180 of 292 coflows |
| the same over plain TCP | | 175 of 292 coflows |

**The resets of that last bed are Linux's own.** The first to fail were new connections, which got a reset one round trip after their handshake. A capture showed the server sending two SYN-ACKs with different sequence numbers for one SYN.
Linux forgets a half-open connection if its host's own queue refuses the repeat of a SYN-ACK. The client's repeated SYN then begins another, and its ACK of the first is answered with a reset.
That takes a round trip of over a second, and a full queue. One listener behind a queue of one byte, with no agent, forgot its handshake in the same way. The load then cancels the coflow, which resets its other connections. We traced only the first dozen failures.
It also fits the runs on 252 hosts, whose first failures had no byte yet. Giving SYN-ACKs the signals' priority did not end the resets on this bed, and was dropped. The one breach on 160 hosts did not recur, and stays untraced.

**What we did not choose.**

- *Links that outlast a long delay,* with `TCP_RTO_MAX_MS` in place of a time-out of 1.5 s. That would end the dials altogether. It needs Linux 6.15, and the floor, claims and hang-ups all take a link's end for their sign.
- *A longer gap between dials or pings.* `progress` allows a second after a cut has healed, and a dead agent's kernel pays only when a packet passes.
- *Backing off in the agent.* The kernel also pings at each of TCP's probes and its clock's ticks, and only it knows when an answer came.

The first form of `pings.h` also held back the ping that rides on an answer. A server then never learned that its signals pass, which an existing test caught.

**Cost.** After a cut of over 1.5 s, a link may come back up to 1 s after it has healed, where it took 0.4 s. Two hosts that have both lost most of their peers, and over 48, still wait for a turn.
A connection whose pings were lost may wait 0.8 s for the next.

**The limit of 48 broke `progress` for a host that returned.** With N silent peers it waited N/40 s for its turn, and dialling first did not help it: a dial that already waited was not woken.
Now the peer's own dial ends that wait. And the limit holds only while over half of an agent's peers are silent, since otherwise its own path is sound.
A flooded host gets no more dials from each healthy one than before, when those had under 48 silent peers. We did not repeat the run on 252 hosts.
A lease would have been a simpler sign of a sound path, but no fault of the coordinators may excuse a stall.

**What remains (T360).** A machine that cannot carry its packets still falls behind for as long as that lasts, breaks `progress`, and its hosts' TCP sent up to 1.38 of a port in 100 ms. We did not trace that.
On such a machine, dials and knocks are now about half of what it sends. In one run, flows on two such machines ended a minute or two after those were healthy again. We guess that they ran unscheduled, with TCP's own back-off.

**Tests.** `TestUnansweredPingsGrowRare` and `TestAPromisedClaimOutlastsALostAckAndALateAnswer` in `internal/agent/inplace`, `TestSilentPeersAreDialledOneDialAndFewPeersAtATime` and `TestAReturningPeerWaitsForNoOtherDial` in `internal/agent`, and `TestClaimsShareTheirDialsOfASuspectHost` in `internal/agent/tunnel`.
