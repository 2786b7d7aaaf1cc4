# A thousand hosts in place, again

2027-01-10

Status: current

## The question

Does the small p99 of `peak` in place stay flat from 48 hosts to 250 and 1,000, on separate kernels and a real network? Do all coflows finish and all promises hold when the leader's machine is destroyed in the burst, and a rack is cut off?
The target is at most 1.3 times the p99 of 48 hosts, and a tenth of plain TCP's. [The last attempt](a-thousand-hosts-in-place.md) collapsed, and nobody knows why (T360).

One machine of 32 cores carries about 160 hosts in place, on one kernel and with no network to lose. So it cannot say.
We use machines of 4 cores with four hosts each, and three coordinators of 8 cores: first 12 machines, then 63, and 250 only if those pass.

## The answer

**No, and we did not get to 1,000.** With four hosts on a machine, 252 hosts collapsed in every run. That showed [why such a cluster stays down](../bugs/in-place/signals-kept-the-network-full.md), which is mended in part.
With a machine for each host, and at a fifth of the speed, 250 hosts finished every coflow, also through the faults. Their small p99 was 11.5, against 5.1 on 48 hosts and 158 for plain TCP. With the faults, `progress` broke once.
[Where the time goes](#where-the-time-goes) has the table.

## Packets a second, worked out first

The burst is from 12 to 15 s of `peak --seed 11`. All packets between machines pass a tunnel in user space. The last leader was deposed at 30,000 to 38,000 each way, so we want every machine under half of that.

| in the burst, for each second | 48 hosts | 252 | 1,000 |
| --- | --- | --- | --- |
| coflows | 78 | 427 | 1,715 |
| flows that one machine opens | 112 | 246 | 326 |
| tickets, words and their acknowledgements at the busiest machine, each way: one driver for each tenant | 570 | 2,307 | **10,396** |
| the same, with one for every 48 hosts | 570 | 1,070 | 1,260 |
| the leader, each way: 5 reports a host and 2 calls a coflow, doubled for TCP's acknowledgements and the followers | 800 | 4,200 | 17,000 |

Four full ports of 100 Mbps put out 5,600 packets of 9,000 bytes, and about as many acknowledgements. The rehearsal on 48 hosts picks a rate at which the machines have room, and plain TCP finishes.

The workload is not the same at each size. Its widest coflow has 36, 189 and 750 flows, and a small one has 11, 16 and 21 on average.

## What we mended in the load first

| fault | now |
| --- | --- |
| One host drove all of a tenant's coflows: 419 a second in the burst of 1,000 hosts. | A tenant has a driver for every 48 hosts, and the busiest has 25 a second. `--drivers 1` plays the old load. |
| Each unanswered ticket or word was repeated twice a second, so a driver got more the further it fell behind. | A host gets one repeat for each acknowledgement that it sends, or else eight a second. We first tried a backoff to 8 s, and dropped it by arithmetic: it would add seconds to every coflow after a partition. |
| A generator left after 30 s of host 0's silence. | It was mended earlier: five minutes. |
| Jobs used the administrator's token, for which a home fetches no quota ahead. | They use their tenants' tokens, as connectors do. |
| The audit gave each tangled history 10 s, and a collapse can leave thousands. | After eight, the rest get 0.1 s. The promise is void by then. |
| The links had 10 ms of queue at both ends, and a time-out of 200 ms. | Both systems got the tuning of the runs on one machine: 50 ms at the host, and 5 ms. The second [proved a mistake](#one-host-on-each-of-250-machines). |

## Choosing the rate, on 48 hosts

All figures are real. The machines are shared virtual ones (AMD EPYC, Linux 7.3), 2 ms apart. Processors differ by up to a factor of 2, and so does the time that the hypervisor steals. Agents had `--real-time`.

| link; bytes in a packet | connections | small p50 / p99 | mean CCT, ms | a typical machine in the burst: packets a second each way; busy cores; of those the tunnel's |
| --- | --- | --- | --- | --- |
| 100 Mbps; 9,000 | in place | 3.5 / 50.3 | 1,597 | 14,800; 2.1; 1.0 |
| 50 Mbps; 4,500 | in place | 2.9 / 18.3 | 1,320 | 14,400; 2.2; 1.1 |
| 25 Mbps; 3,000 | in place | 3.0 / 18.2 | 1,337 | 13,100; 2.1; 1.1 |
| **50 Mbps; 9,000** | in place | 2.7 / 15.1 | 1,279 | 10,800; 1.9; 1.0 |
| | plain TCP | 10.9 / 215 | 2,138 | 5,100; 1.0; 0.7 |

We took the last, which has the fewest packets. **Our guess that a lower rate would unload the machines was wrong.** A quarter of the bytes saved an eighth of the packets.
Half of all packets are the scheduler's own: signals, messages between agents, and the acknowledgements of those. They follow the flows, and not the bytes.

Three more runs at that rate had `1be289af`. The first had a small p99 of 28.0, while two machines lost 30% of their time. With `--fetch` it was 165, and `progress` broke once at 1.001 s, on a machine that lost 47%.
In the third the leader's machine was destroyed at 13 s, and 8 hosts were cut off from 20 to 30 s. Every coflow finished, and all nine promises held.

## 160 hosts on one machine

They were to pass first, with a failover, and **they did not.** They need about 40 cores in the burst. `progress` broke in all four runs, by 3 to 20 s, and one coflow of one run failed for a reason that was not kept.
We went on all the same, since only more machines can give them their cores. With 32 hosts on four or five full cores, every coflow finished in four runs, and `progress` broke in each.

## Four hosts on each of 63 machines

**Every run failed.** This is T360 at a quarter of its size, and with no hot driver. [The bug's entry](../bugs/in-place/signals-kept-the-network-full.md) has the causes.
From the third row on, 48 hosts played the same load beside it, on twelve other machines. `--slower` slows links, arrivals and producers alike, so the load stays the same.

| build | speed | connections | 252 hosts: unfinished | small p50 | packets a second that a typical machine offered in the burst | 48 hosts: small p99 |
| --- | --- | --- | --- | --- | --- | --- |
| `bfa50db3` | 50 Mbps | in place | 2,541 of 5,018 | 18,571 | 20,400 | |
| the same, with its agents still flooding | | plain TCP | 107 | 18.2 | 6,300 | |
| dials back off | | in place | 2,388 | 9,103 | 20,200 | 23.0 |
| | | plain TCP | 80 after 160 s; p99 962 | 12.3 | 6,300 | 235 |
| | 2 times slower | in place | 2,216 | 2,357 | about 15,000 | 152; `progress` 1.6 s |
| pings back off too | 50 Mbps | in place | 676 | 1,733 | about 20,000 | 11,047; 4 unfinished |
| | 5 times slower, 12 s long | in place | 53 of 2,009 | 5.1 | 8,000 | 4.6 |

A machine's tunnel carried about 14,000. But at any moment a few machines lost 50 to 70% of their time to the hypervisor, and which ones changed from run to run. Those carried about 5,000.
A wide coflow needs every machine, so the worst one decides, and a larger cluster has a worse one. The same befell 48 hosts twice.

Each run in place broke `exactly_once`, by flows that failed with no fault, and `port_capacity`. No wrong byte was seen. `complete_after_ack` was void, since two to four hosts left no record.
We take that for the script's doing: `timeout` signals a child twice. It now signals once. The audit also called `registration_durable` broken nine times. Each was a cancelled coflow with a flow on one of those hosts, whose cancel it could not see.

**So we did not start 1,000 hosts.** They would need four on each machine, since the provider's paths are slow to wake beyond 256 machines.

## One host on each of 250 machines

These had 2 cores each. The load is `peak --seed 11 --length 12s --slower 5` at scale 250, so links carry 20 Mbps, the burst is from 24 to 30 s, and a slowdown's unit is 16 ms.
That unit makes a round trip count five times less than at full speed, so do not set these slowdowns beside those above. Each row is one run.

```text
SLOWER=5 LENGTH=12s SEED=11 MTU=9000 WORKLOADS=peak tools/fleet prepare lab COORDINATORS MACHINES 1 shaped
AGENT_FLAGS=--real-time lab/fleet start lab MACHINE
FLAGS='--headroom 0.03 --patience 2m' lab/fleet play lab MACHINE peak.in-place.1 peak.tcp.1
```

| hosts | build, with both fixes | TCP's least time-out | connections | unfinished | small p50 / p99 | mean CCT, ms | promises |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 48 | `0291d5f6` | 5 ms | in place | 0 of 386 | 1.43 / 5.13 | 4,735 | held |
| 250 | | | in place | 0 of 1,993 | 1.75 / 28.6 | 3,815 | **`progress` 1.97 s, `port_capacity` 1.23** |
| | | | plain TCP | 104 | 4.97 / 447 | | |
| | `22114e8b` | 200 ms | **in place** | 0 | **1.63 / 11.5** | 3,425 | held |
| | | | in place, with faults | 0 | 1.68 / 17.5 away from the rack; 350 in all | 4,280 | **`progress` 1.36 s, once** |
| | | | plain TCP, stopped at 305 s | 88 | 4.96 / 158 | | |

**The time-out of 5 ms was our mistake.** One packet holds these links for 3.6 ms, so TCP repeated 382,000 segments, three quarters of them needlessly, where a gate leaves 3% of room. With the kernel's own 200 ms it repeated 23,000.
The build changed too, so that is the likely cause of the two breaches, and not a proven one. Plain TCP left coflows unfinished with either. The script's default is now 200 ms.

**The faults.** The leader's machine was destroyed in the burst, at 27.2 s by the followers' logs, and one of them led 0.2 s later. No registration took over 31 ms, and counts rolled back by 0.35 s.
Then 40 hosts were cut from all others and from the coordinators. The provider took 3 s for each change, so the audit excused 40.1 to 53.0 s. All nine promises were checked, and eight held.
The one stall began at 51.3 s, as the cut was healing, between two hosts inside the rack. We did not trace it (T361).

## Where the time goes

This is the run in bold. **It took 267 s, and the limit is 235 s.** A limit has every link carry bytes as soon as they are due, and nothing else take time. The full size is 2,000 hosts of 25 Gbps; 250 are the most that these machines carried.

| finished | after | limit | times the limit |
| --- | --- | --- | --- |
| half of the hosts | 81.9 s | 59.3 s | 1.38 |
| 90% | 182 s | 114 s | 1.59 |
| all | 267 s | 235 s | 1.13 |
| the run | 267 s | 235 s | 1.13 |

| ms: typical / slowest 1% | 1650 small | 338 medium | 5 large |
| --- | --- | --- | --- |
| whole | 106 / 1057 | 8778 / 26142 | 195148 / 195148 |
| limit | 61.0 / 56.2 | 2813 / 2332 | 85897 / 79489 |
| generator late | 0.16 / 0.18 | 0.17 / 0.19 | 0.16 / 0.12 |
| register | 1.11 / 2.54 | 1.24 / 1.65 | 1.72 / 1.07 |
| open | 10.0 / 66.2 | 27.5 / 31.1 | 36.6 / 27.0 |
| bytes | 79.2 / 973 | 8756 / 26098 | 195108 / 195108 |
| – behind others at the last receiver | 6.46 / 507 | 3692 / 10649 | 40982 / 28117 |
| – for senders, credit or TCP | 0.85 / 410 | 1126 / 13117 | 20477 / 87501 |
| receivers' word | 1.71 / 2.18 | 1.97 / 2.80 | 4.19 / 4.48 |
| seal to complete | 6.19 / 13.0 | 8.03 / 7.52 | 8.50 / 6.86 |

| ports, up to the 90% | of their time | cores | of their time |
| --- | --- | --- | --- |
| sending | 22.1% | busy | 16.6% |
| – while other coflows queued | 14.4% | – agents / jobs / coordinators | 3.6% / 1.9% / 0.0% |
| waiting for senders, credit or TCP | 25.7% | – in the kernel, for any | 11.4% |
| waiting for producers | 0.2% | – stolen | 1.8% |
| waiting for the coordinator | 0.0% | on disk | 0.1% |
| idle | 51.9% | agents / jobs waiting for one | 1.4% / 1.4% |

| the last hosts | after | limit | denied a core | why |
| --- | --- | --- | --- | --- |
| 36 | 267 s | 235 s | 27.6 s | more work |
| 43 | 248 s | 210 s | 56.1 s | more work |
| 147 | 238 s | 203 s | 22.3 s | more work |
| 86 | 229 s | 191 s | 43.7 s | more work |
| 68 | 219 s | 188 s | 19.7 s | more work |

**The run's long tail, 85 s, is more work:** the last host needs 235 s for its own bytes. Of the last tenth, 14 had more work and 11 waited for others. Up to the 90% the machines mostly wait, since half of the ports have nothing to send.

**The small shuffles' tail is waiting too.** The typical one takes 1.7 times its limit: 1 ms to register, 10 to open, 2 for the word and 6 for the seal, of which 2 ms are each round trip.
The slowest 1% spend nine tenths of their time on bytes, half behind others at their receiver, and nearly half for a sender, credit or TCP. Their machines were under half busy, and lost no time to the hypervisor. The coordinator has no part in it.

**The p99 is 2.2 times that of 48 hosts, and the target of 1.3 is missed.** That baseline had the other build and time-out, and only 317 small coflows. The simulator, with round trips of 2 ms, is flat at full speed: 6.7 on 48 hosts and 6.8 on 252.
It is 0.07 of plain TCP's, which meets the target of a tenth. But TCP did not finish, and its queues held only a few packets of this size.

## What stands in the way

- **Packets.** A burst takes 3.4 times those of plain TCP on the same machines: 2,100 a second against 620 with one host on each. At 48 hosts it was twice. With four on each, one in twelve carried a full segment. The agents' links took 37%, and signals about a quarter.
- **The leader.** It passed 8,000 packets a second each way for 250 hosts at a fifth of the speed, and 17,500 at full speed, four times our estimate. On 1,000 hosts it would pass the 38,000 at which the last leader was deposed.
- **Waits for senders and credit,** which we did not trace on these machines.

## What we got wrong

- Our arithmetic left out the scheduler's own packets, and 48 hosts hid them. At 250 a machine has twice the flows, as our own table said.
- We blamed dials on the evidence of counters that cannot see signals. Sample the wire first.
- We kept a cluster of 348 cores for about three minutes while we wrote the second fix, and the last one for two while tests ran.

**Not run:** 1,000 hosts, any repeat at 250, `--fetch` beyond 48 hosts, the old load with `--drivers 1`, and clients that share no code with the benchmark. The four clusters took 516 core-hours.
