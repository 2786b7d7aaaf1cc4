# A kernel that keeps a port full while its agent sleeps or is late

2027-01-10

Status: superseded by [The clock ranks no more](the-clock-ranks-no-more.md). The clock now only drives the floor.

## The problem

A budget held the room that the port's 100 ms had when it was lent, which on a full port is under 4 ms. And the kernel acted only when a packet passed.
So the agent was every port's clock. It woke 3,500 times a second at 1 Gbps, and whenever it was late, its ports stood still.

This is where an agent's 0.4 cores went, on 4 hosts of `crowded` at 1 Gbps:

| work | part | needed for each frame? |
| --- | --- | --- |
| prompts: a system call, and TCP's sending | 33% | only TCP's sending |
| looks at lanes | 14% | no |
| the core's step | 10% | no |
| Go's scheduler, its poller and the alarm | 13% | no |
| peers' messages, claims, sweeps and the collector | 30% | no, but for each flow |

## The roofline

A busy port needs one timer for each frame, and so 4,000 a second for both ports. An interrupt and a BPF program cost about 6 µs here, against 65 for a wake-up and a step. That makes 0.025 cores, besides TCP's own sending.
What is left for the agent is the last row: 0.12 cores, at the present cost of a flow.

## The clock

| option | verdict |
| --- | --- |
| A BPF timer | It has no packet, so it can neither signal nor make TCP send. |
| A departure time on each packet of data | It needs `fq` as the host's qdisc, and paces no credit. |
| The peer as the clock | Both agents are late together when cores are short. |
| A packet with a departure time, on an interface of our own | The first choice. But this machine's kernel has no `fq`. |
| **A packet that circles through `tbf` on a veth pair** | Its length is its delay. Both modules are everywhere, also on Linux 6.1. |

The kernel lists each connection that has bytes ready. A tick walks that list, and serves the best rank at each stage. So the agent publishes no order besides each lane's rank.
It also works out the sender's window anew, without the asks that have timed out. That is all that it has of the core's matching, and in the simulator it is enough.
A lane has a second rank for the bytes that the slice has reserved, since those took a quarter of the remaining steps.

The core still serves what has more to it than a rank. While such a flow is first, the clock runs 1 ms behind, and takes only what a late agent could not have used. Otherwise a full kernel would starve streams and probes.

## Why `port_capacity` holds

The gate knows when each of its past grants and arrivals leaves the window. It lends the room that it will have in each coming half millisecond. The kernel counts all its own grants against that, since none leaves the window within the loan.
The room stops growing 10 ms before the floor begins. The agent later books the kernel's grants by a log, and arrivals by a tally. An entry that is missing makes a date later, which can only cost time.

A token bucket alone has a simpler proof, but not of enough: returned credit is granted again, and held credit arrives late.

## What each part gains

Simulated, on 16 hosts of 1 Gbps. Each cell has `crowded` of seeds 7201 and 7202, and then `habits`.

| | mean CCT, ms | small p99 | steps a second |
| --- | --- | --- | --- |
| before | 344; 298; 439 | 5.6; 5.9; 28.6 | 4,580; 4,510; 5,270 |
| the clock, for large coflows only | 356; 307; 442 | 5.4; 6.3; 26.8 | 3,200; 3,080; 5,110 |
| for all coflows | 345; 305; 459 | 5.6; 6.1; 29.5 | 1,430; 1,360; 1,250 |
| and a lane whose credit comes in time asks for its whole window | 345; 301; 450 | 5.6; 6.9; 28.0 | 1,450; 1,370; 1,230 |
| **without that, with the slice, and with asks that time out after 2.5 ms** | 349; 307; 473 | 5.3; 7.0; 30.4 | 1,250; 1,250; 1,220 |
| before, with each agent stopped for 5 to 90 ms, a tenth of the time | 554; 469; 856 | 40; 36; 89 | |
| now, likewise | 378; 330; 501 | 36; 36; 31 | |

A new coflow needs its agents, so the clock cannot shorten the tail that their stops cause.

## On real hosts

On a quiet machine of 32 cores, in turn with the code before the clock, and with up to 256 flows a port left to it:

| | before | with the clock |
| --- | --- | --- |
| `peak`, 16 hosts of 1 Gbps: an agent's cores | 0.19 | **0.07**, with a small p99 of 3.7 |
| `crowded`, 4 hosts of 25 Gbps: the same | 0.73 | **0.35** |
| `crowded`, 16 hosts of 1 Gbps, three seeds: small p99 | 10; 9.7; 9.1 | 15; 14; 17 |
| its mean CCT, ms | 358; 310; 303 | **781; 320; 529** |
| `crowded`, 8 hosts of 25 Gbps on full cores | six times CUBIC's mean | no better |

An agent's time includes the interrupts that fall on it, and no others. So TCP's sending has partly moved to other accounts, and the machine gains less than the agent does.

The first version was tried in parts, one run each of the second seed. The first two rows lost 3% of their time to the hypervisor.

| | small p99 | mean CCT, ms | an agent's cores |
| --- | --- | --- | --- |
| the clock serves only while the agent is late | 17.2 | 369 | 0.56 |
| it always serves | 14.0 | 485 | 0.50 |
| only the ingress port; only the egress port | 14.7; 13.3 | 316; 329 | 0.49; 0.51 |
| both, and asks time out 2 ms later | 15.1 | 387 | 0.47 |
| and it asks frame by frame, counts grants until they are sent, and idle credit goes back in time | 13.9 | 314 | 0.42 |

We took the last row for the cure. It was one run of the seed that suffers least, and the other two seeds then lost as before.

These are 4 hosts of `crowded` at 250 Mbps on four shared cores, where the undisturbed mean is 683 ms. Every promise held.

| | before | with the clock |
| --- | --- | --- |
| each agent stopped for 5 to 90 ms, a fifth of the time: mean CCT, ms | 881 | 714; 706 |
| a spinning process on each core: mean CCT, ms; small p99 | 712; 83 | 682; 33 |

## What stands in the way

**Why the clock loses on `crowded` is not traced.** The loss needs cores that are nearly full, and four cores that are shared with other work varied twofold between equal runs.

| guess | what was found |
| --- | --- |
| Signals wait behind data, so the kernel's matching is worse than the simulator's. | With signals in the links' queues, the simulator has 342 ms with the clock and 339 without. |
| The walk over all lanes takes the core. | With 290 lanes a host it takes 0.03 cores. |
| Ticks are late, since their interrupts are put off to a thread. | They are 30 to 40 µs late on average, and cost a port under 15 ms in 11 s. |
| Jobs read in smaller pieces. | They make as many reads. |

Two clues are left. With the clock, the same bytes took 28% more packets, of which the clock's own are under half, and twice the retransmissions. And the tail grows most before a flow is open, which is the job's wait for a core.
The next step is to count signals and the sizes of grants on 16 hosts.

**Overload still costs more than time.** With the clock and 20% of the cores taken away, the gates were sound: 98% of the time was left to the clock, and the slice and probes came first for under 15%.
But the agents took 28% of the cores in real time and the jobs 9%, so small coflows waited 3 s to be opened, and `progress` broke. An agent's work grows with its open flows, and those grow with the jobs' wait.
Each flow that moves costs about ten messages a second, and that is not bounded. With no priority at all the small p99 was 165 and 413, against 666 and 969, while the mean told nothing. That is worth trying with the clock.

One thread in place of two took the agents from 1.3 and 1.4 cores to 1.0 and 1.1, on 4 hosts of 5 Gbps that filled four cores. The mean fell from 1,435 and 1,890 ms to 1,338 and 1,275, beside CUBIC's 372.
So an agent that carries no payload now has one thread while its cores are crowded.

No known issue is closed. OU9's faults stall no coflow for over 0.33 s in the simulator, and on full cores its workload breaks `progress` before the first of them. So it may be V2.

## What went wrong

- **All clocks ended on one core.** A signal started the receiver's clock on its sender's core, and a token bucket keeps its timer there. With 4 hosts on 4 cores, one spent 70% in interrupts, its job starved, and small p99 rose from 18 to between 60 and 230.
  We first suspected queues and lost wake-ups. The agent now takes the clock along to its own core.
- **A tally of grants by the tick** was exact for a port, but could not say which lane's grant came before which departure. The trace then showed up to 111%. The log replaced it.
- **The trace's sorter** gave an event the time of the last one before it. A step that is preempted sees the future, so such events now wait for the next step.
- **One lane of a coflow took all its turns,** because times of 32 bits were compared across a wrap. Only the test on real sockets could show that.
- **The first version was merged before its run on 16 hosts had been read,** on the word of the simulator and of 4 hosts. Neither shows the loss.
- We expected small coflows to need the core. They are most of what waits, and do as well without it.
