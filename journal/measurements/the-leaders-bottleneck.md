# Following the leader's bottleneck

2027-01-04, with additions on 2027-01-05

All figures are from `shufflefair bench control` (emulated: three real coordinators, synthetic agents) with 2,000 agents
and 3,000 coflows unless said otherwise. They are single runs on a machine that was shared and often full, so they show
direction only. [A second round](../decisions/books-and-desks.md) replaced the planner of items 2, 5 and 6, and the folding of item 8.

## Is the load honest?

The synthetic agents use the real agent's rules for when to report (`host.Pace`), but their flows finish on a script.
To check them we counted what the production core does in `sim`. On `peak` with 200 hosts it sends 22 reports and gets 31
leases a second for each host; the synthetic agents, with as many coflows, send 26 and get 34. Copying one more of the
real rules, that a small coflow's finished sends can wait, changed nothing, so the excess lies in the script.

`peak` has 3,000 active coflows only at the top of its burst, and a few hundred otherwise. The benchmark holds that many
*on average*, by adding long-lived ones of the burst's shapes, and plays the burst on top. That is harder than `peak`.

Twice the benchmark measured itself. All jobs at first shared one HTTP/2 connection, and Go's server scans every open
stream for each frame that it writes: with 3,000 waits, a tenth of the leader's time. Real jobs share no connection, so
now they use 63. And the load's own garbage collector showed up as staleness; the report now has a row for how late the
load itself ran.

## In order of discovery

**1. The first run collapsed**: staleness p99 2.6 s and tens of thousands of late leases, with the planner's lock held
all the time. A plan that took 5 ms or more was due again at once, readers got in with one small batch between plans,
and changes of order kept owing leases to hosts whose reports were still in the sockets. Now a slow plan is followed by
as long a rest.

**2. The planner waits for memory.** A heartbeat names about 40 coflows, and each cost a map look-up and three pointers
to follow, and three more for the lease. `BenchmarkHeartbeat` in `internal/sched/plan` times a report with its lease and its
part of the checkpoints:

| | 2,000 hosts | 10,000 hosts |
| --- | --- | --- |
| maps and pointers | 17.9 µs | 31.7 µs |
| a sorted array for each host, read ahead in one pass | 12.5 | 20.8 |
| a host's uses allocated in blocks | 9.1 | 13.6 |
| scoring only when counts have grown by 5% or reach a threshold | 7.1 | 13.4 |

We expected huge pages to halve what was left, and advised the kernel to use them for the whole heap. The planner's time
went from 8.03 to 7.98 s, so that was dropped. The guess is that the hypervisor's own pages are small.

**3. Encoding under the lock** was two thirds of a plan. The planner now copies a lease, and the writers encode it.

**4. Twice as many leases as reports.** Each change of a coflow's queue or factor went to all of its hosts within 5 ms.
We asked the simulator what that haste buys (`peak`, 100 hosts, seeds 1 and 2; small p99 slowdown / mean CCT in ms):

| reports at most every | a lease that answers none waits | seed 1 | seed 2 |
| --- | --- | --- | --- |
| 10 ms | no time | 3.19 / 708 | 3.06 / 749 |
| 10 ms | 50 ms after the host's last | 3.17 / 709 | 3.04 / 753 |
| 20 ms | 50 ms | 3.26 / 710 | 3.01 / 753 |

Next to nothing, since gates demote by themselves. We took 20 ms and 25 ms, the most that fits a staleness of 30 ms, and
leases fell from 92,000 to 67,000 a second. An acknowledgement that may complete a coflow still goes at once.

**5. The planner moved from core to core.** It ran in whichever reader held the lock. We expected a quiet machine to be
faster and it was slower, with staleness p99 168 ms; that one's processor has a cache for each group of cores. Once the
planner is busy a tenth of the time it now stays on one thread, and readers leave their reports for it. With twice the
shards and a cache of recent endings, which spares it the registry's lock, the same machine gave 54 to 133 ms. We did
not time the three apart. Below that load the reader still does the work itself, which saves an acknowledgement a wake-up.

**6. Overload.** The leader asks for a longer gap between reports when its planner is over 90% busy. The first rule
doubled at 85% and halved at 40%. But much of the work does not depend on the gap, so the load never fell below 40%, and
the gap stayed at its longest after every burst. It now shrinks from 75%. At 10,000 agents heartbeats alone were too
much, so a long gap slows those too, to 400 ms at most; and answers are spaced as well, since a storm ignores the gap.

**7. A failover started a stampede.** With 15,000 jobs waiting, the followers held their calls through the election and
then forwarded them all at once, and Go's transport dials once for each request that finds no connection. The two
survivors spent about 9 s of processor time each on handshakes with one another. It is bounded at four connections now.

**8. A backlog of old news.** An overloaded leader left reports in their sockets, read every one in turn, and answered
with leases that had expired before they left. To study that on a full machine we replayed the benchmark's agents against
a bare planner in virtual time, charging it the processor time that it really used (simulated, with a throwaway harness;
10,000 hosts for 8 s, one run each):

| | staleness p50, p99, s | coflows completed | leases expired |
| --- | --- | --- | --- |
| reports read in turn | 2.3, 4.0 | 26,040 | 27,900 |
| a host's waiting reports folded into one | 0.6, 2.4 | 42,552 | 11,148 |
| and its lease renewed from the unread one | 0.7, 2.2 | 43,626 | 0 |

We expected folding to be enough, since it bounds a round by the size of the state. But the burst brings new coflows,
whose uses and acknowledgements do not fold, and a round still took two seconds. So a lease now has a second time,
`Renews`, that its life counts from. Moving `Answers` forward would have been simpler, and would have hidden the staleness.
A new leader renews in the same way before it has read the full reports. Acknowledgements do not jump the queue, or a
coflow would complete before its last bytes were counted.

On real processes the gain was smaller than the replay promised. Without a failover,
the one pair of runs that had the machine to itself went from 25,395 expired leases to none; two pairs that were short of
processors still lost many. With a failover nothing improved, and readers that no longer stop cost up to two more
cores. Our guess that the planner was the only limit at that size was wrong: registrations never take its lock, and wait
13 s, for [a reason of their own](../decisions/a-crowd-of-calls.md). Counts, too, are as late as the backlog is long, so overload is softened and not solved.

**9. Small change.** Reading ahead for leases, a sixteenth as many map entries for acknowledgements, and looking up a
sender's only when it is believed took the replay's planner from 6.1, 5.8 and 6.8 s to 5.5, 5.3 and 5.8. The two about
acknowledgements, by themselves, were within the noise.

## What did not work

- **Widening the gap only when reports really wait**, and not whenever the planner is 90% busy. In three replays of 2,000
  hosts, staleness p99 went from 63, 35 and 43 ms to 53, 33 and 33, for more messages and later completions. We left it.
- **A sender's counts only at thresholds** was not built. By the profile it would save under a fifth of the planner, and
  `explain` takes a port's rate from successive counts. Nor was a planner on several threads: its time is spread over
  reports (55%), plans (29%) and checkpoints (10%), so all three would have to be divided.
- **Fewer threads for the runtime.** `GOMAXPROCS=8` left the leader at 4.6 cores. `GOGC=200` saved no time either.
  Its one run had the best tails of three, so we adopted it; three more runs had registration p99s of 11, 29 and 84 ms,
  as scattered as before, and a long run passed 1 GB. It is gone again.
- **Spacing registrations while the planner is swamped.** At 10,000 agents this kept the 95th percentile of staleness
  near half a second, where an earlier build had collapsed. But the planner is always busy at that size, so it also throttled a
  load that had been carried, from 1,130 to 450 registrations a second, and the tens of thousands of calls that it held
  then fell on the next leader, which lost election after election. It would need a true measure of backlog.
- **Batching commits** would save perhaps half a core at 2,000 hosts. We did not try: every millisecond there adds 0.3
  to a small shuffle's slowdown, twice.

## Where this round ended

Quiet runs, three of each, with `--duration 10s` at 2,000 agents and 8 s at 10,000:

| | the first build with this benchmark (8514f00) | after item 7 (809b53f) | after item 9 (f8bf93d) |
| --- | --- | --- | --- |
| 2,000 agents: staleness p99, ms | 2,079; 1,845; 1,958 | 98; 83; 51 | 57; 65; 43 |
| registration p99, ms | 454; 276; 419 | 84; 29; 11 | 11.5; 11.3; 11.7 |
| leader's cores | 4.7; 4.5; 4.7 | 4.5; 4.6; 4.6 | 4.9; 4.8; 4.6 |
| storm: staleness p99, ms | 2,975; 3,352; 3,319 | 81; 65; 58 | |
| wide coflows: staleness p99, ms | 4,049; 4,172; 3,065 | 46; 45; 37 | |
| 10,000 agents: staleness p99, s | | | 12.6; 9.7; 2.2 |
| expired leases | | | 21,612; 11,744; 0 |

After item 7, leases held through a failover up to 4,000 agents. At 6,000 it took 4.1 s, and 7,323 expired.
