# A planner that does less, on more threads

2027-01-04, with additions on 2027-01-05

Status: current

[The first round](../measurements/the-leaders-bottleneck.md) left a leader that took 4.7 cores at 2,000 hosts, with a staleness p99 of about
55 ms, and that fell seconds behind at 10,000. Figures here are from `shufflefair bench control` (emulated), single runs on a
quiet machine unless they say "shared". docs/performance.md has the repeated ones.

A profile at 2,000 hosts (shared) gave 24% to writing leases, 17% to reading reports, 14% to the planner and 12% to Go's
scheduler. The planner was the smallest part, but the only one that could not use a second core.

## First, what need not be done

- **Leases repeated about 40 coflows that had not changed.** An agent already left alone a coflow that a lease did not name,
  and already asked for everything after a missed lease. So a lease now names what has changed, with no new protocol. It also
  names every coflow that has a rate, which are few, so that the check that rates fit the port still needs only the lease.
  The agent keeps the terms, since they may come before the coflow's ticket or in a lease that is already over.
- **Every report carried every count that had grown.** A gate reports when its own count crosses a threshold, so the
  rest can wait for the heartbeat, and under a long gap for 300 ms. Aalo's score is a sum that no gate can see, so under
  that policy they do not wait.
- **Every flow was acknowledged twice.** [A sender now waits](the-final-count.md), and mostly says nothing.
- **A coflow's completion went at once to each sender** that had yet to report its last flow, in a lease of its own. That
  report is on its way, and its answer serves.

## Then, threads

We weighed four ways to divide the planner.

| | against it |
| --- | --- |
| whole planners, each with some of the coflows | each would keep every host, and a lease would be pieced together from all |
| by host, with a lock on each coflow | the least delay, but a core full of locks, whose results depend on the threads |
| by host, sending differences to one thread for the coflows | by our estimate that thread is full in the burst at 10,000 hosts |
| **turns**: coflows in eight books, hosts at eight desks | every turn waits for its slowest thread |

We took turns. Desks deal reports' rows out to books, books leave notices for hosts, and desks make leases of them. No two
parts write the same memory in a turn, so the core has no lock and starts no goroutine: its shell passes in a function that
runs eight calls, and the simulator passes none. A test compares the leases byte for byte, with threads and without. A turn
uses a thread for each 768 rows, so a small cluster never wakes one.

A use, which is a coflow on a host, used to belong to its host, and now lies in an array of its coflow's. Ending, checkpointing
and planning rates thus read memory in order. The price is that finding a host's uses takes a look at every coflow, so those of
restarted agents are swept away together, with the next rates. We first hashed the uses themselves, to save a wait for memory.
At 150 bytes each, every collision cost one instead, so a small table of indices now leads to them.

## The main job pays for patience

A change used to wait 5 ms for its report, or until 20 ms after the last one. Waiting the whole 20 ms has the same worst case,
and took messages from 62,000 to 50,000 a second. Letting news of lower queues and of factors wait for the host's next report took
leases from 64,000 to 55,000. On six seeds neither seemed to cost anything, since one seed's p99 moves by 0.07 with any change.
Sixteen showed that they do (simulated, `peak`, 100 hosts, means over the seeds):

| | small p99 slowdown | mean CCT, ms |
| --- | --- | --- |
| before this work | 3.020 | 746.6 |
| patient reports and patient news | 3.056 | 749.4 |
| patient reports alone | 3.045 | 749.1 |
| patient news alone | 3.031 | 748.3 |
| neither | 3.031 | 745.9 |

They also took the `ncdrf` baseline's p99 from 26 to 33, which would have flattered us. So both begin only at 800 hosts,
where the leader needs them, and cost about 1% there.

## Is the load still honest?

For each host and second, on `peak` with 200 hosts, and in brackets with the economies of a large cluster forced on:

| | reports | their rows | acknowledgements | leases |
| --- | --- | --- | --- | --- |
| the production core, in `sim` | 21.9 (18.2) | 60 (57) | 17.3 (17.4) | 30.0 (20.8) |
| synthetic agents, with 300 coflows | 26.1 (21.9) | 248 (242) | 17.6 (17.7) | 32.7 (24.7) |

The synthetic ones have four times the rows because they hold four times the coflows that `peak` has on average. They now play
their scripts at each report and not at each event, which the leader cannot tell, and every event still counts from when it
was due. The coordinators get the priority that their systemd unit gives them.

## Wrong guesses

- **That a busy planner is overloaded.** With threads it is busy all the time and still keeps up, since a longer queue makes
  turns wide enough to spread. It asked for a gap of 32 ms in every burst at 2,000 hosts, and that was the p99 of 46 ms. Overload
  now means that the backlog has not been empty for 300 ms. One review was too few: a garbage collection would widen the gap
  for most of a second, and a gap beyond 100 ms misses the target by itself.
- **That folding waiting reports still helped.** It saved mostly repeated counts, which are gone, and it ran under the one lock
  that all readers share. We removed it.
- **That a pool of reports makes no garbage.** Each grew to the largest size, and once the backlog outgrew the pool they
  were a third of all allocation, just when the leader could least afford a collection. Rows now lie in shared arrays.
- **That spacing answers is free.** It counted from the last lease of any kind, so an answer could wait half a gap behind a lease that
  answered nothing: 18 + 9 ms at 2,000 hosts. It now counts from the last answer.
- **That readers' naps were dear because they go through the runtime.** A raw `nanosleep` gave 3.03 and 3.19 cores against
  3.36 and 3.20 (shared), with as many context switches, and was dropped. Readers do nap for longer when there are more of them.
- **That shared arrays cured that.** Readers first filled them under the backlog's lock. During collections the planner was then idle for half
  of the time while reports grew 500 ms old (shared), presumably behind a reader that was helping the collector. Each now fills its own.
- **That a gap of 50 ms would bring 10,000 hosts under a p99 of 100.** In three pairs of runs against 60 ms, on a machine short of cores,
  it gave 1,329, 1,621 and 317 ms against 501, 1,026 and 901, and twice lost leases. Such runs prove little, but we kept the lighter load.

`GOGC=300` for the leader of 4,000 hosts or more rests on little. On the shared machine, while it was nearly quiet, 10,000 hosts without a
failover had a staleness p99 of 293 ms without it, and 91, 129 and 101 with it. On the machine of docs/performance.md, an earlier build without it had
199 and 193 ms, and the last one 696, 265 and 175: no gain there, for twice the memory.

## Why followers do not relay

What is left of this path at 2,000 hosts is about 1.9 cores, of which the planner is 0.5 and most of the rest is the kernel:
a write to a socket takes 11 µs here, the loopback's receiving side included. Calls and the log take the other 1.3.

By that profile, followers that held the agents' connections and passed messages on in bulk would leave the leader about 2.2
cores, and 2.5 if they passed on only leases. Both still miss the target of 2, and neither saves any work: every member must be
sized to lead. A completing acknowledgement would take another hop, and a paused follower, which now costs nothing, would
hold up half of the hosts. We did not build it. These are estimates, and it is the next step where a leader's cores are the limit.

## Saving counts sooner

At 10,000 hosts one run of three had saved counts 1.1 s old, which is more than a failover may roll back. Halving the period of checkpoints for every cluster would have put twice the entries in front of
registrations where there is no need. So only a leader that asks for a long gap saves two books at a time. That took the age's p99 from 618 ms to about 440, and made registrations slower in the burst
([the runs](../measurements/measurements.md#the-coordinator)). It is slack and no guarantee. Refusing new coflows while counts are old would be one, and is not built.
