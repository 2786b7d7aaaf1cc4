# The targets for racks and for the order

2027-01-08

Status: current

Figures are by streams, for seeds 1 to 3, unless a row says otherwise. `racks` has uplinks of 4:1 at 90% load, and runs with `--scale 250`.
The emulated rows marked † are from `docs/results`, and older than the pace for each far rack.

| | target | figure | verdict, and the cause of a miss |
| --- | --- | --- | --- |
| `racks`, 48 emulated hosts: mean CCT over plain TCP's | ≤ 0.6 | 0.56, seed 1 † | Met. In place it was 1.13, as in place then lost on flat networks too. It is [now 0.62](targets-of-the-kernel-path.md#racks-and-busy-cores). |
| the same, simulated on 200 hosts: small p99 | ≤ 3.5 | 4.7; 4.5; 4.7 | **Missed.** Small coflows wait in the queue by which large ones yield. |
| the same with `dscp` | | 3.1; 3.1; 3.1 | Met. |
| uplinks' use over TCP's, taken as its makespan over ours | ≥ 0.95 | 0.97, seed 1 † | Met. Simulated against `--policy fair`: 0.96; 0.95; 0.99. |
| throughput within a rack over TCP's: one flow beside a full uplink, ten emulated hosts, one run | ≥ 0.95 | 0.92 | **Missed.** Agents are told of 97% of the link. The rest [is not the uplink's doing](#within-a-rack). |
| mean CCT of the coflows within racks, simulated, over `--policy fair` | | 0.48; 0.60; 0.61 | |
| `crowded`, emulated: mean CCT over TCP's | ≤ 0.5 | 0.62; 0.61; 0.57 † | **Missed.** It is 0.60 in the simulator too, so emulation is not the cause. Ports that wait for a partner cost [about a tenth](../decisions/bytes-that-wait.md#where-the-mechanisms-cost-goes), and only sizes give the rest. |
| `habits`, emulated: the same | ≤ 0.7 | 0.75; 0.74; 0.72 † | **Missed.** The simulator meets it. The 3% of headroom is the likely cause: in the fluid model that costs 17%. |
| `habits`, simulated: mean CCT over ideal fair sharing's | ≤ 0.8 | 0.70; 0.65; 0.64 | Met. |
| its small p99 | ≤ 1 | 0.84; 0.87; 0.78 | Met. |
| [wrong histories](../decisions/what-a-job-sent-before.md), over none: mean CCT; small p99 | ≤ 1.03; ≤ 1.4 | at worst 1.01; 1.09 | Met. |
| each size band's mean CCT over ideal fair sharing's | ≤ 1.5 | at worst 1.32, but 3.66 on `greedy` | **Missed there,** on purpose: nearly all its small coflows are the flooder's. Other tenants' small ones have 0.003. |

## Size bands

Simulated with seed 1 on 32 hosts, and `racks` on 48, all at scale 1. The fluid model gives fair sharing.

| | small | medium | large |
| --- | --- | --- | --- |
| `peak` | 0.23 | 0.56 | 0.95 |
| `steady` | 0.53 | 0.75 | 1.03 |
| `hol` | 1.32 | | 1.00 |
| `mesh` | 0.20 | | 1.00 |
| `greedy` | 3.66 | 0.14 | |
| `alltoall` | | 1.01 | |
| `crowded` | 0.15 | 0.76 | |
| `habits` | 0.68 | | |
| `racks` | 0.44 | 0.65 | 1.07 |

The workloads on which least attained service is weakest are in [Bytes that wait](../decisions/bytes-that-wait.md#where-least-attained-service-is-weakest).

## A shorter queue for the tail

Each queue tolerates 0.4 ms more than the next. Smaller steps trade the mean for the tail. Cells are mean CCT in ms; small p99.

| step | 200 hosts, scale 1, seed 1 | 48 hosts, scale 250, seed 2 |
| --- | --- | --- |
| 0.4 ms | 160; 3.91 | 215; 4.39 |
| 0.25 ms | | 224; 3.91 |
| 0.2 ms | 168; 3.46 | |
| 0.15 ms | | 242; 3.84 |

These runs had a bound on how fast paces rise. We kept 0.4 ms: half of it only just meets the target, costs 5% of the mean, and is near what a real host's wake-ups add to a sample.

## Switch queues of 2 ms

Emulated on `51379363`, with ten hosts on three cores, one run each. Four large flows fill an uplink, a fifth stays within a rack, and 10 MB crosses every 50 ms. Marks, undeclared racks and short queues have not run on 48 emulated hosts.

| | the large flows, ms | within the rack, ms | 10 MB: mean; p99, ms |
| --- | --- | --- | --- |
| plain CUBIC | 4,192 | 2,021 | 70; 682 |
| streams | 4,318 | 2,279 | 23; 64 |
| in place | 4,351 | 2,504 | 29; 56 |

## Within a rack

We took the uplink's traffic away, and then moved the flow onto that traffic's ports. Ten hosts of 200 Mbps ran on two cores of a busy machine, once each. Cells are the flow's time in ms; it needs 2,000 at the link's rate, and 2,062 with the headroom.

| the flow within the rack | plain CUBIC | streams | in place | simulated, with no headroom: streams; in place |
| --- | --- | --- | --- | --- |
| alone | 2,120 | 2,162 | 2,194 | 2,003; 2,046 |
| beside a full uplink, on ports of its own | 2,019 | 2,279 | 2,152 | 2,003; 2,044 |
| alone, three times as long | 6,193 | 6,604 | 6,288 | |
| beside a full uplink, three times as long | 6,149 | 6,613 | 6,397 | |
| sharing its receiver with a crossing flow | 2,496 | 2,752 | 2,314 | 2,238; 2,295 |
| sharing its sender | 2,420 | 2,876 | 2,736 | 2,326; 2,403 |

A flow with ports of its own loses about as much with no uplink in use: the longer runs have 0.93 by streams and 0.96 in place, and alone 0.94 and 0.98.
Three points are the headroom. The simulator loses nothing more by streams, so the rest comes with real processes. It is probably late wake-ups, of which a gate makes up at most 1 ms.
It is not the windows: with twice the sender's, a lone stream of 4,124 ms took 4,254, 4,528 and 4,161, against 4,286, 4,281 and 4,210.

A shared sender is the worst case, at 0.84 and 0.88. The crossing flow takes a quarter of that port if it has its even share of the uplink, which would give 2,780 ms. TCP gives it less.

## Torture

These are whole runs of `torture --scale 250`, on `9fe4f439`. The first two rows had [passed 153 of 160](torture-before-the-release.md), and their failures guided [the changes](../decisions/slow-uplinks.md).

| seeds | transports | passed |
| --- | --- | --- |
| 2300000 on | streams | 80 of 80 |
| 5300000 on | streams | 80 of 80 |
| 2000024 on | both | 12 of 12 |
| 5400000 on, never run before, on `51379363` | streams | 30 of 30 |

The nearest miss was 2300074, with a slice of 40%, where a tenant was 0.94 s short. It was not traced. Marks and undeclared racks [came later](../bugs/in-place/behind-a-long-queue.md).
