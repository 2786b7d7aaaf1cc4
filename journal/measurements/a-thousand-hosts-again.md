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
