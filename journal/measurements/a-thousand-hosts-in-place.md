# A thousand hosts in place

2027-01-08

Status: current

## The question

Does the small p99 slowdown of `peak` stay flat from 50 hosts to 1,000, in place, and through the loss of the leader's machine? The aim is at most 1.3 times the figure of 50 hosts, and at most 12.
By streams, release 0.2.0 [went from 11 to 31](a-thousand-real-hosts.md). Plain TCP has never run beside it on the same links.

One machine of 32 cores carries about 100 hosts at this load, so it cannot say. Nor can it say whether its own [erratic tail in place](targets-of-the-kernel-path.md) comes from the hosts' sharing one kernel.

Fifteen machines can answer the second question, and whether today's kernel path keeps the promises through power loss, partitions, loss and reordering. The first needs 253, with four hosts on each of 250. We start those only if the fifteen have worked.

## The answer

**No. On 1,000 hosts in place, both runs collapsed in the burst,** and plain TCP did not finish either. The test bed was overloaded, so we cannot say what the scheduler would do on machines that can carry the load.
On 48 hosts the small p99 was 23 to 29 with a machine for each, against plain TCP's 133 to 234. The aim of 12 is missed there too.

Faults found two bugs that one machine had hidden. Both are mended, and the promises then held.

## The test bed

All figures are real. Hosts ran on shared virtual machines of 4 cores with Linux 7.3, and a round trip of 1 to 3 ms. All packets pass the provider's tunnel in user space, and processors differ by up to a factor of 2.
`tools/fleet` gave each host a namespace and a link of 100 Mbps, with packets of 9,000 bytes on a VXLAN. Both systems used CUBIC and pooled connections. Agents had `nice -10`, and no real-time priority.

```text
MTU=9000 SEED=11 tools/fleet prepare lab COORDINATORS MACHINES 4 shaped
FLAGS='--headroom 0.03' lab/fleet play lab MACHINE peak.in-place.1 peak.tcp.1
```

## 48 hosts

In place and plain TCP ran in turn. Every coflow finished, and no promise broke.

| commit | hosts on a machine | connections | small p99 slowdown | mean CCT, ms | makespan, s |
| --- | --- | --- | --- | --- | --- |
| `d4da3d96` | 1 | in place | 29.1; 25.1; 22.5 | 1,124; 1,127; 1,102 | 86.2; 86.5; 86.8 |
| | | plain TCP | 234; 208; 133 | 1,991; 2,008; 1,939 | 79.2; 79.3; 79.2 |
| | 4 | in place | 73.0; 71.9; 46.3 | 1,231; 1,442; 1,211 | 86.8; 87.5; 86.7 |
| | | plain TCP | 130; 175; 183 | 1,953; 1,978; 1,968 | 79.4; 79.6; 79.5 |
| `82a636e0` | 4 | in place | 23.8; 49.7; 50.9 | 1,150; 1,380; 1,294 | 88.5; 91.0; 90.3 |
| | | plain TCP | 153; 244; 182 | 1,963; 2,045; 2,082 | 81.3; 80.8; 85.3 |
| | | streams | 40.5 | 1,740 | 92.7 |
| | | in place, `--real-time` | 62.4 | 1,436 | 93.6 |
| | | in place, 25 Mbps and 1,500 bytes | 33.9; 32.4 | 1,238; 1,234 | 90.0; 89.9 |

With a machine for each host the tail is steady. With four it varies threefold, and the busiest machine is 90% busy in the burst. Hypervisors withheld 14 to 39% of the worst machine's time.
`port_capacity` held in all twelve runs in place: gates reached 1.049, and TCP sent at most 1.027 of an egress port. Without a common clock, nothing was summed by destination. The p99 of small registrations was at most 22 ms.

The slowest 2% of small shuffles are tiny ones, which need 3 to 6 ms. These are their mean milliseconds at `d4da3d96`. We did not trace the transfer further.

| hosts on a machine | registration | the ticket's way | transfer | last byte to `complete` |
| --- | --- | --- | --- | --- |
| 1 | 1; 3; 2 | 9; 7; 7 | 56; 121; 47 | 29; 29; 22 |
| 4 | 1; 1; 3 | 35; 64; 18 | 225; 281; 118 | 81; 102; 51 |

## 1,000 hosts

These runs had `d4da3d96`, four hosts on each of 250 machines, and coordinators of 8 cores.

| run | what happened |
| --- | --- |
| In place | 10,287 of 19,904 coflows did not finish. No byte was wrong, and `port_capacity`, `floor` and `no_silent_drop` held. **The audit found `complete_after_ack` broken** 2,000 times. The ten that it lists are failures with no recorded cause. `registration_durable`, `progress` and `tenant_share` were void. |
| Plain TCP | We stopped it after about 165 s, with 298 unfinished. The small p50 was 11.8, and the p95 1,591. |
| In place, with the coflows dealt out to 250 tenants | The leader was deposed at 15 s, with no injected fault. At 17 s, 5,768 coflows were active. Host 0 gave up with 44 of its 80 unfinished. We stopped its audit after ten minutes, so it has no verdict. |
| Plain TCP, likewise | It never began, because 20 hosts did not join. The provider lost two machines. |

In the first run one host drove 4,793 coflows, since a tenant has one driver. Its machine was saturated from the burst on. Its load generator repeats unanswered datagrams twice a second, and sent 5.4 million in the first two runs.
That host also keeps the run's time, and a generator that has not heard it for 30 s leaves and closes its sockets. We guess that this caused the failures, which began at 33 s. They would then be rightful, but we have not shown that.
Another machine lost 46% of its time to the hypervisor, and its paths to six others.

So we replaced that machine and spread the drivers, and the run collapsed all the same. The leader's machine then passed 30,000 to 38,000 packets a second each way, and lost about one of its eight cores to the hypervisor.
We suspect that its tunnel was full. The scheduler's own part in either collapse is not traced (T360).

**Not run:** three repeats, streams on 1,000 hosts, 250 hosts, and the destruction of the leader's machine.

## Faults

Two runs of `peak --length 90s` in place had 48 hosts on twelve machines, ports of 25 Mbps, packets of 1,500 bytes and `c154ab9c`. Every coflow finished.

| faults | result |
| --- | --- |
| Power loss on the leader in the burst, and on all coordinators. All hosts cut from them for 15 s. | All nine promises were checked, and held. The longest stall was 0.53 s, and counts rolled back by 0.07 s. |
| Loss of 1% and 5%. Reordering of 10%, with duplicates. Two halves apart for 10 s, and a machine cut one way for 6 s. | The seven that could be checked held. Outside the times of loss and cuts, the longest stall was 0.81 s. |

Those runs never close a connection. [The independent clients](in-place-on-separate-machines.md#faults) do, so we ran them on six hosts with `--real-time`: power loss on two hosts and on all coordinators, loss of 5%, reordering, and both partitions.
The first run found that [the agent could destroy a server's listener](../bugs/in-place/a-reset-hit-the-listener.md), and that [some closes went unseen](../bugs/in-place/a-close-was-not-traced.md). Two more runs each showed that the second fix was too narrow.

The fourth had `b79f4003`, 2,201 coflows and 7,143 flows. No byte was wrong, no `complete` came early, every registration was listed afterwards, and no coflow was abandoned.
The longest stall was 0.62 s, grants reached 1.048 of a port, and 0.498 at the floor.

## What we got wrong

- We went from 48 hosts straight to 1,000. A driver's load grows with the cluster, which arithmetic or a run on 250 hosts would have shown.
- Four hosts already filled a machine on 48 hosts. Try one to a machine next, and first let the generators back off, and wait longer for a silent host 0.
- We held the large cluster for 30 minutes, where 25 were planned, and it stood idle for the last ten. It took 567 of the 659 core-hours.
