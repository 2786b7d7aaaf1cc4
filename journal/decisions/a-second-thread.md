# Every agent has a second thread

2027-01-08

Status: current, except [for an agent in real time](what-a-claim-costs.md), and [while an agent has neither payload nor handshakes](what-a-wake-up-costs.md)

All figures are of real processes in network namespaces, on a busy virtual machine.

## The problem

[The outside audit](../measurements/auditing-the-new-endings.md) saw coflows stand still for 4.5 s after an agent's restart (seed 803), and for 1.2 s after an outage, with no restart of that agent (808).
Each time one host had 300 to 800 flows open, many of them new to its agent, and carried a tenth of its port or less.

The audit fills its seven cores. In a later run, `schedstat` gave each agent a quarter to a third of a core, and showed it waiting for one for the rest of the time. The leader, with a thread for each core, got a whole one.
Below 4 Gbps an agent had one thread. That thread checked the new flows' signatures (10% of a profile in bursts), listed handshakes (8%) and made all system calls (40%), though none of these needs the agent's lock.

## Wrong guesses

| guess | what was found |
| --- | --- |
| Deliveries wait for a slow append to `acks`. | The audit's disks are in memory. |
| The table of descriptors grows, and waits for the kernel each time. | That takes 30 ms, and agents had about 100 descriptors. |
| Agents need more processor time than at `e726fda`. | Under that commit's load the busiest took 1.52, 1.58 and 1.52 s of ten then, and 1.46, 1.40 and 1.59 now. But the cores were full, so this shows little. |
| `e726fda` passed seed 803, so this is a regression. | Not shown. That run had 26% fewer connections, since the audit has gained two kinds of job. |

One cost is new. Since `5bef3d28` no SYN is counted, so each tunnel's port has the kernel list its handshakes, at 3 ms a time. That is 4% of an agent's time, and [is bounded](overload.md).

## Options

- **[A real-time class](a-core-for-the-agent.md)** needs a privilege. To give it to the audit's agents would only make the audit easier.
- **More threads only while the agent is behind** would save the cost below, but needs a measure of lag and a controller. Not built.
- **At least two threads.** Chosen. Ports of 4 Gbps or more had that already.

The audit's load on three cores, for 34 s, with two restarts of the busiest agent and two outages, in turn. The first pair had half of the arrivals, and the others 77%.

| threads | waits over 0.5 s | the longest, s |
| --- | --- | --- |
| 1 | 34; 20; 3; 7 | 0.92; 0.64; 0.59; 0.62 |
| 2 | 0; 1; 1; 0 | 0.44; 0.55; 0.58; 0.45 |

The time until flows resumed after a restart did not clearly change, and no such run repeated a stall of seconds. So the cause of seed 803 is inferred, and not proved.

## The cost

About a tenth of a core, or a fifth more. These are three runs each, in turn, of `bench backlog --hosts 2 --capacity 500Mbps --coflows 4,400 --duration 3s` on three cores.

| | agent's cores, 1 thread | 2 threads | % of the ports, 1 thread | 2 threads |
| --- | --- | --- | --- | --- |
| streams, 4 coflows | 0.45; 0.51; 0.50 | 0.56; 0.59; 0.57 | 96; 98; 99 | 97; 98; 99 |
| streams, 400 | 0.52; 0.52; 0.55 | 0.64; 0.62; 0.61 | 96; 97; 98 | 97; 99; 99 |
| tunnels, 4 | 0.64; 0.61; 0.64 | 0.75; 0.41; 0.71 | 91; 93; 95 | 94; **71**; 95 |
| tunnels, 400 | 0.72; 0.72; 0.73 | 0.87; 0.48; 0.82 | 88; 90; 93 | 95; **68**; 96 |

A build shared the cores during the run in bold.
