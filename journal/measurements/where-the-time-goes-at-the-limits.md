# Where the time goes at the limits

2027-01-10. This has the runs before and after the work on limits, and what still stands in the way. Each design has its own entry:
[parked lanes](../decisions/parked-lanes.md), [longer turns](../decisions/longer-turns.md), [progress](../decisions/progress-needs-no-agent.md),
[wake-ups](../decisions/what-a-wake-up-costs.md), [first claims](../decisions/the-first-claim-between-two-hosts.md),
[endings](../decisions/how-few-messages-end-a-claim.md), [the control plane](../decisions/what-the-control-plane-costs.md) and [the clock](../decisions/the-clock-ranks-no-more.md).

## Method

`tools/limits/run BED SYSTEM` plays each bed with the census on. *Old* is `4a697af4` with the census added, and *new* is `fc13cb94`.
The runs of one table took turns on an otherwise idle virtual machine of 32 cores, and each table had another machine. No run is left out.
*Stolen* is the core-seconds that the hypervisor took. The beds' seeds were also used to choose among designs, so **none of these figures is from an unseen file.**

## The targets

| bed | figure | rival | old | new | target | |
| --- | --- | --- | --- | --- | --- | --- |
| `bytes32`: 8 hosts of 25 Gbps | mean CCT, ms | CUBIC 379; 363; 378 | 1,067; 641; 737 | 370; 311; 332 | 1.1 times | met: 0.88 |
| | small p99 | 104; 114; 120 | 189; 115; 139 | 51.3; 50.8; 51.8 | half | met: 0.45 |
| | millions of packets | 2.81; 2.88; 2.70 | 4.64; 3.62; 3.74 | 2.82; 2.87; 2.75 | | |
| | stolen | 0; 0; 1 | 1; 0; 5 | 1; 0; 1 | | |
| `crowded`: 16 hosts | small p99 | | 10.4; 8.35; 8.60 | 12.8; 7.94; 7.97 | no worse | met by the median |
| | mean CCT, ms | | 505; 503; 497 | 535; 486; 484 | no worse | met by the median |
| | stolen | | 10; 1; 1 | 109; 2; 1 | | |
| `flows32`: 160 hosts | mean CCT, ms | CUBIC 848; 846; 831 | 2,765; 2,589; 2,276 | 1,771; 1,818; 6,003 | 1.25 times | **missed: 2.1** |
| | small p99 | 149; 106; 111 | 799; 732; 588 | 547; 538; 1,880 | half | **missed: 4.9** |
| | small p50 | 4.4; 4.2; 4.2 | 56; 51; 39 | 25; 29; 221 | | |
| | millions of packets | 2.41 each | 5.54; 5.50; 5.41 | 4.44; 4.44; 5.55 | 1.3 times | **missed: 1.8** |
| | longest stall, s | 8.4; 4.5; 4.0 | 1.71; 1.62; 0.99 | 0.90; 0.87; 1.06 | under 0.6 | **missed** |
| | core-seconds | 130; 131; 126 | 522; 532; 527 | 403; 412; 533 | | |
| | stolen | 5; 3; 1 | 56; 53; 13 | 3; 6; 352 | | |
| `peak`: 16 hosts, 40 s | small p99 | marks 3.09; 3.63; 5.67 | | 3.23; 3.94; 28.5 | at most marks' | **missed, in three pairs of three** |
| | mean CCT, ms | 2,224; 2,229; 2,228 | | 1,915; 1,889; 2,166 | | |
| | millions of context switches | 1.51; 1.51; 1.45 | | 4.37; 4.32; 3.63 | 1.5 times | **missed: 2.9** |
| | stolen | 0; 0; 30 | | 1; 1; 264 | | |

**Stolen time flatters the gain on 160 hosts.** Two old runs lost over 50 core-seconds, and two new ones under 7. The quietest runs of the day, on different machines, had
2,136 ms (old, 5 stolen), 1,945 and 2,010 (just before this work, 1 stolen) and 1,402 (nearly new, none stolen). So the mean fell by about a tenth to a third.
The counts vary less: packets fell by a fifth, messages by nearly half, and the agents' time by a quarter.

The audit could not judge `progress` and `tenant_share` in one old and two new runs of `flows32`. `progress` broke in one old run. No other promise broke.
The 125 s of `peak`, on which the old code was worst, were not run again.

## The table: 160 hosts

The limit is the time that the busiest ports need for their bytes, from when those are ready. *Before* is the first run of `e49d2f1c`, which had the round's first fixes and none of this work. *After* is the first new run above.

| | limit | before | after |
| --- | --- | --- | --- |
| half of the hosts have finished, s | 11.8 | 17.6 | 16.0 |
| 90% have | 12.0 | 19.2 | 18.0 |
| the last has | 16.6 | 25.1 | 23.4 |
| the run | 19.0 | 25.1 | 23.4 |

| a small shuffle's ms: median / slowest 1% | before | after |
| --- | --- | --- |
| whole | 522 / 2,210 | 460 / 2,450 |
| its limit | 11.6 / 2.4 | 11.6 / 2.7 |
| the generator is late | 3 / 26 | 4 / 123 |
| register | 20 / 265 | 9 / 194 |
| open | 178 / 1,370 | 122 / 700 |
| bytes | 65 / 306 | 65 / 1,150 |
| of those, waiting for senders, credit or TCP | 1 / 139 | 4 / 838 |
| the receivers' word | 4 / 30 | 6 / 61 |
| seal to complete | 29 / 222 | 36 / 222 |

| up to the 90% | before | after |
| --- | --- | --- |
| ports: sending | 19% | 20% |
| waiting for senders | 53% | 48% |
| waiting for producers, or a coordinator | 4% | 5% |
| idle | 24% | 27% |
| cores: agents | 53% | 45% |
| jobs | 21% | 21% |
| coordinators | 3% | 3% |
| on disk | 0.1% | 0.1% |
| agents that wait for each core, on average | 4.0 | 1.9 |
| jobs that do | 2.4 | 2.2 |

Of the last 16 hosts, 12 waited for others before and 13 after. The rest had more work. None had a fault or a slower machine.

| thousands | CUBIC | before | after |
| --- | --- | --- | --- |
| data | 1,455 | 1,337 | 1,339 |
| ACKs | 909 | 1,130 | 1,095 |
| signals | | 1,173 | 947 |
| links between agents | | 1,295 | 823 |
| coordinators | | 235 | 175 |
| *agents' messages* | | 723 | 444 |
| *their steps* | | 1,612 | 899 |

## The table: `peak` on 16 hosts

| a small shuffle's ms: median / slowest 1% | before, three runs | after, the two with little stolen |
| --- | --- | --- |
| whole | 21.8 / 26; 21.5 / 19; 20.8 / 20 | 19.6 / 12; 19.9 / 17 |
| its limit | 13.8 / 2.8 to 4.5 | 13.8 / 2.3 to 3.3 |
| register | 1.3 / 1.9 | 1.1 / 1.4 |
| open | 2.4 / 3.7 | 2.0 / 3.5 |
| bytes | 14.3 / 12.5 | 14.1 / 6.6 |
| seal to complete | 2.5 / 3.1 | 2.3 / 2.5 |
| small p99, beside marks' in turn | 4.42 (3.80); 4.53 (2.85); 3.80 (3.17) | 3.23 (3.09); 3.94 (3.63) |
| agents' core-seconds | 236; 229; 237 | 202; 206 |

In the third run after, with 264 stolen, the slowest 1% took 124 ms, of which opening took 59 and registering 19.

## What stands in the way

- **On 160 hosts the cores are still full in the burst.** Agents alone take twice all of CUBIC's processor time, at about 300 µs for each step, with the kernel's work on their packets.
  Two runnable agents and two jobs wait for each core, and a small shuffle needs several such wake-ups on two hosts before its first byte. Answering claims early moved much of that wait from `open` into `bytes`, and left the tail as it was.
- **A port is still paced frame by frame,** at two signals for three packets of data. Longer turns halved the signals on six cores, saved no processor time there, and cost the simulator's small p99 up to a third.
- **Part of the gap is the bed's.** Each agent's hook on reads runs at every read on the machine. That was 5% of all processor time with 48 hosts, so perhaps 15% with 160. It was not measured there.
- **On `peak`, 5.4 ms of a small shuffle are fixed:** registering, opening and the seal's commit. Marks have no ticket and no commit, and the slowest shuffles' limit is 3 ms. A busy port's agent wakes 2,000 times a second, which explains the context switches.
- **Stolen time hurts us far more than the rivals,** since every grant waits for a process. Only a kernel that serves the port would end that, and its first design lost.

Nothing was run on separate machines, since 160 hosts do not yet keep every promise in every run.

## Screening

Single runs unless a cell lists more, on several machines. They chose what landed, and most gains by one change are within the noise on `flows32`. Stolen core-seconds are in brackets.

| `bytes32` | mean CCT, ms | small p99 |
| --- | --- | --- |
| before | 1,061 (3); 634 (1); 734 (3) | 207; 134; 146 |
| narrow windows while late | 9,550 (262); 491 (0); 888 (7) | 3,310; 157; 183 |
| and rationed messages | 874 (2); 581 (1); 433 (0) | 141; 181; 127 |
| places instead, two at least | 1,062 (16); 679 (1); 820 (1) | 93; 54; 92 |
| and a frame in hand | 602 (7); 497 (0); 492 (1) | 77; 41; 74 |
| places on a later base, two at least | 499 (1); 408 (0) | 49; 50 |
| four at least | 407 (1); 332 (0) | 57; 43 |

| `flows32` | mean CCT, ms | longest stall, s | thousands of messages |
| --- | --- | --- | --- |
| before | 1,945 (1); 2,010 (1); 2,484 (15) | 0.89; 1.45; 1.20 | 723; 747; 813 |
| early first claims alone | 1,935 (1) | 1.17 | 684 |
| paced reports alone | 2,462 (25) | 1.57 | 809 |
| rationed messages | 1,735 (0) | 0.71 | 500 |
| and shorter openings | 2,930 (92) | 1.14 | 570 |
| and deadlines that follow the lag | 1,681 (10); 1,687 (1) | 0.89; 1.00 | 436; 451 |
| shorter openings, and fewer wake-ups | 1,523 (2); 2,152 (3) | 1.25; 1.90 | 455; 534 |
| and kernels that pair, and invitations | 2,365 (15); 2,108 (9) | 1.69; 3.10 | 524; 503 |
| the same with a second thread always | 1,699 (3); 2,332 (29) | 1.43; 1.89 | 428; 500 |
| and the new minimum, whole asks and paced reports | 1,402 (0) | 0.72 | 415 |

Two things were seen and not traced. Stalls grew when agents began to wake less, and the new minimum hid that. And at `5353291e` the small p99 of `crowded` was 15.5 to 16 in four runs on one machine, with no old run beside them. The final code did not show it.

**A lesson.** The first batch of timings took 25 minutes, and held up three decisions. With a tenth of the time stolen, one run of `flows32` says nothing about a change of a third.
