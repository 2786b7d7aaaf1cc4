# A hundred hosts on one machine: the cost is in waking up

2027-01-04

Status: current

The first run of `peak` on 20 hosts gave a small p99 slowdown of 3.5. The first on 100 hosts gave 2,469, with jobs that
started up to 2 s late. Nothing was wrong with the policy, and this is how we found what was.

All figures are emulated, at scale 250, with a process per host. Unless they say otherwise they are single runs on an
otherwise idle virtual machine of 32 cores, whose hypervisor had other guests.

## The wrong guess

We had sized the test by bytes: 100 ports of 100 Mbps are 1.25 GB/s, which two cores can copy and checksum. But copying and
checksums were under 4% of the profile. Context switches and the interrupts that cause them were 45%. An agent spent 35 to
45 µs for each time that it slept, and slept 3.6 times for each frame: for its timer, for the credit, for the data.

A frame is a fixed *time* of the port, because the capacity promise is about time. So a busy port cost the same at any
scale, about 190 µs a frame in the agents and 80 µs in the application, 2,000 times a second. A larger `--scale` cannot
help. Only fewer or cheaper wake-ups can.

It also fed on itself. Once the round trip between two agents passed the 1.5 ms of credit that a flow may hold, ports
stood idle, the backlog grew, and more flows asked for credit. In 32 s the receivers got 12 GB, where a healthy run gets 20.

## What we tried

**Wake the reader less.** A frame whose sender has more in hand now waits in the receiving agent for 64 KB or 5 ms. The
last frame of a flow, and any that drains its sender, goes at once, so no completion and no tunnel's reply is delayed.
The load generator fell from 3.2 to 2.3 cores. The run still collapsed (p99 191, from 1,886).

**Where processes run.** The hypervisor's own count showed that it kept our virtual cores waiting for 160 to 330
core-seconds in a run of 40 s. Left alone, the kernel sends each wake-up to an idle core, so all 32 were forever halting and
being woken. On an 8 s version of `peak`, with frames of 1 ms:

| agents run on | small p99 | agents' cores | stolen, core-s |
| --- | --- | --- | --- |
| any core (five runs) | 58.6, 11.1, 28.8, 12.2, 9.3 | 11.4 to 12.3 | 25 to 84 |
| any core, at nice 10 | 25.1 | 11.3 | 41 |
| any core, SCHED_BATCH | 57.2 | 11.4 | 82 |
| any of 12 cores | 13.4 | 9.3 | 5 |
| a fixed one of 12 | 13.2 | 8.7 | 8 |
| a fixed one of 12, SCHED_BATCH | 11.1 | 7.9 | 2 |
| a fixed one of 24 | 5.2 | 9.5 | 12 |
| any core, 8 agents to a process | 5.5 | 6.7 | 0 |

Three of the five unpinned runs also limited the generator's and the coordinators' threads, and one of those kept all files
in memory. Neither made a difference that we could see. Twelve cores are cheapest but too few for the burst. Sharing
processes works as well as pinning, but is a less faithful emulation. So `bench run` seats agents on 25 cores of 32, and
keeps the rest for the coordinators and the jobs, as separate machines would. This is a property of the test bed and
changes nothing in the product.

**Fewer wake-ups in the gate.** With agents pinned, on the first 31 s of `peak` with seed 1:

| frame | a large coflow's timer is set late by | small p50 / p99 | agents' cores | stolen, core-s |
| --- | --- | --- | --- | --- |
| 0.5 ms | 0 | 2.8 / 461 | 15.2 | 230 |
| 0.5 ms | 0.5 ms | 1.8 / 11.9 | 13.9 | 153 |
| 1 ms | 0 | 1.5 / 4.7 | 11.7 | 52 |
| 1 ms | 0.5 ms (three runs) | 1.9 / 10.1, 1.7 / 6.7, 1.6 / 6.0 | 10.6, 11.1, 11.5 | 146, 115, 93 |
| 1 ms | 1 ms | 1.4 / 5.3 | 9.9 | 24 |
| 1.25 ms | 0.5 ms | 1.5 / 5.2 | 9.9 | 46 |

Below the first two rows, p99 follows the stolen time more closely than it follows the setting, so these runs cannot rank
them. They do show that 6 KB is too little to wake up for, and the gate now uses longer frames on slow ports. A port of
25 Gbps is not affected.

## A bug that looked like load

While the machine was overloaded, a few small coflows waited 0.4 s, and one 10.5 s. We first blamed the load, then a lost
flush in the client, then the ranking. The record showed one flow of each with no grant at all, and the state of both cores
showed that its first message had never arrived. Ten seconds is the handshake's time-out.

Two agents step out of TLS after a greeting, and the caller then sends one byte. The callee greeted first, so on a busy
machine the caller's greeting and that byte arrived together, and TLS read both. The callee then took the first byte of the
first frame for it, and waited for the rest of a header until the next frame came. The callee now speaks second. The audit
had flagged it as a broken `progress` in a run without faults, which is why we did not write it off as noise.

## Twice the load generator was the culprit

On `mesh`, small p99 was 16.4 on an idle machine, all of it from shuffles that arrived just after the giant. We blamed the
copying of the giant's first windows, and shrank them, to no effect. An execution trace showed the flows waiting 10 ms each for
their host's first connection to its agent. Forty were opened at once, and we believe that the kernel was enlarging the
process's table of descriptors. Jobs now connect beforehand, as running ones would have, and p99 fell to 7.7.

One run of `peak` gave 101 with next to nothing stolen. The jobs of all hosts share one heap, which grew past a gigabyte in the
burst, and a collection stopped them together. The generator now reserves and touches its memory beforehand, and on a slow
port a flow that is waiting its turn keeps only its first window. The same file then gave 4.3.

## A thousand hosts

Pinning, which saved 100 hosts, did not suit 1,000. A wide coflow opens hundreds of links at once, each with a handshake of
about 2 ms, and that work should spread over idle cores. With 8 agents to a pinned process, flows stalled for up to 10 s at a
fifteenth of the load of `peak`. With 16 to an unpinned one and a thirtieth, the longest stall was 0.26 s. We changed both at once, and
do not know how much each gave.

Later we gave each such process [a witness](whose-stall-was-it.md), so that an overloaded run is void and not broken, and looked again. Unless they say otherwise, these are single runs on a machine shared with other work.

**Handshakes were only a fifth of the processor time, but they came all at once.** A cluster that has been running has its links open, so the run now first sends one byte
over each pair of hosts that its workload uses. On 2 s of `peak` stretched 10 times, small p99 fell from 96 to 15, and the agents from 12.5 cores to 9.7. We did not make the handshake cheaper: its time is in the
signatures and the hybrid key exchange, which are its purpose.

Our first version sent those bytes at a fixed rate, host by host. So every dial came from one process, which fell behind, and late dials were repeated: with 120,000 links to open, over 260,000 sockets were
closed again and the larger runs never started. In random order, with 32 small coflows under way at a time, the same links opened in 25 s, with no such churn.

**Threads.** With three for 16 agents, over a quarter of their time went into Go's scheduler, against an eighth with one. One thread saved a sixth of the cores, so we took it, and then found
runs void while the machine was under 90% busy: a process with several busy ports cannot borrow an idle core. On 4 s stretched 6 times, in turn:

| threads for 16 agents | flows' time in stalls | small p99 | agents' cores |
| --- | --- | --- | --- |
| 1 | 2.2%; 2.5% | 66; 69 | 10.8; 10.8 |
| 2 | 0.1%; 0.5% | 32; 61 | 12.3; 12.8 |

So it is two, though the load generator then wakes later, and on an idle machine the edge stayed at a sixth of `peak`. With one thread, 32 agents to a process was worse than 16 (7.6% against 0 and 0.4%), and so was 8 (13% against 4.5%, on an idle machine). What is left is a system call or two for each frame, spread
evenly over reading, writing and the timer.
