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
