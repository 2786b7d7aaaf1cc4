# Measurements, commit by commit

2027-01-04, with additions on 2027-01-05

This was the page on performance until that was generated from stored runs. [Performance](../../docs/performance.md) has the present figures.

## The main job

**At peak on 100 hosts, small shuffles have a p99 slowdown of 3.0, and of 4.6 and 5.6 on a disturbed machine. Aalo with weighted queues gave 13 to 16, and fair sharing 65 to 70.**
Aalo as it was released [comes much nearer](#against-the-baselines-at-their-best), and [busy ports](#busy-ports) are a harder case.

All figures are emulated, at scale 250 with a process per host, three durable coordinators and authentication on, on a
virtual machine with 32 cores (AMD EPYC) that ran nothing else.
The files of 100 and 40 hosts came from the generator of our earlier experiments; `shufflefair workload`
draws other coflows from the same distributions. [benchmarks.md](../../docs/benchmarks.md) explains the commands.

```console
shufflefair workload peak --hosts 100 --seed 1 > peak.jsonl
shufflefair bench run peak.jsonl --scale 250
```

| seed 1, in turn | small p50 / p99 | mean CCT, ms | agents' cores | taken by the hypervisor |
| --- | --- | --- | --- | --- |
| 0.1.0 (`b465503`) | 1.53 / 10.7; 1.48 / 5.7; 1.44 / 6.3 | 808; 785; 779 | 7.0; 6.9; 6.8 | 3.6%; 2.5%; 2.0% |
| the new core (`7e4b391`) | 1.41 / **5.6**; 1.37 / **4.6**; 1.21 / **3.0** | 746; 740; 733 | 6.5; 6.6; 5.1 | 2.5%; 1.4%; 0.1% |

No promise broke. Each run of the new core was disturbed less than the one before it, which flatters it, and 0.1.0 gave 2.8 to 4.4 on calm days. So this shows that it is no worse, and not that it is better.

### Earlier runs

The rest of this section is of the first core, before provisional tickets. In the next table's runs the hypervisor took at most 0.5% of the cores, but 1.6% in the first.

| seed | `fe8c0bc`: small p50 / p99 | mean CCT, ms | over the ideal model's | agents' cores | `5e3081c`: p99; mean CCT | `--policy aalo`, p99 | `--policy fair`, p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| aim | p99 ≤ 5 | | ≤ 1.2 | | | 2.5 times ours | 8 times ours |
| 1 | 1.45 / **4.33** | 740 | 1.12 | 6.1 | 4.02; 749 | 13.4 | 64.5 |
| 2 | 1.34 / **3.36** | 787 | 1.15 | 5.6 | 2.97; 794 | 16.0 | 66.9 |
| 3 | 1.35 / **3.28** | 696 | 1.08 | 5.4 | 3.42; 695 | 15.8 | 70.3 |

The two commits took turns, and differ by no more than one commit's runs do: [paying by tenant](../decisions/paying-by-tenant.md) is for machines that are short of processor. In all six runs every coflow finished, every byte was right and no promise broke.
Four runs of `32fc7b3`, which the breakdown below is from, gave 3.1 to 3.4.
`aalo` and `fair` are of `d820fa0`. Aalo left some coflow without a byte for 13 to 18 s in each run; our longest such wait was 0.4 s. Under `fair` the generator woke late on seeds 1 and 3.

**Release 0.1.0**, `a497cd3`, gave **3.97, 4.11 and 4.42**, with mean CCTs of 732, 802 and 704 ms, on 30 cores while a test suite ran on the other two. On the idle machine `cd114a2`, which differs only on paths that queue,
gave 3.13, 2.80 and 3.22, in turn with 3.24, 3.40 and 2.72 for `fe8c0bc`. No promise broke.

**A disturbed machine misses the aim.** The one calm run of `d820fa0`, on seed 1, lost 6% of its time to the hypervisor, and had a p99 of **12.3** and a mean CCT of 832 ms. Of eight earlier runs, around `b7202f0`, three had a p99 of 5.2, 6.4 and 7.9, with commits that were two or three times as slow in the tail. The report blamed the machine for two of them.
[The journal](baseline.md#since-then) has earlier builds, and the baseline.

| **a small shuffle's milliseconds**, p50 / p99 | seed 1 | 2 | 3 | |
| --- | --- | --- | --- | --- |
| the job wakes | 0.10 / 0.9 | 0.11 / 0.8 | 0.11 / 0.8 | the load generator's own |
| register | 1.57 / 3.1 | 1.71 / 3.5 | 1.74 / 3.4 | a call and a commit |
| transfer, beyond its ideal time | 0.24 / 69 | 0.32 / 83 | 0.32 / 84 | opening, credit, and waiting for smaller coflows |
| complete | 1.55 / 3.5 | 1.69 / 3.6 | 1.72 / 3.7 | the receiver's report, a commit and the answer |

The two commits take as long as the 3.2 ms that 10 MB need, so such a shuffle cannot come much below a slowdown of 2 here.

**The simulator**, with `--scale 250 --round-trip 190us --commit 1.5ms`, predicts mean CCTs of 755, 821 and 722 ms, within about 4% (aim: 10%), and small p99s of 3.72, 3.49 and 3.65, which are 5 to 20% too high (aim: 30%).
Its commits have no tail, so it is 40 to 70% too low for the slowest disturbed runs.

**With the leader killed in the burst** (`--faults kill-leader@13s+2s`, seed 1, `d820fa0`), the longest registration took 344 ms (aim: 1 s), small p99 over the whole run was 27, and
service counts rolled back by 0.33 s. In such a run of `b7202f0`, the 725 small shuffles that arrived from 2 s later had a p50 / p99 of 1.34 / 3.09, as fast as without the fault.

**Behind a giant** (`mesh` on 40 hosts), small p99 was 5.7 at `b7202f0` against fair sharing's 27.6, and the giant took 1.07 times its ideal time.

**Against plain TCP.** These are five whole runs on 50 hosts in network namespaces, whose links the kernel shapes to 100 Mbps both ways with 10 ms of queue.

```console
shufflefair workload peak --hosts 50 --seed 1 > peak.jsonl
for p in default aalo ncdrf fair; do shufflefair bench run peak.jsonl --scale 250 --links 1 --headroom 0.03 --policy $p --json > $p.json; done
shufflefair bench run peak.jsonl --scale 250 --links 1 --plain-tcp cubic --json > tcp.json
shufflefair compare default.json aalo.json ncdrf.json fair.json tcp.json --html ''
```

| | ours | `aalo` | `ncdrf` | `fair` | plain TCP |
| --- | --- | --- | --- | --- | --- |
| small p50 / p99 | 1.81 / 6.51 | 1.94 / 18.1 | 6.40 / 59.0 | 4.94 / 68.1 | 8.89 / 108 |
| mean CCT, ms | 967 | 1,971 | 1,744 | 1,823 | 1,783 |
| makespan, s | 63.3 | 62.6 | 60.5 | 59.2 | 56.4 |

These are of `a497cd3`, on 15 cores, beside another such run for all but plain TCP. That lengthens the tails: alone on 30 cores ours was 3.79, and 4.33 at `fe8c0bc`. On 16 cores that commit gave 4.36, 12.4, 30.9, 62.5 and 143.
Ours ends 7% later than `fair` as a whole, and 12% later than plain TCP.

On these links the wire is as slow as the port, so a small coflow queues behind [a large one's longer frames](../decisions/slow-hosts.md#fewer-packets-for-large-coflows).
**That cost about a sixth of p99** when we lengthened them: 4.44, 4.52 and 5.00, in turn with 4.20, 3.89 and 3.81 for `1106302`, and 1.2 ms more of the median transfer. All but the first were stopped after the last arrival.

With `--links 2` only the agents hold traffic back, so the kernel's counters check `port_capacity` from outside. In six runs of about 20 s, with the burst, on three seeds, they saw at most **1.040** of a port's capacity go out in 100 ms, and **1.047** come in.
That includes framing, credit and the coordinators' traffic, and the promise is 1.05 of payload alone. `7a3baab`, in turn with them, gave 1.052 to 1.059; [the journal says why](the-kernels-count.md).

**1,000 hosts on one machine**, 16 to a process, with the workload's links opened beforehand. The machine cannot carry `peak` itself, since a busy
port costs wake-ups at any scale. **A sixth of its load is the edge:** two runs of three kept every promise, and the third was void. In every run all coflows finished,
every byte was right, no promise broke, and the report named the machine as the limit, so the slowdowns say little of the scheduler.

```console
shufflefair workload peak --hosts 1000 --length 5s --stretch 6 > thin.jsonl
shufflefair bench run thin.jsonl --scale 2500
```

| on the idle AMD machine, with 30 s of arrivals | part of `peak`'s load | `progress` | time in stalls (void over 5%) | longest stall not excused | small p50 / p99 |
| --- | --- | --- | --- | --- | --- |
| `8dbcf5a` | 1/6 | held | 2.7% | 0.42 s | 2.3 / 94 |
| | 1/6 | held | 4.4% | 0.52 s | 3.0 / 95 |
| | 1/6 | **void** | 7.4% | 0.47 s | 2.5 / 168 |
| | 1/4 | **void** | 16% | 0.66 s | 5.8 / 424 |
| `9dadf01`, with one thread to a process | 1/8 | **void** | 5.3% | 0.38 s | 2.4 / 102 |
| | 1/6 | held | 4.5% | 0.44 s | 2.6 / 86 |
| `e461064`, likewise | 1/6 | **void** | 6.1% | 0.43 s | 2.6 / 109 |
| `1106302`, with links opened on demand | 1/8 | **void** | 19%, by its one probe | 2.6 s | 15 / 1,119 |

These runs are too short for `tenant_share`. The hypervisor withheld 1 to 2% of the cores in the third, and 4% in the last. On the Intel machine, shared with other work,
2 s of `peak` stretched 10 times met no stall at all and had a small p99 of 15. [The journal](../decisions/wake-ups.md#a-thousand-hosts) has what limits it.

Two longer runs of `cd114a2` had the leader killed in the burst. All coflows finished and every byte was right. `floor` had nothing to check.

| `workload peak --hosts 1000` | `bench run --scale 2500 --faults` | `progress`, `tenant_share` | rolled back | staleness p50 / p99, ms | small p50 / p99 |
| --- | --- | --- | --- | --- | --- |
| `--length 15s --stretch 6` | `kill-leader@39s+5s` | **void**: 7.8% in stalls | 0.34 s | 19 / 84 | 1.8 / 195 |
| `--length 10s --stretch 12` | `kill-leader@53s+5s` | held: 0.40 s, and 0.30 s short | 0.31 s | 16 / 43 | 1.3 / 15.5 |

## Simulated, at full size

**On 2,000 hosts at 25 Gbps, small shuffles have a p99 slowdown of 3.26, and the mean CCT is 672 ms.** That is one simulated run at `9637cab`, of `shufflefair workload peak --hosts 2000 --seed 1`.
No promise broke, but the run is void for `tenant_share`: its record is too coarse to decide 10 windows of 9 million. On another file the first core gave 3.1, against 15.2 under Aalo with weighted queues and 127 under fair sharing.

All figures here are simulated. The rest of this first part is of the first core, at `8dbcf5a`, with a round trip of 0.2 ms, commits of 2 ms and the default settings. No promise broke. On 2,000 hosts 0.1.0 gives 3.10 / 628. `fe8c0bc` gave 3.08 / 627 for ours, 15.2 / 1,494 for `aalo` and 127 / 1,632 for `fair`.
As above, the files of `peak`, `hol`, `mesh` and `greedy` came from the earlier generator.

```console
shufflefair workload peak --hosts 400 --seed 1 > peak.jsonl
shufflefair compare peak.jsonl
```

| `peak`: small p99 slowdown / mean CCT in ms | 2,000 hosts | 400, seed 1 | seed 2 | seed 3 |
| --- | --- | --- | --- | --- |
| **default** | **3.11 / 633** | **3.05 / 652** | **3.07 / 669** | **3.09 / 673** |
| the same, with `--faults lag-planner@0s` | 3.53 / 660 | 3.44 / 679 | 3.54 / 700 | 3.40 / 700 |
| `aalo` | 15.5 / 1,492 | 14.4 / 1,516 | 14.7 / 1,739 | 14.8 / 1,547 |
| `ncdrf`, when it planned every 100 ms | 33.8 / 1,256 | 32.6 / 1,285 | 33.9 / 1,350 | 32.1 / 1,270 |
| `fair` | 128 / 1,632 | 115 / 1,641 | 124 / 1,792 | 105 / 1,635 |
| an ideal model of our first policy, with no registration or messages (an earlier experiment) | 1.90 / 581 | 1.93 / 604 | 1.90 / 621 | 1.89 / 616 |

| | aim | result |
| --- | --- | --- |
| small p99 | ≤ 3.5, and a quarter of `aalo`'s | 3.05 to 3.11; 0.20 to 0.21 of it |
| mean CCT | ≤ 1.12 × the ideal model's, and 0.6 × `aalo`'s | 1.08 to 1.09; 0.38 to 0.44 |
| small p99 of the worst width band, and of the worst tenant | ≤ 10 | 4.6; 4.5 |
| mean CCT of medium and of large coflows, and makespan, over `fair`'s | ≤ 1; ≤ 1; ≤ 1.05 | at worst 0.47; 0.96; 1.025 |
| the latest that a coflow ends after it does under `ncdrf` | ≤ the longest ideal time, 40 to 48 s | 9.6 to 11.3 s on 400 hosts, and 17.7 s on 2,000 |
| with leases 100 ms late | ≤ 1.5 × and 1.05 × | at worst 1.15 × and 1.046 × |
| `hol`, 2,000 hosts, three seeds: small p99; the giant | ≤ 4; ≤ 1.05 | 3.02, 3.08, 3.05; at worst 1.004 |
| `mesh`, the same | ≤ 4; ≤ 1.05 | 3.84, 3.73, 3.63; 1.041, 1.037, 1.028 |
| `greedy`, 400 hosts: class `small` p99; class `mid` mean | ≤ 6; ≤ 3 | 3.13, 3.53, 3.16; 1.91, 1.32, 2.15; the flood all finishes |
| `siege`: a giant's worst minute among others' small coflows | its share of the slice | 1.19 to 1.20 times that |
| the Facebook trace, mean CCT | ≤ 28 s | 27.2 s with `--faster 5`, and 27.9 s with `--faster 25` (`aalo`: 41.8 s) |
| the simulator's own time | 2 min at 400 hosts; 15 min and 16 GB at 2,000 | with every core of the machine busy, 153 to 160 s on one thread (**missed**) and 684 s on three. `3d34b38` took 55 to 85 s, and 149 s and 6.9 GB on eight, on other machines |

The Facebook trace as it stands would take hours, and we did not finish a run of it. `--faster N` plays it on ports N times as fast, and we multiplied the times by N.
That also multiplies every round trip, commit and frame, so it should err against us.

With the leader killed, paused or cut off for 2 s in the burst (400 hosts), no lease expired and throughput over those seconds was 98% of the calm run's. With all
coordinators gone for 70 s from the burst on (2,000 hosts), all nine promises held, and utilisation was back at the burst's 0.8 within 0.75 s of their return.

### Against the baselines at their best

`aalo` shares a port between its queues by weight, as Aalo's paper does. The released code serves them in strict priority, as `aalo-strict` does, and that is
the stronger opponent. This is the README's chart: simulated at `79b3a26`, 400 hosts, one seed.

```console
shufflefair workload peak --hosts 400 --seed 1 > peak.jsonl
shufflefair compare peak.jsonl --html '' --svg policies.svg
```

| | ours | `aalo-strict` | `aalo` | `ncdrf` | `fair` |
| --- | --- | --- | --- | --- | --- |
| small p99 slowdown | 2.90 | 5.05 | 11.8 | 25.0 | 94.0 |
| mean CCT, ms | 644 | 934 | 1,470 | 1,187 | 1,458 |
| longest stall, s | 0.40 | 12.4 | 18.0 | 0.09 | 0.35 |

On the three files of the table above, the new core gives 2.85 / 643, 2.92 / 668 and 3.03 / 664. All policies pay our commits and credit. Plain TCP does not, so `fair` is slower than TCP at its best.

### Busy ports

`peak` leaves its ports room. These workloads keep them 80 to 90% busy. Simulated at `79b3a26` on 32 hosts, with seeds 1, 2 and 3, as in `shufflefair sim crowded.jsonl --round-trip 2ms`.
The files are from the generator of our earlier experiments; `shufflefair workload crowded --hosts 32` draws others like them. The two ideals are fluid models on the same files, with no messages or round trips.

| small p99 slowdown / mean CCT in ms | `crowded` | `habits` |
| --- | --- | --- |
| ideal fair sharing, which stands for TCP at its best | 52 / 848; 55 / 798; 52 / 819 | 25 / 496; 45 / 648; 27 / 550 |
| our order in the ideal, with no allowance | 5.7 / 513; 5.8 / 480; 4.9 / 482 | 21 / 403; 41 / 521; 23 / 457 |
| **ours**, with a round trip of 0.2 ms | **6.2 / 627; 6.5 / 597; 5.9 / 601** | **29 / 480; 54 / 629; 32 / 546** |
| ours, 2 ms | 7.7 / 770; 7.7 / 746; 7.4 / 765 | 37 / 585; 69 / 770; 41 / 668 |

A lone all-to-all shuffle has a slowdown of 1.010, 1.033 and 1.075 with round trips of 0.2, 2 and 5 ms, against the ideal's 1.00.

**We still lose to ideal fair sharing on `habits`,** whose coflows are all of about one size: by a fifth in the tail, and with a round trip of 2 ms by a fifth in the mean as well.

**Against plain TCP**, emulated at `7e4b391` on 32 links that the kernel shapes to 100 Mbps, three runs each in turn. No promise broke. The hypervisor took 3.3%, 7.3% and nothing in our runs of `crowded`.

```console
shufflefair workload crowded --hosts 32 --length 12s > crowded.jsonl
shufflefair bench run crowded.jsonl --scale 250 --links 1 --headroom 0.03
shufflefair bench run crowded.jsonl --scale 250 --links 1 --plain-tcp cubic
```

| small p99 slowdown / mean CCT in ms | `crowded` | `habits` |
| --- | --- | --- |
| **ours** | **10.4 / 721; 27.2 / 856; 9.4 / 713** | 52 / 837; 51 / 863; 57 / 873 |
| plain TCP | 320 / 1,111; 328 / 1,103; 335 / 1,099 | 48 / 821; 48 / 818; 55 / 825 |

The aim was a mean no longer than TCP's, and `habits` misses it by 2 to 6%. On `crowded` the whole run ends 7 to 11% later than over TCP.

On such links `peak` with 50 hosts gives 5.5 / 925, 5.0 / 929 and 5.5 / 919 at `79b3a26`, against TCP's 140 / 1,763, 138 / 1,755 and 119 / 1,783. It ends 6% later than over TCP; that was 12%, and the aim is 5%.

**Beside a CUBIC stream that no agent schedules**, a lone flow should take at most 1.2 times as long as TCP does there. Five runs of six did.

```console
shufflefair workload lone --hosts 4 > lone.jsonl
shufflefair bench run lone.jsonl --scale 125 --links 1 --queue 20ms --outside 2:1 --headroom 0.03 --congestion cubic
```

| seconds, emulated at `79b3a26` | ours | plain TCP |
| --- | --- | --- |
| on the receiver's link, `--outside 2:1` | 5.6; 7.8; 6.2 | 7.7; 6.8; 5.4 |
| on the sender's, `--outside 0:1` | 4.3; 4.5; **5.2** | 4.0; 4.0; 4.0 |

### Attacks

Each of these is `shufflefair workload KIND --hosts 32`, with seeds 1, 2 and 3, simulated at `9637cab`. No promise broke. [The journal](../decisions/attacking-the-policy.md) says what they found in the first core.

| kind | the worst modest class's mean slowdown over `fair`'s (aim: ≤ 1.5) | the worst neighbour's, over that beside an honest tenant (aim: ≤ 2) |
| --- | --- | --- |
| `honest` | 0.63; 0.65; 0.62 (`large`) |  |
| `chopped` | 0.59; 0.87; 0.83 (`large`) | 1.31; 1.64; 1.53 |
| `sliced` | 0.58; 0.84; 0.63 (`large`) | 1.37; 1.47; 1.43 |
| `padded` | 0.63; 0.73; 0.65 (`large`) | 1.02; 1.12; 1.05 |
| `understated` | 0.63; 0.55; 0.64 (`large`) | 1.01; 1.01; 1.01 |
| `busy` | 1.47; 1.20; 1.30 (`giant`) |  |
| `heavy-flood` | 0.21; 0.17; 0.36 (`large`) |  |
| `light-flood` | 0.14; 0.12; 0.23 (`large`) |  |
| `twins` | 1.29; 1.50; 1.45 (`large` or `twin`) |  |
| `incast` | 1.72; 1.80; 2.18 (`wide-large`) |  |

`incast` misses: `fair` gives a wide coflow a share for each of its flows, and we do not. It missed in the first core too, with 1.52, 1.44 and 1.97. `twins` misses by a hair on seed 2, and `busy` is near the limit, where it had at worst 1.09.

| 400 hosts, seeds 1, 2 and 3 of `shufflefair workload` | aim | `9637cab` | the first core |
| --- | --- | --- | --- |
| `hol`: small p99; the giant, at worst | ≤ 4; ≤ 1.05 | 2.58, 2.74, 2.61; 1.000 | |
| `mesh`: the same | ≤ 4; ≤ 1.05 | 3.28, 3.46, 3.20; 1.006 | |
| `greedy`: class `small` p99 | ≤ 6 | 3.43, **8.14**, 3.38 | 3.42, 5.38, 3.05 |
| `greedy`: class `mid` mean | ≤ 3 | 2.58, **3.60**, 2.40 | 1.48, 1.94, 1.35 |

**A flood costs its neighbours more than it did,** and `greedy` misses both aims on seed 2. We suspect [the larger allowance](../decisions/committing-the-port.md#the-allowance), which is what spares honest busy tenants.

## The agent

**A pair of agents fills a port of 25 Gbps on under 2 cores each, and a lone 10 MB takes 2.2 to 2.3 times as long as over direct TCP. Among 1,000 busy streams the new core is dearer and slower than the first.**

| emulated, in turn: `bench link --duration 1500ms --busy 1000 --connections 0 --rounds 100` | 0.1.0 | `79b3a26` |
| --- | --- | --- |
| 8 streams, Gbps | 24.8; 24.7; 24.8 | 25.0; 25.0; 25.0 |
| both agents' cores | 3.3; 3.4; 3.5 | 3.2; 3.3; 3.4 |
| encrypted, Gbps | 23.1; 23.4; 23.3 | 24.7; 24.7; 24.7 |
| tunnels, Gbps (cores) | 21.9 (7.5); 21.9 (7.4); 21.4 (7.7) | 25.0 (9.4); 25.0 (10.1); 25.0 (9.3) |
| a lone 10 MB, p50 ms | 7.3; 6.7; 7.5 | 7.4; 7.0; 7.5 |
| 1,000 streams, Gbps (cores) | 24.5 (3.6); 24.6 (3.8); 24.7 (3.4) | 25.0 (**4.9**); 24.9 (**5.6**); 25.0 (**5.3**) |
| 10 MB beside them, p50 / p99 ms | 11 / 15; 12 / 21; 12 / 16 | **16 / 31; 27 / 50; 18 / 37** |

The rest of this section is of the first core, and emulated: `shufflefair bench link --rounds 50 --duration 2s` starts three coordinators and two agents as processes on loopback, and
checks every byte. The two commits took turns on an otherwise idle virtual machine with 32 cores (AMD EPYC). Direct TCP got 25.0 Gbps at
the same cap in every run.

| 8 streams | Gbps | sender + receiver cores | encrypted: Gbps (cores) | lone 10 MB / direct, p50 ms |
| --- | --- | --- | --- | --- |
| **target** | ≥ 22.5 | ≤ 2.5 each | | ≤ 3 × |
| copying (`1106302`) | 17.6 | 2.10 + 2.00 | 19.5 (4.8 + 4.2) | 12.3 / 3.7 |
| | 18.7 | 2.17 + 2.10 | 19.0 (4.8 + 4.2) | 11.5 / 3.4 |
| | 19.3 | 2.21 + 2.14 | 19.9 (4.8 + 4.0) | 11.9 / 3.3 |
| lending (`fb7092c`) | **24.5** | 1.94 + 1.92 | 22.2 (3.9 + 3.5) | **8.7** / 3.3 |
| | **24.5** | 1.94 + 1.91 | 22.4 (3.8 + 3.4) | **8.6** / 3.5 |
| | **24.6** | 1.78 + 1.74 | 22.3 (3.7 + 3.3) | **8.4** / 3.5 |

The baseline commit has no `bench link`. `a709b16`, with the same data path, gave 13.7, 15.3 and 14.0 Gbps on an earlier occasion, 5.1 to 5.8 encrypted, and 15.9 to 18.2 ms.

`8ec44df` differs from `fb7092c` in this path only when encrypting. In four runs it gave 24.3 to 24.4 Gbps and 2.5 to 2.7 times direct. Three more, in turn with `1106302`, met a machine that
seems to have been disturbed: direct TCP's p99 for 10 MB was 8 to 18 ms, where it is otherwise about 5. Those also tried other numbers of streams, for 1.5 s each:

| Gbps with `--streams` | 8 | 1 | 200 | 1,000 |
| --- | --- | --- | --- | --- |
| `1106302` | 19.3; 18.2; 16.3 | 20.6; 19.5; 12.8 | 5.8; 9.2; 8.5 | 1.0; 1.0; 0.8 |
| `8ec44df` | **22.0; 21.0;** 24.4 | 23.0; 21.9; 23.4 | 13.0; 23.7; 22.0 | 4.5; 5.1; 23.0 |

Since then we have mended [five faults](../decisions/a-thousand-streams.md) that left the port idle under many streams. `bench link` now keeps many busy in one process, and times a 10 MB coflow of that process beside them.
These ran on the idle machine, in turn with `7a3baab`, which was given the new rows:

| busy streams | before: Gbps | small p50, ms | `b8ac0c0`: Gbps | small p50, ms | small p99 | agent's MB |
| --- | --- | --- | --- | --- | --- | --- |
| 8 (and the 10 MB alone) | 24.4; 24.4; 24.3 | 9.4; 9.3; 9.0 | 24.6; 24.6; 24.6 | 9.4; 9.5; 9.3 | 11 to 13 | |
| 100 | 23.9; 24.1; 24.1 | 12.9; 10.9; 10.7 | 24.5; 24.6; 24.5 | 13.7; 12.9; 13.6 | 17 to 40 | 114 |
| 1,000 | **2.9**; 23.1; **3.5** | 4,876; 13; 1,604 | 24.6; 24.7; 24.7 | 14.6; 13.3; 14.2 | 18 to 20 | 119 |
| 5,000 | **2.0; 2.2; 2.4** | not timed | 23.7 to 24.3 in eight runs; **3.3** in one | 12.9 to 15.6; 360 | 17 to 21; 708 | 150 |

The old figures for 100 streams and more are from an earlier turn that day. The lone 10 MB took 2.6 to 2.7 times as long as over direct TCP, and 2.6 to 2.8 before.

- **That collapse has gone** since the slice is [paid by tenant](../decisions/paying-by-tenant.md). In turn on the idle machine, 5,000 streams moved 24.3, 24.0 and 24.4 Gbps at `fe8c0bc`, and 24.4, **2.9** and 24.1 at `5e3081c`. On six cores of a loaded machine it was 16 to 19 Gbps, against 2.8, 2.8 and 21.
  In the runs of `fe8c0bc`, 8 streams moved 24.8 Gbps, or 23.2 to 23.5 encrypted, and the lone 10 MB took 2.4 to 2.7 times as long as over direct TCP.
  Before, 3,000 streams to ten hosts moved 4 to 11 Gbps on the Intel machine, and beside another tenant the two moved 9 to 13. We have not measured those shapes again.
- **On an Intel Xeon that was shared with other work,** `fb7092c` gave 24.0, 24.4 and 24.4 Gbps on at most 2.35 + 1.92 cores, and 3.07, 2.53 and 2.50 times direct.
- **Memory:** 232 MB with 5,000 backlogged streams to 1,500 peers, against 256 MB (`--peers 1500`, one run on the Intel machine). It was about 200 before that mending, and 138 before
  the agent shared memory with its clients. However many there are, at most 80 MB of that counts as the agent's, though each of the first 16 can fill as much.
- **Idle:** 0.35 to 0.40% of a core, against 1%.
- **Slow ports** share no memory and are unchanged: on `peak` with 20 hosts at scale 250 the agents used 1.18 cores before and 1.19 after (one run each, side by side on the Intel machine).
  Nor did the work on many streams change them: 1.0 cores before and after, and a small p99 of 2.29 and 2.20. A second pair, on a busy machine, gave 3.50 and 3.78.
- The direct 10 MB has no cap and uses CUBIC. The coflow is held to 25 Gbps, which alone takes 3.2 ms. Its last byte is read 5.2 ms after the registration,
  and two durable commits take 1.6 to 1.8 ms each.

A byte is copied four times between the two applications: by each client, and by the kernel at each end. Direct TCP has only the last two. Without encryption
no agent copies it, and only the receiving one reads it, for its checksum.
The journal has [each step](../decisions/filling-a-fast-port.md) and [what failed](../decisions/lending-memory.md).

## The coordinator

**At 2,000 hosts the leader handles a third of the messages of 0.1.0 on two thirds of the cores, which misses both targets. 10,000 hosts are at the edge of this design:
in the burst registrations wait for seconds, which is worse than in 0.1.0, and one run in three lost leases.**

All figures here are emulated: three real coordinators with their disks and TLS, under synthetic agents and jobs that speak the real protocols, on one virtual machine with 32 cores
(AMD EPYC). Coflows arrive as in `peak`, burst included, and long-lived ones bring the *mean* number of active ones to `--coflows`. The two builds ran in turn. The hypervisor withheld much
time in the first run of each, and some in the others. The age of saved counts is what a failover at that moment would roll back.

| `shufflefair bench control` | | target | 0.1.0 | now | |
| --- | --- | --- | --- | --- | --- |
| `--agents 2000 --coflows 3000 --duration 10s` | messages/s in and out, without Raft's | | 110,000 | 23,800 | |
| | with Raft's | ≤ 25,000 | not counted | 31,700; 35,200; 36,200 | **missed** |
| | leader's cores | ≤ 1.5 | 3.6; 3.6; 3.7 | 2.5; 2.5; 2.2 | **missed** |
| | all members' | ≤ 3 | 5.0; 5.0; 5.1 | 3.9; 4.3; 3.8 | **missed** |
| | registration p99, ms | ≤ 6 | 16; 7.5; 8.3 | 65; 13; 5.4 | **one of three** |
| | age of saved counts p99, ms | | 543; 537; 521 | 419; 391; 415 | |
| `--report-every 10ms --duration 20s`: 200,000 reports/s | leader's cores | | 6.8; 6.6; 6.8 | 2.8; 2.9; 2.9 | |
| | registration p99, ms | ≤ 10 | 23; 9.4; 12 | 25; 8.4; 12 | **one of three** |
| | memory at 1, 6, 11 and 16 s of the last run, MB | flat | 287, 426, 516, 551 | 266, 370, 457, 579 | **not shown** |
| `--agents 10000 --coflows 15000 --failover --duration 8s` | leader's cores | ≤ 4 | 8.0; 9.7; 9.8 | 8.9; 8.9; 8.8 | **missed** |
| | registration p99, ms | ≤ 15 | 8,400; 201; 189 | 1,470; 6,460; 753 | **missed** |
| | age of saved counts p99, ms | ≤ 700 | 5,790; 588; 593 | 501; 506; 467 | met |
| | from the kill until all have a new lease, s | ≤ 1 | 14; 0.81; 0.98 | 1.12; 1.55; 1.17 | **missed** |
| | expired leases | none | 19,062; 0; 0 | 0; 6,218; 0 | **two of three** |

Three runs of a slightly earlier build, on a quieter machine, had a registration p99 of 5.7, 5.6 and 6.7 ms at 2,000 hosts. From 1,000 hosts on the leader runs with `GOGC=300` unless that is set, and takes about 550 MB at 2,000.
The quiet has [a price in the order](../decisions/sending-less.md): in simulation, the pace of 2,000 hosts costs about 12% of the small p99 and 3 to 4% of the mean CCT.

**The synthetic agents say somewhat more than real ones.** On `peak` at 100 hosts they sent 2,180 reports a second and took 1,440 leases, where the real agents of `bench run --scale 250` sent 1,760 and took 1,240.
Both use the same code to decide when to report. Each figure was the same to 1% in three runs.

### Where this design ends

Of the 35,000 messages a second at 2,000 hosts, 14,000 are reports, 4,400 leases, 5,400 calls and answers, and 11,500 Raft's. All but the last grow with the cluster. The limit comes sooner, from two
things that take turns on one thread each: the planner, and applying the log. At 10,000 hosts a burst fills both. A follower there takes 1.6 cores, against 1.0 in 0.1.0, so the log has become dearer to apply.

We have not run 50,000. A member needs an open file for each agent, our machine allows a process 20,000, and at 10,000 the load already takes 8 cores.

**100,000 hosts, on paper,** would bring 66,000 coflows and 2.6 million flows a second, 700,000 reports, and 200,000 log entries. That is ten times what fills one leader, so they would need:

1. **About 20 Raft groups,** each with the coflows of some tenants, and so the load of 5,000 hosts today. Only planned rates cross coflows, and they [matter little](../decisions/what-the-coordinator-decides.md).
2. **A relay for every 2,000 hosts or so,** which holds their connections, splits reports by group, and merges the groups' news into leases. Otherwise each host would report to every group.
3. **One more group for the setup,** on whose authority relays renew leases.

## On real machines

**On 200 machines, small shuffles have a p99 slowdown of 7.9, 7.9 and 12.7, against 14 to 16 under Aalo and 106 to 144 under fair sharing, and no promise broke.
On 400 slower ones, an earlier build broke `progress` and `tenant_share` around hosts that were starved of their one core. We have not run 400 again, nor 1,000.** Every byte was right in every run.

**None of these runs is of the final code**, whose promises are [kept in another way](../decisions/paying-by-tenant.md): our budget for machines was spent before that.

All figures here are real, at scale 250: one virtual machine for each node, with authentication on, deployed with `init` and the directories of
[operations.md](../../docs/operations.md), and started by a script, without systemd. A host has one core and 4 GiB for its agent, its jobs and the provider's tunnel,
through which all traffic passes in user space; the three had the same priority. The hardware is shared, and its speed differs by up to a factor of two between
machines and [from hour to hour](../decisions/slow-hosts.md). Most reports named **the machine as the limit**.

### 200 hosts

On each host, as [benchmarks.md](../../internal/lab/README.md#on-many-machines) describes, with `default`, `fair` and `aalo` in turn, and three coordinators of 4 cores:

```console
shufflefair bench run peak.jsonl --scale 250 --policy default --configure --host h17 --record /var/tmp/run1 --out part
```

The file was a `peak` of 3,984 coflows and 53 GB from another generator; `shufflefair workload peak --hosts 200` draws one like it.

| `d820fa0`, three rounds | ours | `fair` | `aalo` | target | |
| --- | --- | --- | --- | --- | --- |
| small p99 | 7.9; 7.9; **12.7** | 106; 110; 144 | 15.2; 14.1; 16.3 | ≤ 8 | **two of three**, barely |
| ours over `fair`'s | 0.07; 0.07; 0.09 | | | ≤ 0.2 | met |
| small p50 | 1.8; 1.8; 2.0 | 5.8; 5.9; 7.8 | 2.0; 2.0; 2.3 | | |
| mean CCT, ms | 713; 715; 758 | 1,738; 1,764; 2,118 | 1,579; 1,583; 1,662 | | |
| ours over `aalo`'s | 0.45; 0.45; 0.46 | | | ≤ 0.7 | met |
| longest stall, s | 0.59; 0.39; 0.78 | 0.40; 0.48; 0.62 | 21; 21; 21 | ours under 1 | met |

Every coflow finished. In our runs no share was short, and stalls excused under 0.01% of the time. The leader took 4,900 messages a second, and staleness had a p99 of 23 to 26 ms.
The baselines run with the same brake. **With the leader killed in the burst**, the longest registration took 0.48 s, counts rolled back by 0.07 s, small p99 was 29, and no promise broke. `floor` had nothing to check.

**What the test bed added.** Without the generators' lateness and the tickets' way from job to job, p99 was 7.4, 6.8 and 10.3. A registration took about 3 ms at the median. The median host was half busy in its busiest second,
and the hypervisor took at most 3% of any host's time. The third round was slower under all three policies.

**Two runs of ours before these are left out, and both failed.** The provider's own status showed hundreds of paths between its machines as down, and then those of two machines. 816 and 19 coflows did not finish, and the audit,
which was told of no fault, found `progress` broken in both and `tenant_share` in the first. The stalls that we read were on those paths. We moved the two hosts to two of the coordinators' machines, and began again.

**These machines were much faster than on earlier occasions, so we cannot say how much of the gain is the code's.**

| earlier | median registration, ms | most stolen from a host | ours: small p99 | mean CCT, ms | `aalo`'s p99 | `fair`'s |
| --- | --- | --- | --- | --- | --- | --- |
| `42e0aac` | 4 | | 18.6; 19.1; 25.8 | | 25 to 29 | 108 to 130 |
| `efa29c9` | 8 to 10 | 42% | 96; 49; 53 | 1,179 to 1,381 | 39 to 42 | 251 to 279 |

On the second occasion the small coflows alone had a p99 of 19.7, and Aalo's tail was shorter than ours. That led to [the brake](../decisions/the-brake.md), which has its own comparisons.
Since then we have also [stopped the kernel pacing our links](the-kernels-count.md), which it did on these machines.

### 400 hosts

At `2e6aefe`, before the brake, on the slow machines of that second occasion, one run each. Every coflow finished.

| | `peak`: 7,964 coflows, 104 GB | again, with the leader killed 2 s before the start | every second coflow, with the leader killed in the burst |
| --- | --- | --- | --- |
| `progress`: longest stall, s | **broken** 450 times, 9.1 | **broken** 74 times, 2.4 | 0.59 |
| `tenant_share`: most seconds short | **broken** 28 times, 16.6 | **broken** 13 times, 21.4 | 0.49 |
| the other promises that had something to check | held | held | held |
| small p50 / p99 | 10.4 / 1,155 | 11.2 / 752 | 4.4 / 102 |
| mean CCT, ms | 3,217 | 2,704 | 751 |
| hosts over 90% busy in some second; the most stolen from one | 217; 48% | 199; 51% | 43; 51% |
| a ticket's way from job to job, which passes through no agent, p99 in ms | 4,775 | 4,531 | 38 |
| messages/s into the leader | 7,500 | 6,600 | 5,500 |
| the leader's cores in its busiest second, and MB, by the kernel's count | 0.94; 128 | 1.11; 142 | 0.91; 125 |
| staleness p50 / p99, ms | 33 / 440 | 45 / 379 | 21 / 387 |

The second run was meant to lose its leader in the burst, and started late. The leader was not the limit in any. In the breaches that we looked at, one end was a host that could not carry its 100 Mbps,
and packets queued in front of it for seconds. The promises assume that a port's capacity is there, but the probes excused under 3% of the time, so these runs are not void and
count as breaches. The brake and paying by tenant move [that limit](guarantees-and-their-evidence.md#hosts-that-are-too-slow), and do not remove it. We could not get 400 machines again within our budget.

### 1,000 hosts

Not run, except [on one machine](#the-main-job), thinned. Machines came up at one in 2.3 s and were paid for meanwhile, so that a thousand would have used up our budget before the first shuffle.

### Faults on 20 hosts

Five coordinators of one or two cores, at `1cb69e8`. The faults were injected from outside, and given to `bench merge` with their measured times. **No promise broke.**

| `shufflefair workload` | faults | longest stall, s | rolled back, s |
| --- | --- | --- | --- |
| `peak --hosts 20 --length 130s` | power loss on the leader, on two members with the leader among them, and on all five; 20 disk operations a second on the leader, then on a majority; 40 ms, then 2% loss, on three hosts; 40 ms and 5% loss on a majority of the members | 0.40 | 0.07 |
| `greedy --hosts 20 --length 120s` | the leader cut off, muted and deafened; all agents cut from all coordinators; the hosts split in two, both ways and one way; clocks wrong by +1 h and −3 h on leaders, and by −1 and +2 days on hosts | 0.69 | 0.16 |
| `peak --hosts 20 --length 100s --seed 3` | the leader's machine destroyed, and replaced by an empty one; a host destroyed; a member that lost power and returned with an empty disk | 0.40 | 0 |

In the first two, every coflow finished and all nine promises had something to check. In the third, `floor` had nothing, and the destroyed host took its record with it. There 357 coflows of 1,334 did not complete, and all of them needed the lost host.
Fifteen were still active when we stopped after six minutes: each expected only later, unannounced flows of that host, and so waits out the ten minutes of `abandon_after`.
Faults do cost time: in the first run the longest registration took 8.8 s, and small p99 was 1,032. Earlier builds [broke three promises](real-machines.md) in such runs.
