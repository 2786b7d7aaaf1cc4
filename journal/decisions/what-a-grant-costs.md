# What a grant costs an agent in place

2027-01-10. Status: current.

## The problem

On `crowded`, an agent of a 1 Gbps host took 0.6 cores, although no byte passes through it. Its jobs and its claims wait for that time.

We counted on 4 hosts of 1 Gbps, with `crowded` of seed 8801, on five shared cores. The run moves 3.8 GB in 10.8 s.
An agent woke 2,900 times a second, and called into the kernel 3,500 times. The core made three quarters of all grants, and the kernel the rest. Four steps in five were the agent's own timers:

| cause of a step | in the run |
| --- | --- |
| the ingress port opens | 45,000 |
| an ask's deadline, nearly always void by then | 42,000 |
| the egress port opens | 40,000 |
| the kernel's bell | 21,000 |
| messages and claims | 17,000 |
| all other timers | 5,000 |

## The roofline

A program on the packet path runs only when a packet passes, and a BPF timer has no packet to send. Where the link is faster than the port, all is acknowledged before the port opens again. So a busy port needs one wake-up for each burst that it lets out.

A wake-up costs about 25 µs here, and a call that makes TCP send about 25 µs, most of which is TCP's own work. Each frame needs up to three calls: ask, credit and send.
With both ports busy and one wake-up for both, frames of 0.5 ms therefore cost at least 0.2 cores, and frames of 1 ms 0.1. Longer frames stand in front of small coflows in the links' queues.

## What each change gains

One run each, on the same 4 hosts. Each row includes those above it. Processor time on that shared machine varied by a tenth between equal runs.

| | timers | bells | calls that prompt TCP | agents' processor time in 7 s, ms |
| --- | --- | --- | --- | --- |
| before | 120,000 | 20,600 | 145,000 | 8,700; 9,200 |
| deadlines wait for another step, and a large coflow rings no bell if one is near | 96,000 | 8,300 | 146,000 | 8,900 |
| timers are 0.5 ms late, so both ports share one | 54,000 | 8,400 | 121,000 | 7,600 |
| large coflows' frames take 1 ms | 44,000 to 49,000 | 7,400 to 8,700 | 87,000 to 95,000 | 6,900 to 7,400 |

All three together took one host's signals from 17,000 to 12,800 in 6 s, beside 13,200 and 11,600 packets of data. So there is still a signal for each such packet.

On a quiet machine with 16 hosts, for seeds 7201; 7202; 7203 of `crowded`:

| | small p50 | small p99 | mean CCT, ms | cores of an agent |
| --- | --- | --- | --- | --- |
| before | 5.0; 4.4; 4.7 | 22.4; 15.1; 20.2 | 425; 346; 351 | 0.61; 0.58; 0.57 |
| all three | 6.0; 5.0; 5.3 | 22.9; 16.6; 19.1 | 414; 336; 339 | 0.51; 0.45; 0.46 |
| frames of 2.5 ms | 6.8; 6.4; 7.1 | 28.0; 19.0; 22.4 | 419; 348; 357 | 0.51; 0.46; 0.48 |

## The trade-off

The last two changes cost small coflows time, since those wait behind longer bursts. These are simulated, for two seeds of `peak` on 24 hosts:

| | small p50 | small p99 |
| --- | --- | --- |
| frames of 0.5 ms, prompt timers | 1.57; 1.54 | 3.15; 2.91 |
| late timers alone | 1.63; 1.60 | 3.54; 3.17 |
| frames of 1 ms alone | 1.64; 1.61 | 3.78; 3.15 |
| both | 1.68; 1.66 | 3.92; 3.40 |
| both, but short frames for 5 ms after each urgent grant | no gain, on 16 hosts | |
| **both, only on a port that has served no small coflow for 2 s** | 1.57; 1.56 | 3.34; 3.02 |

The small tail matters most, so we chose the last. A port that carries only large coflows keeps the saving. On `crowded` nearly all of it is given back, and **the target of 0.12 cores is missed.** The roofline says that it cannot be met with frames of 0.5 ms while a process is the port's clock.

On the quiet machine, with later changes to claims and to the agents' priority, two seeds each. The first row lost 0.9 and 1.3% of its time to the hypervisor, had `--share-lag 1h`, and is of a slightly later commit.

| | small p50 | small p99 | mean CCT, ms | cores of an agent |
| --- | --- | --- | --- | --- |
| coarse on all ports | 4.3; 4.3 | 13.2; 11.7 | 397; 326 | 0.44; 0.43 |
| coarse only without small coflows | 3.7; 3.6 | 9.8; 10.3 | 383; 322 | 0.52; 0.51 |

With spinning processes on all cores and no priority, the coarse port did better: a small p50 of 4.7 against 5.8, in one run each on 4 hosts. So a port could also turn coarse while its timers are late. That was not built.

## Wrong guesses

- We expected processor time to fall with the wake-ups. Half as many saved a fifth. The rest is TCP's sending, the emulated network, looks at lanes, and claims.
- We expected frames of 2.5 ms to save more still. On 16 hosts they saved nothing. We did not trace why.
- We took the first simulated figures for noise, and landed the coarse settings for all ports. Half an hour later they were restricted.

## Not built

| | why not |
| --- | --- |
| TCP's own pacing as the clock, with long grants | It would save the wake-ups and keep bursts short, so it is the next thing to try. But only a walk over all sockets or a cgroup hook can set a socket's rate, and its program can see that. |
| Any packet on the interface as the clock for the first lane that waits | An idle interface has none, and the kernel cannot cancel the agent's timer. |
