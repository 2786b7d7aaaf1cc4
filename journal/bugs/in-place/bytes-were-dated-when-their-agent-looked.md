# Bytes were dated when their agent looked

2027-01-08

All figures are emulated, by `bench run --scale 250 --links 1 --headroom 0.03 --transports in-place --congestion cubic` on `peak` folded onto 10 hosts.

**How it showed.** With no fault, `port_capacity` read 1.05 to 1.06, and [up to 1.11 on 50 hosts](../../decisions/what-a-claim-costs.md#where-that-leaves-it). The simulator never saw it, since its audit hears of each byte from the model of the kernel.

**Which measure.** In each breach on 10 hosts it was what senders *released* towards one port. Grants stayed within 1.049, and TCP's own counters within the limit.

**Cause.** The record was wrong, and the traffic was not. The kernel sends between the agent's steps, and the core traced those bytes at its next look, often 5 to 10 ms later. So a window of 100 ms could hold the bytes of 110.
In one window of 105.6%, the receiver had recorded two of its frames, which are 4.9%, before that window began.

**A wrong guess.** `b2a5435f` blamed grants that were charged late. It mended a real gap, but not this one.

| option | |
| --- | --- |
| have the audit forgive a look's delay | It would loosen the check by 10%. |
| look more often while recording | The run would no longer be the one that users get. |
| a ring buffer with an event for each segment | Exact, but it needs a second reader, and a way from slots to flows. |
| **the kernel notes the last segment of each of 16 milliseconds** | One store for each segment, and 4 MiB for all slots. Only an agent that records reads them. |

**Fix.** The core traces bytes at those times, each after the part of the kernel's grants that it needed, and the agent sorts each step's events. Neither the audit nor any rule of scheduling has changed.

| | before | after |
| --- | --- | --- |
| most released, three runs each in turn on 4 cores | 1.054; 1.045; 1.054 | 1.030; 1.024; 1.028 |
| bytes that were recorded as received over 1.1 ms before they were sent | 7.1%; 6.8%; 7.7% | at most 0.02% |
| most released, in the idle class on a busy machine | 1.016 to 1.056, in six runs | 1.020 to 1.031, in three |
| bytes received before they were sent, there | 12 to 14% | at most 0.14% |

Under BBR the most was 1.031. Three runs with paused or killed agents and coordinators gave 1.025 to 1.031.

**What is left.** A time can be a millisecond late, and more if the agent has not looked for 16 ms. A receiver still dates its kernel's grants by its looks, as its gate counts them. The run on 50 hosts was not repeated, so its 1.11 is only presumed to have had this cause.

**Test.** `TestTheRecordSaysWhenBytesLeftAndNotWhenTheirAgentLooked` in `agent/inplace`, which fails without the kernel's times.
