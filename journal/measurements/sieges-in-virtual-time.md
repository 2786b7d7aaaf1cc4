# Sieges in virtual time

2027-01-05

## The problem

The hardest tests of `progress` and `tenant_share` were the black-box audit's 40 sieges and its strains. Each needs real processes and a minute and a half, and some need
real-time priority, so none ran in CI. A change to the scheduler could break them unnoticed, and a redesign could not be tried against them.

## The decision

A workload file cannot express them: their jobs are closed loops, and their readers rest, sip and give up. We could have grown the file's format, but users write that, and
would have had to read about sipping. So the simulator has three small things instead: a `habit` for the applications of one flow, an `impairment` for a host's paths,
and stops of an agent. Scripts in its tests drive those, with the audit's names, sizes and timing. All of them together take about 80 s of one core.

What differs from the real ones: restarts are nearly instant, the flood and the races at the registry are left out, and a flow is owed its share after
10 ms and two round trips, as promised, where the black-box audit allows 30 ms.

## Can they fail?

We broke the scheduler in three ways, and counted the simulated sieges and slow hosts that failed.

| the break | failures |
| --- | --- |
| a coflow that is about to stall is not served first | 64 |
| a reader is never taken to be resting | 9, all with resting or sipping readers |
| the slice accrues at 0.9 of its rate, not 1.2 | 6 |

Unbroken, the longest stalls were 0.82 to 0.95 s on paths of 300 ms, much as on real processes.

## What the copy found

One siege failed in the simulator and passed on real processes. `latecomers` is meant to open eight flows every 300 ms that nobody reads. We first suspected the model.
But the real run's log counted only 17 such flows: each reader held its place until the load stopped, and there were 17 places. With flows that really keep coming, the
victim fell 9.9, 1.7 and 0.02 s of its share short on three seeds. Both versions are now sieges, and the endless one is `latecomers-always`.

## Threads that sleep

The simulator's threads used to spin between windows, and several runs on one machine then fought each other. They now sleep. Waking one is dear,
so a window gets one more thread for each 200 nodes that had work in the last; 50 and 100 were slower. Seconds for 2 s of `peak` on 400 hosts, on a machine with about two runnable threads to a core:

| | spinning | waking all for each window | one thread |
| --- | --- | --- | --- |
| six runs side by side on eight cores | 87 | 15.5 | |
| one run on four threads | 5.2 | 10.6 and 13.5 | 7.4 and 8.4 |

Waking by the work brought the lone run to 8.2 s. So a lone run has lost its gain from threads at this size, and at 1,200 hosts too on that machine (16 s, against 17 on one thread
and 8.6 spinning). We had no quiet machine to measure on. Polling briefly before sleeping cost up to twice the processor, and won back little.
