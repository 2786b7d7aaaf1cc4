# Granting in the kernel, so that no byte waits for a process

2027-01-08

Status: current

All figures are emulated, in network namespaces on one machine, with ports of 25 Gbps and 2,000 hosts listed, unless they say otherwise.

## The problem

Each grant to a connection in place woke two agents. With 2,000 fetching connections a port carried 10 to 13 Gbps, the agents took 3.3 cores, and another tenant's 10 MB took 170 to 590 ms.
Head starts, turns, catching up and floor flows had been added one by one to hide that delay.

## The roofline

| | bound | from |
| --- | --- | --- |
| a port | 25 Gbps, or 3.1 MB in a millisecond | its capacity |
| another tenant's 10 MB | 3.2 ms | the same |
| a lone fetch of 50 KB | 0.12 to 0.14 ms | plain TCP on the same links |
| a grant by the agents | 0.09 to 0.27 ms, and a time slice for each wake-up on busy cores | three wake-ups of 30 to 90 µs |
| grants for a full port of fetches of 50 KB | 125,000 a second | a request and an answer for each |

So no tuning could bring a lone fetch within 1.5 times plain TCP's: its request and its answer each need a grant, and 0.06 ms are left for both.

## Options

| | for | against |
| --- | --- | --- |
| a prototype: ask and credit in the urgent pointer of ordinary segments | 24.4 Gbps on 0.85 cores, and no extra packets | It has 16 bits. So it rounds to kilobytes, and has no room for a key against forgery or an epoch to take credit back. Cards and firewalls clear it. |
| the same prototype's unconditional asks | one stage fewer | A sender whose own port is busy holds credit that it cannot use. 1,500 of them may then send together. |
| the receive window as the credit | no new field | It cannot be taken back, and there is no way to ask. |
| hold segments in netfilter or a cgroup hook | sees every interface | Those programs cannot send a packet. |
| **the streams' protocol, in signals that BPF makes and consumes** | exact to the byte, keyed, and one protocol for all transports | extra packets, and about 0.3 cores more than the prototype |

## What was decided

**A lane has three limits.** A lane is one direction of a connection. As for a stream, the sender asks, the receiver gives credit, and the sender lets it send. Each stage raises one limit. Credit that is not used is returned.

**Asks and credit travel as signals.** A signal is a segment of the connection with no data and one experimental TCP option. The receiving program consumes it, so TCP never sees it, and urgent data is untouched.
Its numbers are cumulative, so a later one makes good a loss. It carries a key that the agents exchange, and an epoch that changes when credit is returned.
Where signals do not arrive, which each connection finds out for itself, the agents relay the same bytes.

**The core lends the kernel budgets.** After each step it publishes, for each stage, the rank of its best waiter, its token bucket and the room in its windows. The kernel raises a limit if the lane outranks that waiter and the budget allows it.
Otherwise the lane waits at the ordinary gate, beside streams and tunnels. Before the next step the core charges what the kernel has spent. So the order is written once, and budgets lapse with the agent's heartbeat.

**No grant is smaller than a segment.** Smaller windows made TCP wait or send scraps, which the turns had been there to hide.

**Idle lanes hold standing grants,** from two pools of 2 ms and 0.5 ms of each port, for which the gate keeps room. Without one, the kernel must drop a write's first segment, which TCP takes for congestion.

**The kernel pays the floor** at each stage whose agent is absent, and the living agent keeps room for that.

**BBR needs nothing.** Selecting CUBIC for claimed sockets would have needed a cgroup hook for the whole machine. BBR turned out to do as well as CUBIC.

## Measured

The old and the new code ran alternately, three times each, on 7 cores of a machine that was short of them. These are ranges. `shufflefair bench link --transports in-place` runs the same cases.

| | Gbps before | after | agents' cores before | after | 10 MB in ms, before | after |
| --- | --- | --- | --- | --- | --- | --- |
| 8 bulk | 24.7-24.8 | 24.3-25.0 | 2.1-2.3 | 0.7-1.0 | 6-12 | 5.6-8.7 |
| 8 fetching | 24.0-24.6 | 23.7-24.9 | 2.8 | 0.6-0.9 | 8-12 | 4.7-8.0 |
| 8 fetching beside 2,000 idle | 20.4-23.7 | 23.8-24.6 | 2.6-2.7 | 0.9-1.0 | 12-14 | 4.7-6.6 |
| 200 bulk | 22.0-24.4 | 23.8-25.0 | 2.8-3.2 | 0.9-1.0 | 38-147 | 4.4-8.9 |
| 200 fetching | 22.0-23.9 | 23.3-25.0 | 3.0-3.2 | 1.1 | 25-73 | 5.0-8.5 |
| 2,000 bulk | 13.8-15.9 | 22.8-24.3 | 3.2-3.4 | 1.5-1.7 | 67-534 | 6.3-10.3 |
| 2,000 fetching | 10.5-13.0 | 22.5-24.1 | 3.2-3.5 | 1.6-1.7 | 167-590 | 8.4-16.5 |
| the same with BBR | 17.7-21.4 | 24.2 | 3.2-3.5 | 1.6-1.7 | 26-34 | 9.5-10.7 |
| the target | | 24 | | 1.2 | | 6 |

A lone fetch of 50 KB fell from 1.06-1.13 ms to 0.16-0.18, against plain TCP's 0.12-0.14. No port carried more than 101.7% in 100 ms.

These are the gains of single changes with 2,000 connections, one run each on 4 shared cores:

| | Gbps |
| --- | --- |
| the first version that worked, fetching | 4.4 to 6.6 |
| lanes no longer braked by the round trip between the agents, which they do not take | 21.4 |
| look only at lanes that have changed, and rest longer | 22.9 |
| relay less, bulk | 24.2 |

And these are the gains of its two halves. Each variant ran three times in turn, on 4 cores of a busy machine, by
`bench link --transports in-place --capacity 10Gbps --connections 0 --idle 0 --listed-hosts 2 --duration 1s --rounds 100`. The first three columns are of 8 fetching connections. The wire needs 8 ms for 10 MB.

| | Gbps | agents' cores | 10 MB, median in ms | a lone fetch in ms |
| --- | --- | --- | --- | --- |
| as built | 9.87; 9.96; 9.92 | 0.82; 0.75; 0.87 | 8.3; 8.3; 8.4 | 0.47; 0.41; 0.38 |
| no budget is lent, so the agents make every grant | 9.60; 8.34; 9.83 | 0.95; 0.93; 1.05 | 10.8; 19.1; 15.1 | 0.75; 0.66; 0.80 |
| signals are dropped, so the agents relay them | 9.34; 8.64; 9.68 | 2.24; 2.40; 2.34 | 23.3; 110.8; 12.6 | 0.94; 0.84; 0.86 |
| plain TCP, unshaped | | | | 0.21 to 0.34 |

Signals save nearly all of the processor time, and the kernel's grants mainly delay. Neither was measured by itself with 2,000 connections.

## Targets that were missed

- **One fetching connection** rose from 10-11 Gbps to 9-15, which is 0.53 of unshaped plain TCP in the quietest run. The target was 0.85.
- **A port of 100 Gbps with 8 connections** fell from 86-90 Gbps to 52-57, where plain TCP had 63-91 (three runs, 32 idle cores). With 200 it rose from 65-80 to 92-98.
  With 8 the agents now take 0.1 cores and not 3.2, and TCP waits for its window. Either the window is too small, or the programs' threads now do the sending that the agents' did. On another machine the new code gave 99.1.
- **`crowded` on 32 hosts** at `--scale 250` has not gained: a mean of 1,558 and 1,686 ms against 1,624 before, and about 870 for plain TCP. Small coflows' p99 slowdown was 268 and 388 against 89.
  One new run and two old ones left coflows unfinished. The agents took 14 cores, [which was wrongly put down to claims](what-a-claim-costs.md).
- **With every core busy,** one run of `bench link --busy-cores` gave 20.6 to 24.5 Gbps with 8 and 2,000 connections, and 8 to 23 ms for 10 MB. Two more, and all three of the old code, were stopped after 60 s.
- `peak` on 50 hosts was not measured.

**Progress has a bound that no design removes.** A coflow moves by at least one segment, so a port can move only so many in a second: about 45 starved coflows for each Mbps, or 10 with jumbo frames. It was 35.

## What failed

- Probes of a whole segment went through the gate's batches of large probes, which used 81% of the port. Without those the longest standstill fell from 1.10 s to 0.73.
- A corked socket could not use its grant, returned it and asked again without end.
- A restarted agent began with a full bucket beside the kernel's.
- A connection that got a new slot used an old epoch again, and credit was not told again in a new epoch. Both stalled it.
- A lane that ended before it had a reader sent the core into an endless loop.
- With no messages between the agents, an unanswered `Await` made a healthy peer look paused.
- The last bytes waited for a delayed ACK and then for a sweep. Asking for that ACK, and waking the agent at the last read, cut the median time to completion from 38 ms to 17.
- The first outside audit broke `progress` 13 times, by up to 0.225 s, for streams and tunnels too, while the whole cluster stood nearly still for 0.7 s. The cause was not proved. The same seed on later code, and another seed, broke nothing.
- With 1,000 connections that started at once at 80 Mbps, a link once carried 106% in 100 ms, with the agents' messages. The gate now counts signals, keeps room for announcements that are due, and lets both take 8% of a window and not 3.5%. Peaks fell from 102-105% to 101-103.5% in 16 runs.
- `TestNoConnectionStallsAcrossFailovers` failed once with BBR, with a stall of 1.77 s. Its links drop packets, and in the stalls that were examined TCP had nothing in flight and waited for a grant.
  With 14 copies on 4 busy cores, 2 of 28 runs had a stall of over a second, the worst 1.11 s. The old code had one in 18 of 28, the worst 1.68 s.
  [Its cause](../bugs/in-place/late-sweeps-stretched-every-rest.md) was found later.
- [The simulator](../measurements/in-place-in-the-simulator.md) then found ten more ways to break a promise.
- A third seed broke `service_rollback`: [a receiver did not count its sender's last bytes](../bugs/in-place/a-receiver-did-not-count-its-senders-last-bytes.md).
