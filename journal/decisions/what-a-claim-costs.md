# What a claim costs

2027-01-08

Status: current, except for [why the links overflowed](signals-charged-as-data.md) and [how a claim is answered](a-claim-is-a-label.md)

All figures are emulated, with `bench run --scale 250 --links 1 --headroom 0.03 --transports in-place`, on virtual machines with AMD EPYC cores whose hosts had other tenants.
Most are single runs, and the same build varied by a tenth or more. A *fold* is `crowded` on 32 hosts mapped onto 4 to 7, with its arrivals slowed so that each host has as many flows.

## The problem

[`crowded` in place was slower than plain TCP](in-band.md#targets-that-were-missed), and its 32 agents took 14 to 22 cores. The guess was that the 3,500 claims and releases a second cost that.
**The guess was mostly wrong.** The calls and the taking up of flows were about an eighth of the agents' profile. Woken threads made the machine collapse, which is mended. **What still loses to plain TCP is that the links overflow,** which is not.

## The roofline

| for each flow of about 100 KB | least | found |
| --- | --- | --- |
| calls to the agent | 2 | 2 |
| messages between agents: Open, Resume, Fin and Done, each way | 8 | 11.5 |
| bytes of text in those | about 400, for a ticket and two sets of numbers | 1,309 |
| steps of the two cores | 10, one for each call and message | 34, of which 16 were for the alarm and the kernel's bell |
| grants by the agents | 0 | 13.6, since a crowded port nearly always has a waiter |
| times that a thread of an agent runs, in a second | about 1,100, for those steps | 8,000 |

The simulator, which has no processors and no TCP, gives a mean CCT of 597 ms for the whole workload. Plain CUBIC has 1,020 to 1,110.

## Woken threads

On 32 hosts the machine made 200,000 context switches a second. Of the agents' samples, 29% were in Go's monitor thread, and 29% in its search for work.
An ordinary system call wakes that monitor, which then polls every 20 µs. A real-time thread has no timer slack, so it really does. And with two threads, each event wakes the second only to find nothing.

| the fold of 7 hosts on 7 cores | mean CCT, ms | an agent's cores | its threads' runs a second |
| --- | --- | --- | --- |
| before | 2,099 | 0.76 | 8,030 |
| one thread | 1,414 | 0.65 | 6,000 |
| raw system calls for the API, sockets and maps, and marks appended at most every 20 ms | 1,170 | 0.70 | 5,300 |
| both | 571 | 0.56 | 3,340 |
| also raw calls for reports, and marks every 100 ms (`ef624035`) | 510 | 0.45 | 1,970 |
| plain TCP | 695 | | |

[The second thread](a-second-thread.md) was for an agent that waits its turn for a core, so only an agent in real time does without it. Ports of 4 Gbps or more keep their threads.
A controller that adds the thread under load was not built: on a slow machine it would add the cost just when there is none to spare.

## The claim itself

`8039c56c` keeps a released connection's slot for 5 s, so the next claim finds the kernels paired. Its headers are binary, and the one on the way back has no ticket. Text fell from 1,309 bytes a claim to 570, and relayed signals from 1.15 to about 0.5.
With the next commit, the 32 agents took 13.9 and 14.2 cores and not 15.9, and the mean was 1,446 and 1,362 ms and not 1,480. The two parts were not measured apart.

A slot is kept only if no claim on it was aborted. Otherwise the other host may still hold the connection, and would wait for credit from a kernel that answers its signals and has no flow.

## The benchmark

Plain TCP ran under CUBIC, and connections in place under the machine's default, which was BBR. The catalogue now gives both CUBIC. On the fold of 4 hosts, BBR had a mean of 412 ms on 1.61 cores, and CUBIC 399 on 1.29.
The emulated switch no longer passes its packets through the firewall's hooks, on either side. Two things still count against connections in place alone: their readers peek before they read, and their coflows end only with a commit.

## Where that leaves it

These ran on 32 cores at `988e34ea`, with CUBIC on all sides. **Every target was missed.**

| `crowded`, 32 hosts, 12 s, seed 1 | mean CCT, ms | small p99 | makespan, s | agents' cores |
| --- | --- | --- | --- | --- |
| plain TCP | 1,024 | 283 | 14.1 | |
| in place | 1,410; 1,337 | 172; 117 | 18.3; 18.3 | 15.5; 14.7 |
| in place, at the commit before | 1,368 | 102 | 18.7 | 13.6 |
| in place, on links that are a fifth faster, of which the agents are not told | **662** | 45 | 15.5 | 13.1 |
| streams | 580 | 17 | 15.2 | 13.3 |
| in place, busy cores | 3,798 | 1,839 | 15.7 | 14.0 |
| plain TCP, busy cores, on another machine | 1,112 | 356 | 14.3 | |

**The faster links show the cause.** They add no granted byte and no core, and halve the mean. In a capture on the fold of 4 hosts, the agents' messages took 3% of the bytes, and signals up to 2.8%, against a headroom of 3%.
Gates pace only payload, and lanes are [not braked by a queue](in-band.md#measured) as streams are. So the link's queue probably stays full, and each ask, credit and ending waits in it. A fold of 5 hosts hides this: 599 ms, 547 on the faster links, and 719 with a headroom of 8%.
The next things to try on 32 hosts are that headroom, charging messages and signals to the token bucket, and braking lanes by their TCP's own round trip. These overheads are per flow and per frame, so they should be far smaller at 25 Gbps.

With busy cores, the one process that plays all 32 hosts' jobs got 3 cores where it needs 5, and its median arrival was 113 ms late. So that row says more of the machine than of the scheduler.

The first 12 s of `peak` on 50 hosts, without coflows of 50 GB or more, had a small p99 of 24 and 28, against plain TCP's 28 and the streams' 3.9. The makespan was 1.00 and 1.01 of plain TCP's. A small coflow spends a median of 6 ms on its ending alone.
**`port_capacity` broke in all three such runs,** which came before `b2a5435f`, with no fault, at 1.054, 1.068 and, under BBR, 1.113. In the first two, what TCP itself sent peaked at 1.018. A fold of 10 hosts still gave 1.053 after that commit. There, [the record had dated bytes late](../bugs/in-place/bytes-were-dated-when-their-agent-looked.md), which is mended.

## What did not help

**Charging overhead to the bucket.** On a port that has had lanes, `Gate.Overhead` also took tokens. It counts a signal as 40 bytes, and a message without its TCP and IP headers, so twice its count is about what the wire carries.
The simulator does not show the loss, so it was not asked. These are three runs each in turn, of a fold of 4 hosts on 4 cores, beside other work with a load average of 100:

| | mean CCT, ms | small p99 |
| --- | --- | --- |
| not charged | 929; 756; 894 | 184; 73; 276 |
| charged as counted | 1,306; 776; 978 | 605; 132; 335 |
| charged twice | 796; 825; 822 | 88; 98; 90 |
| not charged, on links that are a fifth faster | 656 | 66 |

In single runs of a fold of 5, both were worse: 2,296, with `progress` broken, and 1,901, against 1,319. So it was not kept. Twice the count was steadier, and is worth a run on 32 quiet cores.
Even if it works, it only moves the queue from the link to the gate: the payload still loses those 6%, on a workload that is 90% busy.

**Prompt ACKs.** Lanes that returned their credit had a congestion window of 2 to 19 segments in flight, and no ACK for 12 ms, because Linux delays one until the program reads. `988e34ea` had the receiver hand its TCP a few old bytes whenever that ran out of prompt ACKs.
On the fold of 4 hosts such returns fell from 69 to 7. But the table shows no gain on 32 hosts, and it adds packets and processor time, so it was reverted. Try it again once the links no longer overflow.

| on 32 hosts, at `bb1d6c44` | mean CCT, ms |
| --- | --- |
| as it was | 1,446; 1,362 |
| each agent pinned to a core of its own | 1,346 |
| two agents to a core, and 16 cores for the jobs | 2,232, and `progress` broke |
| no real-time class | 1,473 |
