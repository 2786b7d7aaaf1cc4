# Estimating an uplink that nobody has declared

2027-01-08

Status: current

All figures are simulated, at `--scale 250`, and are single runs. Seeds are `torture`'s, less 10000000, with s for streams and p for in place.

## The problem

Behind a slow undeclared uplink, [`progress` and `tenant_share` broke](../bugs/in-place/behind-a-long-queue.md) (G83). We printed each second's grants by rank. In seed 2 nearly all were overdue bytes of the slice, and queues reached 0.3 s.

Those bytes never yielded. Their frames and windows were in time of the port, and the windows grew with the queue that they caused. In racks of one host nothing [overtakes](undeclared-racks.md), so no agent even saw an uplink.

## What can be promised

The ports promise a slice for each host of a rack. If that is more than the uplink carries, no scheduler can pay it once all those hosts are backlogged across it. The unit here is one port.

| seed | hosts × slice | the uplink; halved | fits? |
| --- | --- | --- | --- |
| 2 | 1 × 0.1 | 0.1; 0.05 | only whole, and with nothing to spare |
| 7 | 2 × 0.25, in the smaller of two racks | 0.75; 0.375 | only whole |
| 114 | 1 × 0.1 | 0.25; 0.125 | yes |
| 116 | 2 × 0.25 | 0.5; 0.25 | only whole, and with nothing to spare |
| 300 | 1 × 0.4, in the smaller of two racks | 0.3; 0.15 | no |
| 308 | 1 × 0.25 | 0.1; 0.05 | no |
| 320 | 1 × 0.4 | 0.1; 0.05 | no, by a factor of 4 and 8 |

The audit has always asked for what a declared uplink would give, and still does.

## What was decided

A receiver **estimates** a capacity for each peer that is behind a long queue, and uses it as it would a declared one, for frames, windows and paces. It starts at a quarter of the port, and each review moves it towards a delay of 24 ms.
A path whose overdue bytes wait tolerates more: the square root of twice its due over what it carried, up to five times. So hosts give up all else first, and then the same part of their slices, with no leader.

The evidence is a queue of 24 ms that stands in one direction only. It lasts for a minute. Without it nothing changes.

## Options

Cells are the longest stall; the worst shortfall, in seconds. Both limits are 1. Runs were cut off after 90 s in the first three rows, and after 75 s in the others.

| | 116p | 300p | 308s | 320s |
| --- | --- | --- | --- | --- |
| one estimate for all late peers | 0.61; 3.3 | 0.77; 0 | 0.79; 0.59 | 0.94; 8.1 |
| that, and peers leave it after 2 s | 0.71; 11.2 | 0.82; 0 | 0.76; 0.93 | 0.90; 2.1 |
| **one for each peer,** hashed to eight | 0.54; 0.74 | 0.58; 0 | 0.65; 10.8 | 0.87; 4.3 |
| **and** late credit stays in the window, and virtual clocks are rewound | 0.51; 0.51 | 0.56; 0 | 0.74; 4.1 | 0.97; 1.6 |
| **and** the sender is told | 0.50; 0.67 | 0.59; 0 | 0.78; 0.62 | 0.91; 1.7 |
| and a tenant has an account for those flows | 0.50; 0.61 | 0.62; 0 | 0.62; 0.61 | 0.80; 0.77 |

The second row, and those from the fourth on, also let a lane have credit up to a delay of 150 ms, and not 50.
The account was dropped: with a later version it gave 2.5 in the last column, against 0.55 without it.

## What failed

- **Probes that keep to the estimate,** as to a declared uplink. It fell to 2% of the port, and 300p stalled for 2.3 s.
- **Loose evidence.** With `peak` on 20 hosts and `--slow-hosts 0.4`, the mean CCT rose from 2.8 s to 419. A slow host pays for each packet, and got pings and short frames. Without the pings it was 14 s.
  Now only a queue in one direction renews the evidence, and that run is exactly as before.
- **Trusting the baselines.** Among 100 hosts, some pairs never saw a slow host's queue empty, so it looked one-sided, and a tenant fell 29 s short. The least round trip now counts against the first evidence.
- **Evidence that lasts for 10 s.** The estimates remove it, so the queue came back at 0.5 s, and 308s stalled for 1.1 s.
- **A standing queue hides itself.** Baselines leak by 100 ppm, for the clocks' drift. After 160 s of 116p, two hosts took one queue for 10 and 37 ms, and the second gave up its slice.
  Aiming at 12 ms, together with the next change, made that worse: 42 s short, for 7. What a baseline has forgotten now counts as delay, so the queue drains. With evidence that is easier to renew, that gave 0.5 s.
- **Grading peers by their round trips.** All were then faulty, and a frozen host's flows diluted the others': 308s was 23 s short, and is 0.6. In 320s that change cost 25 s for 10.

## As built

Whole runs of 2s, 114p, 116p and 300p pass. The stalls of 114p began with no queue at all: 500 coflows waited at a port of 10 Mbps, which is [another problem](unit-probes.md). 7s had passed before, with a stall of 0.92 s.

Of fresh seeds from 700 on, we took those with an undeclared uplink of at most one port. 13 of 13 passed by streams, and 5 of 6 in place, all with `progress`.
731p was 2.7 s short, with a slice of 0.4 behind an uplink of 0.25. 703p, 735p, 741p and 744p were stopped after 100 s, with no verdict.

By streams, `peak`, `crowded` and `habits` on 20 hosts give exactly the results that they did. So does `racks` on 48, declared or not. The cost shows once one of its undeclared uplinks is halved, and so offered 180%.
Cells are mean CCT in ms; small p99, for 12 s of arrivals.

| | streams, seed 1 | 2 | 3 | in place, seed 1 |
| --- | --- | --- | --- | --- |
| before | 451; 25.3 | 430; 19.0 | 427; 21.0 | 586; 116 |
| now | 471; 34.6 | 448; 21.4 | 453; 26.4 | 539; 114 |

Small coflows probably pay for the shorter windows, in which the slice goes first. Declared, seed 1 gives 350; 12.3.

## What is left

**Shares that do not fit** are divided only roughly. 320s keeps `progress`, but a tenant is 6.5 s short of what a declared uplink would give it.

**A new agent has no estimate (G83).** In 320p, one granted 0.75 MB before it had seen any delay. That is 1.2 s of an uplink of a twentieth of a port, and coflows stalled for 1.5 s. A real switch would drop most of that.
Agents would have to save their estimates. Three things did not mend it:

| | the longest stall, s |
| --- | --- |
| an eighth of the kernel's floor, which was our first guess | 1.9 |
| estimates also for a host that has just paused | 0.998, with the same queue of 1 s. It would expose overloaded hosts to false evidence. |
| an estimate as soon as a peer says that its own way is congested | 1.9, and 111p fell short |
