# A thousand hosts in place, again

2027-01-10

Status: current

## The question

Does the small p99 of `peak` in place stay flat from 48 hosts to 250 and 1,000, on separate kernels and a real network? Do all coflows finish and all promises hold when the leader's machine is destroyed in the burst, and a rack is cut off?
The target is at most 1.3 times the p99 of 48 hosts, and a tenth of plain TCP's. [The last attempt](a-thousand-hosts-in-place.md) collapsed, and nobody knows why (T360).

One machine of 32 cores carries about 160 hosts in place, on one kernel and with no network to lose. So it cannot say.
We use machines of 4 cores with four hosts each, and three coordinators of 8 cores: first 12 machines, then 63, and 250 only if those pass.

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
| The links had 10 ms of queue at both ends, and a time-out of 200 ms. | Both systems get the tuning of the runs on one machine: 50 ms at the host, and 5 ms. |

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

## Four hosts on each of 63 machines

The cluster [collapsed](../bugs/in-place/signals-kept-the-network-full.md).
