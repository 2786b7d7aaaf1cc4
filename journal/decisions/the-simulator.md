# Simulating every frame of 2,000 hosts

2027-01-04, with additions on 2027-01-05

Status: current

`peak` on 2,000 hosts is 131 TB, or about 90 million frames, each with a credit, two timers and five events for the audit. It had to run the
production core, give one result for one seed, and take under 15 minutes.

## Threads without a difference

One thread takes about 1.7 µs a frame at 100 hosts and more as the hosts outgrow the cache. That was too close to the limit. But no message
arrives sooner than half a round trip, so within a window of 0.1 ms hosts cannot affect each other. Threads run shards of hosts for a window, and
meet. Each host takes its events in the order of (time, sender, sender's count), so the number of threads changes nothing, and a test says so.

A window is some tens of microseconds of work, far too short to sleep between, so threads spin. A thread that finishes takes any shard that no one
has begun, which keeps a descheduled thread from stopping the rest unless it is in the middle of one. On a machine with more runnable
threads than cores it still is often enough, and `--threads 1` is then faster. ([They now sleep](../measurements/sieges-in-virtual-time.md#threads-that-sleep).)

On a virtual machine of 8 cores, 2,000 hosts took 130 and 149 s, and 6.9 GB with the audit. 400 hosts take 55 to 85 s on one thread.

The Facebook trace is the bad case: 560 million frames on 150 slow ports, over an hour of virtual time and so 40 million windows with little in each.

## What is modelled and not run

- **The wire** is a FIFO at each end. We nearly left it out, since gates already keep to the port's rate. Without it a bucket's burst would cross
  a link in no time, and we would have tuned towards deep buckets and much credit. With it, those showed up as [a queue](credit.md) in front of small shuffles.
- **TCP's connections** are numbered, and either end may be the first to see a reset. A simpler model, in which both ends learn at once, cannot
  produce an `Open` that meets the remains of the last link.
- **Raft** was one log that committed after a delay, and [is now run](the-raft-library.md), with its guard, on modelled disks. A deposed leader keeps planning
  for a second, and under chaos hosts hear of a new one up to 200 ms apart, so two leaders' leases do meet.
- **Payload** is offsets. The core sees at most 8 ms of a flow's bytes ahead, as in a real agent, and so never a size.

## Honest opponents

The baselines run through the same gates and pay the same matching losses. On `peak` with 400 hosts their mean CCT is 11% (`fair`), 17 to 19%
(`ncdrf`) and 17 to 18% (`aalo`) above the ideal model's, where ours is 8 to 9% above. Sharing a port between many flows changes partners on every frame,
which suits credit less well than a strict order does. So a part of our lead in mean CCT, up to a tenth, comes from the mechanism and not the policy.

Our first `aalo` had a small p99 of 21, worse than the ideal's 15.5 plus registration. A queue that had been empty could claim only one frame of its
weighted share. With twenty it gives 14 to 15. Sharing within its coflows frame by frame, instead of by turns, was 1% worse, so it has the turns.

## Two alarms that were the model's

Seed 926 seemed to hang. Its coordinators were down for 70 s, and ten thousand simulated clients asked again every 100 ms. They now wait for news of a
leader, as the real client does. And three seeds broke `service_rollback` where a majority was lost during an election: the record showed no loss of a leader, as there was
none to lose, and the audit took the agents to have been in contact with one. The record now shows that outage.
