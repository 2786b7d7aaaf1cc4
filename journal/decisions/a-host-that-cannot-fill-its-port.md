# A host that cannot fill its port

2027-01-10

Status: current. **A late agent's lanes ask for more at once. That halves the mean where full cores made fast ports collapse. It is still two to four times CUBIC's, so the target is missed.**

## The problem

`crowded` on 8 hosts of 25 Gbps fills 32 cores, and [took five times CUBIC's mean](../measurements/at-the-limits-of-one-machine.md). On 4 hosts we beat CUBIC.
The last guess was that overdue bytes and probes take every grant of a late agent, in small pieces. **That was wrong.** They took under 1% of the bytes, and observing, which holds nothing back, collapsed just the same.

Unless it says otherwise, a figure is one run of seed 7301 for 4 s, on a machine to itself. The unchanged code had means of 5,210 to 5,744 ms in four runs. [The switches and counters](a-host-that-cannot-fill-its-port-switches.patch) apply to `e609bcdd`.

## Where the time goes

These are core-seconds, from a profile of the whole machine. A task's row leaves out the interrupts that fell on it.

| | 4 hosts, 49 GB: CUBIC | in place | 8 hosts, 96 GB: CUBIC | in place |
| --- | --- | --- | --- | --- |
| jobs' reads and writes | 37 | 37 | 79 | 84 |
| packets, in soft interrupts | 44 | 26 | 66 | **210** |
| agents | | 6 | | 27 |
| all else | 10 | 13 | 5 | 29 |
| all | 92 | 81 | 150 | 350 |
| the run's length, s | 5.0 | 4.9 | 5.7 | 12.9 |

At its healthy cost for a byte, in place would need 160 core-seconds on 8 hosts, or 5 s of this machine. That is the limit, and CUBIC is near it.
So the agents' own work was not the trouble. The packets were. Each of these counts twice, at the host and at the switch.

| 8 hosts, millions | signals | ACKs | data under 4 KB | under 32 KB | larger | a sender's median window, segments | its pacing rate, Mbps |
| --- | --- | --- | --- | --- | --- | --- | --- |
| CUBIC | | 4.2 | 0.9 | 2.5 | 2.7 | 58 | 877 |
| in place | 6.9 | 11.2 | 4.9 | 7.2 | 1.8 | 17 | 218 |
| with 1 MB more reach | 2.0 | 6.5 | 2.4 | 3.9 | 2.4 | 22 | 369 |

**The loop.** A lane calls ready only what its TCP would send in 2 ms at its pacing rate, and 16 KB more. That is its *reach*. When cores are full, round trips grow to a millisecond, and windows shrink.
The reach then falls to about 70 KB, and moves on by a fraction of that with each ACK. Every such step costs an ask, a credit and a new window, and cuts a packet short. That takes more of the cores.
The port is half empty meanwhile, so every lane is served, and no order is left.

## Options

| change | mean CCT, ms | small p99 | messages for a coflow |
| --- | --- | --- | --- |
| none | 5,406 | 1,956 | 1,662 |
| *CUBIC, in three runs* | *1,033 to 1,238* | *129 to 200* | |
| observing | 6,199 | 1,379 | 2,211 |
| no real time | 5,142 | 1,876 | 1,789 |
| no slice | 5,217 | 1,258 | 1,571 |
| the kernel ignores ranks | 6,635 | 1,641 | 1,744 |
| frames 2 ms longer, and a bucket of 3 ms | 5,960 | 1,877 | 2,145 |
| that, credit held 20 ms longer, no slice, and at most one step in a millisecond | 6,030 | 930 | 1,884 |
| ports told of 65% of their rate | 4,730 | 1,753 | 1,336 |
| ports that slow down to what they carry while the agent is late | 3,153 | 1,148 | 843 |
| standing grants of 0.3; 1 MB | 4,937; 4,208 | 1,277; 1,205 | 1,281; 1,226 |
| ready bytes gathered while others are in flight, as Nagle's rule does | 4,111 | 1,349 | 1,245 |
| **1 MB more reach** | **2,387** | **336** | 669 |
| that, and standing grants of 1 MB | 2,523 | 435 | 624 |
| 0.5 MB more reach, those grants, and gathering | 2,441 | 462 | 617 |
| that, with no signal for whose bytes a standing grant took, which counts need | 2,212 | 512 | 537 |

The slowed ports and the standing grants alone lost 4 to 6% of their time to the hypervisor. [A finished form of the standing grants](a-host-that-cannot-fill-its-port-standing.patch) is kept, since it saved a third of the signals on four cores.

## The rule

A longer reach has a price. A sender commits its port for 2 ms, so five lanes with 1.2 MB each fill its window. If their TCP is slow for reasons of its own, such as a lossy path, they keep the port from all others of their class.
So the reach is longer only while the agent is behind, which means late for over a fifth of its time (`lateness.go`). In the collapse it was late for two thirds. A single pause of over 60 ms does it too, for at most 2.3 s.
The addition is 0.4 ms of the port less one packet of 64 KB, and so nothing up to 1.3 Gbps. Grants, and so all promises, go as before: only what a lane asks for changes.

These ran in turn. Each cell has the small p99 and the mean CCT in ms. One in brackets lost over 2% of its time to the hypervisor, and seed 7302 lost 6 to 17%. Every promise held.

| hosts of 25 Gbps; seed | before | **while late** | always, [a whole frame](a-host-that-cannot-fill-its-port-always.patch) | CUBIC |
| --- | --- | --- | --- | --- |
| 8; 7302 | (2,332; 9,476) | (1,010; 5,131) | (3,478; 10,473) | (2,400; 10,107) |
| 8; 7303 | (1,410; 3,952) | (265; 2,039) | (409; 1,788) | 80; 554 |
| 8; 7304 | 182; 1,007 | 157; **1,115** | 122; 920 | 86; 546 |
| 4, for 6 s; 7301 | 30; 355 | 21; 338 | | 141; 659 |
| 4; 7302 | 58; 267 | 23; 270 | | 44; 410 |
| 4; 7303 | 72; 182 | 56; 182 | | |

Seed 7304 does not collapse, and its mean was 11% worse in this one pair. The reach that is always long was 12 to 17% better in the mean on the two quieter seeds. We gave that up for the lossy path, which we reasoned about and did not measure.
On 16 hosts of 1 Gbps, seed 7501 had 9.8 and 492 ms, against 9.2 to 9.7 and 489 to 492 on earlier machines.

## What stands in the way

- **TCP's windows stay small,** at 22 segments against CUBIC's 58, so a byte still takes 1.7 times the packets. Twice as many flows are under way, and a segment that the kernel holds back counts as congestion. We did not separate the two.
- **No order holds while the port has room.** The queue is for the cores, and no gate sees it. A port that slows down gained 40% of the mean with a third of the cores idle. It was not tried with the longer reach, and is the next thing to try.
- **Stolen time at 1 Gbps is not mended.** With 30% of each of four cores taken in bites of up to 6 ms, 4 hosts had a mean of 934 ms against CUBIC's 308. The agents took a third of the cores in real time, and jobs waited 240 ms to open a flow.
  With 8 hosts on four cores, that cost was spread evenly: steps 39%, of which prompts are a third, sweeps 16%, peers' messages 12%, and Go's scheduler 9%. Taking only every fifth step saved under a quarter of it.
- **The bed overstates one cost.** Every agent's program runs at each read of any socket on the machine. That was 5 core-seconds with 8 hosts, and grows with the square of the hosts.

## What went wrong

Four shared cores could not show this. Equal runs there had means from 537 to 1,879 ms, and we took one of them for a gain. Their lanes waited for their writers, and not for their reach.
Counting packets and reading `ss` on the real case found the cause in one run, after two rounds of switches that guessed at it.
