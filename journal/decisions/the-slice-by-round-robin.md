# The slice by deficit round robin, and what slow hosts taught it

2027-01-05

Status: current

All figures are simulated unless they say otherwise. This replaces [the debt](the-slice-as-a-debt.md), [its patches](paying-by-tenant.md), [the brake](the-brake.md), [bundles](gathering-messages.md) and
[the signal](who-is-at-fault.md#a-pause-announces-itself).

## The problem

Twenty-one mechanisms decided the next byte, and ten of them mended others. The gate worked out what an ideal server would have given, so it had to be right about who was backlogged and why a peer was slow.

## What replaced them

Each port reserves bytes for flows in turn, and bytes that both ports have reserved go first. Only the receiver probes. [The scheduling page](../../docs/scheduling.md) has the mechanism.
The first version passed 36 of the 40 sieges. What follows is what it had wrong, in the order in which we learnt it.

**Three grades of health stayed.** We wanted none: a flow that does not use its turn loses it. But a half-alive peer uses its turns, and the promise leaves it out. Two grades fail on a noisy machine,
where every host is in the lower one together with the really faulty. It is now one loop over grades, where there were three crowds with their own rules.

**A reader that has not been seen to read counts as faulty.** That mended the one open breach, in which flows that were never read cost their tenant 10 s of its share.

**Advertised shares came back.** Without them a port whose tenant is limited by the other end is always behind. We added them in the belief that this was why slow hosts drowned, and it was not (p99 227 before, 198 after).
We kept them, since they also give the operator's figures of entitlement. They are an upper bound that is raised when it is passed, so they need no backdating.

**The real cause was a leak of rank.** An overdue flow asked for a whole urgent window, of which only a frame was reserved, and the rest left as bulk. Now a flow asks only as far as its rank holds.
`peak` on 100 hosts at `--slow-hosts 0.5` went from a p99 of 198 to 90, and is now between 50 and 90, against 33 for the old core. **That tail is worse than it was.** The promises hold there.

## Slow hosts, without a brake

We tried three controls on that workload, before finding the leak, so only their order counts:

| | small p99 / mean CCT in ms |
| --- | --- |
| **windows that shrink by the median queue** | 237 / 1,989 |
| a rate that falls with the queue, on asks and frames | 469 / 3,079 |
| both | 370 / 2,667 |

A rate holds funded frames back, and their credit then goes back, which costs a slow host more packets.

**A flood of 2,000 coflows at a host that carries 0.8 of its ports** took longest. It stalled for 1.0 to 1.2 s through some forty settings of the slice and the probes, including probes at fixed phases, which were worse.
The count of packets showed why: once the bucket was empty, each probe of 32 bytes woke the host by itself and left in its own packet. Probes now wait until a batch can go. The stall fell to 0.76 s, and nothing else had to change.

**Paying ahead has two traps.** A small deficit is paid ahead, to save messages. If that is much for the *tenant*, a window that begins just after it is short by as much: 1.1 to 1.5 s in the flood.
And a lead that was taken at a large share lasted for minutes when the share fell: 36 s short in `thousands` with a slice of 40%. Bounding the sum of a tenant's leads mended the second and broke the flood (21 s short).
What works is to bound each turn by the tenant's grace, and to forgive a lead at the time when it would have been earned.

## Outside traffic

A queue that an outside TCP stream keeps full looks just like a slow host. Learning it as the base RTT was enough in the simulator (14.0 to 5.4 s) and did nothing on kernel links, where CUBIC's queue swings from 13 to 30 ms.
So the agent reads its interface's counters. Emulated, 50 MB on 200 Mbps with 20 ms of queue, on a crowded machine, in seconds:

| the outside stream shares | old core | base RTT alone | with the counters | plain TCP |
| --- | --- | --- | --- | --- |
| the receiver's link | 18.2 | 17.0, 15.5 | 6.2, 7.0 | 4.8, 5.1, 6.6 |
| the sender's link | 8.1 | 10.4 | 5.3 | 4.0, 4.0 |

The gate still grants at the port's full rate, and the kernel shares the link. Pacing at what is left would keep our own queue shorter beside traffic that does not yield. It needs the link's true speed, and is not built.
The short memory of the base RTT has a price too: a queue of our own that stands for 3 s is taken for the path's. At `--slow-hosts 0.5`, p99 was 52 with a memory of 30 s and 65 with 1.5 s.

## Brief stops

The agent no longer hears `SIGCONT`. `nudge-agent` (30 ms of every 800, a fault) and `noisy-host` (20 ms of every 200, no fault) then differ only in their verdicts. Both now run twice, excused and not,
except at the floor with a slice of over 22%, where no scheduler can serve both verdicts and both count as noise.

## Size

`gate` and `host` have about 4,500 lines, against a target of 3,200. They had 4,630, and mending completion, retries and restarts added about 500 on the same day. Scheduling has a little over 50 constants, where it had about 90 and the target was 40.
We saw no further mechanism that could go without failing a siege.
