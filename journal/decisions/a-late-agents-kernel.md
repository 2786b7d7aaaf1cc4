# A kernel that keeps a port full while its agent sleeps or is late

2027-01-10

Status: current. It supersedes the timers of [what a grant costs](what-a-grant-costs.md) for ordinary lanes.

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
| **and a lane whose credit comes in time asks for its whole window** | 345; 301; 450 | 5.6; 6.9; 28.0 | 1,450; 1,370; 1,230 |
| before, with each agent stopped for 5 to 90 ms, a tenth of the time | 554; 469; 856 | 40; 36; 89 | |
| now, likewise | –; 328; 485 | –; 36; 30 | |

A new coflow needs its agents, so the clock cannot shorten the tail that their stops cause.

## What went wrong

- **All clocks ended on one core.** A signal started the receiver's clock on its sender's core, and a token bucket keeps its timer there. With 4 hosts on 4 cores, one spent 70% in interrupts, its job starved, and small p99 rose from 18 to between 60 and 230.
  We first suspected queues and lost wake-ups. The agent now takes the clock along to its own core.
- **A tally of grants by the tick** was exact for a port, but could not say which lane's grant came before which departure. The trace then showed up to 111%. The log replaced it.
- **The trace's sorter** gave an event the time of the last one before it. A step that is preempted sees the future, so such events now wait for the next step.
- **One lane of a coflow took all its turns,** because times of 32 bits were compared across a wrap. Only the test on real sockets could show that.
- We expected small coflows to need the core. They are most of what waits, and do as well without it.
