# What one link costs, and what was tried against that

2027-01-08

Status: current

All figures are emulated, by `bench link --case ...` with ports of 25 Gbps. "32 cores" is a quiet virtual machine (AMD EPYC, Linux 6.18), and "4 cores" are part of a crowded one (Linux 7.3). Both default to BBR.
The variants were switches in one throwaway build. [The targets' page](../measurements/targets-of-the-kernel-path.md#one-link) has the repeated runs of what was kept.

## The problem

Most targets for one link were missed, and several had no known cause. **Only tunnels changed. The other attempts gained nothing, but found most of the causes.**

## Tunnels

Both agents took 9.5 to 10 cores for 8 bulk tunnels, against an aim of 4.

### Where the cores go

On 32 cores, by `perf`, with all variants below and CUBIC on the program's socket. The agents then took 7.7 cores.

| | share | cores |
| --- | --- | --- |
| the kernel's four copies, each at 5.4 GB/s | 30% | 2.3 |
| the rest of those system calls: on loopback that is both ends' TCP, and waking the reader | 28% | 2.2 |
| Go's scheduler, which parks, spins and wakes | 21% | 1.6 |
| checksums | 5% | 0.4 |
| all else | 16% | 1.2 |

So the system calls alone exceed the aim. With `GOMAXPROCS=1` the agents moved 12.8 Gbps on 1.83 cores, which makes **3.6 cores the roofline of a relay that copies**, on this machine.
Only [`splice`](thousands-of-tunnels.md#why-not-splice) goes lower, and it would cost the checksum and the bytes that are kept for a broken link.

**The program's BBR costs the sending agent 1.5 cores.** BBR sends each 64 KB from a timer, and the relay wakes for each. With CUBIC on the program's socket the old code's sender took 3.94 cores and not 5.50. An agent without privileges cannot change that socket, and the benchmark leaves it alone.

### Hosts that are short of cores

On 4 cores, 8 tunnels carried only 4 to 5 Gbps, but 14 with `--priority=false`. A trace of system calls showed why. A real-time agent takes the core from the writing program as soon as one segment has come.
So most frames had 64 KB, and the two agents made ten calls of `futex` for each. Without the priority, the mean write had 1.1 MB.

Now a relay *gathers*: it naps for 0.2 ms for as long as each nap brings another segment, and then reads up to 1 MB. All relays share one timer. A write of under 60 KB never waits, and a longer one loses about a nap at its end. That is its price: one fetching tunnel on 32 cores fell from about 6.0 Gbps to 5.3, while its cores fell from 2.9 to 1.7.

In turn with the old code, 8 tunnels then carried 8.3, 9.6 and 10.6 Gbps, against 4.4, 4.5 and 5.5. With 2,000 tunnels neither finished in 40 s. Each real-time agent may have half of a machine, so the two left the program 0.3 of these 4 cores.

### Each change by itself

Each figure is one run. On 32 cores the port was always full, and the same variant gave 7.55, 7.72 and 7.88 cores.

| | 4 cores, BBR: Gbps | 32 cores: agents' cores | kept |
| --- | --- | --- | --- |
| none | 5.6; 4.3 | 9.97 with BBR; 8.26 and 8.30 with CUBIC | |
| the agent's own socket to the program is not paced | 5.1; 4.7 | 9.44 with BBR | yes |
| that, and gathering | 8.0; 8.9 | | yes |
| those, and system calls that bypass Go's runtime | 10.2; 8.3 | | no |
| those, and `SO_RCVLOWAT` while a link reads a large frame | 8.9; 6.7 | | no |
| all: those, `SO_RCVLOWAT` while gathering, and checksums piece by piece | | 9.12 with BBR; 7.55 with CUBIC | |
| all but the naps; the bypass; the links' mark; the relays' mark; the piecewise sums | | 7.31; 7.07; 7.50; 7.37; 7.00 | |
| all, with windows of 3 MB | | 6.66 | no: one run, and too little for a long path |
| all, with no yield before a long read | | 6.76 | no: one run, and credit would wait behind reads |
| all, with one stripe; with none | | 6.11 at 23.6 Gbps; 5.03 at 19.8 | no |
| all, with `GOMAXPROCS` at 4; 3; 2 | | 6.24; 5.18; 3.71 at 22.6 Gbps | no |

Fewer threads save the most. But under BBR the sender alone needs five cores, and [four threads did not fill the port](thousands-of-tunnels.md#why-not-splice). So the default stays at seven, and an operator who would rather have the cores sets `GOMAXPROCS`. In these runs it also bound the benchmark's own process.

### Wrong guesses

- **That a full port suffers from the same small frames.** There the sockets are full, and reads were large already. Gathering saves nothing on 32 cores.
- **That one nap after each read would do.** It gave 5.0 Gbps against 4.5. Each of eight paced sockets gets about one segment in a nap.
- **`SO_RCVLOWAT` also changes what `poll` reports.** The relay polls for urgent data before each read, so it spun for ever on the last bytes of an answer.

## One fetching connection in place, and a lone fetch

With the port's cap at 100 Gbps, one connection still carried 20.5 Gbps against plain TCP's 29.4, and the agents took 0.08 cores. So the loss is in the kernel, on the program's own thread.

A trace of packets shows it. `sendfile` writes 64 KB at a time, so a lane never has much to ask for, and no signal is made of a large packet until the lane stands still.
Every 128 KB therefore has a held segment, a scrap, an ask, a credit and a window update. That takes about 58 µs, where plain TCP takes 25. A lone fetch of 50 KB has three signals and a window update beside its own four or five packets.
Virtual Ethernet runs both hosts' share of all that on the writer's thread.

| 4 cores, five runs each in turn | one fetching connection, Gbps | a lone fetch, ms |
| --- | --- | --- |
| as it is, with a standing grant of 64 KB | 20.3 to 22.4, mean 21.5 | 0.19 to 0.29 |
| one of 512 KB | 20.4 to 23.4, mean 21.6 | 0.17 to 0.27 |
| that, renewed only when half is used | 20.8 to 22.6, mean 21.9 | 0.14 to 0.34 |
| plain TCP, with no cap | 27.5 to 35.1 | 0.10 to 0.27 |

With the last variant the trace had few holds, and ran nearly at plain TCP's pace between them. **But then the port's cap bound instead.** The connection is idle while its reader finishes and asks again, and the token bucket lets it make up only part of that.
Even a port that was never idle would give only 0.83 of 30 Gbps. Neither variant was kept, since each port would have to keep more room for standing grants.

## 2,000 connections in place

Of the agents' samples on 32 cores, 31% are in the call that prompts a connection after a grant. TCP sends the granted bytes inside that call, and on virtual Ethernet also receives them. Plain TCP does the same work on the programs' threads.
Without it the agents would take 1.2 to 1.3 cores. Go's scheduler has at least 13%, the core's steps 10%, and looking at changed lanes 7%. Nothing else stood out, and nothing was changed.

## A stream of 10 MB

Alone, on 32 cores, it takes 7.5 ms: 0.6 to register, 5.5 until the last byte, and 1.4 for the report and the commit. Direct TCP with no cap takes 3.5 ms there, so those three parts would come to 5.5 ms even if scheduling were free.
On 4 cores the first byte came 1.3 ms after the registration. It waits for two tickets' signatures, the flow's opening and its first credit. Sending before that credit would break `port_capacity`.

Beside 1,000 streams, with a port of 8 Gbps on 4 cores, the first byte came after 3.5 ms and not 1.7, and the first megabyte took 2.5 ms more and not 0.5. The other nine took 10.7 ms and not 8.1.
A link is one ordered stream, so each round trip of the start probably waits behind bulk frames that have been granted already.

| 32 cores, median ms, one run each | alone | beside 1,000 |
| --- | --- | --- |
| as it is | 7.50 | 10.95 |
| `SO_RCVLOWAT` of 512 KB on links; of 256 KB | 7.54; 7.30 | 12.24; 13.12 |
| no stripes, which leaves 21 Gbps | 7.67 | 14.80 |

A link of its own for urgent flows was not built.
