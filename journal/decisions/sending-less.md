# Sending the leader far less

2027-01-05

Status: current

## The problem

On 1,000 real hosts a registration took 69 ms, very likely behind 39,000 reports and leases a second (an earlier experiment). We had aimed at plans that were
30 ms stale, so nearly every change cost a report, and every report a lease. [The results](../measurements/measurements.md#the-coordinator) are with the other figures.

## What the chatter bought

Simulated `peak`, 100 hosts, three seeds, with the gates and the registration of the time. Messages are for each host and second over the whole run, half of which is a quiet tail.

| | reports | leases | small p99 | mean CCT, ms |
| --- | --- | --- | --- | --- |
| every change within 20 ms, every report answered | 10.8 | 13.5 | 3.07 | 734 |
| quiet: a heartbeat of 300 ms, completions at once, and leases only to renew | 4.7 | 1.9 | 3.79 | 780 |
| quiet, and a completion may wait for 1/64 of its coflow's age | 4.6 | 1.9 | 3.73 | 785 |
| quiet, and peers tell each other of the busiest port | 4.7 | 1.9 | 3.32 | 764 |
| that, and changes reported within 20 ms | 10.7 | 2.0 | 3.23 | 755 |
| that, but with news of queues sent within 100 ms instead | 4.7 | 2.8 | 3.19 | 750 |

Being quiet was not free, and much of its cost was that the two ends of a flow disagreed on its queue. One number in each message between peers mends that: the most bytes that any port is known to have carried.
It only grows, so it cannot fight a lease that promotes a coflow; passing on the queue itself would have. What is left to the leader is the width factor.

## What we chose

- A report is answered once a fifth of the lease has passed, or if something waits for the answer: a new leader, a changed setup, a lost lease, a seal.
- Changes and news keep to a gap, which is nothing up to 500 hosts and 300 ms from 2,000 on. A small cluster has no reason to pay for quiet.
- A coflow that is younger than a heartbeat costs no lease. The exceptions are a wide one whose job gave no width, and one that changes queue on a host where it competes, in a cluster of under 1,500.
- Under the longest gap, senders' counts come with every third heartbeat. Checkpoints go in pieces, so that no registration waits behind a large entry.
- The baselines that cannot rank without the leader keep their prompt reports and answers.

| simulated, small p99 / mean CCT in ms | `peak`, 100 hosts, 6 seeds | `crowded`, 16 hosts, 3 seeds | `habits`, likewise |
| --- | --- | --- | --- |
| before | 2.49 / 721 | 9.9 / 430 | 53 / 610 |
| now | 2.50 / 723 | 6.6 / 413 | 52 / 614 |
| now, at the pace of 2,000 hosts | 2.80 / 748 | 6.6 / 422 | 51 / 624 |

Those runs had the earlier gates. With the present ones, that pace took `peak` from 2.81 / 741 to 3.14 / 762 (four seeds).
**So a large cluster pays about 12% of the small p99 and 3 to 4% of the mean** in the simulator, where messages are free. We have not repeated the run on 1,000 real hosts, where they were not.

## Wrong guesses

- That a young coflow's terms never matter. Withholding them doubled the small p99 of `crowded`, to 20. Hence the second exception.
- That a gap in proportion to the hosts was cheap. At 400 hosts 60 ms took the p99 from 2.54 to 2.71, to save messages that were not scarce.
- That a large cluster could buy the loss back by sending news four times as soon. It gave 3.01 / 761.
- That cores follow messages. With a quarter of the reports and a twelfth of the leases the leader still needs two thirds of its cores, for calls, commits, rows of counts and waking threads.
- That fewer threads would wake less. With eight the leader saved nothing at 2,000 hosts, and fell seconds behind at 10,000.

## Followers as relays, not built

Most of the remaining reports are acknowledgements that may complete a coflow, and no receiver can tell whether it is the last. Followers could merge them, which would meet the target for messages.
But that adds a hop to every small shuffle, saves no work among the members, and lets one paused follower age its hosts' counts by however long it takes to notice.
