# Racks: large coflows yield to delay

2027-01-08

Status: current

Figures are simulated unless they say otherwise. The workload is `racks` on 48 hosts in three racks, at 4:1 and 90% load, with `--scale 250`. It came from another generator than `workload racks`, with the same recipe.
The simulated uplinks have deep queues and lose nothing.

Later entries give [each far rack a pace and mend the failing seeds](slow-uplinks.md), [shrink the windows and the tolerances](a-full-uplink.md), [find undeclared uplinks](undeclared-racks.md), and add [DSCP](dscp.md).

## The problem

We had assumed that the network between hosts never blocks. A real rack's uplink is oversubscribed, and its queue knows no ranks.
Small coflows waited there behind large ones. That delay also shrank the port's one window, and so slowed traffic within the rack.

On seed 1, a fluid model that keeps our order on every port has a mean CCT of 197 ms and a small p99 slowdown of 1.7. We had 313 and 11.9, and fair sharing 428 and 26.8.

## Options

| | for | against |
| --- | --- | --- |
| leases for uplinks | exact | In the fluid model they left a fifth of the uplink idle. They need a leader. Not built. |
| DSCP classes | The model keeps 94% of the ideal gain. | They need configured switches, and a connection for each class. Not built, and not measured. |
| a window for each peer | simple | A frame from each of 16 hosts is already 10 ms of their uplink. Not built. |
| **a pace for each port, by delay** | The model keeps 91%, with no help from switches. | A host must tell a path's queue from a slow host's. |

## What was decided

**The receiver measures the delay one way,** against each peer's quickest message. A round trip would add the queue of the other direction.

**Each queue tolerates 0.4 ms more than the one below it,** as in PrioPlus. A port keeps a pace for every queue, and moves it by the excess. So a better coflow starts at the pace that it would have had.
All congested paths share the pace, since one path alone may have a sample only every 200 ms. A peer that is prompt while others are late leaves that group.

**Congested paths have windows of their own** at both ends, and the gate passes over their flows while they wait.

**The slice of an uplink is divided by the leader.** A tenth of each host's port is 40% of a 4:1 uplink. Hosts report how many flows each tenant has had backlogged across it for 500 ms, and hear twice what one such flow can be due.
The counts err towards a larger share. Without a leader, a host bounds the share by its own flows alone. Each host also keeps a tenant's account for the uplink, since bytes within the rack pay nothing that is owed there.

## Measured

These are means of seeds 1 to 3, on `bbb5c87a`. With `--undeclared` nothing yields, and uplinks have no slice.

| | mean CCT, ms | small p99 | makespan, s |
| --- | --- | --- | --- |
| `--policy fair` | 356 | 21.9 | 36.5 |
| streams, undeclared | 263 | 10.5 | 37.0 |
| **streams** | 219 | 4.7 | 37.1 |
| in place, undeclared | 333 | 64.0 | 36.3 |
| **in place** | 226 | 12.9 | 36.7 |
| one uplink halved, undeclared | 1,107 | 106 | 61.1 |
| **one uplink halved** | 718 | 24.2 | 65.1 |

On 200 hosts the mean is 178 ms and small p99 4.4, which misses the target of 3.5. The queue that ranks the large coflows is up to 3.4 ms long, and a small one crosses it several times.
Without racks, `peak`, `crowded` and `habits` give the same results as before.

These are the gains of single changes while we worked, in mean CCT on seed 1. Runs differ by about 10 ms with any change at all.

| | before | after |
| --- | --- | --- |
| the uplink's slice, by itself | 313 | 298 |
| yielding, the first version, without that slice | 313 | 298, with a small p99 of 4.9 |
| short frames on congested paths | 298 | 281 |
| a pace that drifts a third as fast | 281 | 265 |
| tolerances 0.5 ms apart, and not 0.25 | 265 | 253, with a p99 of 5.9 for 4.5 |
| the same 1 ms apart, with no brake | 260 | 326 |
| a ping every 2 ms, and not 4 | 265 | 256 |

Separate windows cut the time of a flow within a rack, beside a flooded uplink, from 4.5 s to 2.8. That is what its port had left.

Emulated on real TCP, on `534e1040`, with ten hosts on three cores of a busy machine, one run each. Four large flows fill an uplink as fast as one port, a fifth stays within a rack, and 10 MB crosses every 50 ms.
The run on 48 hosts that the target is for was not made.

| | the large flows, ms | within the rack, ms | 10 MB: mean; p99, ms |
| --- | --- | --- | --- |
| plain CUBIC | 4,248 | 2,127 | 30; 98 |
| streams, undeclared | 4,249 | 2,779 | 45; 84 |
| streams | 4,433 | 2,345 | 21; 37 |
| streams, with queues of 2 ms | 4,302 | 2,321 | 28; 50 |
| in place, undeclared | 4,320 | 2,856 | 130; 1,188 |
| in place | 4,498 | 2,612 | 39; 97 |

With an earlier version, one of three runs in place broke `port_capacity`, and we did not find the cause.
Two runs with `halve-uplink` stood still for the whole fault. We put that down to the test bed: a queued packet that is larger than the shaper's new bucket never leaves. It now gets a new queue, and twelve halvings since stalled nothing.

## Where nobody has declared a rack

We built this too, and left it out. A receiver took a path for congested if its delay was more than the receiver's own busy port explained. That gave 225 ms and a p99 of 5.0, and changed nothing on flat networks.

But a slow host looks just the same. On `peak` with 20 hosts and `--slow-hosts 0.6`, small p99 rose from 17 to thousands, and promises broke. Two causes were ours, and are mended for declared racks:
every peer pinged the slow host 300 times a second, and the host took its own queue for a path's, and stopped braking. That left 26.
We also asked that the way back be prompt, since a processor delays both ways. No threshold served both cases:

| the first signs | racks: mean CCT; small p99 | slow hosts: small p99 |
| --- | --- | --- |
| none count | 263; 10.5 | 17.1 |
| 4 late by 4 ms | 225; 5.0 | 26.2 |
| 4 late by 6 ms | 239; 6.0 | 26.0 |
| 8 late by 6 ms | 259; 7.4 | 20.0 |

In declared racks, such slow hosts still cost a p99 of 30 for 17, and a quarter more mean CCT.

## What failed

- Flows on congested paths first counted the other flows' window too. Lower coflows within the rack then kept them out: 231 ms, against 220.
- Hosts behind one queue pinged in step, saw it empty together, and sent together. In place that left 17% of an uplink idle, until the pings were spread at random.
- At first only large coflows yielded. In `torture`, small ones and the slice then filled the queue until probes came too late. They now yield at 8 and 16 ms, and no host asks more of an uplink than its capacity.

## What is left

- Of `torture`'s seeds 2000000 to 2000023 at `--scale 250`, five failed before that last change, and 2000010 and 2000023 still break `tenant_share`, by up to 3 s.
  Each has a slice of 25% or more, an uplink of a quarter of one port or less, and long spells without a leader. Other tolerances only moved the failure between seeds.
- With both transports, of seeds 2000024 to 2000035, 2000026 breaks `port_capacity`: senders released 109% towards a port. It has a slice of 40%.
- Large coflows also yield to traffic that no agent schedules on an uplink. That was not measured.
