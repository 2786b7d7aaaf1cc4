# Why lanes matched worse than streams

2027-01-10. Status: current.

## The problem

On `crowded`, lanes drained about 4% later than streams, and their mean CCT was 14% higher: 416 ms against 365. All figures here are simulated, on 16 hosts of 1 Gbps, unless they say otherwise.

## The roofline

No order can end before the busiest port has carried its bytes. For the first seed that is at 23.2 s, and lanes and streams both took 24.0. So on such a seed the loss shows mainly in the mean.

## One setting at a time

Cells are the mean CCT in ms. Equal settings with a small change elsewhere differ by about 3%.

| change | before | after | reading |
| --- | --- | --- | --- |
| send buffers of 4 MB, and not 160 kB | 416 | 358 | A lane shows only what is in its socket, so a large coflow sinks later than a stream's. The simulator divides a buffer by the scale, and real sockets grow. |
| 3 ms of credit out, and not 4 | 416 | 449 | The receiver's window binds. |
| 6 ms | 422; 355 | 395; 330 | |
| 8 ms | 422; 355 | 388; 330 | No more is gained. |
| a sender commits to 4 ms, and not 2.5 | 416 | 465 | More of its credit lies idle. |
| to 2 ms | 422; 355 | 401; 340 | |
| **6 ms of credit, and 2 ms committed** | 422; 355 | 379; 323 | Chosen. |
| unused credit goes back after 3 ms, and not 8 | 475; 427 | 599; 510 | Credit that is returned still counts against the 100 ms. |
| an ask is given up after 1 ms, and not 0.5 | 475; 427 | 450; 409 | Promising, but found too late to test the promises with it. |

**Cause.** A sender whose ask is answered late has turned to other flows, and its credit waits. A stream's receiver can recall that. A lane's cannot, so the idle credit fills its window, and its port stands still while other senders have bytes.

On two seeds that were not used for tuning:

| | makespan, s | mean CCT, ms | small p99 |
| --- | --- | --- | --- |
| before | 18.0; 18.5 | 540; 483 | 5.83; 5.97 |
| after | 17.6; 18.1 | 475; 427 | 5.43; 5.36 |

On real TCP and a quiet machine there is only one run of each, with seed 7201. The mean CCT fell from 383 ms to 363, and the makespan stayed at 14.2 s. Small p50 fell from 3.7 to 3.5, but **p99 rose from 9.8 to 12.1.** One run cannot tell that from noise. Two further seeds lost over 20% of their time to the hypervisor.

A later quiet run, of seed 7203, had a small p99 of 8.9 and a mean of 297 ms. One of `peak` had 4.0, against 4.8 to 6.7 in three runs with coarse frames and the old windows. Neither has a run with short frames alone beside it.

**Cost.** Up to 6 ms of a port may now arrive together, and not 4. `peak`'s small p99 went from 3.34 and 3.02 to 3.43 and 3.24, which rests on a few coflows.
Ports under about 250 Mbps already had wider windows for their longer frames, and do not change.
