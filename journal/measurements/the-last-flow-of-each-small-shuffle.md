# The last flow of each small shuffle

2027-01-10

**No rule holds small shuffles any longer on a quiet machine. What is left is a dozen wake-ups and a flat profile.** `habits` is at the ideal blind order, and its target lies below that.

[A patch](the-last-flow-of-each-small-shuffle.patch) stamps each event in the jobs and agents, and has a script that follows each coflow's last flow. Tracing takes about 2% of the processor time. It applies to this entry's commit.

## Where the time goes

These are ms from one event to the next, on 16 hosts of 1 Gbps and 32 cores, for shuffles of up to 300 MB. Each cell is the mean of the middle half, and then of the slowest 5%. Each column is one run.

| until | `peak`, 40 s, quiet | `peak`, 60 s, 6% stolen | `crowded`, 12 s, quiet | `crowded` with fetches, 22 s, quiet | the least |
| --- | --- | --- | --- | --- | --- |
| the job has its ticket | 1.0; 1.6 | 1.5; 4.4 | 1.6; 3.2 | 1.9; 6.3 | 0.1: a signature |
| its task has it | 0.2; 0.4 | 0.4; 1.5 | 0.5; 2.3 | 0.5; 2.3 | 0.05 |
| its agent has made the claim | 0.6; 1.5 | 0.9; 2.5 | 1.8; 3.5 | 2.0; 8.8 | 0.1: a signature's check |
| the task has the answer | 0.5; 1.2 | 0.8; 2.3 | 1.1; 2.6 | 1.2; 8.9 | 0 |
| the other agent has the claim | 0.2; 0.6 | 0.6; 1.9 | 2.0; 3.9 | 1.9; 2.2 | 0.05 |
| the server has the request | | | | 2.6; 6.7 | 0.1 |
| the first byte leaves | 0.4; 0.5 | 0.5; 1.2 | 1.5; 5.9 | 2.8; 5.4 | 0.05 |
| the last is read | 2.2; 3.7 | 2.1; 9.6 | 2.3; 5.7 | 2.6; 7.0 | 2 to 3: the bytes |
| complete | 2.2; 3.3 | 3.0; 9.8 | 3.3; 4.1 | 3.6; 5.1 | 0.6: two syncs |
| **small p99 slowdown** | **3.5** | 9.6 | **9.8** | **15.9** | |

`peak`'s largest flows were cut short in its first column, to save time. So the manual's 6 to 9 on `peak` was the machine: stolen time stretches every step alike, and the commit most.
Five of the six slowest fetches were among the run's first coflows, whose claims wait for the other host and took 40 to 55 ms. We did not trace that further.

## What stands in the way

A lone shuffle of six flows among three hosts took 33 ms of processor time on four slow cores. The agents had 13.9 of those, in µs:

| prompts and looks at sockets | writing to peers | reading from them | claims and releases, without those calls | taking up peers' flows | orders, tickets and answers | the cores' steps | Go's scheduler and collector | the home |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1,800 | 1,100 | 1,300 | 1,100 | 1,200 | 1,200 | 1,500 | 1,600 | 750 |

No function has over a tenth. All JSON together has about 8%. Each host works through its own claims and then its peers' on one thread, so a wide shuffle's opening is that sum, and an earlier answer or credit only moves the wait.
A quiet network shows the same: 6.5 ms to the last byte of 50 KB, where plain TCP takes 1.05. That misses the target of 1 ms more.

Halving this takes a claim that is one flow and not two, with one message each way. It has 5.7 messages now.

| not built | why |
| --- | --- |
| One trip to the home, and not two | It would save about 0.5 ms, and only for Go. A job that has given up could then find a coflow later, if the agent also crashed. |
| A job that does not wait for its claim's answer | The other agent has the claim later than that in every column, and must have it for any credit. |
| Releases and confirmations that wait 2 ms for company | Messages carry the stamps from which round trips are timed, so the core itself would have to hold them. |
| One sync for a commit | It changes what a damaged disk shows. |
| Kernels that pair when a connection opens | A new connection cost about 0.7 ms more than a pooled one. LB1 stays open. |

Built and dropped: a request that fits a packet need not wait for the token bucket. In three pairs of runs it reached its server after 0.5; 0.4; 0.5 ms, against 0.9; 0.6; 0.4. It was one condition in `Gate.OpensAt`.

## When agents are late

With 15% of the time stolen, `crowded`'s small p99 was 1,360, and flows of 30 to 150 KB took 3 to 7 s. We suspected the allowance, and were wrong.
We staged it with a spinner on each core, and logged each decision of one ingress gate. Its agent gave about one frame in each step, and stepped every 10 to 100 ms. So the port carried less than its slice.
For 4 s every grant went to overdue bytes and probes, which rightly go before the top queues. Their rank also barred the kernel from granting. So this is a matter of throughput, and no change of the order can mend it without breaking `tenant_share`.
Letting the top queues earn a part of the overdue bytes, as probes do, would move that promise's limit up by the same part on every slow host. It was not built.

The same staging, with 5 hosts on four cores and a sixth of each stolen, then compared the agent's own matching with the kernel's clock, in turn. The machine was quieter by then, and neither collapsed.

| | mean CCT, ms | small p50 | small p99 |
| --- | --- | --- | --- |
| the agent matches | 1,150; 910; 994 | 22; 18; 16 | 73; 76; 61 |
| the clock matches (`a83d6a37`, with the changes of this entry) | 678; 807; 751 | 35; 44; 49 | 168; 221; 170 |

So the clock keeps the bulk moving, and that takes the cores from the small shuffles' claims, or so we suppose.

## `habits`

Cells are small p99 / mean CCT in ms, on the manual's three files. The fluid model pays for nothing, and has the 97% of each link that the agents are told of.

| | seed 7101 | 7102 | 7103 |
| --- | --- | --- | --- |
| fair sharing, fluid | 36 / 488 | 30 / 443 | 41 / 555 |
| true sizes (SEBF), fluid | 26 / 228 | 24 / 211 | 32 / 239 |
| our order, fluid, with every flow wholly in sight | 22 / 268 | 18 / 235 | 23 / 268 |
| our order, fluid, with a socket's 4 MB in sight | 28 / 326 | 22 / 296 | 29 / 328 |
| the same, promoting a coflow once its slowdown passes 8 | 29 / 336 | 22 / 307 | 34 / 387 |
| simulated in place, with 25 MB in sight | 31 / 317 | not run | 38 / 351 |
| real, as in the manual | 33 / 352 | 22 / 301 | 53 / 372 |

So an ideal blind order misses the target of 20 too. Ageing does not help in any of six settings, because the slowest shuffles are a backlog that it only shuffles.
The third file is so full that 3% of capacity is worth a third of the mean: the simulator has 36 / 343 on whole links and 63 / 452 on 97%, with 4 MB in sight. Without the allowance that is 52 / 436, and with 25 MB in sight the allowance makes no difference.

**PW1 is not the allowance.** On the second file the slowest tenant has a mean slowdown of 13.5, against 11.9 under fair sharing, and the fastest 4.7. On that file the allowance changes nothing at all.
The tenant with the largest shuffles simply waits for the others. True sizes would give it 7.6, against 9.9 under fair sharing in the same fluid model.

**Windows.** A sender that commits 1.5 ms and waits 1 ms for credit gained 1 to 8% of the mean in the simulator, and 2 to 4% in three real runs of four. Once the kernel's clock had come to ask for credit, the same change cost 12 to 37%. So it is not in.

## A flood is judged by its queue

Eight waiting coflows in any top queues sent all of their tenant's behind every other tenant's, its tiniest too. In this simulated case one tenant starts 16 stages of 400 MB every 2 s, and has queries of 10 MB, beside a neighbour's shuffles of 400 MB.

| coflows in queues above the backlog | its queries: mean / p99 slowdown | a neighbour's small ones under `heavy-flood` | under `light-flood` | under `chopped` |
| --- | --- | --- | --- | --- |
| go behind the top queues, as before | 2.5 / 21.1 | 2.1 / 4.5 | 2.1 / 4.5 | 1.9 / 4.1 |
| keep their queues | 1.7 / 2.8 | 2.8 / 8.4 | 2.7 / 6.7 | 2.3 / 6.9 |
| **go first in the last top queue** | 1.9 / 8.8 | 2.2 / 4.7 | 2.2 / 5.0 | 2.0 / 4.5 |

The second rule lets each new coflow of a flood pass its neighbours on its way down. Under the third no attacker's mean slowdown fell by over 1%, in those three or in `greedy` and `siege`. Each is one run on 8 hosts.
