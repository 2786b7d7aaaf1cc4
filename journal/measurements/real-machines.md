# What separate machines showed

2027-01-04, with additions on 2027-01-05

One machine cannot lose power on some of its disks, drop packets one way, or disagree with itself about the time. So we
rented small virtual machines. [The figures](measurements.md#on-real-machines) are in the performance page; this is
how we read them.

## The tail belongs to the hosts' one core

We expected the round trip to be the cost of real machines. It is 1 ms there, a small shuffle's unit is 3.2 ms, and a job needs
about five trips. The simulator, given that round trip and 2 ms for a commit, predicts a median slowdown of 1.9 and a p99 of
4.4 on the same file. The first real run gave 2.4 and **31**, and three on a later build 19, 19 and 26. So the trips explain the median, and not the tail.

Next we suspected the leader. It used under a core, never asked agents to slow down, and planned in under 2 ms.

Each host's part records how much of its time the hypervisor took. Sorting that run's small coflows by the worst of their hosts:

| most stolen from any of its hosts | coflows | slowdown p50 | p99 |
| --- | --- | --- | --- |
| under 0.2% | 49 | 2.0 | 4.9 |
| 0.2 to 1% | 508 | 2.2 | 8.0 |
| 1 to 3% | 1,001 | 2.5 | 20 |
| 3 to 10% | 1,608 | 2.9 | 47 |
| over 10% | 134 | 3.3 | 29 |

(The script behind this table estimates ideal times a little differently from the report. Wider coflows are likelier to
touch a bad host, and busier hosts have more stolen, so it points at the hosts without proving which cost matters.)

A host's one core runs the agent, the job, and the provider's tunnel, which handles each packet in user space and took twice
the agent's time on the host that we watched. Six hosts were over 90% busy in the burst. A coflow ends with its slowest flow,
so a sixth of the hosts being bad is enough to touch half of the coflows. The load generator, which only sleeps until an
arrival is due, was itself 18 ms late once in a hundred times: a slowdown of 6 for the smallest coflows before the
scheduler has heard of them. `aalo` shows the same tail, as it should if the order of service is not the cause.

The cost per packet is ours to cut, and [a later entry](../decisions/slow-hosts.md) tells how far we got. We tried to compare the
agent's priority and the collector's pace on 150 spare machines, and spoiled the trial by giving the coordinators one core
each: registration alone then took 50 to 140 ms at the median. That says only that they need the cores which the operations
page asks for.

## Faults

Power loss, a slow disk and partitions of the coordinators held no surprise. The three findings came from elsewhere.

**One tenant's flood got others refused.** The bound on writes in flight was per caller. On one machine each tenant has its own
token; on many, the load generator registers for all of them with the administrator's, as a platform's job service would. A
flood filled that one bound and 15 registrations of innocent tenants were refused. We could have handed the generator forty
tokens, which would have hidden it. Registrations now count against the tenant that they are for.

**A fast path lost its share to slow ones.** With 40 ms between two halves of the hosts, one flow within a half got 29 KB/s
and was owed 150. The promise leaves flows on paths of over 10 ms out of the count, so their part of the slice falls to the
rest. The gate still counted them. We had closed the same gap for paused peers, by noticing silence, but nothing measured a
path that merely slowed. The kernel's own estimate would have been easy to read, but here a healthy path too shows tens of
milliseconds now and then. So agents time their own round trips, and leave a peer out once all of them have been over 14 ms for
150 ms. The same run then fell short by nothing. The price is that flows on long paths have no slice, only progress.

**Links pause, and `progress` has little room for that.** In the first flood one link was silent for 0.98 s with no fault in
force, while both of its hosts went on with other peers. In the second, both links of one host were silent for a third of a
second. Flows that had already waited up to 0.7 s for their turn thus stalled for 1.64 and 1.004 s. We do not know the cause
of either. A pause in the provider's tunnel would look like that, and so would, for the first, a reset followed by one lost
dial, which takes 0.9 s. The probe that excuses stalls watches the machine and not the path, and saw nothing, so both count as
breaches. A still coflow is now served after 300 to 400 ms, which would have covered the second and not the first. The run
that was to show this lost the provider's tunnel to one of those same flooding hosts for good, by the provider's own account. That
makes the tunnel the likelier cause of the pauses, but only a probe of the paths would tell.

So we built [the probe](../decisions/whose-stall-was-it.md), and took out the two waits that were ours. The kernel repeats a lost SYN after a second, so a second dial now joins the first
after 50 ms, and more after that. It repeats a lost segment after 200 ms and then doubles, so that two losses in a row use up the slack; links now ask for 50 ms, not doubling.
In the same flood again the longest stall was 0.69 s. Apart from the partitions, the probes saw only pauses of 0.10 to 0.18 s, all of the two flooding hosts, and mostly
of the whole machine. The long pauses did not come back, so their cause remains a guess.

**A leap of the clock** we found by reading, while planning that fault. The registry ages coflows by the leader's wall clock,
so setting it an hour ahead would forget every ended coflow at once, perhaps before its job had asked, and fail all queued
ones. Counting in monotonic time would need an origin that leaders share, and would show wrong dates. Instead each member
watches the log's times for a leap, and after one nothing expires until what came before is truly old. In the run, 4,000
queued coflows lived through a leader's clock going an hour ahead and then a leader three hours behind.

## What we got wrong in running it

A generator left over from that spoiled trial still held its port, so the next series never gathered, and we did not look for
ten minutes. It cost us the first attempt at the run with destroyed machines, and the time for a thousand. Look at a series
once it has begun.
