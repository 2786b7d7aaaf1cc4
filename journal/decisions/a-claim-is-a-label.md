# A claim is a label, and its own host answers it

2027-01-10. Status: current. It supersedes the kept slots of [What a claim costs](what-a-claim-costs.md).

## The problem

On `crowded` the slowest small shuffles took 37 units of 3.2 ms, and [31 of them passed while claims waited](an-honest-test-bed.md#where-the-slowest-small-shuffles-time-goes).
A profile showed that claims were only a quarter of an agent's work. Their wait came from their number of turns on its one thread, each of which queued behind the sending of bulk bytes.

## The roofline

This is a lone shuffle of 10 MB in 20 flows on 5 hosts of 1 Gbps, from the driver's call to the answer of its seal. A hop is one wake-up of a process, which takes 20 to 50 µs on an idle core and milliseconds on a busy one.

| stage | least | hops found | hops needed |
| --- | --- | --- | --- |
| register at the home | a signature: 0.05 ms | 2 | 2 |
| claim: program to agent and back | a signature's check: 0.06 ms | 2 hops, 2 goroutines, 5 steps of the core | 2 hops, 1 step for all claims |
| the other agent takes it up, and answers | 0 | 2 hops, 2 goroutines, 4 steps | none on the path |
| ask and credit | one round trip of the kernels: 0.05 ms | 0 to 2 | 0 to 2 |
| the bytes | 2 MB for each port, at the bench's scale: 0.7 ms | | |
| the receivers' word | one trip: 0.05 ms | 2 | 2 |
| seal, commit, answer | a sync on a majority: 1.6 ms | 6 | 6 |

So physics asks about 2.6 ms, most of it the commit. We measured 15.7 ms, with 176 messages between agents and 405 steps.
Only two things need a message between agents: the other host must learn the coflow, and each must learn that its bytes were read. That is one message each way for a flow.

## The design

A pool's claims and releases are applied together, under one lock, and answered in one write. A claim is answered by its own host if the other has accepted one on the same route since their link came up.
The other agent takes a flow in the step that reads it. A released connection keeps its slot for its socket's life.

An early answer has three dangers. The prototype had ignored all of them.

| danger | options | chosen |
| --- | --- | --- |
| The request overtakes the claim, on credit that an earlier claim has left. The server's answer then runs free, or counts for the wrong coflow. | Hold the request until the other agent answers. That is the old wait, and a stall if that agent has died. Or have the client name the answer's first byte, which the other agent may have counted already. | **A label in each signal.** The claim returns all credit for unwritten bytes, so its request follows a signal with the new label. The server's kernel notes how far its program has written, and holds the rest. |
| The other agent dies before it hears. | Reset the connection, which breaks the promise that it survives. | A paired connection goes to the floor, and the label tells the next agent where the claim began. A new one waits, for a minute at most, since nothing could hold or count its answer. |
| The other host refuses. | Let it run free, which would reward a tenant for having too many. | Reset it, before a byte has left. That host's next claim waits, so its program hears why. A crowded port takes the claim, and asks for no more early ones. |

`/v1/claim` still waits for both hosts. Its callers may have a server that speaks first, and they fall back on a tunnel if it is refused.
A late refusal [no longer resets](../bugs/in-place/overload-reset-sound-connections.md) unless the other host objects.

## Fewer messages

A small upload cost 9.5 messages: Open, Resume, Fin and Done each way, and some releases and relays. Each wakes an agent, which costs more than its handling.

| change | messages saved | why it is safe |
| --- | --- | --- |
| A promised claim's flows have no Resume. | 2 | If its link breaks, a flow is replaced, so that no new agent counts it again. |
| A flow that has told where it will end sends no Fin, hurries no ACK, and has the kernel wake nobody for either. | 1 | Its receiver confirms it once the program has read that far. A slow reader's gets its Fin at the next review. |
| A server that mostly reads has no flow until it writes, the claim ends, or 20 ms have passed. | 1 | The kernel wakes the agent at its first byte. A server that mostly writes would pay two hops for that, so it has its flow at once. |

The last two apply only if the release precedes the last byte's reading. The benchmark's job is often later than that, and its server writes one byte.

## Measured

`crowded` ran on 16 hosts and 32 quiet cores, for 12 s, with seeds 7201; 7202; 7203. The first seed lost 2 to 3.5% of its time to the hypervisor.

| | the commit before | early answers | fewer messages |
| --- | --- | --- | --- |
| `crowded`: small p99 | 22.9; 16.6; 19.1 | 19.9; 17.6; 17.2 | |
| small p95 | 17.8; 13.5; 14.1 | 15.4; 12.1; 12.7 | |
| cores of one agent | 0.51; 0.45; 0.46 | 0.52; 0.44; 0.46 | |
| the lone shuffle's messages | 176 | 182 | 112 |
| `crowded`: messages for a coflow | 345; 322; 328 | 357; 327; 337 | 244; 229, with other changes |

The lone shuffle's mean rose from 7.5 ms to between 7.7 and 9.0 over the commits that include the last column. We did not time that column by itself, so it may have a part in that.

**Early answers gained only a tenth by themselves.** Taking one step for all that is ready had just removed half of the claims' wait, and most of the rest was [the job's wait for its core](real-time-only-on-crowded-cores.md).

We traced what is left of a claim's time, on one host of `crowded` folded onto two hosts with two cores each. Of 1,918 claims, 14 waited for the other host, and 5% needed a new connection, which took 0.3 ms.
An early answer took the job 1.8 ms at the median and 10 at p99. The agent had about 0.5 ms of that. The rest is the job's own queue for its cores.

### A new connection for each fetch

`BenchmarkNewConnections` in `agent/inplace` claims through a pool, on links of 1 Gbps. These are single runs on five shared cores.

| fetches a second | plain TCP | in place | ratio; the target is 0.9 |
| --- | --- | --- | --- |
| 8 clients, 1 MB | 114 | 119 | 1.0 |
| 8 clients, 64 KB | 1,838 | 1,412 | 0.77 |
| 1 client, 64 KB | 1,486 | 534 | 0.36 |

A burst of 1,500 took 0.56 s of the client's agent and 0.52 s of the server's, from claim to close. The target was 0.3 s.
Its profile is flat. A quarter is the packets that the agent makes, with the emulated network behind them. Allocation has 12%, notes 7%, and adopting sockets 6%.

## What is left

- **The kernels do not pair when a connection opens.** A new one needs a message each way before its first ask, and gets no floor if the other agent has just stopped (LB1). The server's kernel would have to take a slot at the first signal.
- **A claim is still two flows of the cores,** with four messages at least. One message would need the signals to say how far a program has read, and TCP's option is full.
- **The job still waits for its answer.** It need not, if a release could leave the connection held for the next claim. But the label would then have to come between the server's last answer and the next request, which only the job knows.
- **Dask and Flink** make one claim for each new connection, through `/v1/claim`. We did not measure what an early answer would gain them.
- **The simulator** still models claims that wait for both hosts.

## What did not help

- **Relaying a new connection's first ask** behind its claim saves two trips, and adds two hops of agents. On an idle link it gave 345 and 230 fetches a second, against 379 and 312, for more processor time. It might win behind long queues. [The patch](a-claim-is-a-label-relayed-ask.patch) is beside this entry.
- **Sending each order at once,** without letting the job's other goroutines add theirs, left the median answer at 1.9 ms.

## Wrong guesses

- We expected silence to show a paused agent. But nobody awaits the answer to a flow's opening, so the first version stalled for good. A promised claim is now overdue after 100 ms, as an unclaimed one is.
- A connection can do all its work at the floor, and close, before the other agent hears of its claim. That agent then found no socket, and the coflow lacked its bytes. A slot with a new label now outlives its socket.
- We thought that one promise at a time was enough. But after a restart flows reopen in any order, and a later claim that waited took the promised one's label. Its coflow then lacked the answer. A test with six busy connections and eight faults found that in five of six runs. No claim now opens a flow before an earlier promise is taken up.
- With the race detector on crowded cores, the same test then failed in 3 runs of 18. We did not trace those, but read that the return of credit went by the core's last look, and the kernel may have asked for more since. With a fresh look, 1 of 40 failed, for another cause: an empty unclaimed claim had begun beyond the label, and pushed the promised one's start along. Then 1 of 38 failed because a label, its request and the connection's end had all come between the agent's look for a label and its look at the socket. It now looks in the other order, and 80 of 80 runs passed.
