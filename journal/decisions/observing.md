# Observing before enforcing

2027-01-05

Status: current

Following the guide as a new operator showed that there was no way to try the scheduler on a busy network, and no way to turn it off short of moving every job
back. This entry says how the mode `observe` and `shufflefair report` came to be as they are.

## Holding nothing back

| option | outcome |
| --- | --- |
| Let senders skip credit. | Not built. An enforcing receiver must still grant every byte, so both ends would have to agree on each switch. |
| Only stop pacing, and keep the windows. | Not built. On a full link the receiver's window of credit then decides the order, which is enforcing by another name. |
| Serve the ports as if they had 100 Gbps or more. | Chosen. The protocol is the same in both modes, so a host switches alone, and no flow notices. |

The first version had no other limit. On paper a slow link could then queue more than the 64 MB at which an agent breaks it. So an observing
receiver has one window for each sender, as TCP does: 10 ms of its capacity, and from 256 KB to 32 MB.

It is not as fast as having no agents. These are mean completion times in ms, for `crowded` on 12 hosts at scale 250:

| | all | small |
| --- | --- | --- |
| emulated on shaped links, plain CUBIC | 789 | 455 |
| emulated, observing, two runs | 1,450 and 1,370 | 1,227 and 1,144 |
| emulated, enforcing | 531 | 62 |
| simulated, fair sharing | 531 | 189 |
| simulated, observing | 976 | 774 |
| simulated, enforcing | 438 | 47 |

The emulated rows are single runs on a machine that was about 70% busy, and the simulated ones are of a version whose large flows asked for one frame at first. With the cores over 90% busy,
observing took 2,400 to 4,600 and enforcing 6,700, while plain TCP stayed near 800.

The first guess was that small flows wait behind the window of their pair of hosts, so that a smaller one would help. The opposite is true: windows of 62 and 32 KB
gave 1,660 and 1,695, and one of 2 MB gave 1,135. So the window does hold flows back, and explains about half of the gap. It stays, because 2 MB at this scale is
500 MB at full speed, which no link may queue. The cause of the rest is not known.

## The record

Agents' reports already have each coflow's bytes and flows on each port, so the leader keeps those while any host observes. A row for every flow would be more
exact, but needs a new message, whose volume would grow with the square of a shuffle's width. The report makes up flows with the ports' totals instead.

To see what that loses, three workloads of 16 hosts and 4 s were simulated as they are, and again from their ports' totals. The figures are the speedup of enforcing over fair sharing:

| | all, real flows | all, made up | small, real flows | small, made up |
| --- | --- | --- | --- | --- |
| `peak` | 1.15 | 1.17 | 1.96 | 2.05 |
| `crowded` | 1.47 | 1.57 | 3.61 | 3.92 |
| `habits` | 1.18 | 1.22 | 1.18 | 1.22 |

So the report flatters enforcing by 2 to 9%. It compares two simulations, and not a simulation with the measured times, because those include whatever else the jobs waited for.
What recording costs a leader of 2,000 hosts has not been measured.
