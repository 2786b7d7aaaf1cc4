# A thousand real hosts

2027-01-05

The first release had a small p99 slowdown of 143 on 1,000 real hosts (an earlier experiment), because commits waited behind reports. This entry tells how the new core did on the same kind of machines, and what twenty machines under faults found.
All figures are real, at scale 250, unless they say otherwise. [The tables](../../docs/performance.md#on-real-machines) have every complete run.

## One script, and four hosts to a machine

A load generator used a fixed UDP port, so two could not share a machine. It now takes the number of its agent's port. `tools/fleet` runs a series.
Until now a run on many machines used only streams. `--transports` adds tunnels and connections in place, and nearly every finding below came from those.

## What faults on twenty machines found

| what happened | cause | what we did |
| --- | --- | --- |
| In place could not load. | The machines' interface has no Ethernet header. | Interfaces without one are supported. |
| Under a flood, 1,663 coflows in place stalled, for up to 94 s. | Each probe restarted TCP's persist timer. | Mended; the same flood, shortened to 30 s, then stalled for 0.61 s at most. |
| After a cut of 130 s from the coordinators, 142 coflows stalled for up to 1.9 s. | See below. | The client spreads its backlog. |
| Three counts in place were up to 2.6 s short after a failover. | Bytes that ran ahead of their grants were counted late. | Mended; the same kinds of fault then gave 0.63 s. |
| Connections in place that were dialled during a one-way cut stalled for 6.9 s. | We suspected the time-out that the handshake had left. | **Our mending worked in namespaces, and not on the machines:** under BBR two coflows still stalled, for 7.3 and 13.5 s. With CUBIC, the same workload and one-way cuts gave 0.40 s in one run. BBR stays a known limit, and `doctor` warns of it. |

### The backlog after an outage

While there is no leader, registrations wait in their clients. When the cut healed, about 1,700 went within a moment, and each host of two cores had to open some 2,400 ends of flows.

Our first guess was the tunnel's own 8-byte echo, which used up a new flow's first probe. That was real, and we removed it, but the next run was no better: 122 coflows stalled for up to 2.0 s, and now streams were among them.
So the hosts were simply out of processor. We weighed three remedies, and built only the last.

- The leader could pace admissions. It does not know how many flows a coflow has, so any rate would be wrong for some tenant.
- An agent could bound the connections that are being opened. That covers neither streams nor the leader, which on 2,000 hosts would face 170,000 registrations at once.
- Each waiting registration can wait a tenth longer. That releases the backlog at ten times the pace at which it grew, with no state and no message. A failover pays nothing.

With that, the same run stalled for 0.67 s at most, and a later one with a cut of 194 s for 0.63 s. The price is up to 15 s more for the oldest registration after a long outage.
It does not help if 1,700 coflows really arrive at once on such hosts, nor a caller that does its own retrying.

### Errors of the test bed

- With steps of 1 s, the record could not decide two rollbacks. Steps of 50 ms decide them, and a host's part is still about 40 KB.
- A coflow of connections completes even if none could be opened, so a run in which in place had failed to load passed. A merge now fails if finished coflows are short of bytes.
- The audit assumed an idle time-out of ten minutes. In the run that lost two hosts we had set one minute, so it blamed 91 rightful failures. The generators now record the cluster's setting. We put the true value into that run's parts and merged again, and it passed.
- We fetched one run with lost hosts before its generators had finished, and lost it. We also lost the parts of 44 hosts from the first run on 1,000. Of the coflows that avoided those, the p99 was 33, like the other runs'.

## 48 hosts

Early in the day, one run of `peak` had a small p99 of 6.2, with at most 3% of any machine's time withheld by its hypervisor. The series, on later code and another file, had 10.2, 15.7 and 10.8, with 26 to 43% withheld from the worst machine.
We feared a regression, and split the small coflows by their worst machine:

| run | p99, if no machine lost over 5% | of the others |
| --- | --- | --- |
| 1 | 5.8 (226 coflows) | 10.4 (445) |
| 2 | 4.1 (56) | 15.0 (615) |
| 3 | 4.1 (59) | 10.8 (612) |

Narrow coflows are likelier to avoid a bad machine, so this points at the machines without proving it. The three workloads ran at the same time on 45 machines, which may have disturbed each other.
Even on calm machines 5 is near the limit: 10 MB needs 3.2 ms, and the registration, the ticket's way, the opening and the completion add about 12 ms at this round trip.

## 1,000 hosts

| p50 / p99 | the first release (an earlier experiment) | now, the last of three runs |
| --- | --- | --- |
| small slowdown | 9.5 / 143 | 3.4 / 31 |
| registration, ms | 69 / 244 | 3.9 / 32 |
| completion, ms | 82 / 419 | 8.7 / 55 |
| transfer beyond its ideal time, ms | 11 / 367 | 14 / 373 |

The commits no longer wait behind reports, and the target of 10 is still missed by three times. In the first run, whose record is incomplete, the tail had three parts:

- **The burst.** The leader's machine then passes about 49,000 packets a second, and the median registration takes 12 ms. Small p99 was 73 there, and 14 to 33 at other times.
- **Disturbed machines.** Small p99 was 20 for coflows that avoided them, and 56 for those that touched the worst. On one machine that we watched, the hypervisor took 30%, and the provider's two processes used 0.8 cores beside our four agents' 0.5.
- **Width.** It rose from 24 for up to three flows to 88 for over a hundred, since a wide coflow meets more machines.

We tried giving the daemons the priority of their systemd units, and it changed nothing: 31.2 without, and 33.7 and 31.4 with. The script now does so anyway, as did the last runs under faults.
What is left to try is to take agents' connections off the leader's machine. That would help the burst, and not the other two parts.

One coflow stalled for 1.1 s in one run. The probe saw that pair's path silent for the last part of the stall, and it cannot see the first third of a second. We count it as a breach.
